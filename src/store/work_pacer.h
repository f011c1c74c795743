#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "io/event_loop.h"
#include "protocol/status.h"

namespace walbd {

// Divides background work into steps that do not hold up the event loop:
//   if (pacer.CountWork(1)) co_await pacer.Yield();
// A unit is the handling of one block or entry, 100 to 300 ns.
//
// A step grows with the appends or the duration of one loop iteration. A fixed amount lets the
// flusher fall behind a saturated thread, and its data then leaves the processor's cache.
class WorkPacer {
 public:
  WorkPacer(EventLoop& loop, const StoreStatistics& statistics)
      : loop_(loop), statistics_(statistics) {}

  // Returns true when the caller must yield.
  bool CountWork(uint64_t unit_count) {
    step_units_ += unit_count;
    return step_units_ >= max_step_units_;
  }

  // Until the next call, a step grows only as far as the work has fallen behind since this one. A
  // round that keeps up then leaves most of the thread to requests (journal/compaction-pacing.md).
  void StartRound() {
    round_start_ = {loop_.GetTime(), statistics_.appended_blocks};
    max_step_units_ = kMinStepUnits;
  }

  Task<> Yield() {
    const uint64_t appended_count = statistics_.appended_blocks;
    const uint64_t step_index = step_index_;
    const TimePoint yield_time = loop_.GetTime();
    co_await Sleep(loop_, Duration::zero());
    if (step_index != step_index_) co_return;  // Tasks that yield together share the next step.
    ++step_index_;
    const uint64_t extra_units =
        std::max<uint64_t>(kUnitsPerAppendedBlock * (statistics_.appended_blocks - appended_count),
                           (loop_.GetTime() - yield_time) / kIterationTimePerUnit);
    max_step_units_ =
        std::min(kMinStepUnits + std::min(extra_units, GetMaxExtraUnits()), kMaxStepUnits);
    step_units_ = 0;
  }

 private:
  struct RoundStart {
    TimePoint time;
    uint64_t appended_count = 0;
  };

  uint64_t GetMaxExtraUnits() const {
    if (!round_start_) return kMaxStepUnits;
    return std::max<uint64_t>(statistics_.appended_blocks - round_start_->appended_count,
                              (loop_.GetTime() - round_start_->time) / kRoundTimePerUnit);
  }

  static constexpr Duration kRoundTimePerUnit = 50us;
  static constexpr uint64_t kMinStepUnits = 128;
  static constexpr Duration kIterationTimePerUnit = 1us;
  static constexpr uint64_t kUnitsPerAppendedBlock = 32;
  static constexpr uint64_t kMaxStepUnits = 8192;

  EventLoop& loop_;
  const StoreStatistics& statistics_;
  std::optional<RoundStart> round_start_;
  uint64_t step_index_ = 0;
  uint64_t step_units_ = 0;
  uint64_t max_step_units_ = kMinStepUnits;
};

}  // namespace walbd
