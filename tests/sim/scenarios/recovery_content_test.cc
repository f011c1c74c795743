// A forced recovery keeps what any surviving disk has intact, and its plan names what it loses.

#include <gmock/gmock.h>

#include "admin/survivor_layout.h"
#include "controller/topology.h"
#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecoveryContentTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryContentTest, ScenarioTest::GetSeeds());

constexpr uint64_t kDamagedRecoveryBlock = 3;

ClusterOptions MakeSlowCopyOptions() {
  ClusterOptions options;
  options.node.replica.resync_bytes_per_second = kMiB;
  return options;
}

void LoseDisks(Scenario& scenario, std::initializer_list<size_t> node_indexes) {
  for (const size_t index : node_indexes) {
    scenario.GetNode(index).Kill();
    scenario.GetNode(index).GetDisk().Wipe();
  }
  scenario.StartNodes(node_indexes);
  scenario.RunFor(10s);
}

Result<RecoveryPlan> PlanRecoveryFrom(Scenario& scenario, const std::string& source = "") {
  return scenario.GetSimulation().RunTask(
      PlanForcedRecoveryFrom(scenario.GetAdminAccess(), scenario.GetVolume().name, source));
}

Result<VolumeLayout> RunRecovery(Scenario& scenario, const RecoveryPlan& plan,
                                 bool is_client_stopped = true) {
  return scenario.GetSimulation().RunTask(
      ForceRecovery(scenario.GetAdminAccess(), plan, {is_client_stopped, scenario.GetUnixTime()}));
}

TEST_P(RecoveryContentTest, ReplicaThatImportsSnapshotsSurvivesWithItsOlderOnes) {
  SnapshotScenario scenario(GetParam(), MakeSlowCopyOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 1024);
  SnapshotScenario::Snapshot& kept = scenario.Create();
  scenario.RunFor(1s);
  scenario.ForceResync(client, kC);
  SnapshotScenario::Snapshot& lost = scenario.Create();
  scenario.WriteBlocks(client, 0, 1024);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  client.session.Close();
  scenario.StartNodes({kC});
  scenario.WaitUntil("C imports snapshots",
                     [&] { return scenario.GetEventCount("replica.snapshot_import_started") > 0; });
  LoseDisks(scenario, {kA, kB});

  const Result<RecoveryPlan> plan = PlanRecoveryFrom(scenario);
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_THAT(plan->lost_snapshot_ids, ElementsAre(lost.id));
  ASSERT_TRUE(RunRecovery(scenario, *plan));
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 0), write_id);
  scenario.RunFor(30s);
  EXPECT_THAT(scenario.FetchClusterStatus().value().warnings,
              testing::Contains(HasSubstr("has these snapshots")));
  scenario.Delete(lost);
  CheckHealthBecomesOk(scenario);
  for (const size_t index : {kA, kB, kC}) EXPECT_TRUE(scenario.Read(kept, index));
}

TEST_P(RecoveryContentTest, PartlyResyncedReplicaSurvivesOnRequestWithItsSnapshot) {
  SnapshotScenario scenario(GetParam(), MakeSlowCopyOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 1024);
  SnapshotScenario::Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  ASSERT_TRUE(scenario.Read(snapshot, kC));
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  client.session.Close();
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  scenario.RunFor(1s);
  LoseDisks(scenario, {kA, kB});

  const Result<RecoveryPlan> refusal = PlanRecoveryFrom(scenario);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("--from"));
  const Result<RecoveryPlan> plan = PlanRecoveryFrom(scenario, scenario.GetNode(kC).GetName());
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_THAT(plan->description, HasSubstr("middle of a resync"));
  EXPECT_THAT(plan->lost_snapshot_ids, ElementsAre());
  EXPECT_FALSE(RunRecovery(scenario, *plan, /*is_client_stopped=*/false));
  ASSERT_TRUE(RunRecovery(scenario, *plan));
  scenario.CutAllPower();
  scenario.ClearFaults();
  CheckHealthBecomesOk(scenario);
  for (const size_t index : {kA, kB, kC}) EXPECT_TRUE(scenario.Read(snapshot, index));
  Client& reader = scenario.Attach(kFirstGateway);
  EXPECT_EQ(scenario.ReadBlock(reader, 0), write_id);
  scenario.WriteBlocks(reader, 0, 1024);  // The history has no state with the other blocks.
}

