#include "io/loop_group.h"

#include <sched.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "io/clock.h"
#include "io/thread.h"

namespace walbd {
namespace {

constexpr Duration kUnwatchedLoopPollInterval = 1ms;
// A shorter poll has at most yielded to the thread that produces the next event.
constexpr Duration kMaxPollDuration = 600us;

}  // namespace

LoopGroup::LoopGroup(std::span<UringLoop* const> loops, const SpinPolicy& spin_policy)
    : first_loop_(*loops.front()), spin_policy_(spin_policy) {
  for (UringLoop* loop : loops.subspan(1)) {
    NestedLoop& nested = nested_loops_.emplace_back(NestedLoop{.loop = *loop});
    Result<std::unique_ptr<Watch>> watch =
        first_loop_.WatchReadable(loop->GetDescriptor(), [&nested] { nested.is_readable = true; });
    if (watch) nested.watch = std::move(*watch);
  }
}

void LoopGroup::RunRound(std::span<Duration> busy_times) {
  const bool has_events = WaitForWork();
  const TimePoint now = ReadClock();
  // The descriptor of a nested loop stands for many, so that loop's own interval is the longer one.
  Duration event_interval = first_loop_.GetEventInterval();
  if (has_events || first_loop_.GetWorkDeadline() <= now) {
    busy_times.front() += first_loop_.HandleEvents();
  }
  for (size_t index = 1; NestedLoop & nested : nested_loops_) {
    const bool may_have_events = std::exchange(nested.is_readable, false) || !nested.watch;
    if ((may_have_events && nested.loop.CollectEvents(Duration::zero())) ||
        nested.loop.GetWorkDeadline() <= now) {
      event_interval = std::max(event_interval, nested.loop.GetEventInterval());
      busy_times[index] += nested.loop.HandleEvents();
    }
    ++index;
  }
  if (wait_duration_) spin_policy_.RecordWait(*std::exchange(wait_duration_, {}), event_interval);
  spin_policy_.RecordWork(ReadClock() - now);
}

TimePoint LoopGroup::GetWorkDeadline() const {
  TimePoint deadline = first_loop_.GetWorkDeadline();
  for (const NestedLoop& nested : nested_loops_) {
    deadline = std::min(deadline, nested.loop.GetWorkDeadline());
  }
  return deadline;
}

bool LoopGroup::WaitForWork() {
  if (first_loop_.CollectEvents(Duration::zero())) return true;
  const TimePoint start_time = ReadClock();
  if (GetWorkDeadline() <= start_time) return false;
  const TimePoint spin_deadline = start_time + spin_policy_.GetSpinLimit(start_time);
  const int64_t preemption_count = spin_deadline > start_time ? CountPreemptions() : 0;
  bool has_events = false;
  bool has_work = false;
  for (TimePoint now = start_time; !has_work && now < spin_deadline;) {
    ::sched_yield();  // The thread that will produce the event may be waiting for this core.
    const TimePoint previous_time = std::exchange(now, ReadClock());
    // A vCPU that has lost its core to the host would wait for the host again after each sleep.
    if (now - previous_time > kMaxPollDuration && CountPreemptions() != preemption_count) {
      spin_policy_.RecordPreemption(previous_time, now);
    }
    has_events = first_loop_.CollectEvents(Duration::zero());
    has_work = has_events || GetWorkDeadline() <= now;
  }
  if (!has_work) has_events = SleepUntilWork();
  wait_duration_ = ReadClock() - start_time;
  return has_events;
}

bool LoopGroup::SleepUntilWork() {
  const TimePoint now = ReadClock();
  TimePoint deadline = TimePoint::max();
  first_loop_.PrepareToSleep();
  for (const NestedLoop& nested : nested_loops_) {
    nested.loop.PrepareToSleep();
    if (!nested.watch) deadline = now + kUnwatchedLoopPollInterval;
  }
  deadline = std::min(deadline, GetWorkDeadline());
  return first_loop_.CollectEvents(
      deadline == TimePoint::max() ? std::nullopt : std::optional(std::max(deadline, now) - now));
}

}  // namespace walbd
