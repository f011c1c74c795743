#include "base/buffer_arena.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

namespace walbd {
namespace {

TEST(BufferArenaTest, LiveSlicesAreAlignedAndNeverReused) {
  BufferArena arena(/*max_chunk_count=*/2);
  std::vector<Buffer> slices;
  for (uint8_t index = 0; index < 200; ++index) {
    const size_t size = size_t{512} * (index + 1);
    const Buffer& slice = slices.emplace_back(arena.AllocateBlocks(size));
    ASSERT_EQ(slice.size(), size);
    ASSERT_TRUE(slice.IsAlignedForDirectIo());
    std::ranges::fill(slice.span(), index);
    std::ranges::fill(arena.AllocateBlocks(kBlockSize).span(), UINT8_MAX);
  }
  for (size_t index = 0; index < slices.size(); ++index) {
    EXPECT_EQ(std::ranges::count(slices[index].span(), index), std::ssize(slices[index].span()));
  }
}

TEST(BufferArenaTest, ReusesAChunkAfterItsLastSliceIsDestroyed) {
  BufferArena arena;
  Buffer first = arena.AllocateBlocks(kBlockSize);
  const uint8_t* const address = first.data();
  EXPECT_EQ(arena.AllocateBlocks(kBlockSize).data(), address + kBlockSize);
  first = {};
  EXPECT_EQ(arena.AllocateBlocks(kBlockSize).data(), address);
}

TEST(BufferArenaTest, LargeSizeDoesNotPinAChunk) {
  BufferArena arena;
  EXPECT_TRUE(arena.AllocateBlocks(BufferArena::kChunkSize / 2).IsCompact());
  EXPECT_EQ(arena.AllocateBlocks(kMiB).size(), kMiB);
}

}  // namespace
}  // namespace walbd
