#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/buffer_arena.h"

namespace walbd {

// The unconsumed bytes of one stream. Each byte is copied a bounded number of times: a small
// message is received into the arena, and a large one into an allocation of its own. All
// streams of a loop share the arena, so that an idle stream holds no memory.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(BufferArena& arena) : arena_(arena) {}

  // Returns where to receive next, when the handler waits for `required_size` unconsumed bytes.
  // Commit follows before any other stream uses the arena. The space has at least
  // `min_space_size` bytes, which is at most 32 KiB.
  std::span<uint8_t> PrepareSpace(size_t required_size, size_t min_space_size = 1);
  void Commit(size_t received_size);

  size_t GetSize() const { return size_; }
  Buffer GetBytes() const { return storage_.Slice(0, size_); }
  void Consume(size_t size);
  void Assign(ByteSpan bytes);

 private:
  // The state of the current or last message, if it has an allocation of its own.
  enum class LargeMessage : uint8_t { kNone, kIncomplete, kConsumed };

  BufferArena& arena_;
  Buffer storage_;  // The unconsumed bytes, and then free space that only this stream may use.
  size_t size_ = 0;
  bool is_arena_space_prepared_ = false;
  LargeMessage last_large_message_ = LargeMessage::kNone;
};

}  // namespace walbd
