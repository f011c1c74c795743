#include "node/thread_watchdog.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <utility>

namespace walbd {

ThreadWatchdog::ThreadWatchdog(EventLoop& loop, LoopThread& thread, std::string description)
    : loop_(loop),
      thread_(thread),
      description_(std::move(description)),
      thread_id_(thread.Call([] { return ::gettid(); })),
      check_timer_(loop, [this] { CheckThread(); }) {
  check_timer_.Start(kCheckInterval);
}

void ThreadWatchdog::CheckThread() {
  if (!is_posted_->exchange(true)) {
    post_time_ = loop_.GetTime();
    thread_.GetLoop().Post([is_posted = is_posted_] { *is_posted = false; });
    check_timer_.Start(kCheckInterval);
    return;
  }
  std::string kernel_function;  // "0" while the thread is runnable.
  std::ifstream(fmt::format("/proc/self/task/{}/wchan", thread_id_)) >> kernel_function;
  loop_.CountEvent("node.thread_stuck");
  spdlog::warn("{}: its thread has handled no request for {} ms, and {}", description_,
               (loop_.GetTime() - post_time_) / 1ms,
               kernel_function.size() > 1 ? "waits in the kernel function " + kernel_function
                                          : "is running or waits for a CPU");
  check_timer_.Start(kLogInterval);
}

}  // namespace walbd
