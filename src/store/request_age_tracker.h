#pragma once

#include <cstdint>
#include <deque>

#include "io/event_loop.h"

namespace walbd {

// The age of the oldest request in flight. It may be too high by up to kBucketDuration.
class RequestAgeTracker {
 public:
  // Returns the argument for FinishRequest.
  uint64_t StartRequest(TimePoint now) {
    if (buckets_.empty() || now - buckets_.back().start_time >= kBucketDuration)
      buckets_.push_back({.start_time = now});
    ++buckets_.back().request_count;
    return first_bucket_id_ + buckets_.size() - 1;
  }

  void FinishRequest(uint64_t bucket_id) {
    --buckets_[bucket_id - first_bucket_id_].request_count;
    for (; !buckets_.empty() && buckets_.front().request_count == 0; ++first_bucket_id_)
      buckets_.pop_front();
  }

  Duration GetMaxAge(TimePoint now) const {
    return buckets_.empty() ? Duration::zero() : now - buckets_.front().start_time;
  }

 private:
  static constexpr Duration kBucketDuration = 1s;

  struct Bucket {
    TimePoint start_time;
    uint64_t request_count = 0;
  };

  std::deque<Bucket> buckets_;
  uint64_t first_bucket_id_ = 0;
};

}  // namespace walbd
