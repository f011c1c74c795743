#include "io/receive_buffer.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr size_t kMaxSmallMessageSize = 96 * kKiB;
// The least space that is offered beyond a small message.
constexpr size_t kMinReadAheadSize = 32 * kKiB;
// Space after a large message for the next header, so that the next large one is received in place.
constexpr size_t kLargeMessageSlack = 4 * kKiB;
// Bounds the time that one stream takes from an iteration.
constexpr size_t kMaxReceiveSize = 256 * kKiB;
// A remainder is copied if it has at most this size, or this fraction of its allocation, so that a
// stalled stream does not pin a large allocation.
constexpr size_t kMaxCopiedRemainderSize = 8 * kKiB;
constexpr size_t kCopiedRemainderDivisor = 32;

}  // namespace

std::span<uint8_t> ReceiveBuffer::PrepareSpace(size_t required_size, size_t min_space_size) {
  required_size = std::max(required_size, size_ + 1);
  if (storage_.size() < std::max(required_size, size_ + min_space_size)) {
    const size_t slack_size = std::max(kLargeMessageSlack, min_space_size);
    Buffer space;
    if (required_size <= kMaxSmallMessageSize) {
      space = arena_.GetFreeSpace(required_size + kMinReadAheadSize);
      is_arena_space_prepared_ = true;
      // Another large message is likely, and its bytes in the arena would have to be copied.
      if (last_large_message_ == LargeMessage::kConsumed)
        space = space.Slice(0, required_size + slack_size);
    } else {
      // Doubling keeps the copying linear for a handler that asks for a little more each time.
      const bool has_grown = std::exchange(last_large_message_, LargeMessage::kIncomplete) ==
                             LargeMessage::kIncomplete;
      const size_t capacity = std::max(required_size + slack_size, has_grown ? 2 * size_ : 0);
      // A message ends with its payload. Aligning the end aligns a payload of whole blocks.
      const size_t padding = RoundUp(required_size, kBlockSize) - required_size;
      space = Buffer::Allocate(padding + capacity).Slice(padding, capacity);
    }
    std::copy_n(storage_.data(), size_, space.data());
    storage_ = std::move(space);
  }
  return storage_.span().subspan(size_, std::min(storage_.size() - size_, kMaxReceiveSize));
}

void ReceiveBuffer::Commit(size_t received_size) {
  size_ += received_size;
  if (std::exchange(is_arena_space_prepared_, false)) {
    arena_.Commit(size_);
    storage_ = size_ == 0 ? Buffer() : GetBytes();
  }
}

void ReceiveBuffer::Consume(size_t size) {
  WALBD_CHECK(size <= size_);
  size_ -= size;
  last_large_message_ = last_large_message_ == LargeMessage::kIncomplete ? LargeMessage::kConsumed
                                                                         : LargeMessage::kNone;
  if (size_ <=
      std::max(kMaxCopiedRemainderSize, storage_.GetAllocatedSize() / kCopiedRemainderDivisor)) {
    Assign(storage_.span().subspan(size, size_));
  } else {
    storage_ = storage_.Slice(size, storage_.size() - size);
  }
}

void ReceiveBuffer::Assign(ByteSpan bytes) {
  storage_ = Buffer::CopyFrom(bytes);
  size_ = bytes.size();
}

}  // namespace walbd
