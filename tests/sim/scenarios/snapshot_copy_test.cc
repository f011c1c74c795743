// Each replica's copy of a snapshot through resyncs, replacements and read errors, and the repair
// of the copies that release 0.4.0 has left wrong or incomplete.

#include <gtest/gtest-spi.h>

#include "admin/node_admin.h"
#include "base/checksum.h"
#include "tests/sim/cluster/last_copy_checker.h"
#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

class SnapshotCopyTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotCopyTest, ScenarioTest::GetSeeds());

using Snapshot = SnapshotOperator::Snapshot;

constexpr uint64_t kPreservedBlock = 3;

size_t GetMemberIndex(Scenario& scenario, size_t position) {
  const Member member = scenario.GetLayout(scenario.GetVolume()).members.at(position);
  const auto node =
      std::ranges::find(scenario.GetNodes(), member.store.address, &NodeHost::GetAddress);
  return node - scenario.GetNodes().begin();
}

void DamageVersion(SnapshotScenario& scenario, size_t node_index, uint64_t write_id) {
  const std::vector<uint64_t> offsets = scenario.FindCopies(node_index, kPreservedBlock, write_id);
  ASSERT_FALSE(offsets.empty());
  for (const uint64_t offset : offsets)
    scenario.GetNode(node_index).GetDisk().FlipBit(offset + 100);
}

void FailVersionReads(SnapshotScenario& scenario, size_t node_index, uint64_t write_id) {
  for (const uint64_t offset : scenario.FindCopies(node_index, kPreservedBlock, write_id))
    scenario.GetNode(node_index).GetDisk().FailNextReads(offset, UINT32_MAX);
}

// Restarts the node, and runs `edit` on its replica in between.
void EditStoppedReplica(Scenario& scenario, size_t node_index,
                        const std::function<Task<>(ReplicaLog&)>& edit) {
  NodeHost& node = scenario.GetNode(node_index);
  Simulation& simulation = scenario.GetSimulation();
  node.Kill();
  Process& process = simulation.CreateProcess("editor");
  {
    const auto store = simulation.RunTask(Store::Open(process, node.GetDisk().Open(process), {}));
    simulation.RunTask(edit(*store.value()->GetReplicas().at(0)));
    scenario.RunFor(1s);
  }
  scenario.StartNodes({node_index});
}

Task<> CopyLiveBlockToSnapshot(ReplicaLog& log, uint64_t snapshot_id) {
  const std::vector<BlockRange> ranges(1, {kPreservedBlock, 1});
  Future<BlockData> read;
  log.Read(ranges, read.MakeCallback());
  const BlockData data = co_await read;
  const Status repaired = co_await log.GetSnapshots().RepairBlocks(snapshot_id, ranges, data);
  EXPECT_TRUE(repaired);
}

// Returns a snapshot that has a later write in place of kPreservedBlock on each of `node_indexes`.
Snapshot& CreateWrongSnapshot(SnapshotScenario& scenario,
                              std::initializer_list<size_t> node_indexes) {
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& snapshot = scenario.Create();
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(1s);
  EXPECT_TRUE(scenario.Read(snapshot, kA));
  for (const size_t index : node_indexes) {
    EditStoppedReplica(scenario, index, [&snapshot](ReplicaLog& log) {
      return CopyLiveBlockToSnapshot(log, snapshot.id);
    });
  }
  return snapshot;
}

VerifyReport RunVerification(Scenario& scenario) {
  return scenario.GetSimulation()
      .RunTask(VerifyVolume(scenario.GetAdminAccess(), scenario.GetVolume().name))
      .value();
}

TEST_P(SnapshotCopyTest, ResyncAcrossAMissedSnapshotNeedsNoMoreSpaceThanThePeers) {
  constexpr uint64_t kBlockCount = 12 * kExtentBlocks;
  // The store has room for two versions of the volume, but not for three.
  SnapshotScenario scenario(
      GetParam(), {.volume_block_counts = {kBlockCount}, .node = {.disk_size = 168 * kMiB}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, kBlockCount);
  Snapshot& older = scenario.Create();
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  Snapshot& newer = scenario.Create();
  scenario.WriteBlocks(client, 0, kBlockCount);
  scenario.StartNodes({kC});
  scenario.WaitUntil("the resync ends",
                     [&] { return scenario.GetEventCount("replica.resync_ended") == 1; });
  EXPECT_EQ(scenario.GetEventCount("replica.oversized_snapshot_dropped"), 1);
  EXPECT_TRUE(scenario.Read(older, kC));
  EXPECT_TRUE(scenario.Read(newer, kC));
}

TEST_P(SnapshotCopyTest, P9ResyncKeepsTheOnlyIntactCopyOfABlock) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  scenario.ForceResync(client, kC);
  scenario.Create();
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB}) DamageVersion(scenario, index, write_id);
  scenario.StartNodes({kC});
  scenario.RunFor(GetParam() * 20ms);
  scenario.GetNode(kC).Kill();
  scenario.StartNodes({kC});
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  scenario.RunFor(1s);
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

