// What follows a rollback that neither the disk nor etcd reveals: A and C continue a log that lacks
// writes which B has committed.

#include <gmock/gmock.h>

#include "controller/member_requests.h"
#include "gateway/witness_presenter.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

constexpr uint64_t kLostBlock = 7;
// More than a replica remembers.
constexpr int kManyEpochCount = 70;

void StartEpochs(Scenario& scenario, int count) {
  for (int index = 0; index < count; ++index) {
    Client& client = scenario.Attach(kSecondGateway, AttachMode::kForced);
    scenario.WriteBlocks(client, 32, 64);
    scenario.RunFor(100ms);
    client.session.Close();
  }
}

VolumeStatus FetchVolumeStatus(Scenario& scenario) {
  return scenario.FetchClusterStatus().value().volumes.at(0);
}

// Keeps one volume's witness across its gateway's restarts.
class MemoryWitnessStorage final : public WitnessStorage {
 public:
  std::unique_ptr<Slot> OpenSlot(uint64_t /*volume_id*/) override {
    return std::make_unique<MemorySlot>(witness_);
  }
  const CommitWitness& GetWitness() const { return witness_; }
  // Has the effect of a new address for every member.
  void ChangeMemberKeys() {
    for (MemberCommit& commit : witness_.commits) ++commit.member_key;
  }

 private:
  struct MemorySlot final : Slot {
    explicit MemorySlot(CommitWitness& stored_witness) : stored(stored_witness) {}
    CommitWitness Read() override { return stored; }
    void Write(const CommitWitness& witness) override { stored = witness; }
    void SetSessionId(uint64_t /*session_id*/) override {}
    uint64_t GetEndedSessionId() const override { return 0; }

    CommitWitness& stored;
  };

  CommitWitness witness_;
};

class DivergenceTest : public ScenarioTest {
 protected:
  // Leaves every node down, and A with an image from before a write that only A and B have.
  void WriteAndRollBack() {
    scenario.WriteBlock(client, 0);
    scenario.RunFor(3s);
    scenario.GetNode(kC).Kill();
    WriteWithoutCAndRollBack(client);
  }

  void WriteWithoutCAndRollBack(Client& writer, Duration marks_delay = 200ms) {
    scenario.WriteBlock(writer, 0);  // C is behind, so the controller will start an epoch.
    scenario.RunFor(3s);
    scenario.GetMetadataServer().SetDown(true);
    scenario.WriteBlock(writer, 0);  // Its witness is the last one that B gets.
    const DiskImage image = scenario.GetNode(kA).GetDisk().TakeSnapshot();
    lost_write_id = scenario.WriteBlock(writer, kLostBlock);
    scenario.RunFor(marks_delay);
    scenario.GetGateway(kFirstGateway).Pause();
    for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
    scenario.GetNode(kA).GetDisk().RestoreSnapshot(image);
    scenario.GetMetadataServer().SetDown(false);
  }

  void ContinueWithoutB(int epoch_count) {
    scenario.GetGateway(kFirstGateway).Kill();
    scenario.StartNodes({kA, kC});
    StartEpochs(scenario, epoch_count);
    scenario.StartNodes({kB});
    scenario.RunFor(30s);
  }

  // The checker knows of the lost write, so the convergence check must not read it.
  void OverwriteLostBlock() {
    Client& writer = scenario.Attach(kSecondGateway, AttachMode::kForced);
    scenario.WriteBlock(writer, kLostBlock);
    writer.session.Close();
  }

  void ForceRecoveryFromB() {
    for (const size_t index : {kA, kC}) {
      scenario.GetNode(index).Kill();
      scenario.GetNode(index).GetDisk().Wipe();
    }
    scenario.StartNodes({kA, kC});
    scenario.RunFor(10s);
    ForceRecoveryAsPlanned();
  }

