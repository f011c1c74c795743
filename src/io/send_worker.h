#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace walbd {

// One non-blocking send, which the first thread to claim it executes. Whatever the function `send`
// uses must stay valid until Finish has returned.
class SendJob {
 public:
  // `send` returns the bytes sent, or a negative value.
  explicit SendJob(std::move_only_function<ssize_t()> send) : send_(std::move(send)) {}

  // Thread-safe. It does nothing if another call has claimed the job.
  void TryExecute();
  bool IsClaimed() const { return state_.load(std::memory_order_relaxed) != State::kQueued; }
  bool IsDone() const { return state_.load(std::memory_order_acquire) == State::kDone; }
  // Executes the job or waits for its system call. Returns the bytes sent, or 0 after an error.
  size_t Finish();

 private:
  enum class State : uint8_t { kQueued, kClaimed, kDone };

  std::move_only_function<ssize_t()> send_;
  size_t sent_size_ = 0;
  std::atomic<State> state_ = State::kQueued;
};

// A thread that executes the send jobs of one loop (journal/unsplit-store.md).
class SendWorker {
 public:
  // The thread polls for `polling_time` after a job, and then sleeps.
  static Result<std::unique_ptr<SendWorker>> Start(Duration polling_time = {});
  SendWorker(const SendWorker&) = delete;
  SendWorker& operator=(const SendWorker&) = delete;
  ~SendWorker();

  void Enqueue(std::shared_ptr<SendJob> job) { enqueued_jobs_.push_back(std::move(job)); }
  // Passes the enqueued jobs to the thread.
  void Submit();

 private:
  using Jobs = std::vector<std::shared_ptr<SendJob>>;

  explicit SendWorker(Duration polling_time) : polling_time_(polling_time) {}
  void RunThread();

  const Duration polling_time_;
  std::atomic<bool> has_submitted_jobs_ = false;
  Jobs enqueued_jobs_;
  std::thread thread_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  Jobs submitted_jobs_;
  bool is_stopping_ = false;
};

// Threads that encrypt and send the large queues of one loop, one job each at a time. The three
// copies of one volume's writes then leave in parallel (journal/parallel-sends.md).
class SendWorkerPool {
 public:
  static constexpr size_t kWorkerCount = 3;

  static Result<std::unique_ptr<SendWorkerPool>> Start();

  bool HasIdleWorker() const { return FindIdleWorker() < workers_.size(); }
  // Requires HasIdleWorker.
  void Submit(std::shared_ptr<SendJob> job);

 private:
  struct Worker {
    std::unique_ptr<SendWorker> thread;
    std::shared_ptr<SendJob> last_job;
  };

  SendWorkerPool() = default;
  // Returns an index into `workers_`, or its size.
  size_t FindIdleWorker() const;

  std::vector<Worker> workers_;
};

}  // namespace walbd
