// `force-recover` with half-copied replicas, interruptions and restores of etcd.

#include <gmock/gmock.h>

#include <map>

#include "admin/catalog_rebuild.h"
#include "controller/attachment_admin.h"
#include "controller/layout_conflict.h"
#include "io/concurrency.h"
#include "protocol/recovery_epoch.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class ForcedRecoveryTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ForcedRecoveryTest, ScenarioTest::GetSeeds());

constexpr Duration kConnectionTimeout = 10s;

ClusterOptions MakeSlowResyncOptions() {
  ClusterOptions options;
  options.node.replica.resync_bytes_per_second = kMiB;
  return options;
}

Result<RecoveryPlan> PlanRecovery(Scenario& scenario) {
  scenario.RunFor(kConnectionTimeout);
  return scenario.GetSimulation().RunTask(
      PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
}

Result<VolumeLayout> Recover(Scenario& scenario, const RecoveryOptions& options) {
  const RecoveryPlan plan = PlanRecovery(scenario).value();
  return scenario.GetSimulation().RunTask(ForceRecovery(scenario.GetAdminAccess(), plan, options));
}

VolumeLayout Recover(Scenario& scenario) {
  return Recover(scenario, {.is_client_stopped = true, .unix_time = scenario.GetUnixTime()})
      .value();
}

void WipeDisks(Scenario& scenario, std::initializer_list<size_t> node_indexes) {
  for (const size_t index : node_indexes) {
    scenario.GetNode(index).Kill();
    scenario.GetNode(index).GetDisk().Wipe();
  }
  scenario.StartNodes(node_indexes);
}

TEST_P(ForcedRecoveryTest, ResyncingReplicaRefusesToBeTheSurvivor) {
  Scenario scenario(GetParam(), MakeSlowResyncOptions());
  scenario.ForceResync(scenario.Attach(kFirstGateway), kC);
  scenario.StartNodes({kC});
  const ReplicaStatus status = scenario.WaitUntilResyncing(kC);
  VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  layout.AdvanceMembership();
  const Result<DoneReply> reply =
      scenario.CallStore(layout.FindMember(status.replica_id)->store,
                         SetLayoutRequest{status.replica_id, layout, /*clear_suspect=*/true});
  EXPECT_EQ(reply.error().code, ErrorCode::kConflict);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value().generation, status.generation);
}

