// Restores of etcd that the catalog epoch and the stores' tombstones reveal.

#include <gmock/gmock.h>

#include "admin/catalog_backup.h"
#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "admin/replica_discard.h"
#include "controller/clone_admin.h"
#include "controller/snapshot_admin.h"
#include "controller/volume_rename.h"
#include "metadata/keys.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

constexpr Duration kDetectionTime = 15s;

// Five nodes. `members_` are the nodes of the volume's first layout, and `spares_` the other two.
class CatalogEpochTest : public ScenarioTest {
 protected:
  explicit CatalogEpochTest(size_t node_count = 5) : node_count_(node_count) {
    for (const Member& member : scenario_.GetLayout(volume_).members) {
      members_.push_back(&scenario_.GetMemberNode(member));
    }
    for (NodeHost& node : scenario_.GetNodes()) {
      if (std::ranges::count(members_, &node) == 0) spares_.push_back(&node);
    }
    first_write_id_ = scenario_.WriteAndDetach();
    snapshot_ = scenario_.GetMetadataServer().TakeSnapshot();
  }

  template <typename Operation, typename... Arguments>
  auto Run(Operation operation, Arguments... arguments) {
    return scenario_.GetSimulation().RunTask(
        operation(scenario_.GetAdminAccess(), std::move(arguments)...));
  }

  void Kill(const std::vector<NodeHost*>& nodes) {
    for (NodeHost* node : nodes) node->Kill();
    scenario_.RunFor(kDetectionTime);
  }

  void Start(const std::vector<NodeHost*>& nodes) {
    for (NodeHost* node : nodes) node->Start();
    scenario_.RunFor(kDetectionTime);
  }

  void RestoreSnapshot() {
    scenario_.GetMetadataServer().Restore(snapshot_);
    scenario_.RunFor(kDetectionTime);
  }

  void Recover(const std::string& source = "") {
    const RecoveryPlan plan = Run(PlanForcedRecoveryFrom, volume_.name, source).value();
    const RecoveryOptions options{.is_client_stopped = true, .unix_time = scenario_.GetUnixTime()};
    ASSERT_TRUE(Run(ForceRecovery, plan, options));
  }

  // Leaves the discarded members down. Returns the id of a write after the recovery.
  uint64_t RecoverAndWrite() {
    Kill({members_[1], members_[2]});
    Recover();
    return scenario_.WriteAndDetach();
  }

  void Delete() {
    std::erase(scenario_.GetVolumes(), &volume_);
    ASSERT_TRUE(Run(DeleteVolume, volume_.name, DeleteOptions{.ignores_unreachable = true}));
  }

  // Deletes the volume without two members, undoes that in etcd, and writes to those two. Only the
  // stores with the tombstone run afterwards. Returns the id of the write.
  uint64_t WriteAfterDeletionAndStopMembers() {
    Kill({members_[1], members_[2]});
    Delete();
    Kill({members_[0], spares_[0], spares_[1]});
    RestoreSnapshot();
    Start({members_[1], members_[2]});
    scenario_.GetVolumes().push_back(&volume_);
    const uint64_t write_id = scenario_.WriteAndDetach();
    Kill({members_[1], members_[2]});
    Start({members_[0], spares_[0], spares_[1]});
    return write_id;
  }

  void IgnoreAbsentStores() {
    ASSERT_TRUE(Run(RebuildCatalog, RebuildOptions{.ignores_absent_stores = true}));
  }

  ClusterStatus FetchStatus() { return scenario_.FetchClusterStatus().value(); }
  bool IsConfirmed() { return FetchStatus().catalog.is_confirmed; }

  size_t CountReplicas() {
    size_t count = 0;
    for (const NodeStatus& node : FetchStatus().nodes) count += node.stores.at(0).replica_count;
    return count;
  }

  // Unlike Scenario::Attach, it goes through the gateway's CatalogGate, and may not succeed.
  Client& TryNbdAttach() {
    Client& client = scenario_.GetGateway(kSecondGateway).AddNbdClient(volume_, {});
    scenario_.RunUntil([&] { return client.session.IsAttached(); }, kDetectionTime);
    return client;
  }

