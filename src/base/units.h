#pragma once

#include <chrono>
#include <cstdint>

namespace walbd {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

inline constexpr size_t kCacheLineSize = 64;
// The unit of atomicity, checksums and device I/O.
inline constexpr uint64_t kBlockSize = 4 * kKiB;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr uint64_t DivideRoundingUp(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr uint64_t RoundUp(uint64_t value, uint64_t multiple) {
  return DivideRoundingUp(value, multiple) * multiple;
}

constexpr uint64_t RoundDown(uint64_t value, uint64_t multiple) { return value - value % multiple; }

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace walbd
