#pragma once

#include <cstdint>
#include <roaring/roaring.hh>
#include <vector>

#include "base/check.h"

namespace walbd {

// The free extents of the block region. The lowest is used first, which keeps a sparse file
// compact.
class ExtentAllocator {
 public:
  ExtentAllocator() = default;
  explicit ExtentAllocator(const std::vector<bool>& is_used) {
    for (size_t first = 0, end = 0; first < is_used.size(); first = ++end) {
      while (end < is_used.size() && !is_used[end]) ++end;
      if (end > first) free_extents_.addRange(first, end);
      free_count_ += end - first;
    }
  }

  uint32_t GetFreeCount() const { return free_count_; }
  bool IsFree(uint32_t extent) const { return free_extents_.contains(extent); }

  uint32_t Allocate() {
    WALBD_CHECK(free_count_ > 0);
    const uint32_t extent = free_extents_.minimum();
    MarkUsed(extent);
    return extent;
  }
  void MarkUsed(uint32_t extent) {
    WALBD_CHECK(free_extents_.removeChecked(extent));
    --free_count_;
  }
  void Free(uint32_t extent) {
    WALBD_CHECK(free_extents_.addChecked(extent));
    ++free_count_;
  }

 private:
  Roaring free_extents_;
  uint32_t free_count_ = 0;
};

}  // namespace walbd
