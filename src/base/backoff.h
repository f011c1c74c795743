#pragma once

#include <algorithm>

#include "base/units.h"

namespace walbd {

// A delay or timeout that doubles from `min_delay` up to `max_delay`.
class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  Duration GetDelay() const { return delay_; }
  void Increase() { delay_ = std::min(2 * delay_, max_delay_); }
  // Returns the current delay and increases the next one.
  Duration TakeDelay() {
    const Duration delay = delay_;
    Increase();
    return delay;
  }
  void Reset() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace walbd
