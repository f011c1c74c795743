#include "replica/background_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace walbd {
namespace {

struct ControlParameters {
  double initial_bytes_per_second = 0;
  double max_increase = 0;  // The factor of one interval without a slow sample.
  Duration report_lifetime{};
};

// By LatencySignal. The writers' rate moves slowly, so it starts higher.
constexpr std::array<ControlParameters, 2> kParameters{
    {{64.0 * kMiB, 1.25, 1s}, {256.0 * kMiB, 1.5, 3s}}};
constexpr double kAllowedSlowShare = 0.01;
// The largest decrease is `max_increase` to this power.
constexpr double kMinExponent = -1.5;
// A rate rises to at most this multiple of the usage, so that a decrease takes effect at once.
constexpr double kMaxHeadroom = 1.5;
constexpr Duration kUsageInterval = 100ms;
constexpr double kUsageDecay = 0.9;
// After this long without background work, the rates start from their initial values.
constexpr Duration kIdleTimeout = 2s;
// Urgent work counts as running for this long after a reservation.
constexpr Duration kUrgentRetention = 100ms;
// The operator's limit is divided by this for other copies meanwhile.
constexpr double kUrgentLimitDivisor = 16;
// A timer that is late by up to this much does not lower the rate.
constexpr Duration kMaxBurst = 500us;

// Returns when `size_bytes` may start, and advances `next_time` past them.
TimePoint ChargeClock(TimePoint& next_time, TimePoint now, uint64_t size_bytes,
                      double bytes_per_second) {
  const TimePoint start_time = std::max(next_time, now - kMaxBurst);
  next_time = start_time + std::chrono::round<Duration>(std::chrono::duration<double>(
                               static_cast<double>(size_bytes) / bytes_per_second));
  return std::max(start_time, now);
}

}  // namespace

BackgroundBudget::BackgroundBudget(std::optional<uint64_t> max_copy_bytes_per_second)
    : max_copy_bytes_per_second_(max_copy_bytes_per_second) {
  for (size_t index = 0; index < controls_.size(); ++index) {
    controls_[index].bytes_per_second = kParameters[index].initial_bytes_per_second;
  }
}

TimePoint BackgroundBudget::Reserve(TimePoint now, BackgroundWork work, uint64_t size_bytes) {
  using enum BackgroundWork;
  const std::scoped_lock lock(mutex_);
  MeasureUsage(now, size_bytes);
  if (IsReplay(work)) return now;
  const bool is_urgent = work == kUrgentCopy || work == kUrgentRead;
  TimePoint start_time = now;
  if (max_copy_bytes_per_second_ && (work == kCopy || work == kUrgentCopy)) {
    auto limit = static_cast<double>(*max_copy_bytes_per_second_);
    if (!is_urgent && now < urgent_end_time_) limit /= kUrgentLimitDivisor;
    start_time =
        ChargeClock(is_urgent ? next_urgent_copy_time_ : next_copy_time_, now, size_bytes, limit);
  }
  if (is_urgent) {
    urgent_end_time_ = std::max(urgent_end_time_, start_time + kUrgentRetention);
  } else if (const std::optional<double> rate = ComputeRate(now)) {
    start_time = std::max(start_time, ChargeClock(next_start_time_, now, size_bytes, *rate));
  }
  return start_time;
}

void BackgroundBudget::MeasureUsage(TimePoint now, uint64_t size_bytes) {
  const Duration elapsed = now - usage_start_time_;
  if (elapsed >= kUsageInterval) {
    const double bytes_per_second =
        static_cast<double>(usage_bytes_) / std::chrono::duration<double>(elapsed).count();
    used_bytes_per_second_ = std::max(
        bytes_per_second, elapsed < kIdleTimeout ? used_bytes_per_second_ * kUsageDecay : 0);
    usage_start_time_ = now;
    usage_bytes_ = 0;
  }
  usage_bytes_ += size_bytes;
  // The minimum fluctuates with the batches, and is left after one interval without slow samples.
  if (usage_bytes_ > 2 * kMinBytesPerSecond / (1s / kUsageInterval)) above_minimum_time_ = now;
}

void BackgroundBudget::ReportLatency(TimePoint now, LatencySignal signal, LatencyReport report) {
  const ControlParameters& parameters = kParameters[std::to_underlying(signal)];
  const std::scoped_lock lock(mutex_);
  RateControl& control = controls_[std::to_underlying(signal)];
  control.expiry_time = now + parameters.report_lifetime;
  control.samples.sample_count += report.sample_count;
  control.samples.slow_count += report.slow_count;
  if (now - control.adjustment_time < GetControlInterval(signal)) return;
  control.adjustment_time = now;
  const LatencyReport samples = std::exchange(control.samples, {});
  if (now - usage_start_time_ >= kIdleTimeout) {
    control.bytes_per_second = parameters.initial_bytes_per_second;
    return;
  }
  // Fewer than a hundred samples raise the rate by less, because they may all miss the p99.
  const double allowed_count = kAllowedSlowShare * samples.sample_count;
  const double exponent = (allowed_count - samples.slow_count) / std::max(allowed_count, 1.0);
  const double ceiling =
      std::max(parameters.initial_bytes_per_second, kMaxHeadroom * used_bytes_per_second_);
  const double factor = std::pow(parameters.max_increase, std::max(exponent, kMinExponent));
  control.bytes_per_second = std::clamp(std::min(control.bytes_per_second, ceiling) * factor,
                                        static_cast<double>(kMinBytesPerSecond), ceiling);
}

std::optional<double> BackgroundBudget::ComputeRate(TimePoint now) const {
  if (now < urgent_end_time_) return kMinBytesPerSecond;
  std::optional<double> rate;
  for (const RateControl& control : controls_) {
    if (now < control.expiry_time && (!rate || control.bytes_per_second < *rate)) {
      rate = control.bytes_per_second;
    }
  }
  return rate;
}

std::optional<uint64_t> BackgroundBudget::GetBytesPerSecond(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return ComputeRate(now).transform([](double rate) { return static_cast<uint64_t>(rate); });
}

bool BackgroundBudget::HasStayedAtMinimumSince(TimePoint time) const {
  const std::scoped_lock lock(mutex_);
  return above_minimum_time_ < time;
}

}  // namespace walbd
