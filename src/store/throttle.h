#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "io/event_loop.h"
#include "store/journal.h"
#include "store/replica_record.h"

namespace walbd {

// Paces appends when the flusher falls behind (journal/throttle.md).
//
// Up to 30% of the journal, nothing is delayed. Above that the admitted rate is the measured flush
// rate times (0.9 - fill) / (fill - 0.3): it falls continuously, and equals the flush rate at 60%.
// Delayed replicas are served by start-time fair queueing, and one that has used less than its
// share is not delayed at all.
class Throttle {
 public:
  Throttle(EventLoop& loop, const Journal& journal, uint64_t journal_size);

  // If it returns false, the replica's observer is called when it is the replica's turn.
  bool TryAdmit(ReplicaRecord& replica, uint32_t cost);
  void Remove(ReplicaRecord& replica);
  uint32_t GetWindowBlocks() const;

  // The flusher passed entries with a total cost of `block_count` in `duration`.
  void RecordFlush(uint64_t block_count, Duration duration);
  void OnSpaceFreed();

  Duration GetTotalDelay() const { return total_delay_; }

 private:
  bool HasSpace() const;
  // Returns the time that one block takes at the admitted rate.
  Duration GetBlockTime() const;
  void GrantTurns();

  EventLoop& loop_;
  const Journal& journal_;
  const uint64_t journal_size_;
  // Both decay, so that their ratio is the recent flush rate. The initial values assume a slow
  // device, and the first round outweighs them.
  double flushed_blocks_ = 1;
  double flush_seconds_ = 1e-4;
  TimePoint next_admission_time_;
  int64_t virtual_time_ = 0;
  absl::btree_map<std::pair<int64_t, uint64_t>, ReplicaRecord*>
      waiting_;  // By virtual time and id.
  ReplicaRecord* granted_replica_ = nullptr;
  TimePoint waiting_since_;
  Duration total_delay_{};
  Timer grant_timer_;
};

}  // namespace walbd
