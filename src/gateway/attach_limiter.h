#pragma once

#include <cstddef>
#include <list>

#include "base/task.h"
#include "io/event_loop.h"

namespace walbd {

// Admits attaches in order of arrival, a few at a time. Thousands at once would queue for longer
// than the timeouts of their handshakes and epochs, and their retries would multiply the work
// (journal/attach-storms.md). It outlives its permits.
class AttachLimiter {
 public:
  static constexpr size_t kMaxAdmittedCount = 128;
  // A volume without a quorum never attaches, so a permit counts only for this long.
  static constexpr Duration kPermitLifetime = 1s;

  class Permit {
   public:
    explicit Permit(AttachLimiter& limiter);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() { Release(); }

    Task<> WaitUntilAdmitted() { co_await admitted_; }

   private:
    friend class AttachLimiter;

    void Release();

    AttachLimiter& limiter_;
    std::list<Permit*>* list_;  // The limiter's list that has this permit. Null once released.
    std::list<Permit*>::iterator position_;
    Future<> admitted_;
    Timer expiry_timer_;
  };

  explicit AttachLimiter(EventLoop& loop)
      : loop_(loop), admission_timer_(loop, [this] { AdmitWaitingPermits(); }) {}

 private:
  void AdmitWaitingPermits();

  EventLoop& loop_;
  std::list<Permit*> waiting_permits_;
  std::list<Permit*> admitted_permits_;
  Timer admission_timer_;
};

}  // namespace walbd