  // Leaves the first gateway down too, with a witness of a commit that B does not know of.
  void WriteWithWitnessAndRollBack() {
    client.session.Close();
    GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
    gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
    Client& writer = scenario.Attach(kFirstGateway);
    scenario.RunFor(3s);
    scenario.GetNode(kC).Kill();
    WriteWithoutCAndRollBack(writer, /*marks_delay=*/0s);
    gateway.Kill();
  }

  std::unique_ptr<WitnessPresenter> StartPresenter() {
    GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
    gateway.Start();
    auto presenter = std::make_unique<WitnessPresenter>(
        gateway.GetMetadata(), gateway.GetStoreClient(), gateway.GetName());
    presenter->SetWitness(scenario.GetLayout(scenario.GetVolume()).volume_id,
                          witness_storage.GetWitness());
    return presenter;
  }

  void ForceRecoveryAsPlanned() {
    Simulation& simulation = scenario.GetSimulation();
    const Result<RecoveryPlan> plan = simulation.RunTask(
        PlanForcedRecovery(scenario.GetAdminAccess(), scenario.GetVolume().name));
    ASSERT_TRUE(plan) << plan.error().message;
    ASSERT_TRUE(simulation.RunTask(ForceRecovery(scenario.GetAdminAccess(), *plan)));
  }

  MemoryWitnessStorage witness_storage;
  Scenario scenario{GetParam(), {.volume_block_counts = {128}}};
  Client& client = scenario.Attach(kFirstGateway);
  uint64_t lost_write_id = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DivergenceTest, ScenarioTest::GetSeeds());

TEST_P(DivergenceTest, R9DivergedReplicaIsKeptAndReportedAcrossEpochsAndRestarts) {
  WriteAndRollBack();
  ContinueWithoutB(3);
  const uint64_t replica_id = scenario.FetchReplicaStatus(kB).value().replica_id;
  scenario.GetNode(kB).Kill();
  StartEpochs(scenario, kManyEpochCount);
  scenario.StartNodes({kB});
  scenario.RunFor(60s);
  const VolumeStatus volume = FetchVolumeStatus(scenario);
  EXPECT_EQ(volume.health, Health::kDegraded);
  EXPECT_THAT(volume.problem, HasSubstr("the replica on node1 has diverged"));
  EXPECT_EQ(scenario.FetchReplicaStatus(kB).value().replica_id, replica_id);
  OverwriteLostBlock();
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kB).GetDisk().Wipe();
}

TEST_P(DivergenceTest, R9ForcedRecoveryFromTheDivergedReplicaRestoresTheWrite) {
  WriteAndRollBack();
  scenario.GetGateway(kFirstGateway).Kill();
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  scenario.StartNodes({kB});
  scenario.RunFor(30s);
  EXPECT_THAT(FetchVolumeStatus(scenario).problem, HasSubstr("has diverged"));
  ForceRecoveryFromB();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), kLostBlock), lost_write_id);
}

TEST_P(DivergenceTest, R9ReplicaThatReturnsAfterManyEpochsIsKeptAsDiverged) {
  WriteAndRollBack();
  ContinueWithoutB(3 * kManyEpochCount);
  EXPECT_THAT(FetchVolumeStatus(scenario).problem, HasSubstr("the replica on node1 has diverged"));
  OverwriteLostBlock();
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kB).GetDisk().Wipe();
}

TEST_P(DivergenceTest, R9ReplicaIsKeptAsDivergedAlthoughTheThirdHadMissedManyEpochs) {
  scenario.GetNode(kC).Kill();
  StartEpochs(scenario, kManyEpochCount);
  WriteWithoutCAndRollBack(scenario.Attach(kFirstGateway));
  ContinueWithoutB(kManyEpochCount);
  EXPECT_THAT(FetchVolumeStatus(scenario).problem, HasSubstr("the replica on node1 has diverged"));
  OverwriteLostBlock();
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kB).GetDisk().Wipe();
}

