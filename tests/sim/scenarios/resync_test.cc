// A replica that was absent for too long to replay.

#include <malloc.h>

#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class ResyncTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ResyncTest, ScenarioTest::GetSeeds());

// A resync of the default volume then takes about two seconds.
ClusterOptions MakeRateLimitedResyncOptions() {
  ClusterOptions options;
  options.node.replica.resync_bytes_per_second = 2 * kMiB;
  return options;
}

// Adds the size of each later write to `written_bytes`, until the disk's faults are cleared.
void CountWrittenBytes(Disk& disk, uint64_t& written_bytes) {
  disk.GetOptions().get_extra_delay = [&written_bytes](DiskOperation type, uint64_t,
                                                       uint64_t size) {
    if (type == DiskOperation::kWrite) written_bytes += size;
    return Duration::zero();
  };
}

size_t CountGuestBlocks(const Disk& disk) {
  return ListBlockOffsets(disk, BlockClass::kGuestData).size();
}

// Writes ten journal lengths, and expects disk and memory use to stay level over the last seven.
void ExpectBoundedResourcesUnderLoad(Scenario& scenario, Client& client) {
  scenario.WriteBlocks(client, 0, kJournalBlocks, 3);
  const size_t guest_blocks = CountGuestBlocks(scenario.GetNode(kA).GetDisk());
  scenario.RunFor(10s);
  const uint64_t allocated_bytes = scenario.FetchStatistics(kA).allocated_bytes;
  const size_t heap_bytes = mallinfo2().uordblks;
  scenario.WriteBlocks(client, 0, kJournalBlocks, 7);
  EXPECT_LT(CountGuestBlocks(scenario.GetNode(kA).GetDisk()), guest_blocks + (kJournalBlocks / 4));
  EXPECT_LT(mallinfo2().uordblks, heap_bytes + (3 * kMinJournalSize));
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.FetchStatistics(kA).allocated_bytes, allocated_bytes);
}

TEST_P(ResyncTest, F2ThirtySecondPauseStallsNothingAndCopiesOnlyChanges) {
  constexpr uint64_t kVolumeBlocks = 8 * kJournalBlocks;
  constexpr uint64_t kChangedBlocks = 256;
  uint64_t written_bytes = 0;
  Scenario scenario(GetParam(), {.volume_block_counts = {kVolumeBlocks}});
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient,
                                   {.hot_block_count = kChangedBlocks, .hot_probability = 1});
  scenario.WriteBlocks(client, 0, kVolumeBlocks);
  scenario.RunFor(5s);
  client.session.ResetMaxLatency();
  scenario.GetNode(kC).Pause();
  for (int second = 0; second < 30; ++second) {
    client.workload.AddRequests(500);
    scenario.RunFor(1s);
  }
  EXPECT_TRUE(client.workload.IsIdle());
  CountWrittenBytes(scenario.GetNode(kC).GetDisk(), written_bytes);
  scenario.GetNode(kC).Resume();
  scenario.RunWorkload(client, 100);
  CheckHealthBecomesOk(scenario);
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  EXPECT_GE(written_bytes, kChangedBlocks * kBlockSize);
  EXPECT_LT(written_bytes, kVolumeBlocks * kBlockSize / 4);
}

TEST_P(ResyncTest, R3ReplicaAndThenResyncPauseForTenJournalLengths) {
  Scenario scenario(GetParam(), MakeRateLimitedResyncOptions());
  Client& client = scenario.Attach(kFirstGateway);
  for (int pause = 0; pause < 2; ++pause) {
    scenario.GetNode(kC).Pause();
    ExpectBoundedResourcesUnderLoad(scenario, client);
    scenario.GetNode(kC).Resume();
    scenario.WaitUntilResyncing(kC);
  }
}

// A step is one disk operation of the target.
TEST_P(ResyncTest, R4TargetCrashesAtEachStepAndThenOnePeerIsLost) {
  bool has_finished = false;
  for (uint64_t step = GetParam(); !has_finished && !HasFailure(); step += kIsSanitized ? 16 : 4) {
    SCOPED_TRACE(fmt::format("step {}", step));
    Scenario scenario(/*seed=*/1, {.volume_block_counts = {512}});
    Client& client = scenario.Attach(kFirstGateway);
    scenario.ForceResync(client, kC);
    const uint64_t write_id = scenario.WriteBlock(client, 7);
    scenario.StartNodes({kC});
    const Disk& disk = scenario.GetNode(kC).GetDisk();
    const uint64_t crash_count = disk.GetOperationCount() + step;
    has_finished = !scenario.RunUntil([&] { return disk.GetOperationCount() >= crash_count; }, 5s);
    scenario.CutAllPower();
    scenario.GetNode((step / 4) % 2 == 0 ? kA : kB).GetDisk().Wipe();
    scenario.StartNodes({kA, kB, kC});
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 7), write_id);
  }
}

TEST_P(ResyncTest, R4TargetNeitherServesNorCounts) {
  Scenario scenario(GetParam(), MakeRateLimitedResyncOptions());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.StartNodes({kC});
  const ReplicaStatus target = scenario.WaitUntilResyncing(kC);
  scenario.GetNode(kB).Kill();
  scenario.GetNetwork().Partition("node0", "node2");  // The resync cannot finish.
  scenario.BeginWrite(client, 0);
  scenario.RunFor(20s);
  EXPECT_EQ(client.session.GetPendingCount(), 1);
  EXPECT_FALSE(scenario.CallStore(
      scenario.GetNode(kC).GetReport().record.store,
      ReadBlocksRequest{.replica_id = target.replica_id, .ranges = {{.first = 0, .count = 1}}}));
}

