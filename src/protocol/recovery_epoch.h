#pragma once

// A forced recovery makes a volume's epochs jump. The discarded replicas may have promised epochs
// that the survivor has never seen, and if those were used again, an earlier writer could not tell
// that another session has followed it.

#include <algorithm>
#include <cstdint>

namespace walbd {

// A store that does not answer may hold layouts that etcd has lost. A command that cannot wait for
// it skips this many generations, so that the command's layout supersedes them.
inline constexpr uint64_t kGenerationGap = 1000;

inline constexpr uint64_t kEpochsPerGeneration = 1'000'000;

// The generation of a forced recovery follows the Unix time in milliseconds up to this value, which
// is in the year 2109. The epochs of kMaxEpochGeneration are still below kMaxLogCounter.
inline constexpr uint64_t kMaxClockGeneration = 4'400'000'000'000;
inline constexpr uint64_t kMaxEpochGeneration = 4'500'000'000'000;

// A forced recovery raises `generation` by at least kGenerationGap, and so this epoch by a billion.
inline uint64_t GetEpochAfterForcedRecovery(uint64_t generation) {
  return std::min(generation, kMaxEpochGeneration) * kEpochsPerGeneration;
}

inline bool HasForcedRecoveryBetween(uint64_t earlier_epoch, uint64_t later_epoch) {
  return later_epoch >= earlier_epoch + kEpochsPerGeneration;
}

// Only a forced recovery, whose generation follows the clock, raises a generation this far. That
// shows the recovery even if the survivor was lost before another replica had promised its epoch.
inline bool HasRecoveryGenerationJump(uint64_t earlier_generation, uint64_t later_generation) {
  constexpr uint64_t kMinGenerationJump = 1'000'000'000;
  return later_generation >= earlier_generation + kMinGenerationJump;
}

}  // namespace walbd