TEST_P(SnapshotCopyTest, P9ResyncOfAnUnprovenLogKeepsTheOnlyIntactCopyOfABlock) {
  SnapshotScenario scenario(GetParam());
  Client* client = &scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(*client, kPreservedBlock);
  scenario.WriteBlocks(*client, 16, 24);
  Snapshot& snapshot = scenario.Create();
  for (int count = 0; count < 3; ++count) {
    scenario.WriteBlocks(*client, 16, 18);
    scenario.RunFor(2s);
  }
  scenario.GetNode(kC).Kill();
  for (size_t count = 0; count < 70; ++count) {  // More epochs than a replica remembers.
    client->session.Close();
    client = &scenario.Attach(kFirstGateway, AttachMode::kForced);
    scenario.WriteBlocks(*client, 0, 32);
    scenario.RunFor(100ms);
  }
  for (const size_t index : {kA, kB}) DamageVersion(scenario, index, write_id);
  scenario.StartNodes({kC});
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  ASSERT_GT(scenario.GetEventCount("replica.log_unproven"), 0);
  scenario.RunFor(1s);
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

// No peer can list the first snapshot's changes, and the resync finds kPreservedBlock unchanged.
TEST_P(SnapshotCopyTest, P9ResyncKeepsASnapshotThatItsSourceHasLost) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 16, 32);
  Snapshot& first = scenario.Create();
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& second = scenario.Create();
  client.session.Submit({RequestKind::kWriteZeroes, CellRange::FromBlocks(kPreservedBlock)});
  scenario.WriteBlocks(client, 16, 1024, 2);
  scenario.RunFor(1s);
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kB).GetDisk().Wipe();
  EditStoppedReplica(scenario, kA, [&first](ReplicaLog& log) {
    return log.GetSnapshots().DeleteSnapshot(first.id);
  });
  scenario.StartNodes({kC});
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  scenario.RunFor(5s);
  EXPECT_TRUE(scenario.Read(first, kC));
  EXPECT_TRUE(scenario.Read(second, kC));
}

TEST_P(SnapshotCopyTest, P9ReplacementWaitsForTheVoterWithTheOnlyIntactCopy) {
  ClusterOptions options{.node_count = 4};
  options.controller.node_down_timeout = 10s;
  SnapshotScenario scenario(GetParam(), options);
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& snapshot = scenario.Create();
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(1s);
  const size_t intact_index = GetMemberIndex(scenario, 2);
  const uint64_t intact_replica_id = scenario.GetMember(intact_index).replica_id;
  scenario.GetNode(intact_index).Kill();
  for (const size_t position : {0, 1})
    DamageVersion(scenario, GetMemberIndex(scenario, position), write_id);
  scenario.RunFor(40s);
  ASSERT_NE(scenario.GetLayout(scenario.GetVolume()).FindMember(intact_replica_id), nullptr);
  scenario.StartNodes({intact_index});
  CheckHealthBecomesOk(scenario);
  EXPECT_TRUE(scenario.Read(snapshot, GetMemberIndex(scenario, 0)));
}

TEST_P(SnapshotCopyTest, P9ReplacementWaitsForTheEndOfAReadError) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  scenario.Create();
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB}) FailVersionReads(scenario, index, write_id);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kC).GetDisk().Wipe();
  scenario.StartNodes({kC});
  scenario.RunFor(30s);
  EXPECT_GT(scenario.GetEventCount("replica.snapshot_import_started"), 0);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_ended"), 0);
}

TEST_P(SnapshotCopyTest, P9ResumedResyncWaitsForTheNewestBlockThatItHasCopied) {
  ClusterOptions options{.node_count = 4};
  options.node.replica.resync_bytes_per_second = kMiB;
  SnapshotScenario scenario(GetParam(), options);
  LastCopyChecker checker(scenario, scenario.GetOperator());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 1024);
  scenario.Create();
  scenario.RunFor(1s);
  checker.CheckCopies();
  const size_t lagging_index = GetMemberIndex(scenario, 0);
  const std::string drained_name = scenario.GetNode(GetMemberIndex(scenario, 2)).GetName();
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      StartDrain(scenario.GetAdminAccess(), {drained_name}, false)));
  scenario.WaitUntil("a learner exists", [&] {
    return scenario.GetLayout(scenario.GetVolume()).members.size() > kReplicaCount;
  });
  const size_t learner_index = GetMemberIndex(scenario, kReplicaCount);
  scenario.WaitUntilResyncing(learner_index);
  scenario.Partition(kFirstGateway, {lagging_index, learner_index});
  scenario.WriteBlocks(client, 768, 1024);
  scenario.RunFor(8s);
  scenario.GetNode(learner_index).Kill();
  scenario.StartNodes({learner_index});
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_ended"), 0);
  scenario.GetNetwork().HealAll();
  scenario.RunFor(10s);
  checker.CheckCopies();
}

