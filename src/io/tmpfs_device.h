#pragma once

#include <deque>
#include <optional>

#include "io/file_device_base.h"
#include "io/mapped_file_writer.h"

namespace walbd {

// A file on tmpfs, whose operations are system calls on the loop's thread. They never wait for
// hardware, and io_uring would hand each one to a worker thread (journal/device-io.md).
//
// Reads and durable writes, which clients wait for, run in the iteration that starts them. Other
// operations run in bounded portions, each after a later iteration's replies have left.
class TmpfsDevice final : public FileDeviceBase {
 public:
  TmpfsDevice(EventLoop& loop, DeviceFile file);

  void Execute(FileOperation operation) override;

 private:
  void UpdateIteration();
  uint64_t GetBackgroundBudget() const;
  void RunForegroundOperations();
  void RunBackgroundOperations();
  // Runs operations from `queue` until their sizes reach `budget_bytes`, and returns their total.
  uint64_t RunOperations(std::deque<FileOperation>& queue, uint64_t budget_bytes);
  // Executes the writes at the front of `queue` with `mapped_writer_`, up to `budget_bytes`.
  // Returns how many of them are complete.
  size_t WriteThroughMapping(const std::deque<FileOperation>& queue, uint64_t budget_bytes);
  int64_t MakeSystemCall(const FileOperation& operation) const;

  EventLoop& loop_;
  std::optional<MappedFileWriter> mapped_writer_;  // Only for a file that threads share.
  std::deque<FileOperation> foreground_queue_;
  std::deque<FileOperation> background_queue_;
  TimePoint iteration_time_;
  uint64_t iteration_foreground_bytes_ = 0;  // Transferred in the iteration at iteration_time_.
  uint64_t iteration_background_bytes_ = 0;
  uint64_t recent_durable_bytes_ = 0;  // Halved in each iteration.
  Timer foreground_timer_;
  Timer background_timer_;
};

}  // namespace walbd
