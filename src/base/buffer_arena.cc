#include "base/buffer_arena.h"

#include <algorithm>

namespace walbd {

Buffer BufferArena::GetFreeSpace(size_t min_size) {
  ReserveSpace(min_size);
  return chunks_[current_index_].Slice(used_size_, kChunkSize - used_size_);
}

Buffer BufferArena::AllocateBlocks(size_t size) {
  // The limit bounds the unused end of a chunk.
  if (size > kChunkSize / 4) return Buffer::Allocate(size);
  if (size == 0) return {};
  const size_t aligned_size = RoundUp(size, kDirectIoAlignment);
  ReserveSpace(aligned_size);
  used_size_ += aligned_size;
  return chunks_[current_index_].Slice(used_size_ - aligned_size, size);
}

void BufferArena::ReserveSpace(size_t size) {
  if (chunks_.empty() || chunks_[current_index_].IsUnique() || kChunkSize - used_size_ < size) {
    current_index_ = FindUnusedChunk();
    used_size_ = 0;
  }
}

size_t BufferArena::FindUnusedChunk() {
  // The lowest index keeps the set of chunks in use small, and so in the cache.
  const auto unused = std::ranges::find_if(chunks_, &Buffer::IsUnique);
  if (unused != chunks_.end()) return unused - chunks_.begin();
  if (chunks_.size() < max_chunk_count_) {
    chunks_.push_back(Buffer::Allocate(kChunkSize));
    return chunks_.size() - 1;
  }
  // The replaced chunk is freed with its last slice.
  const size_t index = (current_index_ + 1) % max_chunk_count_;
  chunks_[index] = Buffer::Allocate(kChunkSize);
  return index;
}

}  // namespace walbd
