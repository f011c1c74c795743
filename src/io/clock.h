#pragma once

#include <algorithm>
#include <ctime>

#include "base/units.h"

namespace walbd {

// For code below EventLoop. Engine code calls EventLoop::GetTime.
inline TimePoint ReadClock() { return std::chrono::steady_clock::now(); }

// A negative `timeout` becomes zero.
inline timespec ToTimespec(Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  return {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
}

inline Duration ReadThreadCpuTime() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace walbd
