#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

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
    return last_id_;
  }

  bool OverlapsEarlierWrite(uint64_t id) const {
    const auto write = std::ranges::lower_bound(writes_, id, {}, &Write::id);
    return std::any_of(writes_.begin(), write, [&](const Write& earlier) {
      return earlier.offset < write->end_offset && write->offset < earlier.end_offset;
    });
  }

  void MarkCompleted(uint64_t id) {
    std::ranges::lower_bound(writes_, id, {}, &Write::id)->is_completed = true;
  }
  // Follows the publication of all completions.
  void RemoveCompleted() {
    std::erase_if(writes_, [](const Write& write) { return write.is_completed; });
  }
  size_t GetCount() const { return writes_.size(); }

 private:
  struct Write {
    uint64_t id = 0;
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    bool is_completed = false;
  };

  std::vector<Write> writes_;
  uint64_t last_id_ = 0;
};

}  // namespace walbd::vhost_user
