#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/units.h"

namespace walbd {

// The progress of a resync. The controller gives up a new replica whose progress does not change.
struct CopyProgress {
  // An attempt that fails starts again with a listing. Once this many attempts have failed without
  // getting further than an earlier one, the repeated steps are no progress.
  static constexpr uint32_t kMaxFailedAttemptCount = 3;

  // They include the blocks of snapshots, as far as those have been listed.
  uint64_t total_blocks = 0;
  uint64_t remaining_blocks = 0;
  // The pages that were listed and the batches that were discarded, for which no total is known.
  uint64_t step_count = 0;
  uint64_t attempt_step_count = 0;
  // Of the attempts since the last block was copied.
  uint64_t max_attempt_step_count = 0;
  uint32_t failed_attempt_count = 0;
  // A block that is damaged on the source, for which the copy waits for another voter, or for the
  // end of a read error.
  std::optional<uint64_t> unavailable_block;
  std::set<std::string> logged_wait_reasons;
  // Of the current attempt.
  TimePoint start_time;
  uint64_t initial_blocks = 0;

  void RecordStep() {
    if (++attempt_step_count > max_attempt_step_count) {
      max_attempt_step_count = attempt_step_count;
      failed_attempt_count = 0;
    }
    if (failed_attempt_count < kMaxFailedAttemptCount) ++step_count;
  }
  void RecordCopiedBlocks(uint64_t block_count) {
    remaining_blocks -= block_count;
    max_attempt_step_count = 0;
    failed_attempt_count = 0;
  }
  void RecordFailedAttempt() {
    if (std::exchange(attempt_step_count, 0) > 0) ++failed_attempt_count;
  }
  void AddSnapshotBlocks(uint64_t block_count, TimePoint now) {
    if (initial_blocks == 0) start_time = now;
    total_blocks += block_count;
    remaining_blocks += block_count;
    initial_blocks += block_count;
  }
  // The next attempt lists those blocks again.
  void RemoveRemainingSnapshotBlocks() {
    total_blocks -= remaining_blocks;
    initial_blocks -= remaining_blocks;
    remaining_blocks = 0;
  }

  uint64_t GetBlocksPerSecond(TimePoint now) const {
    return (initial_blocks - remaining_blocks) * 1000 / ((now - start_time) / 1ms + 1);
  }
};

}  // namespace walbd
