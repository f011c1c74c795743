// A resync after discards, and on a store that is out of extents.

#include "store/replica_record.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kDiskSize = 192 * kMiB;
constexpr uint64_t kThinBlockCount = 2 * kDiskSize / kBlockSize;

ClusterOptions MakeOvercommittedOptions() {
  return {.volume_block_counts = {kThinBlockCount, 1024, kThinBlockCount},
          .node = {.disk_size = kDiskSize, .store = {.overcommit_ratio = 20}}};
}

void DiscardBlocks(Scenario& scenario, Client& client, uint64_t first_block, uint64_t block_count) {
  client.session.Submit(
      {RequestKind::kWriteZeroes, CellRange::FromBlocks(first_block, block_count)});
  scenario.WaitUntilIdle(client);
  scenario.RunFor(1s);
}

// Writes one block in each of `extent_count` extents.
void AllocateExtents(Scenario& scenario, Client& client, uint64_t first_block,
                     uint64_t extent_count) {
  for (uint64_t index = 0; index < extent_count; ++index) {
    scenario.WriteBlock(client, first_block + index * kExtentBlocks);
  }
  scenario.RunFor(1s);
}

// Returns a number of extents that fits in a store once, but not twice.
uint64_t GetExtentCount(Scenario& scenario) {
  const uint64_t spill_count = scenario.GetVolumes().size() * kSpillExtentCount;
  return (scenario.FetchStatistics(kC).capacity_bytes / kExtentSize - spill_count) * 3 / 4;
}

// The parameter is the number of blocks in each discard.
class ResyncDiscardTest : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, ResyncDiscardTest, ::testing::Values(1, kExtentBlocks));

TEST_P(ResyncDiscardTest, S8ResyncFreesTheSpaceThatItsCopiesNeed) {
  Scenario scenario(0, MakeOvercommittedOptions());
  Client& client = scenario.Attach(kFirstGateway);
  const uint64_t extent_count = GetExtentCount(scenario);
  AllocateExtents(scenario, client, kThinBlockCount / 2, extent_count);
  scenario.GetNode(kC).Kill();
  for (uint64_t index = 0; index < extent_count; ++index) {
    DiscardBlocks(scenario, client, kThinBlockCount / 2 + index * kExtentBlocks, GetParam());
  }
  AllocateExtents(scenario, client, 0, extent_count);
  scenario.WriteBlocks(client, 0, 2 * kJournalBlocks);
  scenario.StartNodes({kC});
  scenario.WaitUntil("the resync ends",
                     [&] { return scenario.GetEventCount("replica.resync_ended") > 0; });
}

TEST(ResyncSpaceTest, DiscardedBlocksDoNotCountTowardTheRateLimit) {
  Scenario scenario(0, {.volume_block_counts = {kThinBlockCount},
                        .node = {.replica = {.resync_bytes_per_second = kMiB}}});
  Client& client = scenario.Attach(kFirstGateway);
  AllocateExtents(scenario, client, kThinBlockCount / 2, 16);
  scenario.GetNode(kC).Kill();
  DiscardBlocks(scenario, client, 0, kThinBlockCount);
  scenario.WriteBlocks(client, 0, kJournalBlocks / 4, 8);
  scenario.StartNodes({kC});
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_ended"), 1);
}

TEST(ResyncSpaceTest, ResyncWithoutSpaceDoesNotBlockAnother) {
  Scenario scenario(0, MakeOvercommittedOptions());
  Client& thin_client = scenario.Attach(kFirstGateway);
  Client& small_client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  Client& filler_client = scenario.Attach(kSecondGateway, AttachMode::kClient, {}, 2);
  const uint64_t extent_count = GetExtentCount(scenario);
  scenario.WriteBlocks(small_client, 0, 1024);
  AllocateExtents(scenario, filler_client, 0, extent_count);
  // Only C keeps the extents of the third volume.
  scenario.Partition(kSecondGateway, {kC});
  DiscardBlocks(scenario, filler_client, 0, kThinBlockCount);
  scenario.GetNode(kC).Kill();
  scenario.WriteBlocks(thin_client, 0, extent_count * kExtentBlocks);
  scenario.StartNodes({kC});
  scenario.RunFor(10s);

  scenario.Partition(kFirstGateway, {kC});
  scenario.RunFor(10s);
  scenario.WriteBlocks(small_client, 0, 1024, 2);
  scenario.GetNetwork().Heal(scenario.GetGateway(kFirstGateway).GetName(), "node2");
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 2);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC, 0).value().state, ReplicaState::kResyncing);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC, 1).value().state, ReplicaState::kFollowing);
}

}  // namespace
}  // namespace walbd::sim
