#pragma once

#include <cstdint>

#include "base/units.h"

namespace walbd {

// Limits a volume's uncommitted blocks to what the path to its quorum commits within a target
// latency (journal/database-logs.md). The rest of a burst then waits in the writer, where it delays
// no other volume, and where a SequentialWriteTracker's writes can pass it.
//
// The target is some milliseconds above the *base latency*, which a window of kMinBlocks has. So a
// volume with fewer blocks in flight, or with a lower latency, is never limited.
class CommitWindow {
 public:
  static constexpr uint64_t kMinBlocks = 32;

  explicit CommitWindow(uint64_t max_blocks)
      : max_blocks_(static_cast<double>(max_blocks)), window_blocks_(max_blocks_) {}

  // Returns how many blocks may be sent beyond `uncommitted_blocks`. An entry may exceed a result
  // that is not zero.
  uint64_t GetFreeBlocks(uint64_t uncommitted_blocks);
  // An entry that was sent at `send_time` has committed, as the oldest of `uncommitted_blocks`.
  void RecordCommit(TimePoint send_time, uint64_t uncommitted_blocks, TimePoint now);

 private:
  void UpdateBaseLatency(Duration latency, TimePoint now);

  const double max_blocks_;
  double window_blocks_;
  // A round ends with the first commit of an entry that was sent in it.
  TimePoint round_start_time_;
  uint64_t round_peak_blocks_ = 0;
  bool was_full_in_round_ = false;
  Duration base_latency_{};  // Zero before the first round ends.
  // The consecutive rounds that have filled a window of kMinBlocks.
  TimePoint minimal_start_time_;
  int64_t minimal_round_count_ = 0;
  Duration minimal_total_latency_{};
};

}  // namespace walbd
