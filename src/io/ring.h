#pragma once

#include <liburing.h>

#include <cstddef>
#include <memory>

#include "base/result.h"

namespace walbd {

// The io_uring of one loop, shared by its devices. It locks about 32 KiB.
class Ring {
 public:
  // It outlives the kernel's use of its submission.
  class Request {
   public:
    virtual ~Request() = default;
    // Receives the system call's result, or a negated errno. It may call Enqueue, and must
    // not run callbacks of the device's user.
    virtual void OnCompletion(int result) = 0;
  };

  static Result<std::unique_ptr<Ring>> Create();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { io_uring_queue_exit(&ring_); }

  // Readable while there are completions.
  int GetDescriptor() const { return ring_.ring_fd; }

  // Whether the kernel's workers should submit the operations for which no client waits.
  bool IsOffloading() const { return is_offloading_; }
  void SetOffloading(bool is_offloading) { is_offloading_ = is_offloading; }

  // Queues `submission`, whose completion goes to `request`.
  void Enqueue(const io_uring_sqe& submission, Request& request);
  void Submit();
  bool HasSubmissions() const { return io_uring_sq_ready(&ring_) != 0; }
  bool HasCompletions() const { return io_uring_cq_ready(&ring_) != 0; }
  void DispatchCompletions();
  // Blocks until at least one request has completed, and dispatches it.
  void WaitForCompletion();

 private:
  explicit Ring(const io_uring& ring) : ring_(ring) {}

  io_uring ring_;
  bool is_offloading_ = false;
};

}  // namespace walbd
