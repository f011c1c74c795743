#include "io/poller.h"

#include <algorithm>
#include <cerrno>
#include <span>

#include "base/check.h"
#include "io/clock.h"
#include "io/system_error.h"

namespace walbd {

Status Poller::Registration::SetEvents(int descriptor, uint32_t events) {
  if (events == events_) return {};
  if (events == 0) {
    Remove();
    return {};
  }
  epoll_event event{.events = events, .data = {.ptr = this}};
  const int operation = events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (::epoll_ctl(poller_.epoll_.Get(), operation, descriptor, &event) != 0) {
    return MakeSystemError(errno, "cannot watch the file descriptor with epoll");
  }
  descriptor_ = descriptor;
  events_ = events;
  return {};
}

void Poller::Registration::Remove() {
  if (events_ == 0) return;
  ::epoll_ctl(poller_.epoll_.Get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  events_ = 0;
  for (epoll_event& event : poller_.pending_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

bool Poller::Wait(std::optional<Duration> timeout) {
  if (HasPendingEvents()) return true;
  const timespec time = ToTimespec(timeout.value_or(Duration::zero()));
  const int count = ::epoll_pwait2(epoll_.Get(), events_.data(), static_cast<int>(events_.size()),
                                   timeout ? &time : nullptr, nullptr);
  WALBD_CHECK(count >= 0 || errno == EINTR);
  pending_events_ = std::span(events_).first(std::max(count, 0));
  event_interval_ = Duration::zero();
  if (pending_events_.empty()) return false;
  // The loop also loads the registrations into the cache in parallel.
  const TimePoint now = ReadClock();
  TimePoint last_ready_time;
  for (const epoll_event& event : pending_events_) {
    auto& registration = *static_cast<Registration*>(event.data.ptr);
    last_ready_time = std::max(last_ready_time, std::exchange(registration.ready_time_, now));
  }
  event_interval_ = now - last_ready_time;
  return true;
}

void Poller::DispatchEvents(size_t max_event_count) {
  for (size_t count = 0; count < max_event_count && HasPendingEvents(); ++count) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    auto* registration = static_cast<Registration*>(event.data.ptr);
    if (registration != nullptr) registration->callback_(uint32_t{event.events});
  }
}

}  // namespace walbd