TEST_P(ForcedRecoveryTest, HalfCopiedReplicasGiveTheirSpaceToTheNewOnes) {
  ClusterOptions options{.volume_block_counts = {32 * kMiB / kBlockSize}};
  options.node.disk_size = 84 * kMiB;
  Scenario scenario(GetParam(), options);
  const StoreStatistics statistics = scenario.FetchStatistics(kA);
  ASSERT_LT(statistics.capacity_bytes, 2 * statistics.reserved_bytes);
  const uint64_t write_id = scenario.WriteAndDetach();
  scenario.GetControllers().front().Kill();  // Without a writer, the new replicas stay empty.
  WipeDisks(scenario, {kB, kC});
  Recover(scenario);
  const DiskImage old_copy = scenario.GetNode(kA).GetDisk().TakeSnapshot();
  for (int boot = 0; boot < 2; ++boot) {
    scenario.GetNode(kA).Kill();
    scenario.GetNode(kA).GetDisk().RestoreSnapshot(old_copy);
    scenario.StartNodes({kA});
  }
  Recover(scenario);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

TEST_P(ForcedRecoveryTest, SuspectCopiesGiveTheirSpaceOnlyIfNoOtherIsFree) {
  constexpr uint64_t kBlockCount = 32 * kMiB / kBlockSize;
  for (const uint64_t disk_size : {84 * kMiB, 256 * kMiB}) {
    Scenario scenario(GetParam(),
                      {.volume_block_counts = {kBlockCount}, .node = {.disk_size = disk_size}});
    Client& client = scenario.Attach(kFirstGateway);
    for (uint64_t block = 0; block < kBlockCount; block += 64) scenario.WriteBlock(client, block);
    client.session.Close();
    scenario.RunFor(5s);
    std::map<size_t, DiskImage> old_copies;
    for (const size_t index : {kB, kC}) {
      old_copies[index] = scenario.GetNode(index).GetDisk().TakeSnapshot();
    }
    const uint64_t write_id = scenario.WriteAndDetach();
    for (auto& [index, old_copy] : old_copies) {
      scenario.GetNode(index).Kill();
      scenario.GetNode(index).GetDisk().RestoreSnapshot(std::move(old_copy));
    }
    scenario.StartNodes({kB, kC});
    const Result<RecoveryPlan> plan = PlanRecovery(scenario);
    ASSERT_TRUE(plan) << plan.error().message;
    const bool is_full = disk_size == 84 * kMiB;
    EXPECT_EQ(plan->incomplete_replicas.size(), is_full ? 2 : 0);
    EXPECT_EQ(plan->description.contains("deleted before the copy"), is_full);
    Recover(scenario);
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  }
}

TEST_P(ForcedRecoveryTest, ResyncOnAFullFileSystemDoesNotPreventARecovery) {
  Scenario scenario(GetParam(), MakeSlowResyncOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  WipeDisks(scenario, {kB});
  const Result<RecoveryPlan> early_plan = scenario.GetSimulation().RunTask(
      PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_FALSE(early_plan) << "the resync still advances";
  scenario.GetNode(kC).GetDisk().SetFileSystemFull(true);
  const Result<RecoveryPlan> plan = PlanRecovery(scenario);
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_EQ(plan->survivor.store.address, scenario.GetNode(kA).GetAddress());
  client.session.Close();
  scenario.GetNode(kC).ClearDiskFaults();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
}

// Forces a recovery that loses the client's last write, and leaves the client's gateway paused.
void LoseLastWrite(Scenario& scenario, Client& client) {
  const uint64_t kept_write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(1s);
  scenario.Partition(kFirstGateway, {kA});
  scenario.WriteBlock(client, 0);
  scenario.GetGateway(kFirstGateway).Pause();
  WipeDisks(scenario, {kB, kC});
  Recover(scenario);
  const Buffer content = GenerateContent(kept_write_id, CellRange::FromBlocks(0));
  ASSERT_TRUE(scenario.GetVolume().history.RollBackTo(content.span()));
  CheckHealthBecomesOk(scenario);
}

// The epoch start of a maintenance writer takes the seq of the lost write.
TEST_P(ForcedRecoveryTest, WriterThatLostOneAcknowledgedWriteStops) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  LoseLastWrite(scenario, client);
  scenario.ClearFaults();
  scenario.RunFor(30s);
  EXPECT_TRUE(client.session.HasEnded());
}

TEST_P(ForcedRecoveryTest, WriterThatLostNoWriteContinuesAfterAMaintenanceEpoch) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(1s);
  scenario.GetGateway(kFirstGateway).Pause();
  WipeDisks(scenario, {kB, kC});
  Recover(scenario);
  CheckHealthBecomesOk(scenario);
  scenario.ClearFaults();
  scenario.RunFor(30s);
  ASSERT_FALSE(client.session.HasEnded());
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

// Later epochs remove the one that shows the loss from the replicas' history.
TEST_P(ForcedRecoveryTest, WriterThatLostAWriteStopsAfterSeveralMaintenanceEpochs) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  LoseLastWrite(scenario, client);
  for (const size_t index : {kA, kB, kC}) {
    WipeDisks(scenario, {index});
    scenario.RunFor(kConnectionTimeout);
    CheckHealthBecomesOk(scenario);
  }
  scenario.ClearFaults();
  scenario.RunFor(30s);
  EXPECT_TRUE(client.session.HasEnded());
}

TEST_P(ForcedRecoveryTest, WriterOfAnEpochThatTheSurvivorMissedIsFencedByTheNextSession) {
  Scenario scenario(GetParam());
  scenario.Partition(kFirstGateway, {kA});
  scenario.GetControllers().front().Kill();
  Client& old_client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(old_client, 0);
  scenario.GetGateway(kFirstGateway).Pause();
  WipeDisks(scenario, {kB, kC});
  Recover(scenario);
  ASSERT_TRUE(scenario.GetVolume().history.RollBackTo(Buffer::AllocateZeroed(kBlockSize).span()));
  Client& new_client = scenario.Attach(kSecondGateway);
  scenario.WriteBlocks(new_client, 0, 16);
  new_client.session.Close();
  scenario.ClearFaults();
  scenario.RunFor(30s);
  EXPECT_TRUE(old_client.session.HasEnded());
}

// The client claims the new replicas, whose promises are slow, and never reaches the survivor.
TEST_P(ForcedRecoveryTest, InterruptedRecoveryThatHasAQuorumIsOnlyFinished) {
  Scenario scenario(GetParam());
  scenario.WriteAndDetach();
  WipeDisks(scenario, {kB, kC});
  const RecoveryPlan plan = PlanRecovery(scenario).value();
  TaskGroup command;
  Result<VolumeLayout> layout;
  command.Spawn(AssignResult(ForceRecovery(scenario.GetAdminAccess(), plan), layout));
  scenario.WaitUntil("the record is changed",
                     [&] { return scenario.GetEventCount("controller.forced_recovery") > 0; });
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  scenario.RunFor(5s);
  const uint64_t write_id = scenario.WriteAndDetach();
  scenario.GetMetadataServer().Restore(backup);
  EXPECT_EQ(Recover(scenario).members, layout.value().members);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
}

TEST_P(ForcedRecoveryTest, RecordFromBeforeARecoveryIsNotRecoveredAgain) {
  Scenario scenario(GetParam());
  scenario.WriteAndDetach();
  WipeDisks(scenario, {kB, kC});
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  Recover(scenario);
  scenario.WriteAndDetach();
  scenario.GetControllers().front().Kill();
  scenario.GetMetadataServer().Restore(backup);
  EXPECT_THAT(PlanRecovery(scenario).error().message, testing::HasSubstr("unconfirmed"));
  ASSERT_TRUE(scenario.GetSimulation().RunTask(RebuildCatalog(scenario.GetAdminAccess(), {})));
  const Result<RecoveryPlan> plan = PlanRecovery(scenario);
  ASSERT_FALSE(plan) << plan->description;
  EXPECT_THAT(plan.error().message, testing::HasSubstr("has a quorum"));
}

// Forces a recovery while a lost node may have the last good copy of a resync's blocks. The resync
// waits if `is_target_damaged`, and otherwise defers them.
void RecoverFromDamagedResyncSource(uint64_t seed, bool is_target_damaged) {
  Scenario scenario(seed, {.node_count = 4});
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeHost& damaged_node = scenario.GetMemberNode(members[0]);
  NodeHost& lost_node = scenario.GetMemberNode(members[1]);
  NodeHost& lagging_node = scenario.GetMemberNode(members[2]);
  Client& client = scenario.Attach(kFirstGateway);
  if (is_target_damaged) {
    scenario.WriteBlocks(client, 0, kJournalBlocks);
    scenario.RunFor(20s);
  }
  scenario.ForceResync(client, lagging_node);
  scenario.RunFor(5s);
  client.session.Close();
  lost_node.Kill();
  const auto damage_blocks = [](Disk& disk) {
    for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
      if (offset > 2 * kMinJournalSize) disk.FlipBit(offset + 100);
    }
  };
  damage_blocks(damaged_node.GetDisk());
  if (is_target_damaged) damage_blocks(lagging_node.GetDisk());
  lagging_node.Start();
  scenario.RunFor(60s);
  ASSERT_EQ(scenario.FetchClusterStatus().value().health,
            is_target_damaged ? Health::kUnavailable : Health::kDegraded);
  EXPECT_THAT(PlanRecovery(scenario).value().description,
              testing::ContainsRegex("That replica has [0-9]+ damaged blocks. They are lost"));
  Recover(scenario);
  scenario.WriteBlocks(scenario.Attach(kFirstGateway), 0, kJournalBlocks);
}

