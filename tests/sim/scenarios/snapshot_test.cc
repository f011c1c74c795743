// Snapshots through the faults that a write survives (P9).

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