  const size_t node_count_;
  Scenario scenario_{GetParam(), {.node_count = node_count_}};
  CheckedVolume& volume_ = scenario_.GetVolume();
  std::vector<NodeHost*> members_;
  std::vector<NodeHost*> spares_;
  uint64_t first_write_id_ = 0;
  MemoryKeyValueServer::Snapshot snapshot_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CatalogEpochTest, ScenarioTest::GetSeeds());

TEST_P(CatalogEpochTest, PowerCutOfEverythingNeedsNoOperator) {
  const uint64_t write_id = RecoverAndWrite();
  for (Host* host : scenario_.GetHosts()) host->Kill();
  scenario_.GetGateway(kSecondGateway).Start();
  Start(spares_);
  EXPECT_EQ(scenario_.ReadBlock(TryNbdAttach(), 0), write_id);
  EXPECT_EQ(scenario_.GetEventCount("metadata.catalog_loss_reported"), 0);
}

TEST_P(CatalogEpochTest, RestoreFromBeforeARecoveryHoldsAttachesUntilEveryStoreHasAnswered) {
  const uint64_t write_id = RecoverAndWrite();
  scenario_.GetGateway(kSecondGateway).Kill();
  Kill({members_[0], spares_[0], spares_[1]});
  RestoreSnapshot();
  // The gateway is the only running witness, and has restarted.
  scenario_.GetGateway(kSecondGateway).Start();
  Start({members_[1], members_[2]});
  const ClusterStatus status = FetchStatus();
  EXPECT_FALSE(status.catalog.is_confirmed);
  EXPECT_THAT(status.catalog.absent_stores, HasSubstr(members_[0]->GetName()));
  EXPECT_THAT(Run(DeleteVolume, volume_.name, DeleteOptions()).error().message,
              HasSubstr("unconfirmed"));
  EXPECT_THAT(Run(PlanForcedRecovery, volume_.name).error().message, HasSubstr("unconfirmed"));
  Client& client = TryNbdAttach();
  EXPECT_FALSE(client.session.IsAttached());
  client.session.Close();

  Start({members_[0], spares_[0], spares_[1]});
  EXPECT_TRUE(IsConfirmed());
  EXPECT_EQ(scenario_.ReadBlock(TryNbdAttach(), 0), write_id);
  // etcd has lost the plan, and cannot know whether the two have served since.
  const std::vector<KeptReplica> kept = Run(ListKeptReplicas, volume_.name).value();
  EXPECT_EQ(kept.size(), 2);
  EXPECT_TRUE(Run(DiscardKeptReplicas, kept));
}

TEST_P(CatalogEpochTest, AttachedVolumeWorksWhileTheCatalogIsUnconfirmed) {
  Client& client = TryNbdAttach();
  Kill({spares_[0]});
  snapshot_ = scenario_.GetMetadataServer().TakeSnapshot();
  ASSERT_TRUE(
      scenario_.GetSimulation().RunTask(AdvanceCatalogEpoch(scenario_.GetAdmin().GetMetadata())));
  scenario_.RunFor(1s);
  RestoreSnapshot();
  ASSERT_FALSE(IsConfirmed());
  const uint64_t write_id = scenario_.WriteBlock(client, 0);
  EXPECT_EQ(scenario_.ReadBlock(client, 0), write_id);
  IgnoreAbsentStores();
  scenario_.RunFor(kDetectionTime);
  EXPECT_TRUE(IsConfirmed());
  Start({spares_[0]});
  EXPECT_EQ(scenario_.GetEventCount("controller.catalog_confirmed"), 1);
}

TEST_P(CatalogEpochTest, LossOfEtcdWaitsForNodesThatItNoLongerLists) {
  Kill(spares_);
  snapshot_ = {};
  RestoreSnapshot();
  Catalog catalog(scenario_.GetAdmin().GetMetadata());
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(catalog.InitializeCluster(kClusterId)));
  ASSERT_TRUE(Run(RebuildCatalog, RebuildOptions()));
  EXPECT_EQ(FetchStatus().catalog.absent_stores,
            "the 3 registered nodes differ from the 5 that the cluster had");
  Start(spares_);
  EXPECT_TRUE(IsConfirmed());
}

