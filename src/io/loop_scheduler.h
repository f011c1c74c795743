#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "io/clock.h"
#include "io/thread.h"
#include "io/uring_loop.h"

namespace walbd {

class LoopGroup;

// Runs event loops on as few threads as their load needs
// (journal/tail-latency.md). The loops are assigned anew, by AssignLoopsToThreads, when a
// thread is overloaded or fewer threads would suffice. A loop moves only between iterations, so its
// objects need no locks, but they must not keep thread-local state.
class LoopScheduler {
 public:
  // What the scheduler asks the kernel. Tests replace it.
  struct SystemProbes {
    std::function<Duration()> read_thread_cpu_time;
    std::function<int()> count_idle_cores;
  };

  // Starts a thread for each loop, but no more than there are cores. All loops begin on the first
  // thread, and outlive the scheduler.
  static Result<std::unique_ptr<LoopScheduler>> Start(const std::string& name,
                                                      std::span<UringLoop* const> loops,
                                                      SystemProbes probes = {ReadThreadCpuTime,
                                                                             CountIdleCores});
  LoopScheduler(const LoopScheduler&) = delete;
  LoopScheduler& operator=(const LoopScheduler&) = delete;
  // Joins the threads. The caller's thread may use the loops afterwards.
  ~LoopScheduler();

  // Uses every thread at once, for a burst that would end before the samples show it. The loops are
  // packed again as after any other assignment.
  void SpreadLoops();

 private:
  struct ScheduledLoop {
    // The recent share of a core that the loop has used. A sleeping thread takes no samples.
    double GetUtilization(TimePoint now) const;

    UringLoop* loop = nullptr;
    size_t assigned_thread = 0;
    std::optional<size_t> running_thread;  // Absent while the loop moves.
    double utilization = 0;                // As of `sample_time`.
    TimePoint sample_time;
  };

  struct Thread {
    std::atomic<bool> is_interrupted = false;
    std::condition_variable loop_available;
    std::thread thread;
    int overloaded_sample_count = 0;  // In a row. Only `thread` uses it.
  };

  struct Sample {
    std::vector<double> utilizations;  // By the loops' indexes in their group.
    Duration duration{};
  };

  LoopScheduler(std::span<UringLoop* const> loops, SystemProbes probes);

  void RunThread(size_t thread_index);
  // Runs `group` for one sampling period, or until `is_interrupted` is set.
  Sample RunPeriod(LoopGroup& group, size_t loop_count,
                   const std::atomic<bool>& is_interrupted) const;

  // The remaining functions are called with `mutex_` locked.

  // Returns the indexes of the loops that the thread runs next. They begin with `first_index`,
  // unless that loop has moved or another is much busier.
  std::vector<size_t> TakeLoops(size_t thread_index, std::optional<size_t> first_index);
  void ReleaseReassignedLoops(size_t thread_index);
  void RecordSample(Thread& thread, std::span<const size_t> loop_indexes, const Sample& sample);
  // Returns how many cores the threads can have without preempting others: those that they use, and
  // the machine's idle ones except for a reserve.
  size_t EstimateAvailableCores(TimePoint now);
  void ReassignLoops(size_t available_core_count, bool is_overloaded);
  // Makes the thread read the assignment and `is_stopping_` again.
  void InterruptThread(size_t thread_index);

  const SystemProbes probes_;
  std::deque<Thread> threads_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<ScheduledLoop> loops_;
  size_t used_thread_count_ = 1;
  double average_idle_core_count_ = 0;  // As of `idle_core_sample_time_`.
  TimePoint idle_core_sample_time_;
  TimePoint assignment_time_;
  bool is_stopping_ = false;
};

}  // namespace walbd
