#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd {

// The inherited blocks that the clones of a process have read, so that the clones of one image on a
// host read each block once. A snapshot never changes, so nothing is invalidated. It is
// direct-mapped and thread-safe, and takes memory only as it fills.
class AncestorCache {
 public:
  explicit AncestorCache(uint64_t size_bytes) : slot_count_(size_bytes / kBlockSize) {}

  // Copies the block to `output`, which has zeros, or returns false.
  bool FindBlock(uint64_t snapshot_id, uint64_t block, std::span<uint8_t> output);
  void AddBlock(uint64_t snapshot_id, uint64_t block, ByteSpan content);

 private:
  struct Slot {
    uint64_t snapshot_id = 0;  // 0 while it is empty.
    uint32_t block = 0;
    bool is_zero = false;
  };

  size_t LocateSlot(uint64_t snapshot_id, uint64_t block);

  const size_t slot_count_;
  std::once_flag is_allocated_;
  std::unique_ptr<Slot[]> slots_;       // NOLINT(*avoid-c-arrays)
  std::unique_ptr<uint8_t[]> content_;  // NOLINT(*avoid-c-arrays): it is not initialized.
  std::array<std::mutex, 61> mutexes_;  // By the slot's index, modulo their number.
};

}  // namespace walbd
