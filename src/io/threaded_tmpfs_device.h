#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "io/clock.h"
#include "io/file_device_base.h"
#include "io/uring_loop.h"

namespace walbd {

// An experiment: one thread makes the copies into tmpfs, as a disk's DMA engine would.
class ThreadedTmpfsDevice final : public FileDeviceBase {
 public:
  ThreadedTmpfsDevice(UringLoop& loop, DeviceFile file)
      : FileDeviceBase(loop, std::move(file)),
        loop_(loop),
        submit_timer_(loop, [this] { SubmitJobs(); }),
        thread_([this](std::stop_token stop) { RunThread(stop); }) {
    if (getenv("X_SLEEP")) loop.waiter_.SetCoalescingDelay(atoi(getenv("X_SLEEP")) * 1us);
  }

 private:
  using Type = FileOperation::Type;
  struct Job {
    FileOperation* operation = nullptr;
    off_t offset = 0;
    FileOperation::Vectors vectors;
    int64_t result = 0;
  };

  void Execute(FileOperation operation) override {
    static const uint64_t kMinDurableSize = atoi(getenv("X_THREAD")) * kKiB;
    const auto offset = static_cast<off_t>(operation.offset + operation.transferred_size);
    FileOperation::Vectors vectors = operation.GetVectors();
    const Type type = operation.type;
    if (type == Type::kWrite || (type == Type::kDurableWrite && operation.size >= kMinDurableSize)) {
      new_jobs_[type == Type::kWrite].push_back(
          {new FileOperation(std::move(operation)), offset, std::move(vectors)});
      submit_timer_.Defer();
      return;
    }
    int64_t result = 0;
    if (type == Type::kRead) result = ::preadv(GetDescriptor(), vectors.data(), vectors.size(), offset);
    if (type == Type::kDurableWrite) result = ::pwritev(GetDescriptor(), vectors.data(), vectors.size(), offset);
    if (type == Type::kSync) result = ::fdatasync(GetDescriptor());
    if (type == Type::kDiscard) result = ::fallocate(GetDescriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, operation.size);
    if (!ApplyResult(operation, result < 0 ? -errno : result)) Execute(std::move(operation));
  }

  void SubmitJobs() {
    {
      const std::scoped_lock lock(mutex_);
      for (int index : {0, 1}) {
        for (Job& job : new_jobs_[index]) queues_[index].push_back(std::move(job));
        new_jobs_[index].clear();
      }
      has_jobs_ = true;
    }
    jobs_added_.notify_one();
  }

  void FinishJobs() {
    std::vector<Job> jobs;
    {
      const std::scoped_lock lock(mutex_);
      jobs.swap(finished_jobs_);
      is_posted_ = false;
    }
    for (const Job& job : jobs) {
      const std::unique_ptr<FileOperation> operation(job.operation);
      if (!ApplyResult(*operation, job.result)) Execute(std::move(*operation));
    }
  }

  void RunThread(const std::stop_token& stop) {
    const Duration spin_limit = atoi(getenv("X_SPIN") ? getenv("X_SPIN") : "0") * 1us;
    int64_t debt = 0;  // Flusher bytes that go before the next journal write.
    std::unique_lock lock(mutex_);
    while (jobs_added_.wait(lock, stop, [this] { return has_jobs_.load(); })) {
      if (queues_[1].empty()) debt = std::min<int64_t>(debt, kMiB);
      const bool is_background = queues_[0].empty() || (debt > 0 && !queues_[1].empty());
      std::deque<Job>& queue = queues_[is_background];
      Job job = std::move(queue.front());
      queue.pop_front();
      int64_t size = 0;
      for (const iovec& vector : job.vectors) size += vector.iov_len;
      debt = std::max<int64_t>(debt + (is_background ? -size : 2 * size), 0);
      lock.unlock();
      job.result = job.vectors.size() == 1 ? ::pwrite(GetDescriptor(), job.vectors[0].iov_base, job.vectors[0].iov_len, job.offset) : ::pwritev(GetDescriptor(), job.vectors.data(), job.vectors.size(), job.offset);
      if (job.result < 0) job.result = -errno;
      lock.lock();
      finished_jobs_.push_back(std::move(job));
      has_jobs_ = !queues_[0].empty() || !queues_[1].empty();
      const bool should_post = (!is_background || queue.size() % 128 == 0 || queue.size() == 4) && !std::exchange(is_posted_, true);
      if (!should_post && has_jobs_) continue;
      lock.unlock();
      if (should_post) loop_.Post([this] { FinishJobs(); });
      for (const TimePoint end = ReadClock() + spin_limit; !has_jobs_ && ReadClock() < end;) {}
      lock.lock();
    }
  }

  UringLoop& loop_;
  std::vector<Job> new_jobs_[2];
  Timer submit_timer_;
  std::mutex mutex_;
  std::condition_variable_any jobs_added_;
  std::deque<Job> queues_[2];
  std::vector<Job> finished_jobs_;
  std::atomic<bool> has_jobs_ = false;
  bool is_posted_ = false;
  std::jthread thread_;
};

}  // namespace walbd