TEST_P(SnapshotCopyTest, P9ReadErrorsOnEveryReplicaDuringAnOverwriteLoseNothing) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB, kC}) FailVersionReads(scenario, index, write_id);
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(20s);
  // The errors of two replicas last.
  scenario.GetNode(kA).GetDisk().CancelFailures();
  scenario.RunFor(2s);
  for (const size_t index : {kA, kB, kC}) {
    EXPECT_EQ(scenario.FetchStatistics(index).journal_unflushed_bytes, 0U);
    EXPECT_TRUE(scenario.Read(snapshot, index));
  }
}

TEST_P(SnapshotCopyTest, P9ReadErrorsThatOutlastTheFlushersWaitLoseNothing) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  const uint64_t neighbor_write_id = scenario.WriteBlock(client, kPreservedBlock + 1);
  Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB, kC}) FailVersionReads(scenario, index, write_id);
  const uint64_t later_write_id = scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(60s);
  for (const size_t index : {kA, kB, kC})
    EXPECT_EQ(scenario.FetchStatistics(index).journal_unflushed_bytes, 0U);
  for (NodeHost& node : scenario.GetNodes()) {
    if (GetParam() % 2 == 1) node.Kill();
    node.GetDisk().CancelFailures();
  }
  scenario.StartNodes({kA, kB, kC});
  scenario.RunFor(20s);
  for (const size_t index : {kA, kB, kC}) EXPECT_TRUE(scenario.Read(snapshot, index));
  EXPECT_EQ(scenario.ReadBlock(client, kPreservedBlock), later_write_id);
  EXPECT_EQ(scenario.ReadBlock(client, kPreservedBlock + 1), neighbor_write_id);
  CheckHealthBecomesOk(scenario);
}

// An expected failure (journal/bugs/long_read_errors_destroy_snapshot_block.md).
TEST_P(SnapshotCopyTest, P9LongReadErrorsOfALiveBlockInTheSameExtentLoseNothing) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  const uint64_t live_write_id = scenario.WriteBlock(client, kPreservedBlock + 1);
  Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB, kC}) {
    FailVersionReads(scenario, index, write_id);
    for (const uint64_t offset : scenario.FindCopies(index, kPreservedBlock + 1, live_write_id))
      scenario.GetNode(index).GetDisk().FailNextReads(offset, UINT32_MAX);
  }
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(60s);
  for (const size_t index : {kA, kB, kC}) scenario.GetNode(index).GetDisk().CancelFailures();
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.ReadBlock(client, kPreservedBlock + 1), live_write_id);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(scenario.FindCopies(kA, kPreservedBlock, write_id).empty()),
                          "FindCopies");
  scenario.Delete(snapshot);
}

TEST(SnapshotReplayTest, P9ReplayOfMoreMarkersThanAReplicaStoresSkipsNone) {
  SnapshotScenario scenario(1, {.node = {.journal_size = 128 * kMiB}});
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.GetNode(kC).Kill();
  Snapshot* snapshot = &scenario.Create();
  for (size_t count = 0; count < kMaxStoredSnapshots + 16; ++count)
    scenario.Delete(*std::exchange(snapshot, &scenario.Create()));
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
  EXPECT_EQ(scenario.GetEventCount("store.snapshot_marker_ignored"), 0);
  EXPECT_TRUE(scenario.Read(*snapshot, kC));
}

TEST_P(SnapshotCopyTest, P9ReplicaImportsASnapshotOfItsLayoutThatItLacks) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  std::vector<Snapshot*> snapshots;
  for (int count = 0; count < 3; ++count) {
    scenario.RunWorkload(client, 200);
    snapshots.push_back(&scenario.Create());
  }
  scenario.RunWorkload(client, 200);
  scenario.RunFor(1s);
  Snapshot& missing = *snapshots[GetParam() % snapshots.size()];
  EditStoppedReplica(scenario, kC, [&missing](ReplicaLog& log) {
    return log.GetSnapshots().DeleteSnapshot(missing.id);
  });
  scenario.RunWorkload(client, 200);
  scenario.RunFor(10s);
  for (Snapshot* snapshot : snapshots) EXPECT_TRUE(scenario.Read(*snapshot, kC));
}

