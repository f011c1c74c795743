#pragma once

#include <algorithm>

#include "base/units.h"

namespace walbd {

// Decides for how long a thread that has run out of work polls before it sleeps
// (journal/adaptive-polling.md).
class SpinPolicy {
 public:
  static constexpr Duration kSpinLimit = 200us;
  // It covers a synchronous write to a disk.
  static constexpr Duration kLongSpinLimit = 1ms;

  // Returns zero if the thread should sleep at once.
  Duration GetSpinLimit(TimePoint now) const {
    if (now < suspended_until_) return Duration::zero();
    return std::max(credit_.GetLimit(), long_credit_.GetLimit());
  }

  // Records a wait of `duration` that ended with an event, with or without sleeping.
  void RecordWait(Duration duration) {
    credit_.RecordWait(duration);
    long_credit_.RecordWait(duration);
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

  // Allows `limit` while at least `miss_cost` waits end within it for each one that does not.
  class Credit {
   public:
    Credit(Duration limit, int miss_cost) : limit_(limit), miss_cost_(miss_cost) {}

    Duration GetLimit() const { return balance_ >= miss_cost_ ? limit_ : Duration::zero(); }
    void RecordWait(Duration duration) {
      balance_ = std::clamp(balance_ + (duration <= limit_ ? 1 : -miss_cost_), 0, 5 * miss_cost_);
    }

   private:
    Duration limit_;
    int miss_cost_;
    int balance_ = 0;
  };

  // Random events earn neither below about 5,000 a second.
  Credit credit_{kSpinLimit, 4};
  Credit long_credit_{kLongSpinLimit, 100};
  TimePoint suspended_until_;
};

}  // namespace walbd
