#pragma once

// Coroutines for work off the per-request path: recovery, checkpoints, resync, control plane.
//
// Cancellation is destruction: destroying a Task or its TaskGroup destroys the suspended frames,
// and a callback that completes later does nothing. A task must not cause its own destruction
// while it runs; it schedules a Timer for that instead.
//
// g++ 12 destroys aggregate and lambda temporaries inside a co_await expression twice. Bind them to
// named variables first.

#include <coroutine>
#include <exception>
#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <variant>

#include "base/check.h"
#include "base/result.h"

namespace walbd {
namespace task_internal {

template <typename T>
struct ResultSlot {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeResult() {
    WALBD_CHECK(value.has_value());
    return std::move(*value);
  }
  std::optional<T> value;
};

template <>
struct ResultSlot<void> {
  void return_void() {}
  void TakeResult() {}
};

}  // namespace task_internal

// A coroutine that starts when it is awaited or spawned.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  // A task that finishes without suspending returns here, so a loop over such tasks uses constant
  // stack space without relying on tail calls.
  bool await_suspend(std::coroutine_handle<> awaiter) {
    handle_.resume();
    if (handle_.done()) return false;
    handle_.promise().continuation = awaiter;
    return true;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Adapts a callback to co_await. The awaiting coroutine resumes inside the callback.
//   Future<Status> synced;
//   device.Sync(synced.MakeCallback());
//   Status status = co_await synced;
template <typename T = std::monostate>
class Future {
 public:
  Future() = default;
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) = delete;
  ~Future() {
    if (state_) state_->awaiter = nullptr;
  }

  // The first call of any returned callback sets the value. Later calls do nothing.
  auto MakeCallback() {
    return [shared_state = state_]<typename... Args>(Args&&... args) {
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): resuming may destroy it.
      const std::shared_ptr<State> state = shared_state;
      if (state->value) return;
      state->value.emplace(std::forward<Args>(args)...);
      if (state->awaiter) std::exchange(state->awaiter, nullptr).resume();
    };
  }

  bool IsReady() const { return state_->value.has_value(); }

  auto operator co_await() { return Awaiter{state_.get()}; }

 private:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> awaiter;
  };

  struct Awaiter {
    bool await_ready() const noexcept { return state->value.has_value(); }
    void await_suspend(std::coroutine_handle<> awaiter) noexcept { state->awaiter = awaiter; }
    T await_resume() {
      WALBD_CHECK(state->value.has_value());
      return std::move(*state->value);
    }
    State* state;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Owns running tasks. Declare it after the members that its tasks use, so it is destroyed first.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { CancelAll(); }

  // Runs `task` until its first suspension and keeps it until it finishes.
  void Spawn(Task<> task) { RunRoot(std::move(task)); }

  void CancelAll() {
    while (!roots_.empty()) roots_.back().destroy();
  }

  size_t GetTaskCount() const { return roots_.size(); }

 private:
  struct Root {
    struct promise_type {
      promise_type(TaskGroup& owner, Task<>& /*task*/)
          : group(owner),
            position(owner.roots_.insert(
                owner.roots_.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
      promise_type(const promise_type&) = delete;
      promise_type& operator=(const promise_type&) = delete;
      ~promise_type() { group.roots_.erase(position); }

      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() noexcept { std::terminate(); }

      TaskGroup& group;
      std::list<std::coroutine_handle<>>::iterator position;
    };
  };

  Root RunRoot(Task<> task) { co_await std::move(task); }

  std::list<std::coroutine_handle<>> roots_;
};

template <typename T>
using TaskResult = std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>>;

// Sets `result` when `task` finishes, for code that is not a coroutine.
template <typename T>
Task<> StoreResult(Task<T> task, TaskResult<T>& result) {
  if constexpr (std::is_void_v<T>) {
    co_await std::move(task);
    result.emplace();
  } else {
    result.emplace(co_await std::move(task));
  }
}

}  // namespace walbd