TEST_P(SnapshotCopyTest, RestartedReplicaStillReportsItsDamagedSnapshot) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& snapshot = scenario.Create();
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(1s);
  for (const size_t index : {kA, kB}) scenario.GetNode(index).Kill();
  DamageVersion(scenario, kC, write_id);
  EXPECT_FALSE(scenario.Read(snapshot, kC));
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  scenario.StartNodes({kC});
  std::optional<ReplicaStatus> status;
  ASSERT_TRUE(scenario.PollUntil(
      [&] { return (status = scenario.FetchReplicaStatus(kC)).has_value(); }, 10s));
  EXPECT_EQ(status.value().damaged_snapshot_count, 1U);
  scenario.StartNodes({kA, kB});
  CheckHealthBecomesOk(scenario);
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

TEST_P(SnapshotCopyTest, P9ScrubReplacesALaterWriteInOneCopyOfASnapshot) {
  ClusterOptions options;
  options.node.replica.scrub_interval = 10s;
  SnapshotScenario scenario(GetParam(), options);
  Snapshot& snapshot = CreateWrongSnapshot(scenario, {kC});
  scenario.RunFor(30s);
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

TEST_P(SnapshotCopyTest, P9VerifyReplacesALaterWriteInOneCopyOfASnapshot) {
  SnapshotScenario scenario(GetParam());
  Snapshot& snapshot = CreateWrongSnapshot(scenario, {kC});
  const VerifyReport report = RunVerification(scenario);
  EXPECT_TRUE(report.IsIdentical());
  EXPECT_EQ(report.repaired_block_count, 1U);
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

TEST_P(SnapshotCopyTest, P9TwoCopiesWithALaterWriteAreReportedAndDoNotOutvoteTheThird) {
  SnapshotScenario scenario(GetParam());
  Snapshot& snapshot = CreateWrongSnapshot(scenario, {kB, kC});
  EXPECT_EQ(RunVerification(scenario).bad_snapshot_names, std::vector<std::string>{"snapshot1"});
  scenario.RunFor(10s);
  EXPECT_NE(scenario.FetchClusterStatus().value().health, Health::kOk);
  EXPECT_TRUE(scenario.Read(snapshot, kA));
  scenario.Delete(snapshot);
}

// An expected failure (journal/bugs/resumed_resync_corrupts_snapshot.md).
TEST_P(SnapshotCopyTest, P9TwoCopiesWithAnOverwrittenLaterWriteDoNotOutvoteTheThird) {
  SnapshotScenario scenario(GetParam());
  Snapshot& snapshot = CreateWrongSnapshot(scenario, {kB, kC});
  scenario.WriteBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), kPreservedBlock);
  scenario.RunFor(1s);
  RunVerification(scenario);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scenario.GetEventCount("replica.snapshot_blocks_outvoted"), 0),
                          "snapshot_blocks_outvoted");
  scenario.Delete(snapshot);
}

TEST_P(SnapshotCopyTest, VerifyNamesEachSnapshotThatReadsABadBlockOfALaterOne) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.Create();
  const uint64_t write_id = scenario.WriteBlock(client, kPreservedBlock);
  Snapshot& second = scenario.Create();
  Snapshot& third = scenario.Create();
  // The fourth has its marker, and is not confirmed.
  TaskResult<Result<SnapshotRecord>> created;
  TaskGroup command;
  const std::string name = scenario.GetVolume().name;
  command.Spawn(
      StoreResult(CreateSnapshot(scenario.GetAdminAccess(), name, "unfinished"), created));
  const auto get_settings = [&] {
    return scenario.GetLayout(scenario.GetVolume()).settings.snapshots;
  };
  scenario.WaitUntil("the marker is requested", [&] { return get_settings().requested_id != 0; });
  command.CancelAll();
  scenario.WaitUntil("each replica has the marker", [&] {
    return scenario.GetEventCount("store.snapshot_created") == 4 * kReplicaCount;
  });
  scenario.WriteBlock(client, kPreservedBlock);
  scenario.RunFor(1s);
  ASSERT_TRUE(get_settings().records.back().IsCreating());
  for (const size_t index : {kA, kB, kC}) DamageVersion(scenario, index, write_id);
  EXPECT_EQ(RunVerification(scenario).bad_snapshot_names,
            (std::vector<std::string>{"snapshot3", "snapshot2"}));
  EXPECT_TRUE(scenario.GetSimulation().RunTask(
      DeleteSnapshot(scenario.GetAdminAccess(), name, "unfinished")));
  scenario.Delete(second);
  scenario.Delete(third);
}

}  // namespace
}  // namespace walbd::sim