TEST_P(ForcedRecoveryTest, ResyncThatWaitsForALostNodeCanBeGivenUp) {
  RecoverFromDamagedResyncSource(GetParam(), /*is_target_damaged=*/true);
}

TEST_P(ForcedRecoveryTest, BlocksThatAreDeferredForALostNodeCanBeGivenUp) {
  RecoverFromDamagedResyncSource(GetParam(), /*is_target_damaged=*/false);
}

// The nodes of the first volume's members, in the order of its layout.
std::vector<NodeHost*> ListMemberNodes(Scenario& scenario) {
  std::vector<NodeHost*> nodes;
  for (const Member& member : scenario.GetLayout(scenario.GetVolume()).members) {
    nodes.push_back(&scenario.GetMemberNode(member));
  }
  return nodes;
}

// The first command fails before the survivor has the layout, or is interrupted just before it
// activates the volume. No client has used the recovery in either case.
TEST_P(ForcedRecoveryTest, UnfinishedRecoveryYieldsToAHigherLogThatReturns) {
  for (const bool has_new_replicas : {false, true}) {
    Scenario scenario(GetParam(), {.node_count = 5});
    const std::vector<NodeHost*> nodes = ListMemberNodes(scenario);
    scenario.WriteAndDetach();
    nodes[0]->Kill();
    const uint64_t write_id = scenario.WriteAndDetach();
    scenario.GetControllers().front().Kill();
    nodes[1]->Kill();
    nodes[2]->Kill();
    nodes[0]->Start();
    const RecoveryPlan plan = PlanRecovery(scenario).value();
    TaskGroup command;
    Result<VolumeLayout> layout;
    command.Spawn(AssignResult(
        ForceRecovery(scenario.GetAdminAccess(), plan, {.is_client_stopped = true}), layout));
    scenario.WaitUntil("the record is changed",
                       [&] { return scenario.GetEventCount("controller.forced_recovery") > 0; });
    const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
    if (!has_new_replicas) nodes[0]->Kill();
    scenario.RunFor(30s);
    ASSERT_EQ(layout.has_value(), has_new_replicas);
    scenario.GetMetadataServer().Restore(backup);
    scenario.ClearFaults();
    EXPECT_THAT(PlanRecovery(scenario).value().description,
                testing::HasSubstr("the former member on"));
    Recover(scenario);
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
  }
}

