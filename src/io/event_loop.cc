#include "io/event_loop.h"

namespace walbd {

std::optional<TimePoint> EventLoop::GetNextDeadline() const {
  if (!deferred_timers_.empty()) return TimePoint::min();
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->first.first;
}

bool EventLoop::RunTimers() {
  bool has_run = false;
  // A timer that a callback starts sorts after this key, so it waits for the next call.
  const TimerKey end_key(GetTime(), next_timer_id_);
  while (!timers_.empty() && timers_.begin()->first < end_key) {
    Timer* timer = timers_.begin()->second;
    timers_.erase(timers_.begin());
    timer->key_.reset();
    timer->callback_();
    has_run = true;
  }
  return RunDeferredTimers() || has_run;
}

bool EventLoop::RunDeferredTimers() {
  bool has_run = false;
  // NOLINTNEXTLINE(modernize-loop-convert): callbacks append to deferred_timers_.
  for (size_t index = 0; index < deferred_timers_.size(); ++index) {
    Timer* timer = deferred_timers_[index];
    if (timer == nullptr) continue;
    timer->deferred_index_.reset();
    timer->callback_();
    has_run = true;
  }
  deferred_timers_.clear();
  return has_run;
}

void Timer::Start(Duration delay) {
  if (key_) loop_.timers_.erase(*key_);
  // The minimum delay keeps the timer out of the current iteration, whose time does not advance.
  key_.emplace(loop_.GetTime() + std::max(delay, Duration(1)), loop_.next_timer_id_++);
  loop_.timers_.emplace(*key_, this);
}

void Timer::StartOrKeepEarlier(Duration delay) {
  if (!key_ || loop_.GetTime() + delay < key_->first) Start(delay);
}

void Timer::Stop() {
  if (key_) loop_.timers_.erase(*key_);
  if (deferred_index_) loop_.deferred_timers_[*deferred_index_] = nullptr;
  key_.reset();
  deferred_index_.reset();
}

Task<> Sleep(EventLoop& loop, Duration delay) {
  Future<> expired;
  Timer timer(loop, expired.MakeCallback());
  timer.Start(delay);
  co_await expired;
}

Condition::~Condition() {
  for (Waiter* waiter : waiters_) waiter->condition = nullptr;
}

Task<> Condition::Wait(std::optional<Duration> timeout) {
  Future<> notified;
  Waiter waiter{this, Timer(loop_, notified.MakeCallback())};
  if (timeout) waiter.timer.Start(*timeout);
  waiters_.push_back(&waiter);
  co_await notified;
}

}  // namespace walbd
