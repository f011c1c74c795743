#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "store/device_io.h"
#include "store/work_pacer.h"

namespace walbd {

// Writes a set of blocks in the order of their device offsets, with adjacent ones merged.
class BlockWriter {
 public:
  // `flusher_count` is the most writes in flight.
  BlockWriter(StoreDevice& device, WorkPacer& pacer, uint32_t flusher_count)
      : device_(device), pacer_(pacer), flusher_count_(flusher_count) {}

  // `source` stays valid until WriteBlocks returns.
  void AddBlock(uint64_t offset, const Buffer& source, size_t source_offset) {
    blocks_.push_back({.offset = offset,
                       .order = static_cast<uint32_t>(blocks_.size()),
                       .source_offset = static_cast<uint32_t>(source_offset),
                       .source = &source});
  }
  size_t GetBlockCount() const { return blocks_.size(); }

  // Keeps only the block that was added last for each offset.
  Task<> SortBlocks();
  // Writes the sorted blocks, without a sync. `on_progress` receives the completed fraction.
  Task<> WriteBlocks(std::function<void(double)> on_progress);

 private:
  struct Block {
    uint64_t offset = 0;
    uint32_t order = 0;
    uint32_t source_offset = 0;
    const Buffer* source = nullptr;
  };

  // Sets `data` to one write that starts at blocks_[first], and returns the index after it.
  size_t MergeBlocks(size_t first, BufferList& data) const;

  StoreDevice& device_;
  WorkPacer& pacer_;
  const uint32_t flusher_count_;
  std::vector<Block> blocks_;
};

}  // namespace walbd
