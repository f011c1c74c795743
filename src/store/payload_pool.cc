#include "store/payload_pool.h"

#include <utility>

#include "protocol/log_entry.h"

namespace walbd {
namespace {

constexpr size_t kChunkSize = 2 * kMaxEntryBlocks * kBlockSize;
constexpr size_t kMaxFreeChunkCount = 128 * kMiB / kChunkSize;
// Chunks are released in order, except for the few that a spilled entry or a reader still holds.
constexpr size_t kMaxSkippedChunkCount = 4;

}  // namespace

Buffer PayloadPool::Allocate(size_t size) {
  if (used_chunks_.empty() || used_size_ + size > kChunkSize) {
    if (free_chunks_.empty()) free_chunks_.push_back(Buffer::Allocate(kChunkSize));
    used_chunks_.push_back(std::move(free_chunks_.back()));
    free_chunks_.pop_back();
    used_size_ = 0;
  }
  return used_chunks_.back().Slice(std::exchange(used_size_, used_size_ + size), size);
}

void PayloadPool::Collect() {
  for (size_t index = 0; index + 1 < used_chunks_.size() && index <= kMaxSkippedChunkCount;) {
    if (!used_chunks_[index].IsUnique()) {
      ++index;
      continue;
    }
    if (free_chunks_.size() < kMaxFreeChunkCount)
      free_chunks_.push_back(std::move(used_chunks_[index]));
    // A skipped chunk is freed with its last slice.
    used_chunks_.erase(used_chunks_.begin(), used_chunks_.begin() + std::exchange(index, 0) + 1);
  }
}

void PayloadPool::Shrink() {
  free_chunks_.clear();
  if (used_chunks_.size() > 1) used_chunks_.erase(used_chunks_.begin(), used_chunks_.end() - 1);
}

}  // namespace walbd
