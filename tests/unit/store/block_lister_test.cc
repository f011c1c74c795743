#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

// The flusher skips the first write of the block, and the second is committed after the listings
// have started. They slow each other down, so the flusher overtakes them.
TEST(BlockListerTest, BlockThatIsRewrittenDuringAListingIsNotAHole) {
  constexpr uint64_t kBlock = 500;
  constexpr size_t kListingCount = 100;
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, kExtentBlocks);
  harness.WaitUntilDrained();
  harness.disk.GetOptions() = {.min_latency = {},
                               .max_latency = {},
                               .long_delay_probability = 0,
                               .bytes_per_second = uint64_t{1} << 60};
  harness.SetDelay(sim::DiskOperation::kWrite,
                   {harness.GetBlockRegion().offset + (kBlock * kBlockSize), kBlockSize}, 10s);
  for (int index = 0; index < 1500; ++index) harness.Append(log, MakeZero({0, 1}));
  harness.Append(log, MakeWrite({kBlock, 1}, 10));
  // It ends the flush round.
  const uint64_t first_seq = harness.Append(log, MakeWrite({0, kMaxEntryBlocks}, 100));
  harness.WaitUntilDurable(log);
  const uint64_t second_seq = harness.Append(log, MakeWrite({kBlock, 1}, 11));
  harness.WaitUntilDurable(log);
  log.Commit(first_seq);
  size_t completed_count = 0;
  size_t hole_count = 0;
  for (size_t index = 0; index < kListingCount; ++index) {
    log.ListAllocatedBlocks(0, kExtentBlocks, [&](const BlockList& list) {
      ++completed_count;
      if (std::ranges::count(list.ranges, BlockRange{kBlock, 1}) == 0) ++hole_count;
    });
  }
  Timer commit_timer(*harness.process, [&] {
    log.Commit(second_seq);
    log.Flush([] {});
  });
  commit_timer.Start(Duration::zero());
  harness.WaitUntil([&] { return completed_count == kListingCount; });
  EXPECT_EQ(hole_count, 0U);
}

TEST(BlockListerTest, DiscardedBlocksAreHolesBeforeTheFlush) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, kExtentBlocks);
  harness.AppendStable(log, MakeWrite({0, 4}, 10));
  harness.WaitUntilDrained();
  harness.AppendStable(log, MakeZero({1, 3}));
  harness.AppendStable(log, MakeWrite({2, 1}, 20));
  harness.Append(log, MakeZero({0, 1}));  // It stays uncommitted.

  std::optional<BlockList> list;
  log.ListAllocatedBlocks(0, kExtentBlocks, [&list](const BlockList& page) { list = page; });
  harness.WaitUntil([&list] { return list.has_value(); });

  EXPECT_EQ(list.value_or(BlockList()).ranges, (std::vector<BlockRange>{{0, 1}, {2, 1}}));
}

}  // namespace
}  // namespace walbd
