#include "base/duration_histogram.h"

#include <functional>
#include <numeric>

namespace walbd {

DurationHistogram& DurationHistogram::operator+=(const DurationHistogram& other) {
  std::ranges::transform(bucket_counts_, other.bucket_counts_, bucket_counts_.begin(), std::plus());
  total_ns_ += other.total_ns_;
  return *this;
}

DurationHistogram& DurationHistogram::operator-=(const DurationHistogram& earlier) {
  std::ranges::transform(bucket_counts_, earlier.bucket_counts_, bucket_counts_.begin(),
                         std::minus());
  total_ns_ -= earlier.total_ns_;
  return *this;
}

uint64_t DurationHistogram::GetCount() const {
  return std::reduce(bucket_counts_.begin(), bucket_counts_.end());
}

Duration DurationHistogram::GetMean() const {
  return Duration(total_ns_ / std::max<uint64_t>(GetCount(), 1));
}

Duration DurationHistogram::EstimateQuantile(double quantile) const {
  double rank = quantile * static_cast<double>(GetCount());
  if (rank <= 0) return Duration::zero();
  Duration lower_bound{};
  for (size_t index = 0; index + 1 < kBucketCount; ++index) {
    const auto count = static_cast<double>(bucket_counts_[index]);
    const Duration width = GetUpperBound(index) - lower_bound;
    if (rank <= count) return lower_bound + std::chrono::round<Duration>(width * (rank / count));
    rank -= count;
    lower_bound += width;
  }
  return lower_bound;
}

}  // namespace walbd
