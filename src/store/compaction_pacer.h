#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "store/work_pacer.h"

namespace walbd {

// Spreads the pages of a compaction over time, so that a request waits for at most one of them
// (journal/compaction-pacing.md). A compaction that is behind its schedule proceeds as fast as the
// WorkPacer allows.
class CompactionPacer {
 public:
  // Returns the fraction of the compaction that has to be complete by now.
  using Schedule = std::function<double()>;

  CompactionPacer(EventLoop& loop, WorkPacer& work_pacer) : loop_(loop), work_pacer_(work_pacer) {}

  // Without a `schedule`, all of the compaction is due at once.
  void Start(uint64_t group_count, Schedule schedule) {
    group_count_ = group_count;
    started_group_count_ = 0;
    schedule_ = group_count > kMaxUnpacedGroupCount ? std::move(schedule) : Schedule();
  }
  void CountGroup() { ++started_group_count_; }

  // Resumes when the caller may handle one page. Concurrent callers resume one at a time.
  Task<> WaitForStep() {
    if (schedule_ && static_cast<double>(started_group_count_) >
                         schedule_() * static_cast<double>(group_count_)) {
      next_step_time_ = std::max(next_step_time_, loop_.GetTime()) + kStepInterval;
      co_await Sleep(loop_, next_step_time_ - loop_.GetTime());
    } else if (work_pacer_.CountWork(kWorkPerPage)) {
      co_await work_pacer_.Yield();
    }
  }

  static constexpr uint64_t kWorkPerPage = 64;

 private:
  // A compaction of this many groups ends before a backlog can build up.
  static constexpr uint64_t kMaxUnpacedGroupCount = 32;
  // A step takes in the order of 10 us of the thread.
  static constexpr Duration kStepInterval = 250us;

  EventLoop& loop_;
  WorkPacer& work_pacer_;
  Schedule schedule_;
  uint64_t group_count_ = 0;
  uint64_t started_group_count_ = 0;
  TimePoint next_step_time_;
};

}  // namespace walbd
