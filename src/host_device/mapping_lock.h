#pragma once

#include <cstdint>
#include <optional>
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

// A host has one device for each volume name, whose export does not name the cluster. The holder of
// the MappingLock records that before it creates the device.
Status RecordMappedCluster(const std::string& volume_name, uint64_t volume_id, uint64_t cluster_id);
// Returns nullopt if there is no record of that volume, as for a device of release 0.4.
std::optional<uint64_t> FindMappedCluster(const std::string& volume_name, uint64_t volume_id);

}  // namespace walbd::host_device
