#pragma once

#include <memory>
#include <utility>

#include "base/task.h"
#include "io/event_loop.h"

namespace walbd {

// A reference to an object that belongs to one loop. Any thread may copy it and post through it.
template <typename T>
class LoopHandle {
 public:
  // A member of the object, declared last. Its destruction cancels the functions that are posted.
  class Owner {
   public:
    Owner(EventLoop& loop, T& object) : handle_(loop, object) {}
    Owner(const Owner&) = delete;
    Owner& operator=(const Owner&) = delete;
    ~Owner() { *handle_.object_ = nullptr; }

    const LoopHandle& GetHandle() const { return handle_; }

   private:
    LoopHandle handle_;
  };

  EventLoop& GetLoop() const { return *loop_; }
  // Returns null once the object is destroyed. It may be called only on the object's loop.
  T* GetObject() const { return *object_; }

  // Calls `function(object)` on the object's loop, in the order of the calls, unless the object has
  // been destroyed by then.
  void Post(auto function) const {
    loop_->Post([object = object_, function = std::move(function)]() mutable {
      if (*object != nullptr) function(**object);
    });
  }

  // Calls `function(object)` on the object's loop, and returns its result to `caller`, which is the
  // calling thread's loop. If that result is a Task, it runs in `object.GetTasks()`, and the future
  // gets its value, or never becomes ready if it is cancelled. Destroying the future cancels
  // nothing.
  template <typename Function>
  auto Call(EventLoop& caller, Function function) const {
    using Value = decltype(ToTask(function, std::declval<T&>()).await_resume());
    Future<typename TaskResult<Value>::value_type> future;
    Post([&caller, function = std::move(function),
          done = future.MakeCallback()](T& object) mutable {
      object.GetTasks().Spawn(RunCall<Value>(object, std::move(function), caller, std::move(done)));
    });
    return future;
  }

 private:
  template <typename Value>
  static Task<Value> ReturnValue(Value value) {
    co_return value;
  }
  static auto ToTask(auto& function, T& object) {
    if constexpr (requires { function(object).await_resume(); }) {
      return function(object);
    } else {
      return ReturnValue(function(object));
    }
  }

  template <typename Value, typename Function, typename Done>
  static Task<> RunCall(T& object, Function function, EventLoop& caller, Done done) {
    TaskResult<Value> result;
    co_await StoreResult(ToTask(function, object), result);
    caller.Post(
        [done = std::move(done), value = std::move(*result)]() mutable { done(std::move(value)); });
  }

  LoopHandle(EventLoop& loop, T& object) : loop_(&loop), object_(std::make_shared<T*>(&object)) {}

  EventLoop* loop_;
  std::shared_ptr<T*> object_;
};

}  // namespace walbd
