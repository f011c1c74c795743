#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"
#include "writer/log_window.h"

namespace walbd {

// Finds the writes of a client's log among a volume's waiting writes, so that they need not wait
// for a burst of others (journal/database-logs.md). Such a write is small, and starts near the end
// of a write that has already committed: its client waits for each one before it sends the next.
//
// The tracker only selects among unnumbered entries that do not overlap, so a wrong guess cannot
// affect what a block contains.
class SequentialWriteTracker {
 public:
  void RecordAppend(const LogEntry& entry);
  // `entry` `has_passed` if it was not the first unnumbered one.
  void RecordNumbering(const LogEntry& entry, bool has_passed);
  void RecordCommit(const LogEntry& entry, TimePoint now);
  // Returns the index of a sequential write among the unnumbered entries of `window` that may pass
  // those before it.
  std::optional<size_t> FindWaitingWrite(const LogWindow& window) const;

 private:
  struct Stream {
    uint64_t end_block = 0;
    uint64_t write_count = 0;  // Zero if the element is unused.
    TimePoint write_time;
  };

  static constexpr size_t kRecentEndCount = 256;

  bool IsNearRecentEnd(uint64_t first_block) const;

  std::array<Stream, 8> streams_{};
  // The end blocks of recent small writes, by their remainder. A stream starts at one of them.
  std::array<uint64_t, kRecentEndCount> recent_end_blocks_{};
  std::vector<BlockRange> waiting_writes_;
  uint64_t passing_blocks_ = 0;  // Numbered while the first unnumbered entry has waited.
};

}  // namespace walbd
