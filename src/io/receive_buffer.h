#pragma once

#include <cstddef>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd {

// The memory that all streams of a loop receive into, so that an idle stream holds none. Bytes are
// allocated consecutively from a chunk, which is reused as soon as no slice refers to it. A slice
// that a handler keeps pins its whole chunk.
class ReceiveArena {
 public:
  static constexpr size_t kChunkSize = 256 * kKiB;

  // Returns at least `min_size` free bytes. They stay free until Commit.
  Buffer GetFreeSpace(size_t min_size);
  // Marks the first `size` bytes of the last GetFreeSpace as used.
  void Commit(size_t size) { used_size_ += size; }

 private:
  static constexpr size_t kMaxChunkCount = 64;

  size_t FindUnusedChunk();

  std::vector<Buffer> chunks_;
  size_t current_index_ = 0;
  size_t used_size_ = 0;
};

// The unconsumed bytes of one stream. Each byte is copied a bounded number of times: a small
// message is received into the arena, and a large one into an allocation of its own.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(ReceiveArena& arena) : arena_(arena) {}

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
  ReceiveArena& arena_;
  Buffer storage_;  // The unconsumed bytes, and then free space that only this stream may use.
  size_t size_ = 0;
  bool is_arena_space_prepared_ = false;
};

}  // namespace walbd
