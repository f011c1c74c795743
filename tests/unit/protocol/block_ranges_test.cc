#include "protocol/block_ranges.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

constexpr uint64_t kMaskBlockCount = 7;

BlockList MakeList(uint32_t block_mask, uint64_t end_block) {
  BlockList list{.end_block = end_block};
  for (uint64_t block = 0; block < end_block; ++block) {
    if ((block_mask >> block & 1) != 0) AppendBlock(list.ranges, block);
  }
  return list;
}

TEST(BlockRangesTest, UnionAndDifferenceMatchBitOperationsForEveryPairOfSmallLists) {
  for (uint32_t first_mask = 0; first_mask < 1U << kMaskBlockCount; ++first_mask) {
    for (uint32_t second_mask = 0; second_mask < 1U << kMaskBlockCount; ++second_mask) {
      for (const uint64_t end_block : {kMaskBlockCount - 2, kMaskBlockCount}) {
        const BlockList first = MakeList(first_mask, kMaskBlockCount);
        const BlockList second = MakeList(second_mask, end_block);
        const BlockList united = UniteBlockLists(first, second);
        ASSERT_EQ(united.end_block, end_block);
        ASSERT_EQ(united.ranges, MakeList(first_mask | second_mask, end_block).ranges);
        const BlockList remaining = SubtractBlockList(first, second);
        ASSERT_EQ(remaining.end_block, end_block);
        ASSERT_EQ(remaining.ranges, MakeList(first_mask & ~second_mask, end_block).ranges);
      }
    }
  }
}

TEST(BlockRangesTest, UnionOfTheLargestVolumeDoesNotOverflowACount) {
  const BlockList first{{{0, UINT32_MAX}}, kMaxVolumeBlocks};
  const BlockList second{{{UINT32_MAX - 1, 2}}, kMaxVolumeBlocks};
  EXPECT_EQ(UniteBlockLists(first, second).ranges,
            (std::vector<BlockRange>{{0, UINT32_MAX}, {UINT32_MAX, 1}}));
}

}  // namespace
}  // namespace walbd
