#include "io/send_worker.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "io/clock.h"
#include "io/thread.h"

namespace walbd {
namespace {

// A saturated loop has its next large queue sooner, and a wakeup would delay the job for as long.
constexpr Duration kPoolPollingTime = 100us;

}  // namespace

void SendJob::TryExecute() {
  if (State queued = State::kQueued; !state_.compare_exchange_strong(queued, State::kClaimed))
    return;
  sent_size_ = std::max<ssize_t>(send_(), 0);
  state_.store(State::kDone, std::memory_order_release);
}

size_t SendJob::Finish() {
  TryExecute();
  while (!IsDone()) std::this_thread::yield();
  return sent_size_;
}

Result<std::unique_ptr<SendWorker>> SendWorker::Start(Duration polling_time) {
  std::unique_ptr<SendWorker> worker(new SendWorker(polling_time));
  Result<std::thread> thread = StartThread("send", [&self = *worker] { self.RunThread(); });
  if (!thread) return std::unexpected(std::move(thread.error()));
  worker->thread_ = std::move(*thread);
  return worker;
}

SendWorker::~SendWorker() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void SendWorker::Submit() {
  if (enqueued_jobs_.empty()) return;
  {
    const std::scoped_lock lock(mutex_);
    // A socket has one unfinished job, so this bounds the queue of a thread that gets no core.
    std::erase_if(submitted_jobs_, [](const auto& job) { return job->IsDone(); });
    std::ranges::move(enqueued_jobs_, std::back_inserter(submitted_jobs_));
  }
  has_submitted_jobs_ = true;
  enqueued_jobs_.clear();
  changed_.notify_one();
}

void SendWorker::RunThread() {
  for (Jobs jobs;; jobs.clear()) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return is_stopping_ || !submitted_jobs_.empty(); });
      if (is_stopping_) return;
      jobs.swap(submitted_jobs_);
      has_submitted_jobs_ = false;
    }
    for (const auto& job : jobs) job->TryExecute();
    const TimePoint polling_end_time = ReadClock() + polling_time_;
    while (!has_submitted_jobs_ && ReadClock() < polling_end_time) std::this_thread::yield();
  }
}

Result<std::unique_ptr<SendWorkerPool>> SendWorkerPool::Start() {
  std::unique_ptr<SendWorkerPool> pool(new SendWorkerPool);
  while (pool->workers_.size() < kWorkerCount) {
    Result<std::unique_ptr<SendWorker>> worker = SendWorker::Start(kPoolPollingTime);
    if (!worker) return std::unexpected(std::move(worker.error()));
    pool->workers_.push_back({.thread = std::move(*worker)});
  }
  return pool;
}

size_t SendWorkerPool::FindIdleWorker() const {
  const auto is_idle = [](const Worker& worker) {
    return !worker.last_job || worker.last_job->IsDone();
  };
  return std::ranges::find_if(workers_, is_idle) - workers_.begin();
}

void SendWorkerPool::Submit(std::shared_ptr<SendJob> job) {
  Worker& worker = workers_.at(FindIdleWorker());
  worker.last_job = job;
  worker.thread->Enqueue(std::move(job));
  worker.thread->Submit();
}

}  // namespace walbd
