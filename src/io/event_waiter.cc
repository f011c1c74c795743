#include "io/event_waiter.h"

#include <sched.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

#include "base/check.h"
#include "io/clock.h"
#include "io/uring_loop.h"

namespace walbd {
namespace {

// Polling several loops takes microseconds. While only one of them has work, the others are polled
// at an interval that is about the time of a wake-up.
constexpr uint64_t kMinRepeatCount = 8;
constexpr Duration kFullPollInterval = 50us;

}  // namespace

std::span<UringLoop* const> EventWaiter::Wait(std::span<UringLoop* const> loops) {
  const TimePoint start = ReadClock();
  PollEvents(loops, start);
  if (!ready_loops_.empty()) return ready_loops_;
  TimePoint now = start;
  if (spin_policy_.AreWaitsShort() && coalescing_delay_ > Duration::zero()) {
    std::this_thread::sleep_for(coalescing_delay_);
    CollectEvents(loops, Duration::zero());
    // The wait would have been at most this long.
    now = start + coalescing_delay_;
  } else if (const Duration limit = spin_policy_.GetSpinLimit(start); limit > Duration::zero()) {
    while (ready_loops_.empty() && now - start <= limit) {
      ::sched_yield();  // The thread that will produce the event may be waiting for this core.
      PollEvents(loops, now);
      now = ReadClock();
    }
    spin_policy_.RecordSpin(start, now);
  }
  if (ready_loops_.empty()) {
    TimePoint deadline = TimePoint::max();
    for (UringLoop* loop : loops) {
      loop->GetPolledSources().PrepareToSleep();
      deadline = std::min(deadline, loop->GetWorkDeadline());
    }
    CollectEvents(loops, deadline == TimePoint::max()
                             ? std::nullopt
                             : std::optional(std::max(deadline, now) - now));
    now = ReadClock();
  }
  spin_policy_.RecordWait(now - start);
  return ready_loops_;
}

void EventWaiter::PollEvents(std::span<UringLoop* const> loops, TimePoint now) {
  const auto busy_loop = std::ranges::find(loops, last_ready_loop_);
  if (busy_loop != loops.end() && repeat_count_ >= kMinRepeatCount && now < next_full_poll_time_) {
    CollectEvents({busy_loop, 1}, Duration::zero());
    return;
  }
  next_full_poll_time_ = now + kFullPollInterval;
  CollectEvents(loops, Duration::zero());
}

void EventWaiter::CollectEvents(std::span<UringLoop* const> loops,
                                std::optional<Duration> timeout) {
  const bool is_shared = loops.size() > 1;
  if (is_shared) {
    descriptors_.clear();
    for (const UringLoop* loop : loops) {
      descriptors_.push_back({.fd = loop->GetDescriptor(), .events = POLLIN});
    }
    const timespec time = ToTimespec(timeout.value_or(Duration::zero()));
    const int count =
        ::ppoll(descriptors_.data(), descriptors_.size(), timeout ? &time : nullptr, nullptr);
    WALBD_CHECK(count >= 0 || errno == EINTR);
    timeout = Duration::zero();
  }
  ready_loops_.clear();
  for (size_t index = 0; index < loops.size(); ++index) {
    UringLoop* loop = loops[index];
    const bool has_events =
        (!is_shared || descriptors_[index].revents != 0) && loop->CollectEvents(timeout);
    if (!has_events && loop->GetWorkDeadline() > ReadClock()) continue;
    ready_loops_.push_back(loop);
    repeat_count_ = std::exchange(last_ready_loop_, loop) == loop ? repeat_count_ + 1 : 0;
  }
}

}  // namespace walbd
