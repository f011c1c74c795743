#include "io/ring.h"

#include <cerrno>
#include <string_view>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "io/system_error.h"

namespace walbd {
namespace {

constexpr unsigned kSubmissionQueueSize = 256;
constexpr Duration kSubmitRetryDelay = 1ms;

// Sleeps if `result` of io_uring_enter means that the kernel lacks memory for a request.
void BackOffIfFailed(int result) {
  if (result >= 0 || result == -EINTR) return;
  WALBD_CHECK(result == -EAGAIN || result == -EBUSY || result == -ENOMEM);
  std::this_thread::sleep_for(kSubmitRetryDelay);
}

std::string_view GetSetupHint(int error_number) {
  switch (error_number) {
    case EPERM:
    case EACCES:
      return " (kernel.io_uring_disabled, a seccomp filter or a security module forbids it)";
    case ENOSYS:
      return " (the kernel lacks CONFIG_IO_URING, or a seccomp filter forbids it)";
    case EINVAL:
      return " (it needs Linux 5.19)";
    case ENOMEM:
      return " (it needs 32 KiB below the locked-memory limit, RLIMIT_MEMLOCK)";
    default:
      return "";
  }
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::Create() {
  // Completions are posted at the thread's next system call, without an inter-processor interrupt.
  constexpr unsigned kFlags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL;
  io_uring ring{};
  if (const int result = io_uring_queue_init(kSubmissionQueueSize, &ring, kFlags); result < 0) {
    return MakeSystemError(-result,
                           fmt::format("cannot create an io_uring{}", GetSetupHint(-result)));
  }
  return std::unique_ptr<Ring>(new Ring(ring));
}

void Ring::Enqueue(const io_uring_sqe& submission, Request& request) {
  if (io_uring_sq_space_left(&ring_) == 0) Submit();
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  *entry = submission;
  io_uring_sqe_set_data(entry, &request);
}

void Ring::Submit() {
  while (HasSubmissions()) BackOffIfFailed(io_uring_submit(&ring_));
}

void Ring::DispatchCompletions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    auto* request = static_cast<Request*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    request->OnCompletion(result);
  }
}

void Ring::WaitForCompletion() {
  BackOffIfFailed(io_uring_submit_and_wait(&ring_, 1));
  DispatchCompletions();
}

}  // namespace walbd
