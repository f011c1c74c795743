// Discards and overwrites of a volume whose other writes wait for free extents.

#include "store/replica_record.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kDiskSize = 192 * kMiB;
constexpr uint64_t kThinBlockCount = 2 * kDiskSize / kBlockSize;
constexpr uint64_t kBlockedWriteCount = 8;

class FullStoreDiscardTest : public ScenarioTest {
 protected:
  uint64_t CountSpareExtents(size_t node_index) {
    const StoreStatistics statistics = scenario_.FetchStatistics(node_index);
    return (statistics.capacity_bytes - statistics.allocated_bytes) / kExtentSize -
           kSpillExtentCount * scenario_.GetVolumes().size();
  }

  // Submits a write for each spare extent of store A, and kBlockedWriteCount more, all at once.
  void FillStores() {
    const uint64_t extent_count = CountSpareExtents(kA);
    first_blocked_block_ = extent_count * kExtentBlocks;
    for (uint64_t index = 0; index < extent_count + kBlockedWriteCount; ++index)
      scenario_.BeginWrite(client_, index * kExtentBlocks);
    scenario_.RunFor(2s);
    ASSERT_EQ(CountSpareExtents(kA), 0);
    ASSERT_GT(scenario_.GetEventCount("store.no_free_extent"), 0);
  }

  // Store A and one other lose `kBlockedWriteCount` extents to the second volume.
  void FillAllStoresExcept(size_t node_index) {
    Client& other_client = scenario_.Attach(kSecondGateway, AttachMode::kClient, {}, 1);
    scenario_.Partition(kSecondGateway, {node_index});
    for (uint64_t index = 0; index < kBlockedWriteCount; ++index)
      scenario_.WriteBlock(other_client, index * kExtentBlocks);
    FillStores();
  }

  static void BeginDiscard(Client& client, uint64_t first_block, uint64_t block_count) {
    client.session.Submit(
        {RequestKind::kWriteZeroes, CellRange::FromBlocks(first_block, block_count)});
  }

  void DiscardAndWaitUntilIdle() {
    BeginDiscard(client_, 0, kBlockedWriteCount * kExtentBlocks);
    scenario_.WaitUntilIdle(client_);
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
  DiscardAndWaitUntilIdle();
}

TEST_P(FullStoreDiscardTest, DiscardCompletesIfOneStoreHasSpace) {
  FillAllStoresExcept(kC);
  DiscardAndWaitUntilIdle();
}

TEST_P(FullStoreDiscardTest, DiscardCompletesIfOneStoreHasSpaceAndOneIsDown) {
  FillAllStoresExcept(kC);
  scenario_.GetNode(kB).Kill();
  DiscardAndWaitUntilIdle();
}

TEST_P(FullStoreDiscardTest, DiscardCompletesAfterAPowerCutOfAllNodes) {
  FillStores();
  for (const size_t node_index : {kA, kB, kC}) scenario_.GetNode(node_index).Kill();
  scenario_.StartNodes({kA, kB, kC});
  scenario_.RunFor(5s);
  DiscardAndWaitUntilIdle();
}

TEST_P(FullStoreDiscardTest, DiscardStaysAfterAnOverlappingWrite) {
  FillStores();
  BeginDiscard(client_, first_blocked_block_, 1);
  DiscardAndWaitUntilIdle();
  EXPECT_EQ(scenario_.ReadBlock(client_, first_blocked_block_), kZeroContent);
}

TEST_P(FullStoreDiscardTest, WriteToAnAllocatedExtentPassesBlockedWrites) {
  FillStores();
  const uint64_t write_id = scenario_.BeginWrite(client_, 1);
  scenario_.RunFor(kMaxStall);
  EXPECT_EQ(client_.session.GetPendingCount(), kBlockedWriteCount);
  BeginDiscard(client_, kExtentBlocks, kBlockedWriteCount * kExtentBlocks);
  scenario_.WaitUntilIdle(client_);
  EXPECT_EQ(scenario_.ReadBlock(client_, 1), write_id);
}

TEST_P(FullStoreDiscardTest, WriteToADiscardedExtentDoesNotBlockTheNextDiscard) {
  FillStores();
  BeginDiscard(client_, 0, kExtentBlocks);
  scenario_.RunFor(2s);  // A blocked write takes the extent.
  const uint64_t write_id = scenario_.BeginWrite(client_, 0);
  scenario_.RunFor(2s);
  BeginDiscard(client_, kExtentBlocks, kBlockedWriteCount * kExtentBlocks);
  scenario_.WaitUntilIdle(client_);
  EXPECT_EQ(scenario_.ReadBlock(client_, 0), write_id);
}

TEST_P(FullStoreDiscardTest, ExtentsOfUnsentWritesAreFreedWhenTheWriterDisconnects) {
  FillAllStoresExcept(kC);
  ASSERT_EQ(CountSpareExtents(kC), 0);
  scenario_.Partition(kFirstGateway, {kC});
  scenario_.RunFor(10s);
  EXPECT_EQ(CountSpareExtents(kC), kBlockedWriteCount);
  DiscardAndWaitUntilIdle();
}

}  // namespace
}  // namespace walbd::sim
