#pragma once

#include <poll.h>

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "io/spin_policy.h"

namespace walbd {

class UringLoop;

// Waits on behalf of one thread until one of the loops that it runs has work. It polls before it
// sleeps when its SpinPolicy says so.
class EventWaiter {
 public:
  // Returns the loops whose HandleEvents must be called before the next Wait. It may return none.
  std::span<UringLoop* const> Wait(std::span<UringLoop* const> loops);
  // With a nonzero `delay`, the thread sleeps for that long instead of polling, whatever arrives.
  // Nobody pays for waking it, and it then finds a larger batch.
  void SetCoalescingDelay(Duration delay) { coalescing_delay_ = delay; }
  void RecordRequestLatency(Duration latency, TimePoint now) {
    spin_policy_.RecordRequestLatency(latency, now);
  }

 private:
  // Fills ready_loops_ without waiting.
  void PollEvents(std::span<UringLoop* const> loops, TimePoint now);
  // Waits for at most `timeout`, or without limit, and fills ready_loops_.
  void CollectEvents(std::span<UringLoop* const> loops, std::optional<Duration> timeout);

  SpinPolicy spin_policy_;
  Duration coalescing_delay_{};
  std::vector<pollfd> descriptors_;
  std::vector<UringLoop*> ready_loops_;
  const UringLoop* last_ready_loop_ = nullptr;
  uint64_t repeat_count_ = 0;  // How often it has been ready again, with no other loop in between.
  TimePoint next_full_poll_time_;
};

}  // namespace walbd
