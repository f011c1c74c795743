#pragma once

#include <cstdint>
#include <deque>

namespace walbd {

// The newest flush rounds that together have at most a number of entries. Older flushed entries
// are not kept in memory for peers, which then use the change record.
class RetentionWindow {
 public:
  explicit RetentionWindow(uint64_t max_entry_count) : max_entry_count_(max_entry_count) {}

  // Adds a round that ends at the journal position `end_position`.
  void AddRound(uint64_t end_position, uint64_t entry_count) {
    if (entry_count > 0) rounds_.push_back({end_position, entry_count});
    for (entry_count_ += entry_count; entry_count_ > max_entry_count_; rounds_.pop_front()) {
      entry_count_ -= rounds_.front().entry_count;
      start_position_ = rounds_.front().end_position;
    }
  }
  uint64_t GetStartPosition() const { return start_position_; }

 private:
  struct Round {
    uint64_t end_position = 0;
    uint64_t entry_count = 0;
  };

  const uint64_t max_entry_count_;
  std::deque<Round> rounds_;
  uint64_t entry_count_ = 0;
  uint64_t start_position_ = 0;
};

}  // namespace walbd
