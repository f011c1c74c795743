#pragma once

#include <utility>
#include <vector>

#include "base/result.h"
#include "io/event_loop.h"
#include "io/lifetime.h"

namespace walbd {

// Runs a device's callbacks from the event loop, before the sends of the current iteration. A
// callback may destroy the queue, which drops the others.
class CompletionQueue {
 public:
  explicit CompletionQueue(EventLoop& loop) : timer_(loop, [this] { RunCallbacks(); }) {}

  void Push(Callback<Status> done, Status status) {
    completions_.emplace_back(std::move(done), std::move(status));
    timer_.Defer();
  }

 private:
  void RunCallbacks() {
    const Lifetime::Observer observer = lifetime_.Observe();
    auto completions = std::exchange(completions_, std::move(spare_completions_));
    for (auto& [done, status] : completions) {
      std::exchange(done, nullptr)(std::move(status));
      if (observer.expired()) return;
    }
    completions.clear();
    spare_completions_ = std::move(completions);
  }

  std::vector<std::pair<Callback<Status>, Status>> completions_;
  std::vector<std::pair<Callback<Status>, Status>> spare_completions_;  // Keeps its capacity.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace walbd
