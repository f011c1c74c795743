#pragma once

#include <cstdint>
#include <deque>

#include "store/device_io.h"

namespace walbd {

// Reads a ring forward from a position, with reads in flight ahead of the caller. The reads start
// small and grow, so that a short ring costs little.
class RingReader {
 public:
  RingReader(EventLoop& loop, StoreDevice& device, RingRegion region, uint64_t start_position)
      : loop_(loop),
        device_(device),
        region_(region),
        start_position_(start_position),
        ready_position_(start_position),
        requested_position_(start_position) {}

  // Whether the bytes below `end_position` have arrived.
  bool IsReady(uint64_t end_position) const { return end_position <= ready_position_; }
  Task<> WaitUntilReady(uint64_t end_position);
  // The bytes are ready and not dropped. The result shares the reader's memory where it can.
  Buffer GetBytes(uint64_t position, uint64_t size) const;
  // Whether any of `size` ready bytes at `position` stands in for one that could not be read.
  bool IsUnreadable(uint64_t position, uint64_t size = kBlockSize) const {
    return device_.HasUnreadableBlock(region_, position, size);
  }
  // Starts to load the block at `position`, which is not dropped, into the processor's cache.
  void PrefetchBlock(uint64_t position) const;
  // The bytes below `position` are no longer needed.
  void Drop(uint64_t position);

 private:
  // The memory of consecutive reads.
  struct Slab {
    uint64_t position = 0;
    Buffer bytes;
  };
  struct PendingRead {
    uint64_t end_position = 0;
    OperationCounter counter;
  };

  void StartRead();
  std::deque<Slab>::const_iterator FindSlab(uint64_t position) const;

  EventLoop& loop_;
  StoreDevice& device_;
  const RingRegion region_;
  const uint64_t start_position_;
  uint64_t ready_position_;
  uint64_t requested_position_;
  std::deque<Slab> slabs_;
  Buffer spare_slab_;  // Dropped and unreferenced. The kernel need not clear it again.
  std::deque<PendingRead> reads_;
};

}  // namespace walbd
