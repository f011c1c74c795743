#pragma once

#include <poll.h>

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
  // Returns the indexes of the loops whose HandleEvents must be called before the next Wait. It may
  // return none.
  std::span<const size_t> Wait(std::span<UringLoop* const> loops);

 private:
  // These fill ready_indexes_. Two do not wait, and return whether a loop is ready.
  void Spin(std::span<UringLoop* const> loops, TimePoint start);
  bool FindLoopsWithMessages(std::span<UringLoop* const> loops);
  bool PollLoops(std::span<UringLoop* const> loops, TimePoint now);
  void SleepUntilReady(std::span<UringLoop* const> loops);

  SpinPolicy spin_policy_;
  TimePoint poll_time_;  // Of the last PollLoops.
  std::vector<pollfd> descriptors_;
  std::vector<size_t> ready_indexes_;
};

}  // namespace walbd
