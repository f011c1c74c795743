#include "replica/block_data.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/validation.h"

namespace walbd {
namespace {

// A hole, a damaged block and a block of sevens.
BlockData MakeMixedBlocks() {
  BlockData data{.damaged_indexes = {1}, .payload = Buffer::Allocate(kBlockSize)};
  std::ranges::fill(data.payload.span(), 7);
  data.checksums = {kHoleChecksum, kHoleChecksum, ComputeBlockChecksum(data.payload.data())};
  return data;
}

TEST(BlockDataTest, HashesDistinguishHolesDamageAndData) {
  const BlockData data = MakeMixedBlocks();
  const std::vector<std::optional<Hash128>> expected = {Hash128(), std::nullopt,
                                                        ComputeHash128(data.payload.span())};
  EXPECT_EQ(HashBlocks(data), expected);
}

TEST(BlockDataTest, MaterializedDamageFailsItsChecksum) {
  const BlockData data = MaterializeDamage(MakeMixedBlocks());
  ASSERT_EQ(data.payload.size(), 2 * kBlockSize);
  EXPECT_EQ(data.checksums[0], kHoleChecksum);
  EXPECT_NE(data.checksums[1], kHoleChecksum);
  EXPECT_NE(data.checksums[1], ComputeBlockChecksum(data.payload.data()));
  EXPECT_EQ(data.checksums[2], ComputeBlockChecksum(data.payload.data() + kBlockSize));
}

TEST(BlockDataTest, ValidationRejectsAFlippedBitAndAWrongCount) {
  const BlockData data = MakeMixedBlocks();
  EXPECT_TRUE(IsValidBlockData(data, 3));
  EXPECT_FALSE(IsValidBlockData(data, 2));
  data.payload.data()[100] ^= 1;
  EXPECT_FALSE(IsValidBlockData(data, 3));
}

TEST(BlockDataTest, AdjacentBlocksShareARange) {
  std::vector<BlockRange> ranges;
  for (const uint64_t block : {3, 4, 9}) AppendBlock(ranges, block);
  EXPECT_EQ(ranges, (std::vector<BlockRange>{{3, 2}, {9, 1}}));
  EXPECT_EQ(ExpandRanges(ranges), (std::vector<uint64_t>{3, 4, 9}));
}

}  // namespace
}  // namespace walbd
