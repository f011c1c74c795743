#include "io/tmpfs_device.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <utility>

#include "base/units.h"

namespace walbd {
namespace {

using Type = FileOperation::Type;

// Ends a chain of completions that start further operations, so that sockets get their turn.
constexpr uint64_t kForegroundBytesPerIteration = 2 * kMiB;
// About 30 us of 4 KiB writes. The budget grows to twice an iteration's durable writes, so that a
// flusher can always keep up with its journal.
constexpr uint64_t kMinBackgroundBytesPerIteration = 64 * kKiB;

}  // namespace

TmpfsDevice::TmpfsDevice(EventLoop& loop, DeviceFile file)
    : FileDeviceBase(loop, std::move(file)),
      loop_(loop),
      foreground_timer_(loop, [this] { RunForegroundOperations(); }),
      background_timer_(loop, [this] { RunBackgroundOperations(); }) {
  if (IsShared()) mapped_writer_.emplace(GetDescriptor());
}

void TmpfsDevice::Execute(FileOperation operation) {
  // A sync has nothing to wait for on tmpfs.
  if (operation.type != Type::kWrite && operation.type != Type::kDiscard) {
    foreground_queue_.push_back(std::move(operation));
    if (!foreground_timer_.IsPending()) foreground_timer_.Defer();
    return;
  }
  background_queue_.push_back(std::move(operation));
  if (background_timer_.IsPending()) return;
  // Writes that the completions of a portion start belong to that portion.
  const bool has_budget = iteration_time_ == loop_.GetTime() && iteration_background_bytes_ > 0 &&
                          iteration_background_bytes_ < GetBackgroundBudget();
  has_budget ? background_timer_.Defer() : background_timer_.Start(Duration::zero());
}

void TmpfsDevice::UpdateIteration() {
  if (std::exchange(iteration_time_, loop_.GetTime()) == loop_.GetTime()) return;
  iteration_foreground_bytes_ = 0;
  iteration_background_bytes_ = 0;
  recent_durable_bytes_ /= 2;
}

uint64_t TmpfsDevice::GetBackgroundBudget() const {
  return kMinBackgroundBytesPerIteration + recent_durable_bytes_;
}

void TmpfsDevice::RunForegroundOperations() {
  UpdateIteration();
  if (iteration_foreground_bytes_ < kForegroundBytesPerIteration) {
    iteration_foreground_bytes_ += RunOperations(
        foreground_queue_, kForegroundBytesPerIteration - iteration_foreground_bytes_);
  }
  if (!foreground_queue_.empty()) foreground_timer_.Start(Duration::zero());
}

void TmpfsDevice::RunBackgroundOperations() {
  UpdateIteration();
  if (iteration_background_bytes_ < GetBackgroundBudget()) {
    iteration_background_bytes_ +=
        RunOperations(background_queue_, GetBackgroundBudget() - iteration_background_bytes_);
  }
  if (!background_queue_.empty()) background_timer_.Start(Duration::zero());
}

uint64_t TmpfsDevice::RunOperations(std::deque<FileOperation>& queue, uint64_t budget_bytes) {
  uint64_t total_bytes = 0;
  size_t written_count = 0;  // Of the operations at the front of the queue.
  while (!queue.empty() && (total_bytes < budget_bytes || written_count > 0)) {
    if (written_count == 0) written_count = WriteThroughMapping(queue, budget_bytes - total_bytes);
    FileOperation& operation = queue.front();
    auto result = static_cast<int64_t>(operation.size);
    if (written_count > 0) {
      --written_count;
    } else {
      result = MakeSystemCall(operation);
    }
    if (!ApplyResult(operation, result < 0 ? -errno : result)) continue;
    total_bytes += operation.size;
    if (operation.type == Type::kDurableWrite) recent_durable_bytes_ += operation.size;
    queue.pop_front();
  }
  return total_bytes;
}

size_t TmpfsDevice::WriteThroughMapping(const std::deque<FileOperation>& queue,
                                        uint64_t budget_bytes) {
  if (!mapped_writer_) return 0;
  uint64_t queued_bytes = 0;
  for (const FileOperation& operation : queue) {
    const bool is_write = operation.type == Type::kWrite || operation.type == Type::kDurableWrite;
    // With more buffers, GetVectors would describe only a part of the operation.
    if (queued_bytes >= budget_bytes || !is_write || operation.transferred_size != 0 ||
        operation.buffers.size() > IOV_MAX ||
        !mapped_writer_->TryQueueWrite(operation.offset, operation.size, operation.GetVectors())) {
      break;
    }
    queued_bytes += operation.size;
  }
  size_t written_count = 0;
  for (uint64_t size = mapped_writer_->WriteQueued();
       size > 0 && size >= queue[written_count].size;)
    size -= queue[written_count++].size;
  return written_count;
}

int64_t TmpfsDevice::MakeSystemCall(const FileOperation& operation) const {
  const auto offset = static_cast<off_t>(operation.offset + operation.transferred_size);
  if (operation.type == Type::kSync) return ::fdatasync(GetDescriptor());
  if (operation.type == Type::kDiscard) {
    return ::fallocate(GetDescriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                       static_cast<off_t>(operation.size));
  }
  const FileOperation::Vectors vectors = operation.GetVectors();
  const auto vector_count = static_cast<int>(vectors.size());
  // The scalar calls are cheaper, and RWF_DSYNC has no effect on tmpfs.
  if (vector_count == 1) {
    const auto [bytes, size] = vectors.front();
    return operation.type == Type::kRead ? ::pread(GetDescriptor(), bytes, size, offset)
                                         : ::pwrite(GetDescriptor(), bytes, size, offset);
  }
  if (operation.type == Type::kRead) {
    return ::preadv(GetDescriptor(), vectors.data(), vector_count, offset);
  }
  return ::pwritev2(GetDescriptor(), vectors.data(), vector_count, offset,
                    operation.type == Type::kDurableWrite ? RWF_DSYNC : 0);
}

}  // namespace walbd