TEST_P(CatalogEpochTest, ReplicaThatNoPlanListedIsKeptAndCanBeChosen) {
  NodeHost* former_member = members_[2];
  Kill({former_member});
  const NodeNames node_names{former_member->GetName()};
  ASSERT_TRUE(Run(StartDrain, node_names, /*is_forced=*/true));
  CheckHealthBecomesOk(scenario_);
  ASSERT_TRUE(Run(CancelDrain, node_names));
  Kill({members_[0], members_[1]});
  for (NodeHost* node : {members_[0], members_[1]}) node->GetDisk().Wipe();
  Start({members_[0], members_[1]});
  Recover();
  Start({former_member});
  scenario_.RunFor(5min);
  const ClusterStatus status = FetchStatus();
  ASSERT_EQ(status.kept_replicas.size(), 1);
  EXPECT_EQ(status.kept_replicas[0].node_name, former_member->GetName());
  EXPECT_EQ(status.health, Health::kDegraded);

  EXPECT_THAT(Run(PlanForcedRecovery, volume_.name).error().message, HasSubstr("has a quorum"));
  EXPECT_THAT(Run(PlanForcedRecoveryFrom, volume_.name, "node9").error().message,
              HasSubstr("the choices are"));
  const uint64_t replica_id = status.kept_replicas[0].replica_id;
  Recover(fmt::format("{:016x}", replica_id));
  EXPECT_EQ(scenario_.GetLayout(volume_).members.front().replica_id, replica_id);
  EXPECT_EQ(scenario_.ReadBlock(scenario_.Attach(kSecondGateway), 0), first_write_id_);
}

// A recovery needs three nodes beside those of the discarded voters.
class SixNodeCatalogEpochTest : public CatalogEpochTest {
 protected:
  SixNodeCatalogEpochTest() : CatalogEpochTest(6) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SixNodeCatalogEpochTest, ScenarioTest::GetSeeds());

TEST_P(SixNodeCatalogEpochTest, VotersProveNothingAfterALostRecoveryFromAFormerMember) {
  NodeHost* former_member = members_[2];
  Kill({former_member});
  const NodeNames node_names{former_member->GetName()};
  ASSERT_TRUE(Run(StartDrain, node_names, /*is_forced=*/true));
  CheckHealthBecomesOk(scenario_);
  ASSERT_TRUE(Run(CancelDrain, node_names));
  std::vector<NodeHost*> voters;
  for (const Member& member : scenario_.GetLayout(volume_).members) {
    voters.push_back(&scenario_.GetMemberNode(member));
  }
  std::vector<NodeHost*> others;
  for (NodeHost& node : scenario_.GetNodes()) {
    if (std::ranges::count(voters, &node) == 0) others.push_back(&node);
  }
  snapshot_ = scenario_.GetMetadataServer().TakeSnapshot();
  scenario_.GetGateway(kSecondGateway).Kill();
  Kill(voters);
  Start({former_member});
  Recover();
  const uint64_t write_id = scenario_.WriteAndDetach();
  scenario_.GetControllers().front().Kill();
  Kill(others);
  RestoreSnapshot();
  scenario_.GetGateway(kSecondGateway).Start();
  Start(voters);
  Client& client = TryNbdAttach();
  EXPECT_FALSE(client.session.IsAttached());
  client.session.Close();

  scenario_.GetControllers().front().Start();
  Start(others);
  EXPECT_EQ(scenario_.ReadBlock(TryNbdAttach(), 0), write_id);
  EXPECT_TRUE(Run(DiscardKeptReplicas, Run(ListKeptReplicas, volume_.name).value()));
}

TEST_P(CatalogEpochTest, ControllerAloneNoticesARestore) {
  for (GatewayHost& gateway : scenario_.GetGateways()) gateway.Kill();
  Kill(members_);
  Kill(spares_);
  ASSERT_TRUE(
      scenario_.GetSimulation().RunTask(AdvanceCatalogEpoch(scenario_.GetAdmin().GetMetadata())));
  scenario_.RunFor(1s);
  RestoreSnapshot();
  EXPECT_FALSE(IsConfirmed());
}

