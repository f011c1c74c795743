#pragma once

#include <algorithm>

#include "base/units.h"

namespace walbd {

// Decides for how long a loop that has run out of work polls before it sleeps
// (journal/adaptive-polling.md).
//
// The long limit covers a synchronous write to a disk. It applies only while requests take about
// that long: quicker ones do not need it, and wake-ups are a small part of slower ones.
class SpinPolicy {
 public:
  static constexpr Duration kSpinLimit = 200us;
  static constexpr Duration kLongSpinLimit = 1ms;

  bool AreWaitsShort() const { return credit_.IsSufficient(); }

  // Returns zero if the loop should sleep at once.
  Duration GetSpinLimit(TimePoint now) const {
    if (now < suspended_until_) return Duration::zero();
    if (now < long_limit_until_ && long_credit_.IsSufficient()) return kLongSpinLimit;
    return AreWaitsShort() ? kSpinLimit : Duration::zero();
  }

  // Records a wait of `duration` that ended with an event, with or without sleeping.
  void RecordWait(Duration duration) {
    credit_.RecordWait(duration);
    long_credit_.RecordWait(duration);
  }

  // Records the mean latency of the requests that have completed since the last call.
  void RecordRequestLatency(Duration latency, TimePoint now) {
    const bool needs_long_limit = latency > kSpinLimit / 2 && latency <= kLongSpinLimit;
    long_limit_until_ = needs_long_limit ? now + kLatencyLifetime : now;
  }

  // Records a poll from `start` to `end`, before its wait is recorded. One that far exceeds the
  // limit lost its core to another thread. A sleeping thread preempts such threads when it wakes,
  // so polling is suspended.
  void RecordSpin(TimePoint start, TimePoint end) {
    if (end - start < GetSpinLimit(start) + kPreemptionThreshold) return;
    suspended_until_ = end + std::min(kSuspensionFactor * (end - start), kMaxSuspension);
  }

 private:
  static constexpr Duration kWakeupCost = 50us;
  static constexpr Duration kLatencyLifetime = 10ms;
  static constexpr Duration kPreemptionThreshold = 400us;
  static constexpr int kSuspensionFactor = 32;
  static constexpr Duration kMaxSuspension = 200ms;

  // A wait that ends within `limit` earns the cost of the wake-up that polling avoids, and a poll
  // that finds nothing costs its duration. So the CPU time lost to failed polls is bounded by the
  // time that successful ones save, and a loop at a low rate never polls.
  class Credit {
   public:
    explicit Credit(Duration limit) : limit_(limit) {}

    bool IsSufficient() const { return balance_ >= limit_; }
    void RecordWait(Duration duration) {
      balance_ = std::clamp(balance_ + (duration <= limit_ ? kWakeupCost : -limit_),
                            Duration::zero(), 5 * limit_);
    }

   private:
    Duration limit_;
    Duration balance_{};
  };

  Credit credit_{kSpinLimit};
  Credit long_credit_{kLongSpinLimit};
  TimePoint long_limit_until_;
  TimePoint suspended_until_;
};

}  // namespace walbd
