#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/backoff.h"
#include "base/result.h"
#include "io/load_balancing.h"
#include "io/uring_loop.h"

namespace walbd {

// Runs event loops on as few threads as keeps their requests' latency low. All loops start on one
// thread. A thread that delays its requests gives half of its load to an unused thread, and one
// with little load gives its loops to another. A loop moves only between iterations, so its objects
// need no locks, but they must not use thread-local state or a Ring.
class LoopPool {
 public:
  // Starts one thread per loop. The loops outlive the pool, and other threads only Post to them.
  static Result<std::unique_ptr<LoopPool>> Start(const std::string& name,
                                                 std::vector<UringLoop*> loops);
  LoopPool(const LoopPool&) = delete;
  LoopPool& operator=(const LoopPool&) = delete;
  // Joins the threads. The caller's thread may use the loops afterwards.
  ~LoopPool();

 private:
  struct Runner {
    std::vector<UringLoop*> loops;  // Other runners only append to it.
    std::atomic<bool> is_interrupted = false;
    ThreadLoad load;
    TimePoint load_time;
    std::condition_variable loops_added;
    std::thread thread;
  };

  explicit LoopPool(std::vector<UringLoop*> loops);

  void RunThread(Runner& runner);
  // These are called with mutex_ locked. `busy_times` is parallel to `runner.loops`.
  void Split(Runner& runner, std::span<const Duration> busy_times, TimePoint now);
  void TryMerge(Runner& runner, TimePoint now);
  static void MoveLoops(std::span<UringLoop* const> loops, Runner& source, Runner& target,
                        TimePoint now);
  // Makes the thread read `loops` and is_stopping_ again.
  static void Interrupt(Runner& runner);

  std::mutex mutex_;  // Guards the members below, except for the threads.
  std::deque<Runner> runners_;
  bool is_stopping_ = false;
  TimePoint merge_time_;
  TimePoint split_time_;
  Backoff merge_delay_;  // Grows while merges are undone.
};

}  // namespace walbd
