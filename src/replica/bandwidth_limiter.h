#pragma once

#include <cstdint>
#include <memory>

#include "base/task.h"
#include "io/event_loop.h"

namespace walbd {

// Limits the rate of one kind of background transfer, and the bytes that it has in flight.
class BandwidthLimiter {
 public:
  struct Releaser {
    void operator()(BandwidthLimiter* limiter) const;
    uint64_t size_bytes = 0;
  };
  // Its bytes count as in flight until it is destroyed. The limiter outlives it.
  using Permit = std::unique_ptr<BandwidthLimiter, Releaser>;

  BandwidthLimiter(EventLoop& loop, uint64_t bytes_per_second, uint64_t max_in_flight_bytes);

  Task<Permit> Acquire(uint64_t size_bytes);

 private:
  EventLoop& loop_;
  uint64_t bytes_per_second_;
  uint64_t max_in_flight_bytes_;
  uint64_t in_flight_bytes_ = 0;
  TimePoint next_start_time_;
  Condition released_;
};

}  // namespace walbd
