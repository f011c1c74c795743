#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// Turns the total busy time of a resource into its recent utilization.
class UtilizationMeter {
 public:
  static constexpr Duration kSamplePeriod = 200ms;

  explicit UtilizationMeter(TimePoint now) : sample_time_(now) {}

  // Returns the utilization in the last completed sample. `get_busy_time` returns the total, and is
  // called only when a sample ends.
  uint8_t SamplePercent(TimePoint now, const auto& get_busy_time) {
    const Duration elapsed = now - sample_time_;
    if (elapsed < kSamplePeriod) return percent_;
    const Duration busy_time = get_busy_time();
    percent_ = static_cast<uint8_t>(100 * std::min(busy_time - sampled_time_, elapsed) / elapsed);
    sample_time_ = now;
    sampled_time_ = busy_time;
    return percent_;
  }

 private:
  TimePoint sample_time_;
  Duration sampled_time_{};
  uint8_t percent_ = 0;
};

}  // namespace walbd
