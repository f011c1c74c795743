#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// Detects that a replica is too slow for its volume's write rate.
//
// An overrun is a failure to catch up while connected to a writer: a repeated resync, or a period
// of replay in which the lag grew. A long resync or replay that converges has none. The history is
// cleared when the replica has neither replayed nor resynced for kRetention.
class OverrunHistory {
 public:
  static constexpr uint64_t kMinOverrunCount = 3;
  static constexpr Duration kRetention = 60s;

  void RecordLag(TimePoint now) {
    if (now >= expiry_time_) overrun_count_ = 0;
    expiry_time_ = std::max(expiry_time_, now + kRetention);
  }
  void RecordOverrun(TimePoint now) {
    RecordLag(now);
    if (overrun_count_++ == 0) first_overrun_time_ = now;
    last_overrun_time_ = now;
  }
  void RecordResyncStart(TimePoint now) {
    RecordLag(now);
    expiry_time_ = TimePoint::max();
  }
  void RecordResyncEnd(TimePoint now) { expiry_time_ = now + kRetention; }

  bool IsTooSlow(TimePoint now) const {
    return overrun_count_ >= kMinOverrunCount && now < expiry_time_;
  }
  // Returns the time from the first overrun to the last, or zero unless IsTooSlow.
  Duration GetDuration(TimePoint now) const {
    return IsTooSlow(now) ? last_overrun_time_ - first_overrun_time_ : Duration::zero();
  }

 private:
  uint64_t overrun_count_ = 0;
  TimePoint first_overrun_time_;
  TimePoint last_overrun_time_;
  TimePoint expiry_time_;
};

}  // namespace walbd
