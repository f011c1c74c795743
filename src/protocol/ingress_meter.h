#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "base/utilization_meter.h"

namespace walbd {

// Measures the recent share of time during which any of a set of channels had received only a part
// of a frame. It approaches 100% as the network paths to them saturate, whatever their round trip
// times, and however many senders share a link.
class IngressMeter {
 public:
  explicit IngressMeter(TimePoint now) : meter_(now) {}

  // A channel has waited for the rest of a frame from `start_time` until `now`.
  void RecordWait(TimePoint start_time, TimePoint now) {
    busy_time_ += now - std::max(start_time, recorded_until_);
    recorded_until_ = now;
  }

  uint8_t SamplePercent(TimePoint now) {
    return meter_.SamplePercent(now, [this] { return busy_time_; });
  }

 private:
  UtilizationMeter meter_;
  Duration busy_time_{};
  TimePoint recorded_until_;
};

}  // namespace walbd
