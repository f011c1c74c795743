#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <type_traits>

#include "base/result.h"
#include "io/uring_loop.h"

namespace walbd {

// Handles a loop's events on another thread while the loop's own thread is in a blocking call, so
// that its connections stay alive. The loop has no disk I/O, and outlives this object.
class BackgroundLoopRunner {
 public:
  static Result<std::unique_ptr<BackgroundLoopRunner>> Start(UringLoop& loop);
  BackgroundLoopRunner(const BackgroundLoopRunner&) = delete;
  BackgroundLoopRunner& operator=(const BackgroundLoopRunner&) = delete;
  ~BackgroundLoopRunner();

  // Calls `function` on the caller's thread. It may use nothing that the loop's callbacks use.
  template <typename Function>
  std::invoke_result_t<Function> RunBlocking(Function function) {
    SetState(State::kRunning);
    auto result = function();
    SetState(State::kIdle);
    return result;
  }

 private:
  enum class State : uint8_t { kIdle, kRunning, kStopping };

  explicit BackgroundLoopRunner(UringLoop& loop) : loop_(loop) {}

  // Returns when the other thread is not using the loop.
  void SetState(State state);
  void RunThread();

  UringLoop& loop_;
  std::mutex mutex_;  // Guards `state_`. The other thread holds it while it uses the loop.
  std::condition_variable stopping_;
  State state_ = State::kIdle;
  std::thread thread_;
};

}  // namespace walbd