TEST_P(DivergenceTest, R9ReplicaThatCannotProveItsLogComparesEveryBlock) {
  // The epochs that C misses leave no room for those that B will miss. After a change of the
  // membership, they no longer prove that B has them.
  scenario.GetNode(kC).Kill();
  StartEpochs(scenario, kManyEpochCount);
  WriteWithoutCAndRollBack(scenario.Attach(kFirstGateway));
  VolumeRecord record = FetchVolumeStatus(scenario).record;
  record.layout.AdvanceMembership();
  ASSERT_TRUE(
      scenario.GetSimulation().RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
  ContinueWithoutB(kManyEpochCount);
  CheckHealthBecomesOk(scenario);
  std::vector<std::optional<Hash128>> hashes;
  for (const Member& member : scenario.GetLayout(scenario.GetVolume()).members) {
    HashBlocksRequest request;
    request.replica_id = member.replica_id;
    request.ranges = {{.first = kLostBlock, .count = 1}};
    hashes.push_back(scenario.CallStore(member.store, request).value().hashes.at(0));
  }
  EXPECT_THAT(hashes, testing::Each(hashes.front()));
  OverwriteLostBlock();
}

TEST_P(DivergenceTest, R9LiveWriterCatchesARollbackAfterAnotherWritersEpoch) {
  WriteAndRollBack();
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  ASSERT_EQ(FetchVolumeStatus(scenario).current_replica_count, 2);
  scenario.GetGateway(kFirstGateway).Resume();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().state, ReplicaState::kSuspect);

  // C has the highest log, which lacks the write. A new session would not know that.
  scenario.StartNodes({kB});
  scenario.RunFor(60s);
  ASSERT_EQ(scenario.GetEventCount("writer.fenced"), 0);
  ForceRecoveryFromB();
  EXPECT_EQ(scenario.ReadBlock(client, kLostBlock), lost_write_id);
}

TEST_P(DivergenceTest, R9WitnessOfAnEarlierProcessRefusesTheControllersEpoch) {
  WriteWithWitnessAndRollBack();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  ASSERT_EQ(FetchVolumeStatus(scenario).current_replica_count, 2);

  gateway.Start();
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  Client& reader = scenario.BeginAttach(kFirstGateway);
  scenario.RunFor(30s);
  EXPECT_FALSE(reader.session.IsAttached());

  // The finding outlives the gateway, and binds the writers that have no witness.
  gateway.Kill();
  scenario.StartNodes({kB});
  scenario.RunFor(60s);
  EXPECT_EQ(FetchVolumeStatus(scenario).health, Health::kUnavailable);
  ForceRecoveryAsPlanned();
  gateway.Start();
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), kLostBlock), lost_write_id);
}

TEST_P(DivergenceTest, R9WitnessAppliesAfterTheOldDiskHasChangedItsAddress) {
  client.session.Close();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  Client& writer = scenario.Attach(kFirstGateway);
  scenario.GetNode(kC).Kill();
  WriteWithoutCAndRollBack(writer);
  gateway.Kill();
  witness_storage.ChangeMemberKeys();
  scenario.GetControllers().front().Kill();
  scenario.StartNodes({kA, kC});
  gateway.Start();
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  Client& reader = scenario.BeginAttach(kFirstGateway);
  scenario.RunFor(60s);
  EXPECT_FALSE(reader.session.IsAttached());
  scenario.StartNodes({kB});
  scenario.WaitUntilIdle(reader);
  EXPECT_EQ(scenario.ReadBlock(reader, kLostBlock), lost_write_id);
}

TEST_P(DivergenceTest, R9GatewayWithoutAClientExposesTheOldDiskBeforeTheControllersEpoch) {
  WriteWithWitnessAndRollBack();
  const std::unique_ptr<WitnessPresenter> presenter = StartPresenter();
  scenario.RunFor(60s);
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  scenario.StartNodes({kB});
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), kLostBlock), lost_write_id);
  scenario.WaitUntil("the probes end", [&] { return presenter->CountPendingVolumes() == 0; });
}

