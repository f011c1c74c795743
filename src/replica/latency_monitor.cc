#include "replica/latency_monitor.h"

#include <algorithm>

namespace walbd {
namespace {

constexpr Duration kReportInterval = 20ms;
// A window with fewer samples lasts for kMaxWindowDuration.
constexpr uint64_t kMinWindowSampleCount = 400;
constexpr Duration kMaxWindowDuration = 1s;
// Tolerated even above a baseline of microseconds: one small batch takes about this long.
constexpr Duration kMinAllowedIncrease = 250us;

// Interpolates linearly within the bucket of `limit`.
double CountSamplesAbove(const DurationHistogram& samples, Duration limit) {
  double count = 0;
  Duration lower_bound{};
  for (size_t index = 0; index < DurationHistogram::kBucketCount; ++index) {
    const Duration upper_bound = DurationHistogram::GetUpperBound(index);
    const double share = std::chrono::duration<double>(upper_bound - limit) /
                         std::chrono::duration<double>(upper_bound - lower_bound);
    count += std::clamp(share, 0.0, 1.0) * static_cast<double>(samples.GetBucketCounts()[index]);
    lower_bound = upper_bound;
  }
  return count;
}

}  // namespace

void LatencyMonitor::Report(TimePoint now) {
  next_report_time_ = now + kReportInterval;
  LatencyReport report;
  if (baseline_) {
    const Duration limit = *baseline_ + std::max(*baseline_ / 2, kMinAllowedIncrease);
    report = {.sample_count = static_cast<double>(samples_.GetCount()),
              .slow_count = CountSamplesAbove(samples_, limit)};
  }
  budget_.ReportLatency(now, signal_, report);
  window_samples_ += samples_;
  samples_ = {};
  if (!window_start_time_) window_start_time_ = now;
  const Duration duration = now - *window_start_time_;
  if (duration >= kMaxWindowDuration || (duration >= 2 * GetControlInterval(signal_) &&
                                         window_samples_.GetCount() >= kMinWindowSampleCount)) {
    EndWindow(now);
  }
}

void LatencyMonitor::EndWindow(TimePoint now) {
  windows_[window_count_++ % windows_.size()] = {window_start_time_.value_or(now),
                                                 window_samples_.EstimateQuantile(0.99)};
  window_samples_ = {};
  window_start_time_ = now;
  if (window_count_ < windows_.size()) return;
  auto windows = windows_;
  std::ranges::sort(windows, {}, &Window::p99);
  const Duration median = windows[windows.size() / 2].p99;
  const TimePoint start_time = windows_[window_count_ % windows_.size()].start_time;
  if (!baseline_ || median < *baseline_ || budget_.HasStayedAtMinimumSince(start_time)) {
    baseline_ = median;
  }
}

}  // namespace walbd
