#pragma once

#include <algorithm>

#include "base/units.h"

namespace walbd {

// Decides whether a loop that has run out of work polls before it sleeps
// (journal/adaptive-polling.md).
//
// It keeps a credit. A wait that ends within the spin limit earns the cost of the wake-up that
// polling avoids, and a poll that finds nothing costs its duration. So the CPU time lost to failed
// polls is bounded by the time that successful ones save, and a loop at a low rate never polls.
class SpinPolicy {
 public:
  static constexpr Duration kSpinLimit = 200us;

  bool AreWaitsShort() const { return credit_ >= kSpinLimit; }
  bool ShouldSpin(TimePoint now) const { return AreWaitsShort() && now >= suspended_until_; }

  // Records a wait of `duration` that ended with an event, with or without sleeping.
  void RecordWait(Duration duration) {
    if (duration <= kSpinLimit) {
      credit_ = std::min(credit_ + kWakeupCost, kMaxCredit);
    } else {
      credit_ = std::max(credit_ - kSpinLimit, Duration::zero());
    }
  }

  // Records a poll from `start` to `end`. One that far exceeds the limit lost its core to another
  // thread. A sleeping thread preempts such threads when it wakes, so polling is suspended.
  void RecordSpin(TimePoint start, TimePoint end) {
    if (end - start < kPreemptionThreshold) return;
    suspended_until_ = end + std::min(kSuspensionFactor * (end - start), kMaxSuspension);
  }

 private:
  static constexpr Duration kWakeupCost = 50us;
  static constexpr Duration kMaxCredit = 5 * kSpinLimit;
  static constexpr Duration kPreemptionThreshold = 3 * kSpinLimit;
  static constexpr int kSuspensionFactor = 32;
  static constexpr Duration kMaxSuspension = 200ms;

  Duration credit_{};
  TimePoint suspended_until_;
};

}  // namespace walbd
