#pragma once

#include <cstdint>

#include "base/units.h"
#include "protocol/volume_settings.h"

namespace walbd {

// Enforces a RateLimit. A cost of any size may be taken while the balance is not negative, and the
// debt delays the next one.
class TokenBucket {
 public:
  // The capacity is at least what accrues in this time, so that a late timer loses no tokens.
  static constexpr Duration kMinBurstDuration = 100ms;

  // A bucket that was unlimited starts full. Otherwise it keeps its balance.
  void SetLimit(const RateLimit& limit, TimePoint now);
  bool IsLimited() const { return tokens_per_second_ > 0; }
  bool IsFull(TimePoint now) const { return !IsLimited() || GetBalance(now) >= capacity_; }

  // Returns zero if a cost may be taken at `now`.
  Duration GetDelay(TimePoint now) const;
  void Take(uint64_t cost, TimePoint now);

 private:
  double GetBalance(TimePoint now) const;

  double tokens_per_second_ = 0;
  double capacity_ = 0;
  double balance_ = 0;  // As of `balance_time_`.
  TimePoint balance_time_;
};

}  // namespace walbd
