#pragma once

#include <algorithm>
#include <cstdint>

#include "io/event_loop.h"
#include "protocol/status.h"

namespace walbd {

// Divides background work into steps that do not hold up the event loop:
//   if (pacer.CountWork(1)) co_await pacer.Yield();
// A unit is the handling of one block or entry, about 100 ns.
//
// A step grows with the appends of one loop iteration. A fixed amount lets the flusher fall behind
// a saturated thread, and its data then leaves the processor's cache.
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
    co_await Sleep(loop_, Duration::zero());
    if (step_index != step_index_) co_return;  // Tasks that yield together share the next step.
    ++step_index_;
    max_step_units_ = std::min(
        kMinStepUnits + kUnitsPerAppendedBlock * (statistics_.appended_blocks - appended_count),
        kMaxStepUnits);
    step_units_ = 0;
  }

 private:
  static constexpr uint64_t kMinStepUnits = 1024;
  static constexpr uint64_t kUnitsPerAppendedBlock = 32;
  static constexpr uint64_t kMaxStepUnits = 8192;

  EventLoop& loop_;
  const StoreStatistics& statistics_;
  uint64_t step_index_ = 0;
  uint64_t step_units_ = 0;
  uint64_t max_step_units_ = kMinStepUnits;
};

}  // namespace walbd
