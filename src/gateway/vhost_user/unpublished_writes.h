#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace walbd::vhost_user {

// The writes of one device that are fetched and not yet published, in the order of their fetches.
//
// The next gateway submits exactly these writes again. A write that starts only when no earlier one
// of its bytes is among them is therefore never reverted by a resubmission.
class UnpublishedWrites {
 public:
  // Returns the write's id, which is nonzero.
  uint64_t Add(uint64_t offset, uint64_t size) {
    writes_.push_back({.id = ++last_id_, .offset = offset, .end_offset = offset + size});
    VisitCounts(writes_.back(), [](uint16_t& count) { ++count; });
    return last_id_;
  }

  bool OverlapsEarlierWrite(uint64_t id) {
    const auto write =
        id == last_id_ ? writes_.end() - 1 : std::ranges::lower_bound(writes_, id, {}, &Write::id);
    bool may_overlap = large_write_count_ > 0;
    VisitCounts(*write, [&](uint16_t count) { may_overlap |= count > 1; });
    return may_overlap && std::any_of(writes_.begin(), write, [&](const Write& earlier) {
             return earlier.offset < write->end_offset && write->offset < earlier.end_offset;
           });
  }

  void MarkCompleted(uint64_t id) {
    std::ranges::lower_bound(writes_, id, {}, &Write::id)->is_completed = true;
  }
  // Follows the publication of all completions.
  void RemoveCompleted() {
    std::erase_if(writes_, [this](const Write& write) {
      if (write.is_completed) VisitCounts(write, [](uint16_t& count) { --count; });
      return write.is_completed;
    });
  }
  size_t GetCount() const { return writes_.size(); }

 private:
  struct Write {
    uint64_t id = 0;
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    bool is_completed = false;
  };

  static constexpr uint64_t kMaxCountedBlocks = 16;

  // Calls `visit` with each count that includes `write`.
  void VisitCounts(const Write& write, auto visit) {
    const uint64_t first_block = write.offset / kBlockSize;
    const uint64_t end_block = DivideRoundingUp(write.end_offset, kBlockSize);
    if (end_block - first_block > kMaxCountedBlocks) return visit(large_write_count_);
    for (uint64_t block = first_block; block < end_block; ++block) {
      visit(block_write_counts_[block % block_write_counts_.size()]);
    }
  }

  std::vector<Write> writes_;
  // These spare most writes the search of `writes_`, which has at most a few thousand elements.
  std::array<uint16_t, 2039> block_write_counts_{};  // By block, modulo a prime.
  uint16_t large_write_count_ = 0;                   // Of more than kMaxCountedBlocks.
  uint64_t last_id_ = 0;
};

}  // namespace walbd::vhost_user
