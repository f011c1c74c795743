#include "replica/bandwidth_limiter.h"

#include <algorithm>

namespace walbd {

void BandwidthLimiter::Releaser::operator()(BandwidthLimiter* limiter) const {
  limiter->in_flight_bytes_ -= size_bytes;
  limiter->released_.NotifyAll();
}

BandwidthLimiter::BandwidthLimiter(EventLoop& loop, uint64_t bytes_per_second,
                                   uint64_t max_in_flight_bytes)
    : loop_(loop),
      bytes_per_second_(std::max<uint64_t>(bytes_per_second, 1)),
      max_in_flight_bytes_(max_in_flight_bytes),
      released_(loop) {}

Task<BandwidthLimiter::Permit> BandwidthLimiter::Acquire(uint64_t size_bytes) {
  while (in_flight_bytes_ >= max_in_flight_bytes_) co_await released_.Wait();
  in_flight_bytes_ += size_bytes;
  Permit permit(this, Releaser{size_bytes});
  const TimePoint start_time = std::max(next_start_time_, loop_.GetTime());
  next_start_time_ = start_time + Duration(size_bytes * Duration(1s).count() / bytes_per_second_);
  co_await Sleep(loop_, start_time - loop_.GetTime());
  co_return permit;
}

}  // namespace walbd
