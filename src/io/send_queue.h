#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace walbd {

// The unsent bytes of one stream. Consecutive calls of Allocate share a chunk and one iovec.
class SendQueue {
 public:
  // A queue takes chunks from `free_chunks`, and returns its last one when it becomes empty.
  explicit SendQueue(std::vector<Buffer>& free_chunks) : free_chunks_(free_chunks) {}

  size_t GetSize() const { return size_; }

  void Append(Buffer data);
  uint8_t* Allocate(size_t size);

  // Describes a prefix of the queue in `vectors`, and returns the part that it filled.
  std::span<iovec> FillVectors(std::span<iovec> vectors) const;
  void Consume(size_t size);
  std::vector<uint8_t> CopyBytes() const;

 private:
  void ReleaseMemory();

  std::vector<Buffer>& free_chunks_;
  std::vector<Buffer> buffers_;  // Those before first_index_ have been sent and are empty.
  size_t first_index_ = 0;
  size_t size_ = 0;
  Buffer chunk_;
  size_t chunk_used_size_ = 0;
};

}  // namespace walbd
