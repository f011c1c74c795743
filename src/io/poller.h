#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "base/result.h"
#include "base/units.h"
#include "io/file_descriptor.h"

namespace walbd {

// Level-triggered readiness. A handler that leaves a descriptor ready is called again after every
// other ready descriptor has had its turn.
class Poller {
 public:
  // The interest of one handler in one descriptor, which stays open while any event is requested.
  // Its callback may destroy it or any other registration.
  class Registration {
   public:
    Registration(Poller& poller, std::move_only_function<void(uint32_t events)> callback)
        : poller_(poller), callback_(std::move(callback)) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { Remove(); }

    // Requests the EPOLL* bits in `events`. With none, errors and hang-ups are not reported either.
    Status SetEvents(int descriptor, uint32_t events);
    void Remove();

   private:
    friend class Poller;

    Poller& poller_;
    std::move_only_function<void(uint32_t)> callback_;
    int descriptor_ = -1;
    uint32_t events_ = 0;
    TimePoint ready_time_;  // When a Wait last reported the descriptor.
  };

  explicit Poller(FileDescriptor epoll) : epoll_(std::move(epoll)) {}

  // Readable while a registered descriptor is ready.
  int GetDescriptor() const { return epoll_.Get(); }

  // Waits for at most `timeout`, or without limit, and returns whether a descriptor is ready.
  // A signal or an io_uring completion may end the wait early. It returns true at once while
  // HasPendingEvents.
  bool Wait(std::optional<Duration> timeout);
  // Whether DispatchEvents has left events of the last Wait.
  bool HasPendingEvents() const { return !pending_events_.empty(); }
  // The shortest time since a descriptor of the last Wait was ready before, or zero without any.
  Duration GetEventInterval() const { return event_interval_; }
  // Runs the callbacks for up to `max_event_count` pending events. A descriptor may have ceased to
  // be ready since the Wait.
  void DispatchEvents(size_t max_event_count = SIZE_MAX);

 private:
  FileDescriptor epoll_;
  std::array<epoll_event, 256> events_{};
  std::span<epoll_event> pending_events_;  // A part of `events_`.
  Duration event_interval_{};
};

}  // namespace walbd
