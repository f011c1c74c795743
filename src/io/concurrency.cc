#include "io/concurrency.h"

#include <algorithm>

namespace walbd {
namespace {

Task<> RunWorker(size_t& next_index, size_t task_count, const IndexedTask& start_task,
                 Condition& worker_finished) {
  while (next_index < task_count) co_await start_task(next_index++);
  worker_finished.NotifyAll();
}

}  // namespace

Task<> RunConcurrently(EventLoop& loop, size_t task_count, size_t max_concurrency,
                       const IndexedTask& start_task) {
  size_t next_index = 0;
  Condition worker_finished(loop);
  TaskGroup workers;
  for (size_t worker = 0; worker < std::min(task_count, max_concurrency); ++worker) {
    workers.Spawn(RunWorker(next_index, task_count, start_task, worker_finished));
  }
  while (workers.GetTaskCount() > 0) co_await worker_finished.Wait();
}

}  // namespace walbd
