#include "cli/volume/background_loop_runner.h"

#include <utility>

#include "io/thread.h"

namespace walbd {
namespace {

// Far below the 1 s after which a connection sends a heartbeat.
constexpr Duration kRunInterval = 100ms;
constexpr Duration kRunDuration = 1ms;

}  // namespace

Result<std::unique_ptr<BackgroundLoopRunner>> BackgroundLoopRunner::Start(UringLoop& loop) {
  std::unique_ptr<BackgroundLoopRunner> runner(new BackgroundLoopRunner(loop));
  Result<std::thread> thread =
      StartThread("background-loop", [pointer = runner.get()] { pointer->RunThread(); });
  if (!thread) return std::unexpected(thread.error());
  runner->thread_ = std::move(*thread);
  return runner;
}

BackgroundLoopRunner::~BackgroundLoopRunner() {
  SetState(State::kStopping);
  stopping_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void BackgroundLoopRunner::SetState(State state) {
  const std::scoped_lock lock(mutex_);
  state_ = state;
}

void BackgroundLoopRunner::RunThread() {
  std::unique_lock lock(mutex_);
  while (!stopping_.wait_for(lock, kRunInterval, [this] { return state_ == State::kStopping; })) {
    if (state_ == State::kRunning) loop_.RunTask(Sleep(loop_, kRunDuration));
  }
}

}  // namespace walbd
