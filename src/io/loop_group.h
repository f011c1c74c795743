#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "io/spin_policy.h"
#include "io/uring_loop.h"

namespace walbd {

// Runs several event loops on the calling thread. The first loop's epoll instance watches those of
// the others, so a wait is one system call for any number of loops, and the first loop costs as
// much as it would alone. No other thread may run the loops while the group exists.
class LoopGroup {
 public:
  // `loops` is not empty, and its elements outlive the group. `spin_policy` is that of the thread's
  // previous group.
  explicit LoopGroup(std::span<UringLoop* const> loops, const SpinPolicy& spin_policy = {});

  const SpinPolicy& GetSpinPolicy() const { return spin_policy_; }

  // Waits until a loop has work, and runs one iteration of each loop that has. Adds the duration of
  // each iteration to the loop's element of `busy_times`.
  void RunRound(std::span<Duration> busy_times);

 private:
  struct NestedLoop {
    UringLoop& loop;
    std::unique_ptr<Watch> watch;  // Null if the kernel has refused it. The loop is then polled.
    bool is_readable = false;
  };

  TimePoint GetWorkDeadline() const;
  // Both return whether the first loop has collected events.
  bool WaitForWork();
  bool SleepUntilWork();

  UringLoop& first_loop_;
  std::deque<NestedLoop> nested_loops_;
  SpinPolicy spin_policy_;
  std::optional<Duration> wait_duration_;  // Of the current round, if it has waited.
};

}  // namespace walbd
