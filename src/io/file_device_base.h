#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "io/completion_queue.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace walbd {

struct DeviceFile {
  FileDescriptor descriptor;
  std::string path;
  uint64_t size = 0;
  bool is_on_tmpfs = false;
  uint64_t physical_sector_size = kBlockSize;
  bool is_shared = false;  // Other threads write to the file too.
};

struct FileOperation {
  enum class Type : uint8_t { kRead, kWrite, kDurableWrite, kSync, kDiscard, kPreallocate };
  using Vectors = absl::InlinedVector<iovec, 4>;

  // Describes the next system call's part of the untransferred bytes.
  Vectors GetVectors() const;

  Type type = Type::kSync;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t transferred_size = 0;
  BufferList buffers;
  Callback<Status> done;
};

// Validates the operations on a file and interprets their results. A subclass executes them.
class FileDeviceBase : public Device {
 public:
  FileDeviceBase(EventLoop& loop, DeviceFile file) : file_(std::move(file)), completions_(loop) {}

  uint64_t GetSize() const final { return file_.size; }
  uint64_t GetPhysicalSectorSize() const final { return file_.physical_sector_size; }
  void Read(uint64_t offset, Buffer destination, Callback<Status> done) final;
  void Write(uint64_t offset, BufferList data, Durability durability, Callback<Status> done) final;
  void Sync(Callback<Status> done) final;
  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) final;
  void Preallocate(uint64_t offset, uint64_t size) final;
  std::optional<uint64_t> FindAllocatedOffset(uint64_t offset) final;
  Status ErasePartialBlock() final;
  DeviceFactory Share() const final;

  // `operation` has been validated.
  virtual void Execute(FileOperation operation) = 0;

 protected:
  bool IsShared() const { return file_.is_shared; }
  int GetDescriptor() const { return file_.descriptor.Get(); }
  // Applies a system call's `result`, which is a negated errno on failure. Returns false if the
  // operation must be continued. Otherwise it releases the buffers and schedules the callback.
  bool ApplyResult(FileOperation& operation, int64_t result);

 private:
  void ValidateAndExecute(FileOperation operation);
  Status MakeFailure(const FileOperation& operation, int error_number) const;

  DeviceFile file_;
  CompletionQueue completions_;
};

}  // namespace walbd
