#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/duration_histogram.h"
#include "replica/background_budget.h"

namespace walbd {

// Compares one thread's samples of a LatencySignal with their baseline, and reports the result to
// the node's budget. It has no timer: a sample ends the report interval or window that is due.
//
// The baseline is the p99 without background work. It follows the median p99 of the last windows
// down at any time, and up only if background work stayed at its minimum rate throughout them. A
// higher client load therefore first drives that work to its minimum, and is then measured.
class LatencyMonitor {
 public:
  LatencyMonitor(BackgroundBudget& budget, LatencySignal signal)
      : budget_(budget), signal_(signal) {}

  void Record(TimePoint now, Duration latency) {
    samples_.Record(latency);
    if (now >= next_report_time_) Report(now);
  }
  void Record(TimePoint now, const DurationHistogram& latencies) {
    samples_ += latencies;
    if (now >= next_report_time_) Report(now);
  }

  std::optional<Duration> GetBaseline() const { return baseline_; }

 private:
  struct Window {
    TimePoint start_time;
    Duration p99{};
  };

  void Report(TimePoint now);
  void EndWindow(TimePoint now);

  BackgroundBudget& budget_;
  const LatencySignal signal_;
  DurationHistogram samples_;  // Since the last report.
  TimePoint next_report_time_;
  DurationHistogram window_samples_;
  std::optional<TimePoint> window_start_time_;
  std::array<Window, 3> windows_;
  uint64_t window_count_ = 0;
  std::optional<Duration> baseline_;
};

}  // namespace walbd
