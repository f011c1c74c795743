#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/uring_loop.h"

namespace walbd {

// A named thread that runs a UringLoop and owns objects created on it. Asynchronous signals are
// blocked in the thread. The destructor stops the loop, destroys the objects on the thread in the
// reverse order of their creation, and joins it.
class LoopThread {
 public:
  // The kernel keeps the first 15 bytes of `name`.
  static Result<std::unique_ptr<LoopThread>> Start(const std::string& name);
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread();

  UringLoop& GetLoop() const { return *loop_; }

  // Runs `function` on the thread, blocks until it returns, and returns its result. It must be
  // called from another thread.
  template <typename Function>
  std::invoke_result_t<Function> Call(Function function) {
    std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
    auto result = task.get_future();
    loop_->Post(std::move(task));
    return result.get();
  }

  // Keeps `object` until the thread ends. It must be called on the thread.
  template <typename T>
  T& Own(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

 private:
  LoopThread() = default;

  void RunThread(std::promise<Status> started);

  std::unique_ptr<UringLoop> loop_;
  std::vector<std::shared_ptr<void>> objects_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace walbd
