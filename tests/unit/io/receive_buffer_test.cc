#include "io/receive_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace walbd {
namespace {

constexpr size_t kFrameHeaderSize = 32;
constexpr size_t kLargeFrameSize = kFrameHeaderSize + 256 * kKiB;

// Fills all the space that `buffer` offers, up to `max_size` bytes. Returns the bytes that the
// buffer has moved to make that space.
size_t ReceiveInto(ReceiveBuffer& buffer, size_t required_size, size_t min_space_size,
                   size_t max_size = SIZE_MAX) {
  const Buffer earlier_bytes = buffer.GetBytes();
  const std::span<uint8_t> space = buffer.PrepareSpace(required_size, min_space_size);
  EXPECT_GE(space.size(), min_space_size);
  buffer.Commit(std::min(space.size(), max_size));
  return buffer.GetBytes().data() == earlier_bytes.data() ? 0 : earlier_bytes.size();
}

TEST(ReceiveBufferTest, ConsecutiveLargeFramesAreReceivedInPlace) {
  for (const size_t min_space_size : {size_t{1}, 17 * kKiB}) {
    for (const bool is_sender_ahead : {false, true}) {
      BufferArena arena;
      ReceiveBuffer buffer(arena);
      for (int frame_index = 0; frame_index < 10; ++frame_index) {
        size_t copied_size = 0;
        while (buffer.GetSize() < kLargeFrameSize) {
          copied_size += ReceiveInto(
              buffer, buffer.GetSize() < kFrameHeaderSize ? kFrameHeaderSize : kLargeFrameSize,
              min_space_size, is_sender_ahead ? SIZE_MAX : kLargeFrameSize - buffer.GetSize());
        }
        const Buffer payload = buffer.GetBytes().Slice(kFrameHeaderSize, 256 * kKiB);
        EXPECT_TRUE(payload.IsAlignedForDirectIo() && payload.IsCompact());
        EXPECT_TRUE(frame_index == 0 || copied_size <= 18 * kKiB) << copied_size;
        buffer.Consume(kLargeFrameSize);
      }
    }
  }
}

TEST(ReceiveBufferTest, SmallFramesAfterALargeOneAreReadAheadAgain) {
  BufferArena arena;
  ReceiveBuffer buffer(arena);
  for (const size_t frame_size : {kLargeFrameSize, kFrameHeaderSize}) {
    while (buffer.GetSize() < frame_size)
      ReceiveInto(buffer, frame_size, 1, frame_size - buffer.GetSize());
    buffer.Consume(frame_size);
  }
  EXPECT_GE(buffer.PrepareSpace(kFrameHeaderSize).size(), 32 * kKiB);
  buffer.Commit(0);
}

TEST(ReceiveBufferTest, GrowingMessageIsCopiedALinearNumberOfBytes) {
  BufferArena arena;
  ReceiveBuffer buffer(arena);
  size_t copied_size = 0;
  while (buffer.GetSize() < 16 * kMiB) copied_size += ReceiveInto(buffer, buffer.GetSize() + 1, 1);
  EXPECT_LE(copied_size, 2 * buffer.GetSize());
}

}  // namespace
}  // namespace walbd
