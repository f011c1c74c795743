#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "store/device_io.h"
#include "store/work_pacer.h"

namespace walbd {

struct BlockWrite {
  uint64_t offset = 0;
  uint32_t order = 0;
  uint32_t source_offset = 0;
  const Buffer* source = nullptr;  // It stays valid until the block is written.
};

// Writes a set of blocks in the order of their device offsets, with adjacent ones merged.
class BlockWriter {
 public:
  // `get_window` returns the most writes in flight. If the store `has_small_requests`, fewer bytes
  // are.
  BlockWriter(StoreDevice& device, WorkPacer& pacer, std::function<uint64_t()> get_window,
              bool has_small_requests, std::vector<BlockWrite> blocks)
      : device_(device),
        pacer_(pacer),
        get_window_(std::move(get_window)),
        has_small_requests_(has_small_requests),
        blocks_(std::move(blocks)) {}

  size_t GetBlockCount() const { return blocks_.size(); }

  // Keeps only the block of the highest order for each offset.
  Task<> SortBlocks();
  // Writes the sorted blocks, without a sync. `on_progress` receives the completed fraction.
  Task<> WriteBlocks(std::function<void(double)> on_progress);

 private:
  uint64_t GetMaxWritingBytes() const;
  // Sets `data` to one write that starts at blocks_[first], and returns the index after it.
  size_t MergeBlocks(size_t first, BufferList& data) const;

  StoreDevice& device_;
  WorkPacer& pacer_;
  std::function<uint64_t()> get_window_;
  const bool has_small_requests_;
  std::vector<BlockWrite> blocks_;
};

}  // namespace walbd