TEST_P(CatalogEpochTest, RestartedControllerAloneNoticesARestore) {
  for (GatewayHost& gateway : scenario_.GetGateways()) gateway.Kill();
  RecoverAndWrite();
  scenario_.GetControllers().front().Kill();
  Kill({members_[0], spares_[0], spares_[1]});
  RestoreSnapshot();
  scenario_.GetControllers().front().Start();
  Start({members_[1], members_[2]});
  EXPECT_FALSE(IsConfirmed());
}

TEST_P(CatalogEpochTest, GatewayAloneNoticesALostDeletionThatAQuorumMissed) {
  scenario_.GetControllers().front().Kill();
  Kill({members_[1], members_[2]});
  Delete();
  Kill({members_[0], spares_[0], spares_[1]});
  RestoreSnapshot();
  Start({members_[1], members_[2]});
  EXPECT_FALSE(IsConfirmed());
  EXPECT_FALSE(TryNbdAttach().session.IsAttached());
}

TEST_P(CatalogEpochTest, CloneDoesNotInheritFromTheFormerHolderOfItsParentsName) {
  const auto create_parent = [this] {
    const uint64_t volume_id = Run(CreateVolume, VolumeSpec{"base", kMiB}).value().volume_id;
    EXPECT_TRUE(Run(CreateSnapshot, "base", "image"));
    return volume_id;
  };
  create_parent();
  snapshot_ = scenario_.GetMetadataServer().TakeSnapshot();
  ASSERT_TRUE(Run(RenameVolume, "base", "old", std::nullopt));
  const uint64_t parent_id = create_parent();
  scenario_.GetControllers().front().Kill();
  scenario_.GetMetadataServer().Restore(snapshot_);
  EXPECT_FALSE(Run(PrepareClone, CloneSource{"base", "image"}));
  scenario_.RunFor(kDetectionTime);
  ASSERT_TRUE(Run(RebuildCatalog, RebuildOptions()));
  const VolumeSpec clone = Run(PrepareClone, CloneSource{"base", "image"}).value();
  EXPECT_EQ(clone.settings.clone.ancestors.front().volume_id, parent_id);
  for (const char* name : {"base", "old"}) ASSERT_TRUE(Run(DeleteVolume, name, DeleteOptions()));
}

TEST_P(CatalogEpochTest, DeletionThatReachesAQuorumOpensNoEpoch) {
  Kill({members_[2]});
  const auto read_epoch = [this] {
    KeyValueStore& metadata = scenario_.GetAdmin().GetMetadata();
    return scenario_.GetSimulation().RunTask(ReadCatalogState(metadata)).value().epoch;
  };
  const CatalogEpoch epoch = read_epoch();
  Delete();
  EXPECT_EQ(read_epoch(), epoch);
}

class CreationWitnessTest : public ScenarioTest {
 protected:
  // Opens an epoch, and creates the volume "new" in it. No controller raises `format_version`.
  void StartCluster(uint32_t format_version) {
    scenario_.emplace(GetParam(), ClusterOptions{.initial_format_version = format_version,
                                                 .controller_count = 0});
    Simulation& simulation = scenario_->GetSimulation();
    ASSERT_TRUE(simulation.RunTask(AdvanceCatalogEpoch(scenario_->GetAdmin().GetMetadata())));
    scenario_->RunFor(kDetectionTime);
    snapshot_ = scenario_->GetMetadataServer().TakeSnapshot();
    const VolumeSpec spec{.name = "new", .size_bytes = 16 * kBlockSize};
    ASSERT_TRUE(simulation.RunTask(CreateVolume(scenario_->GetAdminAccess(), spec)));
  }

  bool IsConfirmed() { return scenario_->FetchClusterStatus().value().catalog.is_confirmed; }

  std::optional<Scenario> scenario_;
  MemoryKeyValueServer::Snapshot snapshot_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CreationWitnessTest, ScenarioTest::GetSeeds());

TEST_P(CreationWitnessTest, StoresReportALostCreation) {
  StartCluster(kFormatVersion);
  scenario_->GetMetadataServer().Restore(snapshot_);
  scenario_->RunFor(kDetectionTime);
  EXPECT_FALSE(IsConfirmed());
  Simulation& simulation = scenario_->GetSimulation();
  ASSERT_TRUE(simulation.RunTask(RebuildCatalog(scenario_->GetAdminAccess(), {})));
  EXPECT_TRUE(simulation.RunTask(DeleteVolume(scenario_->GetAdminAccess(), "new")));
}

