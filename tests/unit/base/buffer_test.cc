#include "base/buffer.h"

#include <gmock/gmock.h>

#include <array>
#include <limits>

#include "base/units.h"

namespace walbd {
namespace {

using testing::ElementsAre;

constexpr std::array<uint8_t, 4> kBytes{1, 2, 3, 4};

TEST(BufferTest, SliceSharesBytesAndOutlivesItsSource) {
  Buffer source = Buffer::CopyFrom(kBytes);
  const Buffer slice = source.Slice(1, 3).Slice(1, 2);
  EXPECT_EQ(slice.data(), source.data() + 2);
  EXPECT_FALSE(slice.IsUnique());
  source = {};
  EXPECT_TRUE(slice.IsUnique());
  EXPECT_THAT(std::vector(slice.span().begin(), slice.span().end()), ElementsAre(3, 4));
}

TEST(BufferTest, AssigningItsOwnSliceKeepsTheBytes) {
  Buffer buffer = Buffer::CopyFrom(kBytes);
  buffer = buffer.Slice(3, 1);
  EXPECT_TRUE(buffer.IsUnique());
  EXPECT_EQ(buffer.data()[0], 4);
}

TEST(BufferTest, EmptyBufferHasNoStorage) {
  const Buffer buffer = Buffer::Allocate(0);
  EXPECT_TRUE(buffer.empty());
  EXPECT_FALSE(buffer.IsUnique());
  EXPECT_TRUE(buffer.Slice(0, 0).empty());
}

TEST(BufferTest, BlockSizedAllocationsAreAlignedAndZeroedOnRequest) {
  for (const size_t size : {kBlockSize, kBlockSize + 1, 3 * kMiB}) {
    std::ranges::fill(Buffer::Allocate(size).span(), 1);
    const Buffer buffer = Buffer::AllocateZeroed(size);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize, 0);
    EXPECT_EQ(std::ranges::count(buffer.span(), 0), size);
  }
}

TEST(BufferTest, SliceOutOfRangeAborts) {
  const Buffer buffer = Buffer::CopyFrom(kBytes);
  EXPECT_DEATH(buffer.Slice(5, 0), "check failed");
  EXPECT_DEATH(buffer.Slice(2, std::numeric_limits<size_t>::max()), "check failed");
}

}  // namespace
}  // namespace walbd
