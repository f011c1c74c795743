#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "base/result.h"
#include "base/task.h"

namespace walbd {

// Counts operations, so that a task can wait until at most some number are outstanding.
class OperationCounter {
 public:
  Callback<> Start() {
    ++state_->count;
    return [state = state_] {
      if (--state->count <= state->limit && state->wake) std::exchange(state->wake, nullptr)();
    };
  }
  size_t GetCount() const { return state_->count; }
  Task<> WaitUntilAtMost(size_t limit) {
    if (state_->count <= limit) co_return;
    Future<> reached;
    state_->limit = limit;
    state_->wake = reached.MakeCallback();
    co_await reached;
  }

 private:
  struct State {
    size_t count = 0;
    size_t limit = 0;
    Callback<> wake;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace walbd