// The new writer cannot commit before the resync ends, and the resync needs the same commit seq on
// both sides.
TEST_P(ResyncTest, R4ResyncEndsWhenOnlyOneSideHasTheLastCommitMark) {
  for (const size_t uninformed_index : {kA, kC}) {
    Scenario scenario(GetParam(), MakeRateLimitedResyncOptions());
    scenario.GetControllers().front().Kill();  // It would deliver the commit mark.
    Client& client = scenario.Attach(kFirstGateway);
    scenario.ForceResync(client, kC);
    scenario.StartNodes({kC});
    scenario.WaitUntilResyncing(kC);
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    scenario.RunFor(2ms);
    scenario.Partition(kFirstGateway, {uninformed_index});
    scenario.RunFor(100ms);
    scenario.GetGateway(kFirstGateway).Kill();
    for (const size_t index : {kB, kC}) scenario.GetNode(index).Kill();
    scenario.StartNodes({kC});
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), 0),
              write_id);
  }
}

TEST_P(ResyncTest, R4ResyncEndsAfterLosingTheOnlyReplicaWithTheLastCommitMark) {
  Scenario scenario(GetParam(), MakeRateLimitedResyncOptions());
  scenario.GetControllers().front().Kill();  // It would deliver the commit mark.
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.GetNetwork().Partition("node1", "node2");  // The source is A.
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  scenario.RunFor(1s);
  const uint64_t write_id = scenario.WriteBlock(client, 0);
  scenario.RunFor(2ms);
  scenario.Partition(kFirstGateway, {kB, kC});
  scenario.RunFor(100ms);
  scenario.GetGateway(kFirstGateway).Kill();
  scenario.RunFor(10s);
  scenario.GetNode(kA).Kill();
  scenario.GetNetwork().Heal("node1", "node2");
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
}

TEST_P(ResyncTest, R5WritesCrossTheCursorAndAnUncommittedOneIsTruncated) {
  constexpr uint64_t kUncopiedBlock = 1000;
  Scenario scenario(GetParam(), MakeRateLimitedResyncOptions());
  const WorkloadOptions load{.zero_probability = 0.1,
                             .hot_block_count = 900,
                             .hot_probability = 1,
                             .long_range_probability = 0};
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, load);
  scenario.WriteBlock(client, kUncopiedBlock + 1);  // It stays unflushed on the target.
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, kUncopiedBlock);  // In the peers' journals.
  scenario.StartNodes({kC});
  scenario.WaitUntilResyncing(kC);
  scenario.RunWorkload(client, 200);

  scenario.Partition(kFirstGateway, {kA, kB});
  scenario.BeginWrite(client, kUncopiedBlock);
  scenario.RunFor(50ms);
  scenario.GetGateway(kFirstGateway).Kill();
  Client& next_client = scenario.Attach(kSecondGateway, AttachMode::kForced, load);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value_or(ReplicaStatus()).state,
            ReplicaState::kResyncing);
  for (int burst = 0; burst < 20; ++burst) {
    scenario.RunWorkload(next_client, 50);
    scenario.RunFor(100ms);
  }
  EXPECT_EQ(scenario.ReadBlock(next_client, kUncopiedBlock), write_id);
}

TEST_P(ResyncTest, R6InterruptedResyncCopiesTheOtherHalf) {
  constexpr uint64_t kVolumeBlocks = 4 * kJournalBlocks;
  uint64_t written_bytes = 0;
  ClusterOptions options = MakeRateLimitedResyncOptions();
  options.volume_block_counts = {kVolumeBlocks};
  Scenario scenario(GetParam(), options);
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.StartNodes({kC});
  while (scenario.WaitUntilResyncing(kC).resync_remaining_blocks > kVolumeBlocks / 2) {
    scenario.RunWorkload(client, 5);
    scenario.RunFor(100ms);
  }
  scenario.GetNode(kC).Kill();
  CountWrittenBytes(scenario.GetNode(kC).GetDisk(), written_bytes);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_GT(written_bytes, kVolumeBlocks * kBlockSize / 4);
  EXPECT_LT(written_bytes, kVolumeBlocks * kBlockSize * 7 / 8);
}

TEST_P(ResyncTest, R7WriteAcknowledgedByResyncedReplicaSurvivesLossOfTheOther) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.ForceResync(client, kC);
  scenario.GetNode(kB).Kill();
  scenario.StartNodes({kC});
  const uint64_t write_id = scenario.WriteBlock(client, 3);  // It completes as the resync ends.
  scenario.CutAllPower();
  scenario.GetNode(kA).GetDisk().Wipe();
  scenario.StartNodes({kA, kB, kC});
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kFirstGateway), 3), write_id);
}

TEST_P(ResyncTest, R8ReplicaThatMissedOnlyTheCommitMarkRecoversTheVolume) {
  Scenario scenario(GetParam(), {.volume_block_counts = {64, kJournalBlocks}});
  scenario.GetControllers().front().Kill();  // It would deliver the commit mark.
  Client& client = scenario.Attach(kFirstGateway);
  scenario.Partition(kFirstGateway, {kB});
  const uint64_t write_id = scenario.WriteBlock(client, 5);
  scenario.Partition(kFirstGateway, {kC});
  scenario.RunFor(1s);
  scenario.GetGateway(kFirstGateway).Kill();
  scenario.WriteBlocks(scenario.Attach(kSecondGateway, AttachMode::kClient, {}, 1), 0,
                       kJournalBlocks, 3);
  const ReplicaStatus before = scenario.FetchReplicaStatus(kC).value_or(ReplicaStatus());
  ASSERT_LT(before.commit_seq, before.last_position.seq);

  scenario.GetNode(kA).Kill();
  scenario.GetNode(kA).GetDisk().Wipe();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), 5), write_id);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
}

}  // namespace
}  // namespace walbd::sim
