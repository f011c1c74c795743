#pragma once

#include <cstddef>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd {

// Allocates bytes consecutively from chunks, and reuses a chunk as soon as no slice refers to it.
// That needs no call of the heap's allocator, and short-lived slices stay in the processor's cache.
// A slice pins its whole chunk, so a holder that may keep one for long calls Buffer::Compact.
class BufferArena {
 public:
  static constexpr size_t kChunkSize = 256 * kKiB;

  // The arena keeps at most `max_chunk_count` chunks for reuse.
  explicit BufferArena(size_t max_chunk_count = 64) : max_chunk_count_(max_chunk_count) {}

  // Returns at least `min_size` free bytes, which is at most kChunkSize. They stay free until
  // Commit.
  Buffer GetFreeSpace(size_t min_size);
  // Marks the first `size` bytes of the last GetFreeSpace as used.
  void Commit(size_t size) { used_size_ += size; }

  // Returns `size` uninitialized bytes, which are aligned for direct I/O unless Commit has been
  // called with a size that is not. A large `size` gets an allocation of its own.
  Buffer AllocateBlocks(size_t size);

 private:
  // Makes chunks_[current_index_] have `size` bytes after used_size_.
  void ReserveSpace(size_t size);
  size_t FindUnusedChunk();

  const size_t max_chunk_count_;
  std::vector<Buffer> chunks_;
  size_t current_index_ = 0;
  size_t used_size_ = 0;
};

}  // namespace walbd
