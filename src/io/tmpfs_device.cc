#include "io/tmpfs_device.h"

#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
#include <emmintrin.h>
#include <unordered_map>

#include <cerrno>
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

TmpfsDevice::TmpfsDevice(EventLoop& loop, Ring& ring, DeviceFile file)
    : RingDevice(loop, ring, std::move(file)),
      loop_(loop),
      foreground_timer_(loop, [this] { RunForegroundOperations(); }),
      background_timer_(loop, [this] { RunBackgroundOperations(); }) {}

void TmpfsDevice::Execute(FileOperation operation) {
  static const uint64_t bg = getenv("X_BG") ? atoi(getenv("X_BG")) * kKiB : UINT64_MAX;
  static const uint64_t fg = getenv("X_FG") ? atoi(getenv("X_FG")) * kKiB : UINT64_MAX;
  if ((operation.type == Type::kWrite && operation.size >= bg) ||
      (operation.type == Type::kDurableWrite && operation.size >= fg))
    return RingDevice::Execute(std::move(operation));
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
  while (!queue.empty() && total_bytes < budget_bytes) {
    FileOperation& operation = queue.front();
    const int64_t result = MakeSystemCall(operation);
    if (!ApplyResult(operation, result < 0 ? -errno : result)) continue;
    total_bytes += operation.size;
    if (operation.type == Type::kDurableWrite) recent_durable_bytes_ += operation.size;
    queue.pop_front();
  }
  return total_bytes;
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
  static const bool use_map = getenv("X_MAP"), use_huge = getenv("X_HUGE");
  if ((use_map || use_huge) && operation.type != Type::kRead) {
    thread_local uint8_t* map = [&] {
      auto* base = ::mmap(nullptr, GetSize() + 2 * kMiB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      return (uint8_t*)::mmap((void*)RoundUp((uint64_t)base, 2 * kMiB), GetSize(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, GetDescriptor(), 0); }();
    if (use_huge) {
      thread_local std::unordered_map<uint64_t, uint64_t> written;
      uint64_t& count = written[offset / (2 * kMiB)];
      if (count < 2 * kMiB && (count += operation.size) >= 2 * kMiB) {
        uint8_t* start = map + offset / (2 * kMiB) * (2 * kMiB);
        auto t = std::chrono::steady_clock::now();
        int r = ::madvise(start, 2 * kMiB, 25);
        if (getenv("X_LOG")) { thread_local FILE* f = fopen("/tmp/lead/collapse.log", "a"); fprintf(f, "%d %ld\n", r ? errno : 0, (std::chrono::steady_clock::now() - t) / 1us); fflush(f); }
        ::madvise(start, 2 * kMiB, MADV_DONTNEED);
      }
    }
    if (use_map) {
      auto* out = (__m128i*)(map + offset);
      for (const iovec& v : vectors)
        for (size_t i = 0; i < v.iov_len / 16; ++i) _mm_stream_si128(out++, ((__m128i*)v.iov_base)[i]);
      _mm_sfence();
      return (uint8_t*)out - (map + offset);
    }
  }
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
