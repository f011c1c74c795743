#pragma once

#include <cstdint>
#include <vector>

#include "base/task.h"
#include "store/device_io.h"
#include "store/store_property.h"
#include "store/superblock.h"

namespace walbd {

// The format version and the properties of an open store.
//
// Invariants:
// - One copy of a record is written at a time, so a crash leaves an intact one.
// - A superblock of kExtensibleFormatVersion or later implies a durable property record. A missing
//   record is therefore damage, and is never taken for empty properties.
// - GetFormatVersion rises only when both superblocks have the version, so an earlier release
//   refuses every store that may hold data of that version.
class StoreHeader {
 public:
  StoreHeader(EventLoop& loop, StoreDevice& device, const Superblock& superblock)
      : device_(device), superblock_(superblock), raised_(loop) {}

  // Reads the properties. It writes nothing.
  Task<Status> Load();
  // Rewrites the copies that are damaged or outdated, and raises the version to at least `version`.
  void StartRepair(uint32_t version);
  // The same, with no change of the version.
  void StartScrub() { StartRepair(requested_version_); }

  // The following have the contracts of the methods of Store.
  uint32_t GetFormatVersion() const { return superblock_.format_version; }
  void RaiseFormatVersion(uint32_t version);
  Task<> WaitForFormatVersion(uint32_t version);
  ByteSpan GetProperty(StoreProperty key) const;
  void SetProperty(StoreProperty key, ByteSpan value, Callback<> done);

  // Resumes when the earlier calls have completed, or wait for space in the file system.
  Task<> WaitUntilDurableOrOutOfSpace();

 private:
  Task<> Repair(uint32_t version);
  void ScheduleWrite(Callback<> done);
  Task<> RunWrites();

  StoreDevice& device_;
  Superblock superblock_;
  uint32_t requested_version_ = 0;
  std::vector<std::vector<uint8_t>> properties_;  // Indexed by StoreProperty.
  std::vector<Callback<>> pending_callbacks_;     // They wait for the next write.
  Condition raised_;                              // Also notified when `tasks_` becomes empty.
  TaskGroup tasks_;
};

}  // namespace walbd
