#include "store/payload_pool.h"

#include <utility>

#include "protocol/log_entry.h"

namespace walbd {
namespace {

constexpr size_t kChunkSize = 2 * kMaxEntryBlocks * kBlockSize;
constexpr size_t kMaxFreeChunkCount = 128 * kMiB / kChunkSize;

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
  if (used_chunks_.empty()) return;
  const auto last = std::prev(used_chunks_.end());
  for (auto chunk = used_chunks_.begin(); chunk != last; ++chunk) {
    if (!chunk->IsUnique()) continue;
    if (free_chunks_.size() < kMaxFreeChunkCount) free_chunks_.push_back(*chunk);
    *chunk = Buffer();
  }
  std::erase_if(used_chunks_, [](const Buffer& chunk) { return chunk.empty(); });
}

void PayloadPool::Shrink() {
  free_chunks_.clear();
  if (used_chunks_.size() > 1) used_chunks_.erase(used_chunks_.begin(), used_chunks_.end() - 1);
}

}  // namespace walbd
