// Discards of a volume whose writes wait for free extents.

#include "store/replica_record.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kDiskSize = 192 * kMiB;
constexpr uint64_t kThinBlockCount = 2 * kDiskSize / kBlockSize;
constexpr uint64_t kBlockedWriteCount = 8;

class FullStoreDiscardTest : public ScenarioTest {
 protected:
  // Writes one block in each extent until store A is full, and submits kBlockedWriteCount more.
  void FillStores() {
    const uint64_t extent_count = scenario_.FetchStatistics(kA).capacity_bytes / kExtentSize -
                                  kSpillExtentCount * scenario_.GetVolumes().size() -
                                  scenario_.FetchStatistics(kA).allocated_bytes / kExtentSize;
    for (uint64_t index = 0; index < extent_count; ++index)
      scenario_.WriteBlock(client_, index * kExtentBlocks);
    first_blocked_block_ = extent_count * kExtentBlocks;
    for (uint64_t index = 0; index < kBlockedWriteCount; ++index)
      scenario_.BeginWrite(client_, first_blocked_block_ + index * kExtentBlocks);
    scenario_.RunFor(2s);
    ASSERT_GT(scenario_.GetEventCount("store.no_free_extent"), 0);
  }

  static void BeginDiscard(Client& client, uint64_t first_block, uint64_t block_count) {
    client.session.Submit(
        {RequestKind::kWriteZeroes, CellRange::FromBlocks(first_block, block_count)});
  }

  // The convergence check writes to every volume.
  void TearDown() override {
    BeginDiscard(client_, 0, first_blocked_block_);
    scenario_.WaitUntilIdle(client_);
  }

  Scenario scenario_{GetParam(),
                     {.volume_block_counts = {kThinBlockCount, kThinBlockCount},
                      .node = {.disk_size = kDiskSize, .store = {.overcommit_ratio = 20}}}};
  Client& client_ = scenario_.Attach(kFirstGateway);
  uint64_t first_blocked_block_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullStoreDiscardTest, ScenarioTest::GetSeeds());

TEST_P(FullStoreDiscardTest, DiscardFreesExtentsForBlockedWrites) {
  FillStores();
  BeginDiscard(client_, 0, kBlockedWriteCount * kExtentBlocks);
  scenario_.WaitUntilIdle(client_);
}

TEST_P(FullStoreDiscardTest, DiscardCompletesIfOneStoreHasTheBlockedWrites) {
  Client& other_client = scenario_.Attach(kSecondGateway, AttachMode::kClient, {}, 1);
  scenario_.Partition(kSecondGateway, {kC});
  for (uint64_t index = 0; index < kBlockedWriteCount; ++index)
    scenario_.WriteBlock(other_client, index * kExtentBlocks);
  FillStores();
  BeginDiscard(client_, 0, 2 * kBlockedWriteCount * kExtentBlocks);
  scenario_.WaitUntilIdle(client_);
}

TEST_P(FullStoreDiscardTest, DiscardStaysAfterAnOverlappingWrite) {
  FillStores();
  BeginDiscard(client_, first_blocked_block_, 1);
  BeginDiscard(client_, 0, kBlockedWriteCount * kExtentBlocks);
  scenario_.WaitUntilIdle(client_);
  EXPECT_EQ(scenario_.ReadBlock(client_, first_blocked_block_), kZeroContent);
}

TEST_P(FullStoreDiscardTest, ConsecutiveDiscardsShareOneEpoch) {
  FillStores();
  for (uint64_t index = 0; index < kBlockedWriteCount; ++index) {
    BeginDiscard(client_, index * kExtentBlocks, 1);
    scenario_.RunFor(50ms);
  }
  scenario_.WaitUntilIdle(client_);
  EXPECT_EQ(scenario_.GetEventCount("writer.discards_prioritized"), 1);
}

}  // namespace
}  // namespace walbd::sim
