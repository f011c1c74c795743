#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "io/event_loop.h"
#include "store/journal.h"
#include "store/throttle_account.h"

namespace walbd {

// Paces appends when the flusher falls behind (journal/throttle.md).
//
// Up to 30% of the journal, nothing is delayed. Above that the admitted rate falls continuously,
// and equals the measured flush rate at 60%. Beyond 60% it falls slowly at first, so that a journal
// that has absorbed a burst drains without a dip in the rate. Delayed replicas are served by
// start-time fair queueing, and one that has used less than its share is not delayed at all.
//
// While the flusher stalls, the rate falls with the duration of the stall, so that the free space
// lasts longer. It returns to the flush rate as soon as space is freed.
class Throttle {
 public:
  Throttle(EventLoop& loop, const Journal& journal, uint64_t journal_size);

  // If it returns false, the replica's observer is called when it is the replica's turn.
  bool TryAdmit(ThrottleAccount& account, uint32_t cost);
  // Whether an entry of `cost` leaves half of the space that TryAdmit keeps for control records.
  bool FitsInReserve(uint32_t cost) const;
  // Whether the free space exceeds the reserve for deletions.
  bool HasSpaceForAttach() const;
  // Whether it exceeds half of that reserve.
  bool HasSpaceForDamageRecord() const;
  void Remove(ThrottleAccount& account);
  uint32_t GetWindowBlocks() const;
  // The recent admitted rate over the flush rate. It is zero until the throttle has been active.
  uint8_t SampleFlusherLoadPercent();

  // The flusher advanced to about `position`, and passed entries with a total cost of `block_count`
  // in `duration`. It reports many times in a round.
  void RecordFlush(uint64_t position, double block_count, Duration duration);
  void OnSpaceFreed();

  // The unflushed fraction of the journal. It follows the flusher's progress within a round.
  double GetFill() const;
  Duration GetTotalDelay() const { return total_delay_; }

 private:
  uint64_t GetAdmissibleSize() const;
  bool HasSpace() const { return GetAdmissibleSize() > 0; }
  // Returns the time that one block takes at the admitted rate.
  Duration GetBlockTime() const;
  void GrantTurns();

  EventLoop& loop_;
  const Journal& journal_;
  const uint64_t journal_size_;
  // Their ratio is the recent flush rate. Both decay with the admitted or the flushed blocks, not
  // with time, so a stale rate is forgotten before it can fill or drain the journal. The initial
  // values assume a slow device.
  double flushed_blocks_ = 1;
  double flush_seconds_ = 1e-4;
  uint64_t admitted_blocks_ = 0;       // Since the last decay.
  double longest_report_seconds_ = 0;  // Of the recent calls of RecordFlush.
  // Since then, the fill has been in the throttled range and no space has been freed.
  TimePoint stall_start_time_;
  uint64_t flush_position_ = 0;
  double saturated_block_seconds_ = 0;  // The flush time of a block when last throttling.
  TimePoint load_sample_end_time_;
  TimePoint load_sample_time_;
  uint64_t load_sample_blocks_ = 0;  // Admitted since then.
  uint8_t flusher_load_percent_ = 0;
  TimePoint next_admission_time_;
  int64_t virtual_time_ = 0;
  absl::btree_map<std::pair<int64_t, uint64_t>, ThrottleAccount*>
      waiting_;  // By virtual time and id.
  ThrottleAccount* granted_account_ = nullptr;
  TimePoint waiting_since_;
  Duration total_delay_{};
  Timer grant_timer_;
};

}  // namespace walbd