TEST_P(DivergenceTest, R9GatewayWithoutAClientKeepsTheLastCopyAfterTheControllersEpoch) {
  WriteWithWitnessAndRollBack();
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  ASSERT_EQ(FetchVolumeStatus(scenario).current_replica_count, 2);
  const std::unique_ptr<WitnessPresenter> presenter = StartPresenter();
  scenario.RunFor(5s);
  scenario.StartNodes({kB});
  scenario.RunFor(60s);
  EXPECT_EQ(FetchVolumeStatus(scenario).health, Health::kUnavailable);
  ForceRecoveryAsPlanned();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), kLostBlock), lost_write_id);
}

TEST_P(DivergenceTest, R1PresentedWitnessAccusesNoDiskAfterAPowerCut) {
  client.session.Close();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  Client& writer = scenario.Attach(kFirstGateway);
  scenario.GetNode(kC).Kill();
  const uint64_t write_id = scenario.WriteBlock(writer, 0);
  gateway.Kill();
  scenario.CutAllPower();
  const std::unique_ptr<WitnessPresenter> presenter = StartPresenter();
  scenario.StartNodes({kA, kC});
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
  EXPECT_EQ(scenario.GetEventCount("gateway.witness_presented"), 1);
  EXPECT_EQ(scenario.GetEventCount("replica.rollback_detected"), 0);
}

TEST_P(DivergenceTest, SessionThatEndsWithAllMembersCurrentLeavesNothingToPresent) {
  client.session.Close();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  gateway.GetStoreClient().SetWitnessStorage(&witness_storage);
  scenario.WriteAndDetach();
  gateway.Kill();
  EXPECT_EQ(StartPresenter()->CountPendingVolumes(), 0);
}

TEST_P(DivergenceTest, WitnessOfAVolumeWithoutRecordOrTombstoneIsDroppedOnceEtcdAnswers) {
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  WitnessPresenter presenter(gateway.GetMetadata(), gateway.GetStoreClient(), gateway.GetName());
  const uint64_t unknown_id = scenario.GetLayout(scenario.GetVolume()).volume_id + 1;
  scenario.GetMetadataServer().SetDown(true);
  presenter.SetWitness(unknown_id, {1, {{1, {1, 5}}, {2, {1, 4}}}});
  scenario.RunFor(60s);
  EXPECT_EQ(presenter.CountPendingVolumes(), 1);
  scenario.GetMetadataServer().SetDown(false);
  scenario.RunFor(60s);
  EXPECT_EQ(presenter.CountPendingVolumes(), 0);
}

class LogProofTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, LogProofTest, ScenarioTest::GetSeeds());

TEST_P(LogProofTest, ReplicaThatMissedSeveralEpochsDoesNotCompareEveryBlock) {
  Scenario scenario(GetParam());
  scenario.WriteAndDetach();
  scenario.GetNode(kC).Kill();
  StartEpochs(scenario, 10);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetEventCount("replica.log_unproven"), 0);
}

TEST_P(LogProofTest, SlowRestartOfAnUnprovenLogIsNoRollback) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kB).Kill();
  scenario.WriteBlock(client, 0);
  scenario.GetNode(kC).Kill();  // It has acknowledged the write, and not learned of its commit.
  scenario.StartNodes({kB});
  for (size_t index = 0; index < kManyEpochCount; ++index) {
    VolumeRecord record = FetchVolumeStatus(scenario).record;
    record.layout.AdvanceMembership();
    ASSERT_TRUE(
        scenario.GetSimulation().RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
    scenario.RunFor(2s);
  }
  DiskOptions& disk_options = scenario.GetNode(kC).GetDisk().GetOptions();
  disk_options.min_latency = disk_options.max_latency = 50ms;
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  EXPECT_EQ(scenario.GetEventCount("replica.rollback_detected"), 0);
}

}  // namespace
}  // namespace walbd::sim
