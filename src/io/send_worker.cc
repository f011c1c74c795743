#include "io/send_worker.h"

#include <sys/socket.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "io/thread.h"

namespace walbd {

void SendJob::TryExecute() {
  if (State queued = State::kQueued; !state_.compare_exchange_strong(queued, State::kClaimed))
    return;
  sent_size_ = std::max<ssize_t>(
      ::send(descriptor_, bytes_.data(), bytes_.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0);
  state_.store(State::kDone, std::memory_order_release);
}

size_t SendJob::Finish() {
  TryExecute();
  while (!IsDone()) std::this_thread::yield();
  return sent_size_;
}

Result<std::unique_ptr<SendWorker>> SendWorker::Start() {
  std::unique_ptr<SendWorker> worker(new SendWorker);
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
    }
    for (const auto& job : jobs) job->TryExecute();
  }
}

}  // namespace walbd