TEST_P(RecoveryContentTest, SurvivorRepairsAnUnchangedBlockFromASuspectReplica) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kDamagedRecoveryBlock);
  scenario.WriteBlocks(client, 16, 1024, /*pass_count=*/DivideRoundingUp(kJournalBlocks, 512));
  client.session.Close();
  scenario.RunFor(5s);
  const DiskImage old_copy = scenario.GetNode(kB).GetDisk().TakeSnapshot();
  scenario.WriteAndDetach();
  for (const size_t index : {kA, kB, kC}) scenario.GetNode(index).Kill();
  scenario.GetNode(kB).GetDisk().RestoreSnapshot(old_copy);
  scenario.DamageCopies(kA, kDamagedRecoveryBlock);
  LoseDisks(scenario, {kC});
  scenario.StartNodes({kA, kB});
  scenario.RunFor(10s);

  const Result<RecoveryPlan> plan = PlanRecoveryFrom(scenario);
  ASSERT_TRUE(plan) << plan.error().message;
  ASSERT_TRUE(RunRecovery(scenario, *plan));
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), kDamagedRecoveryBlock), write_id);
}

// A newer block beneath a lagging log would make a forced recovery mix content of different times.
TEST_P(RecoveryContentTest, LaggingReplicaRepairsOnlyUnchangedBlocks) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 3);
  scenario.RunFor(5s);
  scenario.Partition(kFirstGateway, {kC});
  scenario.DamageCopies(kC, 1);
  scenario.DamageCopies(kC, 2);
  scenario.WriteBlocks(client, 0, 2);
  scenario.RunFor(200ms);
  const Member member = scenario.GetMember(kC);
  const ReadBlocksRequest request{.replica_id = member.replica_id,
                                  .ranges = {{.first = 0, .count = 3}}};
  const ReadBlocksReply before = scenario.CallStore(member.store, request).value();
  ASSERT_THAT(before.data.damaged_indexes, ElementsAre(1, 2));
  scenario.RunFor(5s);

  const ReadBlocksReply after = scenario.CallStore(member.store, request).value();
  ASSERT_EQ(after.commit_seq, before.commit_seq);
  EXPECT_THAT(after.data.damaged_indexes, ElementsAre(1));
  scenario.ClearFaults();
  scenario.RunFor(10s);
  EXPECT_THAT(scenario.CallStore(member.store, request).value().data.damaged_indexes,
              ElementsAre());
}

TEST_P(RecoveryContentTest, NewReplicasNeedRoomForTheSnapshots) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  for (int count = 0; count < 12; ++count) {
    scenario.WriteBlocks(client, 0, 1024);
    scenario.Create();
  }
  client.session.Close();
  scenario.RunFor(5s);
  const uint64_t reservable_bytes = scenario.GetNode(kB).GetReport().record.reservable_bytes;
  LoseDisks(scenario, {kB, kC});
  // Leaves each empty store room for the volume's size, but not for its snapshots.
  VolumeLayout filler = scenario.GetLayout(scenario.GetVolume());
  filler = {.volume_id = 1,
            .generation = 1,
            .name = "filler",
            .size_bytes = (reservable_bytes / kMiB - 32) * kMiB,
            .members = filler.members};
  const StoreAddress store = scenario.GetNode(kB).GetReport().record.store;
  const uint64_t filler_id = filler.members.front().replica_id;
  ASSERT_TRUE(scenario.CallStore(store, CreateReplicaRequest{filler_id, filler}));
  const Result<RecoveryPlan> refusal = PlanRecoveryFrom(scenario);
  EXPECT_TRUE(!refusal && refusal.error().code == ErrorCode::kNoSpace);

  ASSERT_TRUE(scenario.CallStore(store, DeleteReplicaRequest{filler_id, filler.generation}));
  ASSERT_TRUE(RunRecovery(scenario, PlanRecoveryFrom(scenario).value()));
}

class SurvivorLayoutTest : public testing::Test {
 protected:
  SurvivorLayoutTest() {
    own_layout.members.push_back({.replica_id = survivor.replica_id});
    own_layout.settings.snapshots = {{{1, "monday", kMiB}}, /*request_generation=*/2};
    plan.record.layout = own_layout;
  }
  void Merge() { MergeSurvivorLayout(survivor, own_layout, records, plan); }

  ReplicaStatus survivor{.replica_id = 7};
  VolumeLayout own_layout{.volume_id = 5, .generation = 4, .name = "db", .size_bytes = kMiB};
  std::vector<VolumeRecord> records;
  RecoveryPlan plan;
  VolumeSettings& settings = plan.record.layout.settings;
};

TEST_F(SurvivorLayoutTest, PartialRollbackIsRepeatedEvenIfItsSnapshotWasDeleted) {
  own_layout.settings.rollback = Rollback{.id = 9, .snapshot_id = 1, .generation = 4};
  settings.snapshots.Remove(1);
  Merge();
  EXPECT_EQ(settings.rollback, own_layout.settings.rollback);
  EXPECT_TRUE(settings.snapshots.HasId(1));
}

