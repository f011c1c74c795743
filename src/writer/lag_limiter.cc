#include "writer/lag_limiter.h"

#include <algorithm>

namespace walbd {
namespace {

// The credit that a new entry needs, while the member lags and for kPacingPeriod afterwards.
constexpr double kLaggingCreditPerEntry = 2;
constexpr double kPacingCreditPerEntry = 0.75;
constexpr double kMaxCredit = 512;
constexpr Duration kPacingPeriod = 200ms;
// Twice the commit latency is added, since a store with a deep queue answers a volume rarely.
constexpr Duration kSilenceTimeout = 40ms;
// A member that receives large entries over a slow path may be silent for twice its usual interval
// between acknowledgements, but for at most this long per block of the entry that it holds.
constexpr Duration kMaxSilencePerBlock = 12ms;
// The longest that progress on other volumes stands in for the member's own.
constexpr Duration kMaxQueueTime = 2s;
constexpr Duration kMinHoldTime = 20ms;
constexpr Duration kHoldTimePerBlock = 3ms;
constexpr Duration kSamplePeriod = 250ms;
// A member that is catching up at its peers' speed keeps them at least half utilized.
constexpr uint8_t kIdlePeerPercent = 40;
// A hold halves the write rate, and a path's utilization is proportional to that rate.
constexpr uint8_t kIdlePathPercent = kIdlePeerPercent / 2;
// A bulk writer saturates any path, so it keeps a member with a fifth of its peers' bandwidth.
constexpr uint8_t kBulkIdlePathPercent = 10;
constexpr uint64_t kMinBulkEntryBlocks = 8;

bool ArePeersIdle(const LagLimiter::PeerLoad& peers, uint64_t cost_blocks) {
  const bool is_bulk = cost_blocks >= kMinBulkEntryBlocks;
  return peers.utilization_percent < kIdlePeerPercent &&
         peers.path_utilization_percent < (is_bulk ? kBulkIdlePathPercent : kIdlePathPercent);
}

}  // namespace

Duration LagLimiter::GetMaxHoldTime(uint64_t cost_blocks) {
  return std::max(kMinHoldTime, static_cast<int64_t>(cost_blocks) * kHoldTimePerBlock);
}

void LagLimiter::OnAcknowledged(uint64_t entry_count, TimePoint now) {
  credit_ = std::min(credit_ + static_cast<double>(entry_count), kMaxCredit);
  const Duration interval = now - std::max(acknowledgement_time_, lag_start_time_.value_or(now));
  acknowledgement_interval_ =
      std::clamp(interval, acknowledgement_interval_ * 7 / 8, kMaxQueueTime);
  acknowledgement_time_ = progress_time_ = now;
}

void LagLimiter::OnStoreProgress(TimePoint time) {
  const TimePoint wait_start_time =
      std::max(acknowledgement_time_, lag_start_time_.value_or(TimePoint()));
  progress_time_ = std::max(progress_time_, std::min(time, wait_start_time + kMaxQueueTime));
}

void LagLimiter::SetLagging(bool is_lagging, TimePoint now) {
  if (is_lagging) {
    lag_start_time_ = lag_start_time_.value_or(now);
    paced_until_ = was_last_entry_bulk_ ? now : now + kPacingPeriod;
    return;
  }
  lag_start_time_.reset();
  if (!IsPacing(now)) credit_ = 0;
}

double LagLimiter::GetCreditPerEntry() const {
  return lag_start_time_ ? kLaggingCreditPerEntry : kPacingCreditPerEntry;
}

void LagLimiter::OnEntryNumbered(uint64_t cost_blocks) {
  was_last_entry_bulk_ = cost_blocks >= kMinBulkEntryBlocks;
  // The start of a resync acknowledges many entries at once.
  credit_ = std::min(credit_, kMaxCredit / static_cast<double>(cost_blocks));
  credit_ -= std::min(credit_, GetCreditPerEntry());
}

bool LagLimiter::ShouldHold(uint64_t cost_blocks, Duration commit_latency, TimePoint now) const {
  const Duration transfer_timeout = std::min(
      2 * acknowledgement_interval_, static_cast<int64_t>(cost_blocks) * kMaxSilencePerBlock);
  const Duration silence_timeout = std::max(kSilenceTimeout + 2 * commit_latency, transfer_timeout);
  return credit_ < GetCreditPerEntry() && now - progress_time_ < silence_timeout &&
         now >= ignored_until_;
}

bool LagLimiter::RecordHold(uint64_t cost_blocks, Duration duration, PeerLoad peers,
                            TimePoint now) {
  sample_hold_time_ += duration;
  // An earlier report may describe the idle time before the writes began.
  if (peers.report_time - sample_start_ < kSamplePeriod) return false;
  const Duration elapsed = now - sample_start_;
  const bool is_far_slower = sample_hold_time_ > elapsed / 2 && ArePeersIdle(peers, cost_blocks);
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
