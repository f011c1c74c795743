#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace walbd {

// One non-blocking send, which the first thread to claim it executes. The descriptor and the bytes
// must stay valid until Finish has returned.
class SendJob {
 public:
  SendJob(int descriptor, ByteSpan bytes) : descriptor_(descriptor), bytes_(bytes) {}

  // Thread-safe. It does nothing if another call has claimed the job.
  void TryExecute();
  bool IsDone() const { return state_.load(std::memory_order_acquire) == State::kDone; }
  // Executes the job or waits for its system call. Returns the bytes sent, or 0 after an error.
  size_t Finish();

 private:
  enum class State : uint8_t { kQueued, kClaimed, kDone };

  const int descriptor_;
  const ByteSpan bytes_;
  size_t sent_size_ = 0;
  std::atomic<State> state_ = State::kQueued;
};

// A thread that executes the send jobs of one loop (journal/unsplit-store.md). It never polls.
class SendWorker {
 public:
  static Result<std::unique_ptr<SendWorker>> Start();
  SendWorker(const SendWorker&) = delete;
  SendWorker& operator=(const SendWorker&) = delete;
  ~SendWorker();

  void Enqueue(std::shared_ptr<SendJob> job) { enqueued_jobs_.push_back(std::move(job)); }
  // Passes the enqueued jobs to the thread.
  void Submit();

 private:
  using Jobs = std::vector<std::shared_ptr<SendJob>>;

  SendWorker() = default;
  void RunThread();

  Jobs enqueued_jobs_;
  std::thread thread_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  Jobs submitted_jobs_;
  bool is_stopping_ = false;
};

}  // namespace walbd
