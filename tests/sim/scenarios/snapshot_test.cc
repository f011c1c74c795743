// Snapshots through the faults that a write survives (P9).

#include <deque>

#include "tests/sim/random_run/catalog_loss.h"
#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

class SnapshotTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotTest, ScenarioTest::GetSeeds());

using Snapshot = SnapshotOperator::Snapshot;

TEST_P(SnapshotTest, P9CreationUnderLoadNeedsOnlyAQuorumAndStallsNoRequest) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient,
                                   {.zero_probability = 0.05, .unaligned_probability = 0.1});
  scenario.GetNode(kC).Kill();
  scenario.RunWorkload(client, 100);
  client.session.ResetMaxLatency();
  const uint64_t epoch = scenario.FetchReplicaStatus(kA).value().promised_epoch;
  for (int count = 0; count < 4; ++count) {
    client.workload.AddRequests(1000);
    EXPECT_TRUE(scenario.Read(scenario.Create(), kA));
  }
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  EXPECT_EQ(scenario.FetchReplicaStatus(kA).value().promised_epoch, epoch);
}

TEST_P(SnapshotTest, P9ConcurrentCreationsOfADetachedVolumeAllSucceed) {
  SnapshotScenario scenario(GetParam());
  scenario.WriteAndDetach();
  std::array<TaskResult<Result<Snapshot*>>, 2> results;
  TaskGroup tasks;
  for (auto& result : results)
    tasks.Spawn(StoreResult(scenario.GetOperator().Create(scenario.GetVolume()), result));
  scenario.WaitUntil("the creations end", [&tasks] { return tasks.GetTaskCount() == 0; });
  for (const auto& result : results) EXPECT_TRUE(result.value()) << result->error().message;
  scenario.WriteAndDetach();
}

TEST_P(SnapshotTest, P9ResyncEndsWithTheSnapshotsThatTheReplicaHadAndMissed) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {.zero_probability = 0.05});
  std::vector<Snapshot*> snapshots;
  const auto write_and_create = [&] {
    scenario.RunWorkload(client, 300);
    snapshots.push_back(&scenario.Create());
  };
  for (int count = 0; count < 3; ++count) write_and_create();
  scenario.RunFor(1s);
  scenario.GetNode(kC).Kill();
  for (int count = 0; count < 3; ++count) write_and_create();
  for (const size_t index : {4, 2}) scenario.Delete(*snapshots[index]);
  scenario.ForceResync(client, kC);
  scenario.GetNode(kC).Start();
  client.workload.AddRequests(2000);
  scenario.WaitUntil("C ends its resync",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
  scenario.GetNode(kA).Kill();
  scenario.GetNode(kB).Kill();
  for (const size_t index : {0, 1, 3, 5})
    EXPECT_TRUE(scenario.Read(*snapshots[index], kC)) << index;
}

TEST_P(SnapshotTest, P9SnapshotsOutliveEveryDiskAndTheCatalog) {
  SnapshotScenario scenario(GetParam());
  const MemoryKeyValueServer::Snapshot empty_catalog;
  Client& client = scenario.Attach(kFirstGateway);
  for (NodeHost& node : scenario.GetNodes()) {
    scenario.RunWorkload(client, 300);
    scenario.Create();
    node.Kill();
    node.GetDisk().Wipe();
    node.Start();
    client.workload.AddRequests(1000);
    scenario.RunFor(5s);
    CheckHealthBecomesOk(scenario);
  }
  EXPECT_GE(scenario.GetEventCount("replica.snapshot_imported"), 6U);
  const SnapshotSettings expected = scenario.GetLayout(scenario.GetVolume()).settings.snapshots;
  RestoreAndRebuildCatalog(scenario, empty_catalog);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).settings.snapshots.records, expected.records);
}

