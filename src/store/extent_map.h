#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "store/checkpoint_format.h"

namespace walbd {

// After this many block writes, an extent's space in a sparse file is allocated in one piece
// (journal/sparse-files.md).
inline constexpr uint32_t kPreallocationWriteCount = 8;

struct MappedExtent {
  uint32_t extent = kNoExtent;
  uint32_t pending_write_count : 26 = 0;  // Unflushed entries that write to it, and its pin.
  uint32_t is_checkpointed : 1 = false;   // A checkpoint has, or is about to get, the mapping.
  uint32_t write_count : 5 = 0;           // Up to kPreallocationWriteCount.
};

// Maps a replica's logical indexes to extents. It is a two-level array, so it never rehashes, takes
// 8 bytes per extent, and can be traversed in order and in steps while it changes.
class ExtentMap {
 public:
  // Returns where the mapping would be, if its chunk exists, without reading it.
  MappedExtent* FindSlot(uint32_t logical_index) const {
    const size_t index = logical_index / kChunkSize;
    if (index >= chunks_.size() || !chunks_[index]) return nullptr;
    return &(*chunks_[index])[logical_index % kChunkSize];
  }

  // It reads one bit for each extent, which stays in the processor's cache when the mappings do
  // not.
  bool Contains(uint32_t logical_index) const {
    const size_t index = logical_index / kChunkSize;
    return index < mapped_indexes_.size() && mapped_indexes_[index][logical_index % kChunkSize];
  }

  // Null if the index is not mapped. The pointer is valid until the map is destroyed.
  MappedExtent* Find(uint32_t logical_index) const {
    MappedExtent* mapped = FindSlot(logical_index);
    return mapped == nullptr || mapped->extent == kNoExtent ? nullptr : mapped;
  }

  // Returns the lowest mapped index that is at least `logical_index`.
  std::optional<uint32_t> FindNextIndex(uint32_t logical_index) const {
    while (logical_index / kChunkSize < chunks_.size()) {
      if (Find(logical_index) != nullptr) return logical_index;
      logical_index +=
          chunks_[logical_index / kChunkSize] ? 1 : kChunkSize - logical_index % kChunkSize;
    }
    return std::nullopt;
  }

  // `logical_index` is not mapped.
  MappedExtent& Insert(uint32_t logical_index, uint32_t extent) {
    const size_t index = logical_index / kChunkSize;
    if (index >= chunks_.size()) chunks_.resize(index + 1);
    if (!chunks_[index]) chunks_[index] = std::make_unique<Chunk>();
    mapped_indexes_.resize(chunks_.size());
    mapped_indexes_[index].set(logical_index % kChunkSize);
    ++count_;
    return (*chunks_[index])[logical_index % kChunkSize] = {.extent = extent};
  }

  void Erase(uint32_t logical_index) {
    if (MappedExtent* mapped = Find(logical_index)) {
      *mapped = {};
      mapped_indexes_[logical_index / kChunkSize].reset(logical_index % kChunkSize);
      --count_;
    }
  }

  uint32_t GetCount() const { return count_; }

 private:
  static constexpr uint32_t kChunkSize = 256;
  using Chunk = std::array<MappedExtent, kChunkSize>;

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<std::bitset<kChunkSize>> mapped_indexes_;  // By chunk.
  uint32_t count_ = 0;
};

}  // namespace walbd