// Recovers from the first member while the other two are down, and writes. It then restores etcd
// from before the recovery, with the survivor and the controller down, and starts the other two.
// Returns the recovery's generation and the id of the write.
std::pair<uint64_t, uint64_t> RestoreBackupFromBeforeRecovery(Scenario& scenario) {
  const std::vector<NodeHost*> nodes = ListMemberNodes(scenario);
  scenario.WriteAndDetach();
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  nodes[1]->Kill();
  nodes[2]->Kill();
  const uint64_t generation = Recover(scenario).generation;
  const uint64_t write_id = scenario.WriteAndDetach();
  nodes[0]->Kill();
  scenario.GetControllers().front().Kill();
  scenario.GetMetadataServer().Restore(backup);
  nodes[1]->Start();
  nodes[2]->Start();
  scenario.RunFor(kConnectionTimeout);
  return {generation, write_id};
}

TEST_P(ForcedRecoveryTest, RestoredRecordIsRewrittenAlthoughItsDiscardedMembersHaveAQuorum) {
  Scenario scenario(GetParam(), {.node_count = 5});
  const auto [generation, write_id] = RestoreBackupFromBeforeRecovery(scenario);
  scenario.GetControllers().front().Start();
  scenario.RunFor(30s);
  EXPECT_GE(scenario.GetLayout(scenario.GetVolume()).generation, generation);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
}

