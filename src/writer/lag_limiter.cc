#include "writer/lag_limiter.h"

#include <algorithm>

namespace walbd {
namespace {

constexpr uint64_t kCreditPerEntry = 2;
constexpr uint64_t kMaxCredit = 512;
// Twice the commit latency is added, since a store with a deep queue answers a volume rarely.
constexpr Duration kSilenceTimeout = 40ms;
// The longest that progress on other volumes stands in for the member's own.
constexpr Duration kMaxQueueTime = 2s;
constexpr Duration kMinHoldTime = 20ms;
constexpr Duration kHoldTimePerBlock = 3ms;
constexpr Duration kSamplePeriod = 250ms;
// A member that is catching up at its peers' speed keeps them at least half utilized.
constexpr uint8_t kIdlePeerPercent = 40;

}  // namespace

Duration LagLimiter::GetMaxHoldTime(uint64_t cost_blocks) {
  return std::max(kMinHoldTime, static_cast<int64_t>(cost_blocks) * kHoldTimePerBlock);
}

void LagLimiter::OnAcknowledged(uint64_t entry_count, TimePoint now) {
  credit_ = std::min(credit_ + entry_count, kMaxCredit);
  acknowledgement_time_ = progress_time_ = now;
}

void LagLimiter::OnStoreProgress(TimePoint time) {
  progress_time_ = std::clamp(time, progress_time_, acknowledgement_time_ + kMaxQueueTime);
}

void LagLimiter::OnEntryNumbered() { credit_ -= std::min(credit_, kCreditPerEntry); }

bool LagLimiter::ShouldHold(Duration commit_latency, TimePoint now) const {
  return credit_ < kCreditPerEntry && now - progress_time_ < kSilenceTimeout + 2 * commit_latency &&
         now >= ignored_until_;
}

bool LagLimiter::RecordHold(Duration duration, uint8_t peer_utilization_percent, TimePoint now) {
  sample_hold_time_ += duration;
  const Duration elapsed = now - sample_start_;
  if (elapsed < kSamplePeriod) return false;
  const bool is_far_slower =
      sample_hold_time_ > elapsed / 2 && peer_utilization_percent < kIdlePeerPercent;
  sample_hold_time_ = {};
  sample_start_ = now;
  if (!is_far_slower) return false;
  const bool is_repeated = now - ignored_until_ < kMaxIgnorePeriod;
  if (!is_repeated) ignore_period_.Reset();
  ignored_until_ = now + ignore_period_.TakeDelay();
  sample_start_ = ignored_until_;
  return true;
}

}  // namespace walbd
