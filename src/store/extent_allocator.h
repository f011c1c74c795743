#pragma once

#include <cstdint>
#include <roaring/roaring.hh>

#include "base/check.h"

namespace walbd {

// The free extents of the block region. The lowest is used first, which keeps a sparse file
// compact.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(uint32_t extent_count) : free_count_(extent_count) {
    free_extents_.addRange(0, extent_count);
  }

  uint32_t GetFreeCount() const { return free_count_; }

  uint32_t Allocate() {
    WALBD_CHECK(free_count_ > 0);
    const uint32_t extent = free_extents_.minimum();
    Claim(extent);
    return extent;
  }
  // Returns false if `extent` is not free.
  bool Claim(uint32_t extent) {
    if (!free_extents_.removeChecked(extent)) return false;
    --free_count_;
    return true;
  }
  void Free(uint32_t extent) {
    WALBD_CHECK(free_extents_.addChecked(extent));
    ++free_count_;
  }

 private:
  Roaring free_extents_;
  uint32_t free_count_;
};

}  // namespace walbd