TEST_P(SnapshotTest, P9RepairOfALaggingReplicaLeaksNoLaterWrite) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 0);
  Snapshot& snapshot = scenario.Create();
  scenario.RunFor(1s);
  EXPECT_TRUE(scenario.Read(snapshot, kA));
  scenario.Partition(kFirstGateway, {kC});
  scenario.DamageCopies(kC, 0);
  scenario.WriteBlock(client, 0);
  scenario.RunFor(200ms);
  EXPECT_FALSE(scenario.Read(snapshot, kC));
  scenario.RunFor(1s);
  std::ignore = scenario.Read(snapshot, kC);  // The checker accepts damage, but no other content.
}

TEST_P(SnapshotTest, P9ScrubRepairsAPreservedBlock) {
  ClusterOptions options;
  options.node.replica.scrub_interval = 10s;
  SnapshotScenario scenario(GetParam(), options);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 8);
  Snapshot& snapshot = scenario.Create();
  scenario.WriteBlocks(client, 0, 8);
  scenario.RunFor(1s);
  scenario.DamageCopies(kC, 3);
  scenario.WaitUntil("C repairs the block",
                     [&] { return scenario.GetEventCount("replica.snapshot_block_repaired") > 0; });
  EXPECT_TRUE(scenario.Read(snapshot, kC));
}

TEST_P(SnapshotTest, VerifyRepairsAPreservedBlockAndNamesASnapshotThatItCannotRepair) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 8);
  Snapshot& snapshot = scenario.Create();
  client.session.Submit({RequestKind::kWriteZeroes, CellRange::FromBlocks(3)});
  scenario.RunFor(1s);
  const auto verify = [&scenario] {
    return scenario.GetSimulation()
        .RunTask(VerifyVolume(scenario.GetAdminAccess(), scenario.GetVolume().name))
        .value();
  };
  scenario.DamageCopies(kC, 3);
  VerifyReport report = verify();
  EXPECT_TRUE(report.IsIdentical());
  EXPECT_EQ(report.compared_snapshot_count, 1U);
  EXPECT_EQ(report.repaired_block_count, 1U);
  for (const size_t index : {kA, kB, kC}) scenario.DamageCopies(index, 3, /*offset_in_block=*/200);
  report = verify();
  EXPECT_FALSE(report.IsIdentical());
  EXPECT_TRUE(report.bad_blocks.empty());
  EXPECT_EQ(report.bad_snapshot_names, std::vector<std::string>{"snapshot1"});
  EXPECT_NE(scenario.FetchClusterStatus().value().health, Health::kOk);
  scenario.Delete(snapshot);
}

TEST_P(SnapshotTest, P9DeletionAtAnyTimeOfACreationKeepsTheBaseAndItsNextChanges) {
  SnapshotScenario scenario(GetParam());
  Simulation& simulation = scenario.GetSimulation();
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {.zero_probability = 0.05});
  scenario.RunWorkload(client, 300);
  scenario.Create();
  const std::string name = scenario.GetVolume().name;
  size_t overtaken_count = 0;
  for (Duration delay = 100us; delay < 10ms; delay += delay / 16) {
    client.workload.AddRequests(10);
    TaskResult<Result<SnapshotRecord>> created;
    TaskGroup command;
    command.Spawn(StoreResult(CreateSnapshot(scenario.GetAdminAccess(), name, "next"), created));
    scenario.RunFor(delay);
    const Status deleted =
        simulation.RunTask(DeleteSnapshot(scenario.GetAdminAccess(), name, "next"));
    scenario.WaitUntil("the creation ends", [&created] { return created.has_value(); });
    overtaken_count += !created.value();
    if (!deleted) {
      EXPECT_TRUE(simulation.RunTask(DeleteSnapshot(scenario.GetAdminAccess(), name, "next")));
    }
    EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).settings.snapshots.records.size(), 1U);
  }
  EXPECT_GT(overtaken_count, 0U);
  scenario.Create();  // The check of convergence compares the two, and their list of changes.
}