// Release 0.4 renames a volume without opening an epoch.
TEST_P(CreationWitnessTest, RenameAtFormatVersion4IsNoLostCreation) {
  StartCluster(kFeatureFormatVersion);
  Simulation& simulation = scenario_->GetSimulation();
  Catalog catalog(scenario_->GetAdmin().GetMetadata());
  VolumeRecord record = simulation.RunTask(catalog.GetVolume("new")).value();
  record.previous_name = std::exchange(record.layout.name, "renamed");
  record.layout.AdvanceMembership();
  record.layout.rename_generation = record.layout.generation;
  ASSERT_TRUE(simulation.RunTask(CommitVolumeRecord(scenario_->GetAdminAccess(), record)));
  // It breaks the watches, and loses nothing.
  scenario_->GetMetadataServer().Restore(scenario_->GetMetadataServer().TakeSnapshot());
  scenario_->RunFor(kDetectionTime);
  EXPECT_TRUE(IsConfirmed());
  EXPECT_TRUE(simulation.RunTask(DeleteVolume(scenario_->GetAdminAccess(), "renamed")));
}

TEST_P(CatalogEpochTest, RestoreRepeatsADeletionThatTwoMembersMissed) {
  Kill({members_[1], members_[2]});
  Delete();
  EXPECT_THAT(FetchStatus().catalog.pending_deletions, testing::IsEmpty());
  Kill({members_[0]});
  RestoreSnapshot();
  Start({members_[1], members_[2]});
  // Only stores that were no members have shown the tombstone.
  EXPECT_THAT(FetchStatus().volumes, testing::IsEmpty());
  EXPECT_FALSE(IsConfirmed());
  EXPECT_EQ(CountReplicas(), 2);
  Start({members_[0]});
  EXPECT_TRUE(IsConfirmed());
  EXPECT_EQ(CountReplicas(), 0);
}

TEST_P(CatalogEpochTest, VolumeThatIsWrittenAfterItsTombstoneIsKeptAndReported) {
  Kill({members_[1], members_[2]});
  Delete();
  Kill({members_[0], spares_[0], spares_[1]});
  RestoreSnapshot();
  Start({members_[1], members_[2]});
  scenario_.GetVolumes().push_back(&volume_);
  const uint64_t write_id = scenario_.WriteAndDetach();
  Start({members_[0], spares_[0], spares_[1]});
  EXPECT_TRUE(IsConfirmed());
  const std::vector<VolumeLayout> undeleted = FetchStatus().catalog.undeleted_volumes;
  ASSERT_EQ(undeleted.size(), 1);
  EXPECT_EQ(scenario_.ReadBlock(scenario_.Attach(kSecondGateway), 0), write_id);
  ASSERT_TRUE(Run(RebuildCatalog, RebuildOptions{.volume_ids = {undeleted[0].volume_id}}));
  EXPECT_THAT(FetchStatus().catalog.undeleted_volumes, testing::IsEmpty());
}

TEST_P(CatalogEpochTest, DeletionIsNotRepeatedWhileAQuorumOfMembersIsAbsent) {
  const uint64_t write_id = WriteAfterDeletionAndStopMembers();
  EXPECT_EQ(FetchStatus().volumes.size(), 1);
  Start({members_[1], members_[2]});
  EXPECT_TRUE(IsConfirmed());
  ASSERT_EQ(FetchStatus().catalog.undeleted_volumes.size(), 1);
  EXPECT_EQ(scenario_.ReadBlock(scenario_.Attach(kSecondGateway), 0), write_id);
}

TEST_P(CatalogEpochTest, WrittenReplicasSurviveADeletionThatWasRepeatedWithoutThem) {
  const uint64_t write_id = WriteAfterDeletionAndStopMembers();
  IgnoreAbsentStores();
  ASSERT_THAT(FetchStatus().volumes, testing::IsEmpty());
  Start({members_[1], members_[2]});
  scenario_.RunFor(5min);
  ASSERT_EQ(CountReplicas(), 2);
  EXPECT_EQ(FetchStatus().health, Health::kDegraded);
  ASSERT_TRUE(Run(RebuildCatalog, RebuildOptions()));
  ASSERT_EQ(FetchStatus().catalog.undeleted_volumes.size(), 1);
  EXPECT_EQ(scenario_.ReadBlock(scenario_.Attach(kSecondGateway), 0), write_id);
}

