#include "node/thread_watchdog.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <utility>

namespace walbd {

ThreadWatchdog::ThreadWatchdog(EventLoop& loop, UringLoop& watched_loop, std::string description)
    : loop_(loop),
      watched_loop_(watched_loop),
      description_(std::move(description)),
      check_timer_(loop, [this] { CheckThread(); }) {
  CheckThread();
}

void ThreadWatchdog::CheckThread() {
  if (!probe_->is_posted.exchange(true)) {
    post_time_ = loop_.GetTime();
    watched_loop_.Post([probe = probe_] {
      probe->thread_id = ::gettid();
      probe->is_posted = false;
    });
    check_timer_.Start(kCheckInterval);
    return;
  }
  std::string kernel_function;  // "0" while the thread is runnable.
  std::ifstream(fmt::format("/proc/self/task/{}/wchan", probe_->thread_id.load())) >>
      kernel_function;
  loop_.CountEvent("node.thread_stuck");
  spdlog::warn("{}: its thread has handled no request for {} ms, and {}", description_,
               (loop_.GetTime() - post_time_) / 1ms,
               kernel_function.size() > 1 ? "waits in the kernel function " + kernel_function
                                          : "is running or waits for a CPU");
  check_timer_.Start(kLogInterval);
}

}  // namespace walbd
