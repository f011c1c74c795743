#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "base/buffer.h"

namespace walbd {

// The memory that holds journal payloads until they are flushed. Payloads are packed into chunks,
// and the chunk that was released last is reused first: while the flusher keeps up, the data stays
// in the processor's cache from the socket to the block region.
class PayloadPool {
 public:
  // Returns `size` bytes, at most kMaxEntryBlocks blocks.
  Buffer Allocate(size_t size);
  // Takes back the chunks whose payloads have all been dropped.
  void Collect();
  // Returns the unused chunks to the allocator.
  void Shrink();

 private:
  std::deque<Buffer> used_chunks_;  // Oldest first. The last one is being filled.
  size_t used_size_ = 0;
  std::vector<Buffer> free_chunks_;
};

}  // namespace walbd
