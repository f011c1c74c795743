#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace walbd {

// Decides for how long a thread that has run out of work polls before it sleeps
// (journal/adaptive-polling.md). Polling pays in two cases:
//
// - The same few sources send in quick succession. They are then waiting for this thread's replies,
//   and each wakeup would lower their rate.
// - The thread is busy for much of the time. Polling then adds little CPU time, whereas a late
//   wakeup would delay many requests.
class SpinPolicy {
 public:
  static constexpr Duration kSpinLimit = 200us;
  // It covers a synchronous write to a disk.
  static constexpr Duration kLongSpinLimit = 1ms;

  // Returns zero if the thread should sleep at once.
  Duration GetSpinLimit(TimePoint now) const {
    Duration limit = Duration::zero();
    if (now < suspended_until_) return limit;
    for (const Credit& credit : credits_) {
      if (credit.balance >= credit.min_balance) limit = std::max(limit, credit.spin_limit);
    }
    return limit;
  }

  // Records a wait of `duration` that ended with an event, with or without sleeping.
  // `event_interval` is the time since the previous event of the same source.
  void RecordWait(Duration duration, Duration event_interval) {
    for (Credit& credit : credits_) {
      const bool is_hit = duration <= credit.max_wait && event_interval <= credit.max_interval;
      credit.balance =
          std::clamp(credit.balance + (is_hit ? 1 : -credit.miss_cost), 0, 5 * credit.min_balance);
    }
  }

  // Records one poll. One that takes long has lost its core to another thread. A sleeping thread
  // preempts such threads when it wakes, so polling is suspended.
  void RecordPoll(TimePoint start, TimePoint end) {
    if (end - start <= kPreemptionThreshold) return;
    suspended_until_ = end + std::min(kSuspensionFactor * (end - start), kMaxSuspension);
  }

 private:
  static constexpr Duration kPreemptionThreshold = 600us;
  static constexpr int kSuspensionFactor = 32;
  static constexpr Duration kMaxSuspension = 200ms;

  // Allows `spin_limit` while there are at least `miss_cost` hits for each miss.
  struct Credit {
    Duration spin_limit;
    Duration max_wait;
    Duration max_interval = Duration::max();
    int miss_cost = 0;
    int min_balance = miss_cost;
    int balance = 0;
  };

  std::array<Credit, 3> credits_ = {
      {{.spin_limit = kSpinLimit, .max_wait = kSpinLimit, .max_interval = 500us, .miss_cost = 4},
       {.spin_limit = kLongSpinLimit,
        .max_wait = kLongSpinLimit,
        .max_interval = 2ms,
        .miss_cost = 100},
       // Random events earn it from about 16,000 a second.
       {.spin_limit = kLongSpinLimit, .max_wait = 100us, .miss_cost = 4, .min_balance = 40}}};
  TimePoint suspended_until_;
};

}  // namespace walbd
