#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "io/uring_loop.h"

namespace walbd {

// Logs when another thread stops running its loop. A hung disk can block a store's thread inside
// io_uring_enter, and that thread then cannot log its own slow requests.
class ThreadWatchdog {
 public:
  static constexpr Duration kCheckInterval = 2s;
  static constexpr Duration kLogInterval = 10s;

  // It runs on `loop`. Both references outlive it. `description` names the thread in the log.
  ThreadWatchdog(EventLoop& loop, UringLoop& watched_loop, std::string description);

 private:
  // Written by the function that was posted at `post_time_`.
  struct Probe {
    std::atomic<bool> is_posted = false;
    std::atomic<pid_t> thread_id = 0;
  };

  void CheckThread();

  EventLoop& loop_;
  UringLoop& watched_loop_;
  const std::string description_;
  const std::shared_ptr<Probe> probe_ = std::make_shared<Probe>();
  TimePoint post_time_;
  Timer check_timer_;
};

}  // namespace walbd
