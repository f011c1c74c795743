#include "io/event_waiter.h"

#include <sched.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <utility>

#include "base/check.h"
#include "io/clock.h"
#include "io/uring_loop.h"

namespace walbd {
namespace {

// For this long after a poll, a request passes between the thread's loops without system calls.
constexpr Duration kMaxPollDelay = 10us;

}  // namespace

std::span<const size_t> EventWaiter::Wait(std::span<UringLoop* const> loops) {
  const TimePoint start = ReadClock();
  if (start - poll_time_ < kMaxPollDelay && FindLoopsWithMessages(loops)) return ready_indexes_;
  if (PollLoops(loops, start)) return ready_indexes_;
  Spin(loops, start);
  if (ready_indexes_.empty()) SleepUntilReady(loops);
  Duration event_interval = ready_indexes_.empty() ? Duration::zero() : Duration::max();
  for (const size_t index : ready_indexes_) {
    event_interval = std::min(event_interval, loops[index]->GetEventInterval());
  }
  spin_policy_.RecordWait(ReadClock() - start, event_interval);
  return ready_indexes_;
}

void EventWaiter::Spin(std::span<UringLoop* const> loops, TimePoint start) {
  const TimePoint deadline = start + spin_policy_.GetSpinLimit(start);
  for (TimePoint now = start; ready_indexes_.empty() && now < deadline;) {
    ::sched_yield();  // The thread that will produce the event may be waiting for this core.
    const TimePoint previous = std::exchange(now, ReadClock());
    spin_policy_.RecordPoll(previous, now);
    PollLoops(loops, now);
  }
}

bool EventWaiter::FindLoopsWithMessages(std::span<UringLoop* const> loops) {
  ready_indexes_.clear();
  for (size_t index = 0; index < loops.size(); ++index) {
    if (loops[index]->HasMessages()) ready_indexes_.push_back(index);
  }
  return !ready_indexes_.empty();
}

bool EventWaiter::PollLoops(std::span<UringLoop* const> loops, TimePoint now) {
  poll_time_ = now;
  ready_indexes_.clear();
  for (size_t index = 0; index < loops.size(); ++index) {
    UringLoop& loop = *loops[index];
    if ((loop.HasDescriptors() && loop.CollectEvents(Duration::zero())) ||
        loop.GetWorkDeadline() <= now) {
      ready_indexes_.push_back(index);
    }
  }
  return !ready_indexes_.empty();
}

void EventWaiter::SleepUntilReady(std::span<UringLoop* const> loops) {
  TimePoint deadline = TimePoint::max();
  descriptors_.clear();
  for (UringLoop* loop : loops) {
    loop->BeginSleep();
    deadline = std::min(deadline, loop->GetWorkDeadline());
    descriptors_.push_back({.fd = loop->GetDescriptor(), .events = POLLIN});
  }
  const TimePoint now = ReadClock();
  std::optional<Duration> timeout;
  if (deadline != TimePoint::max()) timeout = std::max(deadline, now) - now;
  // A single loop sleeps in its own epoll instance, which saves a system call.
  const bool is_shared = loops.size() > 1;
  if (is_shared) {
    const timespec time = ToTimespec(timeout.value_or(Duration::zero()));
    const int count =
        ::ppoll(descriptors_.data(), descriptors_.size(), timeout ? &time : nullptr, nullptr);
    WALBD_CHECK(count >= 0 || errno == EINTR);
    timeout = Duration::zero();
  }
  for (size_t index = 0; index < loops.size(); ++index) {
    UringLoop& loop = *loops[index];
    const bool has_events =
        (!is_shared || descriptors_[index].revents != 0) && loop.CollectEvents(timeout);
    loop.EndSleep();
    if (has_events || loop.GetWorkDeadline() <= ReadClock()) ready_indexes_.push_back(index);
  }
}

}  // namespace walbd
