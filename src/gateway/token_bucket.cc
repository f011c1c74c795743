#include "gateway/token_bucket.h"

#include <algorithm>
#include <chrono>

namespace walbd {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

void TokenBucket::SetLimit(const RateLimit& limit, TimePoint now) {
  const bool was_limited = IsLimited();
  Take(0, now);
  tokens_per_second_ = static_cast<double>(limit.per_second);
  capacity_ = std::max(static_cast<double>(limit.burst),
                       tokens_per_second_ * Seconds(kMinBurstDuration).count());
  if (!was_limited) balance_ = capacity_;
}

Duration TokenBucket::GetDelay(TimePoint now) const {
  const double balance = GetBalance(now);
  if (!IsLimited() || balance >= 0) return Duration::zero();
  return std::chrono::ceil<Duration>(Seconds(-balance / tokens_per_second_));
}

void TokenBucket::Take(uint64_t cost, TimePoint now) {
  balance_ = GetBalance(now) - static_cast<double>(cost);
  balance_time_ = now;
}

double TokenBucket::GetBalance(TimePoint now) const {
  return std::min(capacity_, balance_ + tokens_per_second_ * Seconds(now - balance_time_).count());
}

}  // namespace walbd
