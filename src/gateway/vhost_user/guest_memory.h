#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "gateway/vhost_user/protocol.h"
#include "gateway/vhost_user/shared_mapping.h"

namespace walbd::vhost_user {

// The memory that one front end shares, and the log of the pages that the back end has written.
// The guest may change any byte at any time, so a caller validates and uses only its own copy.
class GuestMemory {
 public:
  // Replaces all regions, which invalidates the results of FindUserRange. After a failure the old
  // regions remain.
  Status SetRegions(std::span<const RegionDescription> descriptions,
                    std::span<const FileDescriptor> files);
  // Maps another of the front end's files. Its faults count as this object's.
  Result<std::unique_ptr<SharedMapping>> MapFile(const FileDescriptor& file, uint64_t offset,
                                                 uint64_t size) {
    return SharedMapping::Create(file, offset, size, has_faulted_);
  }

  // Returns null unless one region contains the range of the front end's addresses.
  uint8_t* FindUserRange(uint64_t user_address, uint64_t size) const;

  // These take guest physical addresses, and return false if a byte is in no region.
  bool ContainsRange(uint64_t address, uint64_t size) const;
  [[nodiscard]] bool Read(uint64_t address, std::span<uint8_t> bytes) const;
  [[nodiscard]] bool Write(uint64_t address, ByteSpan bytes);

  // Between these calls, a page of any region may be missing, and an access to it is a fault.
  Status BeginPostCopy();
  void EndPostCopy() { userfaultfd_ = {}; }
  bool IsInPostCopy() const { return userfaultfd_.IsValid(); }
  // These return false if a page of the range is missing. A page that has arrived stays.
  bool HasPages(uint64_t address, uint64_t size) const;
  bool HasUserPages(void* bytes, size_t size) const;  // For a result of FindUserRange.

  Status SetLog(const FileDescriptor& file, LogDescription description);
  // Disabling discards the log.
  void SetLoggingEnabled(bool is_enabled);
  bool IsLoggingEnabled() const { return is_logging_enabled_; }
  bool HasLog() const { return log_ != nullptr; }
  bool IsLogMissing() const { return is_logging_enabled_ && !log_; }
  // Records that the range has been written.
  void MarkDirty(uint64_t address, uint64_t size) {
    if (is_logging_enabled_ && log_) SetLogBits(address, size);
  }

  // True if an earlier access read zeros, or was lost, or could not be logged.
  bool HasFaulted() const { return has_faulted_; }

 private:
  struct Region {
    RegionDescription description;
    uint8_t* bytes = nullptr;
    std::unique_ptr<SharedMapping> mapping;
  };

  // Calls `visit(bytes, offset_in_range)` for each contiguous part of the range.
  bool VisitRange(uint64_t address, uint64_t size, auto visit) const;
  void SetLogBits(uint64_t address, uint64_t size);

  std::atomic<bool> has_faulted_ = false;
  std::vector<Region> regions_;
  FileDescriptor userfaultfd_;  // If it is valid, all regions are registered with it.
  std::unique_ptr<SharedMapping> log_;
  bool is_logging_enabled_ = false;
};

}  // namespace walbd::vhost_user