TEST_P(CatalogEpochTest, DeletionIsPendingUntilTwoNodesHaveItsTombstone) {
  Kill({members_[1], members_[2], spares_[0], spares_[1]});
  Delete();
  scenario_.RunFor(kDetectionTime);
  EXPECT_EQ(FetchStatus().catalog.pending_deletions.size(), 1);
  Start({spares_[0]});
  EXPECT_THAT(FetchStatus().catalog.pending_deletions, testing::IsEmpty());
}

TEST_P(CatalogEpochTest, TrimmingOfTombstonesCausesNoReportAndHidesNoRestore) {
  Delete();
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(Run(CreateVolume, VolumeSpec{"scratch", kMiB}));
    ASSERT_TRUE(Run(DeleteVolume, "scratch", DeleteOptions()));
  }
  scenario_.GetControllers().front().Kill();
  ControllerOptions options{.name = "trimmer"};
  options.tombstone_retention = 10s;
  std::unique_ptr<Controller> controller = Controller::Start(scenario_.GetAdminAccess(), options);
  scenario_.RunFor(60s);
  ASSERT_GT(scenario_.GetEventCount("controller.tombstones_trimmed"), 0);
  scenario_.CutAllPower();
  scenario_.ClearFaults();
  scenario_.RunFor(kDetectionTime);
  EXPECT_EQ(scenario_.GetEventCount("metadata.catalog_loss_reported"), 0);
  RestoreSnapshot();
  EXPECT_THAT(FetchStatus().volumes, testing::IsEmpty());
}

TEST_P(CatalogEpochTest, BackupIsRestoredIntoAnEmptyEtcdAndBroughtUpToDate) {
  ASSERT_TRUE(Run(CreateVolume, VolumeSpec{"deleted", kMiB}));
  const std::string text = EncodeCatalogBackup(Run(CreateCatalogBackup).value());
  ASSERT_TRUE(Run(DeleteVolume, "deleted", DeleteOptions()));
  const uint64_t write_id = RecoverAndWrite();
  scenario_.GetControllers().front().Kill();
  scenario_.GetMetadataServer().Clear();
  EXPECT_EQ(Run(RestoreCatalogBackup, DecodeCatalogBackup(text).value()), 2);
  EXPECT_THAT(Run(CreateCatalogBackup).error().message, HasSubstr("unconfirmed"));
  scenario_.RunFor(kDetectionTime);
  IgnoreAbsentStores();
  EXPECT_EQ(FetchStatus().volumes.size(), 1);
  EXPECT_EQ(scenario_.ReadBlock(TryNbdAttach(), 0), write_id);
  Start({members_[1], members_[2]});
  EXPECT_TRUE(Run(DiscardKeptReplicas, Run(ListKeptReplicas, volume_.name).value()));
}

TEST_P(CatalogEpochTest, BackupOfLargeRecordsIsRestoredWithinTheRequestLimit) {
  CatalogBackup backup = Run(CreateCatalogBackup).value();
  const std::string value(26 * kKiB, 'x');
  for (int index = 100; index < 300; ++index)
    backup.entries.push_back({fmt::format("{}{}", keys::kProgressPrefix, index), value});
  scenario_.GetControllers().front().Kill();
  scenario_.GetMetadataServer().Clear();
  EXPECT_EQ(Run(RestoreCatalogBackup, backup), 1);
  for (const KeyValue& entry : backup.entries)
    EXPECT_TRUE(scenario_.GetMetadataServer().GetEntries().contains(entry.key)) << entry.key;
}

TEST_P(CatalogEpochTest, EveryDamageToABackupIsRefused) {
  const std::string text = EncodeCatalogBackup(Run(CreateCatalogBackup).value());
  for (size_t index = 0; index < text.size(); ++index) {
    std::string damaged = text;
    damaged[index] ^= 1;
    ASSERT_FALSE(DecodeCatalogBackup(damaged)) << index;
    ASSERT_FALSE(DecodeCatalogBackup(text.substr(0, index))) << index;
  }
}

}  // namespace
}  // namespace walbd::sim
