#pragma once

#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd::host_device {

// The right to change a volume's device on this host. It passes to a forked process, and ends with
// the last process that has it.
class MappingLock {
 public:
  // Does not acquire it.
  static Result<MappingLock> Open(const std::string& volume_name);

  bool TryAcquire() const;
  // Asks the holder to stop, and waits up to 10 s for the lock.
  Status AcquireFromHolder() const;
  bool IsStopRequested() const;

  const FileDescriptor& GetFile() const { return file_; }

 private:
  explicit MappingLock(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;  // It is not empty while a stop is requested.
};

}  // namespace walbd::host_device
