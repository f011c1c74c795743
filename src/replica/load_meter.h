#pragma once

#include <cmath>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// A moving average of a counter's rate. It needs no timer: a sample that covers a longer interval
// gets a larger weight.
class LoadMeter {
 public:
  static constexpr double kTimeConstantSeconds = 300;

  explicit LoadMeter(TimePoint start_time, uint64_t start_count = 0)
      : sample_time_(start_time), sample_count_(start_count) {}

  // Returns the average per second, given the counter's value at `now`.
  uint64_t UpdateRate(TimePoint now, uint64_t count) {
    const double seconds = std::chrono::duration<double>(now - sample_time_).count();
    if (seconds >= 1) {
      const double weight = 1 - std::exp(-seconds / kTimeConstantSeconds);
      rate_ += weight * ((static_cast<double>(count - sample_count_) / seconds) - rate_);
      sample_time_ = now;
      sample_count_ = count;
    }
    return static_cast<uint64_t>(rate_);
  }

 private:
  TimePoint sample_time_;
  uint64_t sample_count_ = 0;
  double rate_ = 0;
};

}  // namespace walbd
