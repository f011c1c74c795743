#include "load_generator/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

namespace walbd::bench {
namespace {

// Each power of two is divided into 2^kPrecisionBits buckets.
constexpr uint64_t kPrecisionBits = 7;
constexpr size_t kBucketCount = (64 - kPrecisionBits) << kPrecisionBits;

size_t GetBucketIndex(uint64_t value_ns) {
  const uint64_t shift = std::bit_width(value_ns >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value_ns >> shift);
}

Duration GetBucketUpperBound(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index >> kPrecisionBits, 1) - 1;
  return Duration(((index - (shift << kPrecisionBits) + 1) << shift) - 1);
}

}  // namespace

LatencyHistogram::LatencyHistogram() : bucket_counts_(kBucketCount) {}

void LatencyHistogram::Record(Duration latency) {
  ++bucket_counts_[GetBucketIndex(static_cast<uint64_t>(latency.count()))];
  ++sample_count_;
  total_ns_ += static_cast<double>(latency.count());
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  std::ranges::transform(bucket_counts_, other.bucket_counts_, bucket_counts_.begin(), std::plus());
  sample_count_ += other.sample_count_;
  total_ns_ += other.total_ns_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::GetMean() const {
  if (sample_count_ == 0) return {};
  return Duration(std::llround(total_ns_ / static_cast<double>(sample_count_)));
}

Duration LatencyHistogram::GetPercentile(double percent) const {
  const double rank = static_cast<double>(sample_count_) * percent / 100;
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += bucket_counts_[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(GetBucketUpperBound(index), maximum_);
    }
  }
  return maximum_;
}

void OperationStatistics::Merge(const OperationStatistics& other) {
  request_count += other.request_count;
  byte_count += other.byte_count;
  latency.Merge(other.latency);
}

Window& Statistics::GetWindow(Duration since_measurement_start) {
  const auto index = static_cast<size_t>(since_measurement_start / kWindowDuration);
  if (index >= windows.size()) windows.resize(index + 1);
  return windows[index];
}

Duration Statistics::GetLongestStall() const {
  if (windows.empty()) return {};
  return std::ranges::max(windows, {}, &Window::longest_stall).longest_stall;
}

void Statistics::Merge(const Statistics& other) {
  reads.Merge(other.reads);
  writes.Merge(other.writes);
  windows.resize(std::max(windows.size(), other.windows.size()));
  for (size_t index = 0; index < other.windows.size(); ++index) {
    Window& window = windows[index];
    const Window& other_window = other.windows[index];
    window.read_count += other_window.read_count;
    window.write_count += other_window.write_count;
    window.max_latency = std::max(window.max_latency, other_window.max_latency);
    window.longest_stall = std::max(window.longest_stall, other_window.longest_stall);
  }
  unsent_request_count += other.unsent_request_count;
  verified_unit_count += other.verified_unit_count;
  unverified_unit_count += other.unverified_unit_count;
  mismatch_count += other.mismatch_count;
  reconnect_count += other.reconnect_count;
  if (first_mismatch.empty()) first_mismatch = other.first_mismatch;
}

}  // namespace walbd::bench
