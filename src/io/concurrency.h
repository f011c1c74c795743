#pragma once

#include <cstddef>
#include <functional>

#include "base/task.h"
#include "io/event_loop.h"

namespace walbd {

using IndexedTask = std::function<Task<>(size_t index)>;

// Runs `start_task` for each index below `task_count`, in order and at most `max_concurrency` at a
// time. `start_task` outlives the returned task.
Task<> RunConcurrently(EventLoop& loop, size_t task_count, size_t max_concurrency,
                       const IndexedTask& start_task);

// Awaits `task` and stores its result.
template <typename T>
Task<> AssignResult(Task<T> task, T& result) {
  result = co_await std::move(task);
}

}  // namespace walbd
