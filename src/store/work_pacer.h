#pragma once

#include <algorithm>
#include <cstdint>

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
    max_step_units_ = std::min(kMinStepUnits + extra_units, kMaxStepUnits);
    step_units_ = 0;
  }

 private:
  static constexpr uint64_t kMinStepUnits = 128;
  static constexpr Duration kIterationTimePerUnit = 1us;
  static constexpr uint64_t kUnitsPerAppendedBlock = 32;
  static constexpr uint64_t kMaxStepUnits = 8192;

  EventLoop& loop_;
  const StoreStatistics& statistics_;
  uint64_t step_index_ = 0;
  uint64_t step_units_ = 0;
  uint64_t max_step_units_ = kMinStepUnits;
};

}  // namespace walbd