// Two members skip generations, as in `catalog rebuild --ignore-absent-stores`. etcd loses that,
// and the volume is recovered from the third while they are down. Returns a backup from before the
// loss.
MemoryKeyValueServer::Snapshot DiscardHigherGeneration(Scenario& scenario, bool uses_clock) {
  const std::vector<NodeHost*> nodes = ListMemberNodes(scenario);
  scenario.WriteAndDetach();
  const MemoryKeyValueServer::Snapshot old_backup = scenario.GetMetadataServer().TakeSnapshot();
  nodes[0]->Kill();
  Simulation& simulation = scenario.GetSimulation();
  Catalog catalog(scenario.GetAdminAccess().metadata);
  VolumeRecord record = simulation.RunTask(catalog.GetVolume(scenario.GetVolume().name)).value();
  record.layout.AdvanceMembership(2 * kGenerationGap);
  EXPECT_TRUE(simulation.RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
  scenario.RunFor(kConnectionTimeout);
  MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  nodes[1]->Kill();
  nodes[2]->Kill();
  scenario.GetMetadataServer().Restore(old_backup);
  nodes[0]->Start();
  EXPECT_TRUE(Recover(scenario, {.is_client_stopped = true,
                                 .unix_time = uses_clock ? scenario.GetUnixTime() : 0ms}));
  return backup;
}

// Without the clock, the generations are those that release 0.2 has left.
TEST_P(ForcedRecoveryTest, DiscardedLayoutOfAHigherGenerationIsNotAdopted) {
  for (const bool uses_clock : {false, true}) {
    Scenario scenario(GetParam(), {.node_count = 5});
    DiscardHigherGeneration(scenario, uses_clock);
    const uint64_t write_id = scenario.WriteAndDetach();
    const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
    const std::vector<NodeHost*> nodes = ListMemberNodes(scenario);
    nodes[1]->Kill();
    nodes[2]->Kill();
    for (NodeHost& node : scenario.GetNodes()) {
      if (std::ranges::count(nodes, &node) == 0) node.Start();
    }
    scenario.RunFor(kConnectionTimeout);
    EXPECT_EQ(PlanRecovery(scenario).value().survivor, layout.members.front());
    scenario.ClearFaults();
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
  }
}

TEST_P(ForcedRecoveryTest, RecoverySupersedesARestoredRecordThatSkippedGenerations) {
  Scenario scenario(GetParam(), {.node_count = 5});
  const MemoryKeyValueServer::Snapshot backup =
      DiscardHigherGeneration(scenario, /*uses_clock=*/true);
  const uint64_t write_id = scenario.WriteAndDetach();
  scenario.GetMetadataServer().Restore(backup);
  scenario.ClearFaults();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
}

TEST_P(ForcedRecoveryTest, QuorumBehindAPartitionIsDiscardedOnlyIfTheClientIsStopped) {
  Scenario scenario(GetParam(), {.node_count = 5});
  const std::vector<NodeHost*> nodes = ListMemberNodes(scenario);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  for (const NodeHost* node : {nodes[1], nodes[2]}) {
    scenario.GetNetwork().Partition(scenario.GetAdmin().GetName(), node->GetName());
  }
  scenario.GetNetwork().Partition(scenario.GetGateway(kFirstGateway).GetName(),
                                  nodes[0]->GetName());
  const Result<VolumeLayout> layout = Recover(scenario, {});
  ASSERT_FALSE(layout);
  EXPECT_THAT(layout.error().message, testing::HasSubstr("--client-stopped"));
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.ClearFaults();
  EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
}

}  // namespace
}  // namespace walbd::sim