TEST_P(SnapshotTest, P9ResyncEndsWhileSnapshotsAreCreatedAndDeleted) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {.zero_probability = 0.05});
  std::deque<Snapshot*> snapshots;
  for (int count = 0; count < 4; ++count) {
    scenario.RunWorkload(client, 500);
    snapshots.push_back(&scenario.Create());
  }
  // C keeps the snapshots that it has, and imports every block of the two that it misses.
  for (int count = 0; count < 2; ++count) {
    scenario.ForceResync(client, kC);
    snapshots.push_back(&scenario.Create());
  }
  scenario.ForceResync(client, kC);
  scenario.GetNetwork().SetIngressBandwidth(scenario.GetNode(kC).GetName(), 4 * kMiB);
  scenario.GetNode(kC).Start();
  size_t round_count = 0;
  for (; scenario.GetEventCount("replica.resync_ended") == 0; ++round_count) {
    ASSERT_LT(round_count, 300U) << "the resync does not end";
    scenario.RunWorkload(client, 2);
    snapshots.push_back(&scenario.Create());
    // The import starts with the newest, so each position is deleted in turn.
    const auto position =
        snapshots.begin() + static_cast<ptrdiff_t>(round_count % snapshots.size());
    scenario.Delete(**position);
    snapshots.erase(position);
  }
  EXPECT_GT(round_count, 4U);
}

TEST_P(SnapshotTest, P9FailureOfANodeOrOfEtcdAtAnyTimeOfACreationStallsNoRequest) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  size_t step = 0;
  for (Duration delay = 100us; delay < 20ms; delay += delay / 2, ++step) {
    client.session.ResetMaxLatency();
    client.workload.AddRequests(300);
    TaskResult<Result<Snapshot*>> created;
    TaskGroup command;
    command.Spawn(StoreResult(scenario.GetOperator().Create(scenario.GetVolume()), created));
    scenario.RunFor(delay);
    step % 2 == 0 ? scenario.GetNode(step % 3).Kill() : scenario.GetMetadataServer().SetDown(true);
    scenario.WaitUntilIdle(client);
    EXPECT_LT(client.session.GetMaxLatency(), kMaxStall) << step;
    scenario.WaitUntil("the creation ends", [&created] { return created.has_value(); });
    EXPECT_TRUE(created.value() || step % 2 != 0) << step;
    scenario.ClearFaults();
    CheckHealthBecomesOk(scenario);
  }
}

TEST_P(SnapshotTest, DeletionOfTheOldestOfRollingSnapshotsCopiesNoBlock) {
  SnapshotScenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 1024);
  std::deque<Snapshot*> snapshots;
  for (uint64_t count = 0; count < 8; ++count) {
    scenario.RunFor(2s);
    const uint64_t flushed_bytes = scenario.FetchStatistics(kA).flushed_bytes;
    snapshots.push_back(&scenario.Create());
    scenario.WriteBlocks(client, 8 * count, 8 * count + 16);
    if (snapshots.size() > 5) {
      scenario.Delete(*snapshots.front());
      snapshots.pop_front();
    }
    scenario.RunFor(2s);
    // Each block is copied and overwritten.
    EXPECT_EQ(scenario.FetchStatistics(kA).flushed_bytes - flushed_bytes, 2 * 16 * kBlockSize);
  }
}

TEST_P(SnapshotTest, NameInUseAndUnknownNameAreRefused) {
  SnapshotScenario scenario(GetParam());
  const auto create = [&scenario](const char* name) {
    return scenario.GetSimulation().RunTask(
        CreateSnapshot(scenario.GetAdminAccess(), scenario.GetVolume().name, name));
  };
  const auto remove = [&scenario](const char* name) {
    return scenario.GetSimulation().RunTask(
        DeleteSnapshot(scenario.GetAdminAccess(), scenario.GetVolume().name, name));
  };
  const uint64_t first_id = create("daily").value().id;
  EXPECT_EQ(create("daily").error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(create("no/name").error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(remove("weekly").error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(remove("daily"));
  EXPECT_NE(create("daily").value().id, first_id);
  scenario.RunFor(1s);
  const auto list = scenario.GetSimulation().RunTask(
      ListSnapshots(scenario.GetAdminAccess(), scenario.GetVolume().name));
  ASSERT_EQ(list.value().size(), 1U);
  EXPECT_EQ(list->front().copy_count, kReplicaCount);
}

}  // namespace
}  // namespace walbd::sim
