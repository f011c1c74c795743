#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace walbd {

// Decides for how long a thread that has run out of work polls before it sleeps
// (journal/adaptive-polling.md, journal/tail-latency.md). Polling pays in two cases:
//
// - The same few sources send in quick succession. They are then waiting for this thread's replies,
//   and each wakeup would lower their rate.
// - The thread is busy for at least a quarter of the time. A wakeup can queue it behind another
//   thread or another VM for milliseconds, which would delay many requests.
class SpinPolicy {
 public:
  static constexpr Duration kSpinLimit = 200us;
  // It covers a synchronous write to a disk.
  static constexpr Duration kLongSpinLimit = 1ms;

  // Returns zero if the thread should sleep at once.
  Duration GetSpinLimit(TimePoint now) const {
    Duration limit = Duration::zero();
    if (now + kPreemptionTolerance < preemption_expiry_time_) return limit;
    if (work_balance_ >= kMinWorkBalance) return kLongSpinLimit;
    for (const Credit& credit : credits_) {
      if (credit.balance >= credit.miss_cost) limit = std::max(limit, credit.spin_limit);
    }
    return limit;
  }

  // Records that the thread has handled events for `duration`.
  void RecordWork(Duration duration) {
    work_balance_ = std::min(work_balance_ + kWaitTimePerWorkTime * duration, kMaxWorkBalance);
  }

  // Records a wait of `duration` that ended with an event, with or without sleeping.
  // `event_interval` is the time since the previous event of the same source.
  void RecordWait(Duration duration, Duration event_interval) {
    work_balance_ = std::max(work_balance_ - duration, Duration::zero());
    for (Credit& credit : credits_) {
      const int short_wait_gain = event_interval <= credit.max_interval ? 1 : -kRareSourceCost;
      const int gain = duration <= credit.spin_limit ? short_wait_gain : -credit.miss_cost;
      credit.balance = std::clamp(credit.balance + gain, 0, 5 * credit.miss_cost);
    }
  }

  // Records a poll during which another thread had the core. A sleeping thread preempts such
  // threads when it wakes, so polling is suspended while preemptions take over a 32nd of the time.
  void RecordPreemption(TimePoint start, TimePoint end) {
    preemption_expiry_time_ =
        std::min(std::max(preemption_expiry_time_, end) + kSuspensionFactor * (end - start),
                 end + kPreemptionTolerance + kMaxSuspension);
  }

 private:
  static constexpr int kWaitTimePerWorkTime = 3;
  static constexpr Duration kMinWorkBalance = 10ms;
  static constexpr Duration kMaxWorkBalance = 50ms;

  static constexpr int kSuspensionFactor = 32;
  // A short-lived process may take the core for this long without suspending the polling.
  static constexpr Duration kPreemptionTolerance = kSuspensionFactor * 8ms;
  static constexpr Duration kMaxSuspension = 200ms;

  // The cost of a short wait that a source ends after more than `max_interval`. Even a volume at
  // depth 1 has such events: the acknowledgements of its deferred third copy.
  static constexpr int kRareSourceCost = 4;

  // Allows `spin_limit` while at least `miss_cost` waits end within it for each one that does not.
  struct Credit {
    Duration spin_limit;
    Duration max_interval;
    int miss_cost = 0;
    int balance = 0;
  };

  std::array<Credit, 2> credits_ = {
      {{.spin_limit = kSpinLimit, .max_interval = 500us, .miss_cost = 4},
       {.spin_limit = kLongSpinLimit, .max_interval = 2ms, .miss_cost = 100}}};
  Duration work_balance_{};
  TimePoint preemption_expiry_time_;
};

}  // namespace walbd
