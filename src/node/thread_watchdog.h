#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "io/loop_thread.h"

namespace walbd {

// Logs when another thread stops running its loop. A hung disk can block a store's thread inside
// io_uring_enter, and that thread then cannot log its own slow requests.
class ThreadWatchdog {
 public:
  static constexpr Duration kCheckInterval = 2s;
  static constexpr Duration kLogInterval = 10s;

  // It runs on `loop`. Both references outlive it. `description` names the thread in the log.
  ThreadWatchdog(EventLoop& loop, LoopThread& thread, std::string description);

 private:
  void CheckThread();

  EventLoop& loop_;
  LoopThread& thread_;
  const std::string description_;
  const pid_t thread_id_;
  // Cleared by the function that was posted at `post_time_`.
  std::shared_ptr<std::atomic<bool>> is_posted_ = std::make_shared<std::atomic<bool>>(false);
  TimePoint post_time_;
  Timer check_timer_;
};

}  // namespace walbd
