#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/stream.h"

namespace walbd {

class Timer;

// The clock, randomness, timers and network of one thread. Engine code uses nothing else from the
// operating system, so it runs unchanged on io_uring and in the simulator. The loop outlives every
// object created from it.
class EventLoop {
 public:
  using AcceptHandler = std::move_only_function<void(std::unique_ptr<Stream>)>;

  EventLoop() = default;
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  virtual ~EventLoop() = default;

  // Monotonic. It may be cached for the duration of one loop iteration.
  virtual TimePoint GetTime() const = 0;
  // It may jump, so no correctness depends on it. By default it is the monotonic time.
  virtual Duration GetUnixTime() const { return GetTime().time_since_epoch(); }
  // Unpredictable outside the simulator: used for ids and salts.
  virtual uint64_t GenerateRandom() = 0;
  // Total time that the loop's thread spent on work, without sleeping and unsuccessful polling.
  virtual Duration GetBusyTime() const = 0;
  // For how long the events of this iteration may have waited for the previous one to end.
  virtual Duration GetQueueingDelay() const { return Duration::zero(); }
  // Counts an infrequent event, such as "store.spill". `name` is a string literal.
  virtual void CountEvent(std::string_view name) = 0;

  // An address is "HOST:PORT" or "unix:PATH".
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  // The stream queues sends until it is connected. A failure is reported through OnClosed.
  virtual std::unique_ptr<Stream> Connect(const std::string& address) = 0;

  // Thread-safe. Runs `function` on the loop's thread, in the order of the calls.
  virtual void Post(std::move_only_function<void()> function) = 0;
  // Continues a connected `stream` of this loop, with its unconsumed and unsent bytes, on `target`,
  // which is another loop of the process. `on_moved` runs there, unless the stream has failed. It
  // must not be called from the stream's own OnReceive: pause the stream and call it from a Timer.
  virtual void MoveStream(std::unique_ptr<Stream> stream, EventLoop& target,
                          AcceptHandler on_moved) = 0;

 protected:
  // Returns when RunTimers next has work. It is in the past if a timer is already due.
  std::optional<TimePoint> GetNextDeadline() const;
  // Runs deferred timers until none remains. Returns whether any ran.
  bool RunDeferredTimers();
  // Runs the timers that are due, then the deferred timers. Returns whether any ran.
  bool RunTimers();

 private:
  friend class Timer;
  using TimerKey = std::pair<TimePoint, uint64_t>;

  absl::btree_map<TimerKey, Timer*> timers_;
  uint64_t next_timer_id_ = 0;
  std::vector<Timer*> deferred_timers_;  // Null where a timer has run or was stopped.
};

// A restartable one-shot timer. Destroying it stops it. Its callback may destroy it, and must not
// use its captures afterwards.
class Timer {
 public:
  Timer(EventLoop& loop, std::move_only_function<void()> callback)
      : loop_(loop), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Stop(); }

  // Replaces any earlier deadline. A zero delay yields to I/O before the callback runs.
  void Start(Duration delay);
  // Like Start, but keeps a deadline that is earlier.
  void StartOrKeepEarlier(Duration delay);
  // Runs the callback once the current batch of events has been handled, before queued sends
  // leave. It costs a few nanoseconds, and is how per-request work is batched. A callback that
  // always defers itself starves the loop.
  void Defer() {
    if (deferred_index_) return;
    deferred_index_ = loop_.deferred_timers_.size();
    loop_.deferred_timers_.push_back(this);
  }
  void Stop();
  bool IsPending() const { return key_ || deferred_index_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::move_only_function<void()> callback_;
  std::optional<EventLoop::TimerKey> key_;
  std::optional<size_t> deferred_index_;
};

Task<> Sleep(EventLoop& loop, Duration delay);

// Lets tasks wait for a change of state: `while (!predicate) co_await condition.Wait();`.
class Condition {
 public:
  explicit Condition(EventLoop& loop) : loop_(loop) {}
  Condition(const Condition&) = delete;
  Condition& operator=(const Condition&) = delete;
  ~Condition();

  // Resumes after the next NotifyAll, or after `timeout`.
  Task<> Wait(std::optional<Duration> timeout = std::nullopt);
  // Waiters resume from the event loop, not inside this call.
  void NotifyAll() {
    for (Waiter* waiter : waiters_) waiter->timer.Defer();
  }

 private:
  struct Waiter {
    ~Waiter() {
      if (condition != nullptr) std::erase(condition->waiters_, this);
    }

    Condition* condition;  // Null once that is destroyed.
    Timer timer;
  };

  EventLoop& loop_;
  std::vector<Waiter*> waiters_;
};

}  // namespace walbd
