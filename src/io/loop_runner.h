#pragma once

#include <memory>
#include <string>
#include <thread>

#include "base/result.h"
#include "io/uring_loop.h"

namespace walbd {

// Runs a loop on a named thread until it is destroyed. Unlike with a LoopThread, the caller creates
// and destroys the loop and its objects, while no thread runs it.
class LoopRunner {
 public:
  // The kernel keeps the first 15 bytes of `name`. `loop` outlives the runner.
  static Result<std::unique_ptr<LoopRunner>> Start(const std::string& name, UringLoop& loop);
  LoopRunner(const LoopRunner&) = delete;
  LoopRunner& operator=(const LoopRunner&) = delete;
  ~LoopRunner();

 private:
  LoopRunner(UringLoop& loop, std::thread thread) : loop_(loop), thread_(std::move(thread)) {}

  UringLoop& loop_;
  std::thread thread_;
};

}  // namespace walbd
