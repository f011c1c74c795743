#include "io/ring_device.h"

#include <fcntl.h>

#include <cerrno>
#include <utility>

#include "io/huge_pages.h"

namespace walbd {
namespace {

constexpr Duration kRetryDelay = 10ms;

}  // namespace

RingDevice::RingDevice(EventLoop& loop, Ring& ring, DeviceFile file)
    : FileDeviceBase(loop, std::move(file)), ring_(ring), retry_timer_(loop, [this, &loop] {
        loop.CountEvent("io.device_retry");
        for (Request* request : std::exchange(delayed_requests_, {})) Submit(*request);
      }) {}

RingDevice::~RingDevice() {
  waiting_operations_.clear();
  while (free_requests_.size() + delayed_requests_.size() < requests_.size()) {
    ring_.WaitForCompletion();
  }
}

void RingDevice::Execute(FileOperation operation) {
  if (free_requests_.empty()) {
    if (requests_.size() == kMaxRequestCount) {
      waiting_operations_.push_back(std::move(operation));
      return;
    }
    free_requests_.push_back(requests_.emplace_back(std::make_unique<Request>(*this)).get());
  }
  Request& request = *free_requests_.back();
  free_requests_.pop_back();
  request.operation = std::move(operation);
  Submit(request);
}

void RingDevice::Submit(Request& request) {
  using Type = FileOperation::Type;
  const FileOperation& operation = request.operation;
  request.vectors = operation.GetVectors();
  const iovec* vectors = request.vectors.data();
  const auto vector_count = static_cast<unsigned>(request.vectors.size());
  const uint64_t offset = operation.offset + operation.transferred_size;
  io_uring_sqe submission{};
  switch (operation.type) {
    case Type::kRead:
      io_uring_prep_readv(&submission, GetDescriptor(), vectors, vector_count, offset);
      // A worker thread then faults in and clears the destination, beside the loop's thread.
      if (operation.size >= kHugePageSize) submission.flags |= IOSQE_ASYNC;
      break;
    case Type::kWrite:
    case Type::kDurableWrite:
      io_uring_prep_writev2(&submission, GetDescriptor(), vectors, vector_count, offset,
                            operation.type == Type::kDurableWrite ? RWF_DSYNC : 0);
      if (operation.type == Type::kWrite && ring_.IsOffloading()) submission.flags |= IOSQE_ASYNC;
      break;
    case Type::kSync:
      io_uring_prep_fsync(&submission, GetDescriptor(), IORING_FSYNC_DATASYNC);
      break;
    case Type::kDiscard:
    case Type::kPreallocate:
      io_uring_prep_fallocate(
          &submission, GetDescriptor(),
          FALLOC_FL_KEEP_SIZE | (operation.type == Type::kDiscard ? FALLOC_FL_PUNCH_HOLE : 0),
          static_cast<off_t>(offset), static_cast<off_t>(operation.size));
      break;
  }
  ring_.Enqueue(submission, request);
}

void RingDevice::OnCompletion(Request& request, int result) {
  // io_uring cancels an operation, before it starts, if a limit on threads denies it a worker.
  if (result == -ECANCELED || result == -EAGAIN) {
    delayed_requests_.push_back(&request);
    retry_timer_.StartOrKeepEarlier(kRetryDelay);
  } else if (!ApplyResult(request.operation, result)) {
    Submit(request);
  } else if (waiting_operations_.empty()) {
    free_requests_.push_back(&request);
  } else {
    request.operation = std::move(waiting_operations_.front());
    waiting_operations_.pop_front();
    Submit(request);
  }
}

}  // namespace walbd
