#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace walbd {

// A copy is a resync's batch at its target. A read is that batch at its source, or a scrub's batch.
// Urgent work belongs to a volume that has no quorum until it is done. A replay's batch is a fetch
// at its target, and a journal read at its source.
enum class BackgroundWork : uint8_t {
  kCopy,
  kRead,
  kUrgentCopy,
  kUrgentRead,
  kFetch,
  kJournalRead,
  kLast = kJournalRead,
};

constexpr bool IsReplay(BackgroundWork work) {
  return work == BackgroundWork::kFetch || work == BackgroundWork::kJournalRead;
}

enum class LatencySignal : uint8_t {
  kStore,   // The time that clients' requests spend in this node. It is known at once.
  kWriter,  // What writers report each second. It includes the network and the other nodes.
  kLast = kWriter,
};

// The time between two adjustments of the rate by `signal`.
constexpr Duration GetControlInterval(LatencySignal signal) {
  return signal == LatencySignal::kStore ? Duration(50ms) : Duration(1s);
}

struct LatencyReport {
  double sample_count = 0;
  double slow_count = 0;  // The samples above the allowed p99. See LatencyMonitor.
};

// The rate at which all background work of one node proceeds (journal/repair-budget.md).
//
// - Without client requests it is unlimited.
// - Otherwise each LatencySignal raises or lowers a rate until 1% of its samples are slow, and the
//   lower rate applies.
// - Urgent work is not limited by latency. While it runs, other work gets the minimum.
// - A replay counts as usage and is not limited, because it must outrun its volume's writes.
// - No signal lowers the rate below kMinBytesPerSecond.
//
// It is thread-safe, and has no clock: callers pass the time of one monotonic clock.
class BackgroundBudget {
 public:
  static constexpr uint64_t kMinBytesPerSecond = 16 * kMiB;

  // `max_copy_bytes_per_second` is the operator's limit, which applies to urgent copies too.
  explicit BackgroundBudget(std::optional<uint64_t> max_copy_bytes_per_second = std::nullopt);

  // Charges `size_bytes`, and returns when the work may start. Each thread has at most one future
  // reservation for each kind of `work`, so that a change of the rate takes effect promptly.
  TimePoint Reserve(TimePoint now, BackgroundWork work, uint64_t size_bytes);
  void ReportLatency(TimePoint now, LatencySignal signal, LatencyReport report);

  // Returns the rate of work that is not urgent, or nullopt if it is unlimited.
  std::optional<uint64_t> GetBytesPerSecond(TimePoint now) const;
  bool HasStayedAtMinimumSince(TimePoint time) const;

 private:
  struct RateControl {
    double bytes_per_second = 0;
    LatencyReport samples;  // Since `adjustment_time`.
    TimePoint adjustment_time;
    TimePoint expiry_time;  // Of the last report.
  };

  // These require `mutex_`.
  std::optional<double> ComputeRate(TimePoint now) const;
  void MeasureUsage(TimePoint now, uint64_t size_bytes);

  const std::optional<uint64_t> max_copy_bytes_per_second_;
  mutable std::mutex mutex_;
  std::array<RateControl, 2> controls_;  // By LatencySignal.
  // When the next work may start: under the rate, and under the operator's limit.
  TimePoint next_start_time_;
  TimePoint next_copy_time_;
  TimePoint next_urgent_copy_time_;
  TimePoint urgent_end_time_;
  TimePoint usage_start_time_;
  uint64_t usage_bytes_ = 0;          // Since `usage_start_time_`.
  double used_bytes_per_second_ = 0;  // A decaying maximum.
  TimePoint above_minimum_time_ = TimePoint::min();
};

}  // namespace walbd
