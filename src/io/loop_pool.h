#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "io/clock.h"
#include "io/uring_loop.h"

namespace walbd {

// Divides loops into two groups of similar total busy time, and returns the indexes of the group
// that does not have the first loop. It is empty unless two loops were busy.
std::vector<size_t> SelectLoopsToMove(std::span<const Duration> busy_times);

// Runs event loops on as few threads as can serve them (journal/thread-pool.md). All loops start on
// the first thread, and the first loop stays there. There are two rules:
// - A thread whose events often queue for longer than a wake-up takes gives up to half of its load
//   to threads with spare capacity, or else to an unused one.
// - A loop moves to an earlier thread that has spare capacity for it.
// A loop moves only between iterations, so its objects need no locks, but they must not keep
// thread-local state.
class LoopPool {
 public:
  // Returns the CPU time of the calling thread.
  using CpuClock = std::function<Duration()>;

  // Starts a thread for each loop, but no more than there are cores. The loops outlive the pool.
  static Result<std::unique_ptr<LoopPool>> Start(const std::string& name,
                                                 std::span<UringLoop* const> loops,
                                                 CpuClock cpu_clock = ReadThreadCpuTime);
  LoopPool(const LoopPool&) = delete;
  LoopPool& operator=(const LoopPool&) = delete;
  // Joins the threads. The caller's thread may use the loops afterwards.
  ~LoopPool();

 private:
  struct PooledLoop {
    // The recent share of time that the loop was busy. A sleeping thread takes no samples.
    double GetUtilization(TimePoint now) const;

    UringLoop* loop = nullptr;
    double utilization = 0;  // As of `sample_time`.
    TimePoint sample_time;
  };

  struct Runner {
    std::vector<PooledLoop> loops;  // Other runners only append to it.
    std::atomic<bool> is_interrupted = false;
    std::condition_variable loops_added;
    std::thread thread;
  };

  struct Sample;

  LoopPool(std::span<UringLoop* const> loops, CpuClock cpu_clock);

  void RunThread(size_t runner_index);
  // Runs `loops` for one sampling period, or until `is_interrupted` is set.
  Sample RunPeriod(std::span<UringLoop* const> loops, EventWaiter& waiter,
                   const std::atomic<bool>& is_interrupted) const;
  // These are called with mutex_ locked.
  void Split(Runner& runner, const Sample& sample, double max_utilization, TimePoint now);
  // Moves a loop to the first of `target_count` runners that is in use and has capacity for it.
  bool TryMoveLoop(Runner& source, size_t index, size_t target_count, double max_utilization,
                   TimePoint now);
  static void MoveLoop(Runner& source, size_t index, Runner& target);
  // Makes the thread read `loops` and is_stopping_ again.
  static void Interrupt(Runner& runner);

  const CpuClock cpu_clock_;
  std::mutex mutex_;  // Guards the members below, except for the threads.
  std::deque<Runner> runners_;
  bool is_stopping_ = false;
};

}  // namespace walbd
