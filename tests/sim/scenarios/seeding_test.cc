// The replacement of a suspect replica on a store that has no room for a second copy.

#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

class SeedingTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SeedingTest, ScenarioTest::GetSeeds());

constexpr uint64_t kSeededBlockCount = 32768;
constexpr uint64_t kStrideBlocks = 256;

ClusterOptions MakeSeedingOptions() {
  return {.volume_block_counts = {kSeededBlockCount},
          .node = {.disk_size = 240 * kMiB, .replica = {.resync_bytes_per_second = kMiB}}};
}

// Allocates every extent, and returns an image of node C from before further writes and discards.
DiskImage FillAndDiverge(Scenario& scenario, Client& client) {
  for (uint64_t block = 0; block < kSeededBlockCount; block += kStrideBlocks) {
    scenario.WriteBlocks(client, block, block + 4);
  }
  scenario.RunFor(3s);
  scenario.BeginWrite(client, 1);
  DiskImage old_copy = scenario.GetNode(kC).GetDisk().TakeSnapshot();
  client.session.Submit({RequestKind::kWriteZeroes, CellRange::FromBlocks(kStrideBlocks, 2)});
  scenario.WriteBlocks(client, 0, kStrideBlocks, 2 * kJournalBlocks / kStrideBlocks);
  scenario.RunFor(3s);
  return old_copy;
}

void RestoreDisk(Scenario& scenario, const DiskImage& image) {
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kC).GetDisk().RestoreSnapshot(image);
  scenario.StartNodes({kC});
}

void WaitUntilSeeded(Scenario& scenario, uint64_t count) {
  scenario.WaitUntil("a learner is seeded", [&] {
    return scenario.GetEventCount("replica.seeded_from_suspect") == count;
  });
}

TEST_P(SeedingTest, SuspectReplicaSeedsItsReplacementOnlyWhileBothPeersAreCurrent) {
  Scenario scenario(GetParam(), MakeSeedingOptions());
  Client& client = scenario.Attach(kFirstGateway);
  const DiskImage old_copy = FillAndDiverge(scenario, client);
  const uint64_t old_id = scenario.FetchReplicaStatus(kC).value().replica_id;
  scenario.GetNode(kB).Kill();
  RestoreDisk(scenario, old_copy);
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value().state, ReplicaState::kSuspect);

  scenario.StartNodes({kB});
  WaitUntilSeeded(scenario, 1);
  scenario.RunWorkload(client, 200);
  CheckHealthBecomesOk(scenario);
  EXPECT_NE(scenario.FetchReplicaStatus(kC).value().replica_id, old_id);
  EXPECT_GT(scenario.GetEventCount("replica.resync_hash_matched"), 0);
  EXPECT_EQ(scenario.GetEventCount("controller.orphan_deleted"), 0);
  scenario.CutAllPower();
}

TEST_P(SeedingTest, P9SeededReplicaKeepsTheSnapshotThatItHasImported) {
  SnapshotScenario scenario(GetParam(), MakeSeedingOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlocks(client, 0, 4);
  scenario.Create();
  RestoreDisk(scenario, FillAndDiverge(scenario, client));
  WaitUntilSeeded(scenario, 1);
  CheckHealthBecomesOk(scenario);
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.GetEventCount("replica.snapshot_imported"), 1);
}

TEST_P(SeedingTest, SeedingSurvivesAPowerCutAndAnotherRollback) {
  Scenario scenario(GetParam(), MakeSeedingOptions());
  const DiskImage old_copy = FillAndDiverge(scenario, scenario.Attach(kFirstGateway));
  RestoreDisk(scenario, old_copy);
  WaitUntilSeeded(scenario, 1);
  scenario.RunFor(500ms);
  RestoreDisk(scenario, old_copy);
  WaitUntilSeeded(scenario, 2);
  scenario.RunFor(GetParam() * GetParam() * 50ms);
  scenario.CutAllPower();
}

TEST_P(SeedingTest, LearnerThatWasSeededFromADivergedLogIsReplaced) {
  Scenario scenario(GetParam(), MakeSeedingOptions());
  Client& client = scenario.Attach(kFirstGateway);
  FillAndDiverge(scenario, client);
  scenario.GetNode(kB).Kill();
  scenario.GetMetadataServer().SetDown(true);
  const DiskImage first_image = scenario.GetNode(kA).GetDisk().TakeSnapshot();
  const DiskImage third_image = scenario.GetNode(kC).GetDisk().TakeSnapshot();
  for (int count = 0; count < 100; ++count) scenario.WriteBlock(client, 0);
  scenario.RunFor(200ms);
  const DiskImage diverged_image = scenario.GetNode(kC).GetDisk().TakeSnapshot();
  scenario.CutAllPower();
  scenario.GetNode(kA).GetDisk().RestoreSnapshot(first_image);
  scenario.GetNode(kC).GetDisk().RestoreSnapshot(third_image);
  scenario.ClearFaults();
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.RunFor(3s);

  RestoreDisk(scenario, diverged_image);
  WaitUntilSeeded(scenario, 1);
  CheckHealthBecomesOk(scenario);
  EXPECT_GT(scenario.GetEventCount("replica.diverged"), 0);
}

}  // namespace
}  // namespace walbd::sim