TEST_F(SurvivorLayoutTest, EndedRollbackIsRepeatedOnlyIfTheLogEndsBeforeIt) {
  const Rollback rollback{.id = 9, .snapshot_id = 1, .generation = 3};
  own_layout.settings.ended_operations = {{.generation = 4, .last_seq = 100, .rollback = rollback}};
  plan.survivor_position = {2, 100};
  Merge();
  EXPECT_FALSE(settings.rollback);
  plan.survivor_position = {3, 99};
  survivor.committed_generation = 4;  // A client may have written since.
  Merge();
  EXPECT_FALSE(settings.rollback);
  survivor.committed_generation = 3;
  Merge();
  EXPECT_EQ(settings.rollback, rollback);
}

TEST_F(SurvivorLayoutTest, EndedImportIsUndoneOnlyIfTheSurvivorLacksItsSnapshot) {
  const Rollback to_base{.id = 9, .snapshot_id = 1, .generation = 3};
  const Rollback to_imported{.id = 11, .snapshot_id = 2, .generation = 5};
  own_layout.settings.snapshots.records.push_back({2, "tuesday", kMiB});
  survivor.missing_snapshot_ids = {2};
  plan.survivor_position = {3, 50};
  const auto merge_rollback = [&] {
    plan.record.layout = own_layout;
    Merge();
    return settings.rollback;
  };
  own_layout.settings.ended_operations = {{.generation = 5, .last_seq = 100, .rollback = to_base}};
  own_layout.settings.rollback = to_imported;
  EXPECT_EQ(merge_rollback(), to_base);
  own_layout.settings.ended_operations.push_back(
      {.generation = 6, .last_seq = 102, .rollback = to_imported});
  own_layout.settings.rollback.reset();
  EXPECT_EQ(merge_rollback(), to_base);
  survivor.missing_snapshot_ids = {};
  plan.survivor_position = {3, 99};
  EXPECT_EQ(merge_rollback(), to_imported);
}

TEST_F(SurvivorLayoutTest, ImportWhoseSnapshotTheSurvivorHasIsNotUndone) {
  own_layout.settings.rollback = Rollback{.id = 9, .snapshot_id = 1, .generation = 3};
  own_layout.settings.snapshots.request_generation = 4;
  own_layout.settings.snapshots.records.push_back({2, "tuesday"});
  settings.snapshots.records.push_back({2, "tuesday", kMiB});
  Merge();
  EXPECT_FALSE(settings.rollback);
}

TEST_F(SurvivorLayoutTest, RollbackToALostSnapshotIsCanceledAndItsClonesAreNamed) {
  settings.snapshots.records.push_back({2, "tuesday", kMiB});
  settings.rollback = Rollback{.id = 9, .snapshot_id = 2, .generation = 8};
  records.emplace_back().layout.name = "web";
  records.back().layout.settings.clone.ancestors.push_back({.volume_id = 5, .snapshot_id = 2});
  Merge();
  EXPECT_FALSE(settings.rollback);
  EXPECT_THAT(plan.lost_snapshot_ids, ElementsAre(2));
  EXPECT_THAT(plan.description, testing::AllOf(HasSubstr("tuesday is lost"), HasSubstr("web")));
}

TEST_F(SurvivorLayoutTest, OnlyAKeptReplicaBringsBackSnapshotsThatTheRecordLacks) {
  settings.snapshots = {{{2, "nightly", kMiB}}, /*request_generation=*/100};
  Merge();
  EXPECT_FALSE(settings.snapshots.HasId(1));
  plan.record.layout.recovery_generation = 99;
  plan.record.layout.members.clear();
  Merge();
  EXPECT_EQ(settings.snapshots.records.front().name, "monday");
}

TEST_F(SurvivorLayoutTest, FlattenIsUndoneIfTheParentExistsAndReportedOtherwise) {
  own_layout.settings.clone.ancestors.push_back({.volume_id = 3, .snapshot_id = 8});
  Merge();
  EXPECT_FALSE(settings.clone.HasParent());
  EXPECT_THAT(plan.description, HasSubstr("reads as zeros"));
  records.emplace_back().layout = {.volume_id = 3, .name = "debian"};
  records.back().layout.settings.snapshots.records.push_back({8, "v1", kMiB});
  Merge();
  ASSERT_TRUE(settings.clone.HasParent());
  EXPECT_EQ(settings.clone.ancestors.front().volume_name, "debian");
}

}  // namespace
}  // namespace walbd::sim
