#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// Counts durations in fixed buckets whose upper bounds double from 16 µs to 33.6 s. It belongs to
// one thread, and allocates nothing.
class DurationHistogram {
 public:
  static constexpr size_t kBucketCount = 23;  // The last one has no upper bound.

  static constexpr Duration GetUpperBound(size_t bucket_index) {
    return kFirstUpperBound * (int64_t{1} << bucket_index);
  }

  // `duration` is not negative.
  void Record(Duration duration) {
    const uint64_t multiple = std::max<int64_t>(duration.count() - 1, 0) / kFirstUpperBound.count();
    ++bucket_counts_[std::min<size_t>(std::bit_width(multiple), kBucketCount - 1)];
    total_ns_ += duration.count();
  }

  DurationHistogram& operator+=(const DurationHistogram& other);
  // `earlier` is a copy of this histogram from an earlier time.
  DurationHistogram& operator-=(const DurationHistogram& earlier);

  const std::array<uint64_t, kBucketCount>& GetBucketCounts() const { return bucket_counts_; }
  uint64_t GetCount() const;
  Duration GetTotal() const { return Duration(total_ns_); }
  // These return zero for an empty histogram. A quantile, from 0 to 1, is interpolated linearly
  // within its bucket.
  Duration GetMean() const;
  Duration EstimateQuantile(double quantile) const;

  static void VisitFields(auto& self, auto& visit) {
    for (auto& count : self.bucket_counts_) visit(count);
    visit(self.total_ns_);
  }

 private:
  static constexpr Duration kFirstUpperBound = 16us;

  std::array<uint64_t, kBucketCount> bucket_counts_{};
  uint64_t total_ns_ = 0;
};

}  // namespace walbd
