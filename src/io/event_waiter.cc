#include "io/event_waiter.h"

#include <sched.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "io/clock.h"
#include "io/uring_loop.h"

namespace walbd {
namespace {

bool PollLoop(UringLoop& loop, TimePoint now) {
  return loop.CollectEvents(Duration::zero()) || loop.GetWorkDeadline() <= now;
}

bool SleepUntilReady(UringLoop& loop) {
  loop.PrepareToSleep();
  const TimePoint deadline = loop.GetWorkDeadline();
  const TimePoint now = ReadClock();
  std::optional<Duration> timeout;
  if (deadline != TimePoint::max()) timeout = std::max(deadline, now) - now;
  return loop.CollectEvents(timeout) || loop.GetWorkDeadline() <= ReadClock();
}

}  // namespace

bool EventWaiter::Wait(UringLoop& loop) {
  const TimePoint start = ReadClock();
  if (PollLoop(loop, start)) return true;
  const bool is_ready = Spin(loop, start) || SleepUntilReady(loop);
  spin_policy_.RecordWait(ReadClock() - start, loop.GetEventInterval());
  return is_ready;
}

bool EventWaiter::Spin(UringLoop& loop, TimePoint start) {
  const TimePoint deadline = start + spin_policy_.GetSpinLimit(start);
  for (TimePoint now = start; now < deadline;) {
    ::sched_yield();  // The thread that will produce the event may be waiting for this core.
    const TimePoint previous = std::exchange(now, ReadClock());
    spin_policy_.RecordPoll(previous, now);
    if (PollLoop(loop, now)) return true;
  }
  return false;
}

}  // namespace walbd
