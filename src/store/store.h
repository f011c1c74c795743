#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/duration_histogram.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "protocol/format_version.h"
#include "protocol/status.h"
#include "store/replica_log.h"
#include "store/store_property.h"

namespace walbd {

inline constexpr uint64_t kMinJournalSize = 4 * kMiB;

struct StoreIdentity {
  uint64_t cluster_id = 0;
  uint64_t store_id = 0;  // Random, and new with every format.
};

struct FormatOptions {
  uint64_t cluster_id = 0;
  uint64_t journal_size = 2 * kGiB;
  bool force = false;  // Overwrite a device that holds data.
};

struct StoreOptions {
  // The progress last published for this store. If the disk is behind it, every replica is durably
  // marked suspect, and the store's own progress is raised to at least this value.
  std::optional<StoreProgress> published_progress;
  // The most block-region writes in flight.
  uint32_t flusher_count = 32;
  // Replicas may reserve this multiple of the capacity.
  double overcommit_ratio = 1.0;
  // A store of a lower format version is raised to this one: by Open, or as soon as its file system
  // has space. A format writes the first version.
  uint32_t min_format_version = kFirstFormatVersion;
  // Whether recovery may give up for good what it cannot read. If not, Open fails with kUnavailable
  // and loses nothing, so it can be repeated.
  bool accepts_read_errors = false;
};

// Returns kNotFound for a blank device or an interrupted format, kUnsupported for a newer format,
// and kCorruption for foreign data or when every superblock copy is damaged.
Task<Result<StoreIdentity>> ReadStoreIdentity(Device& device);

// Returns what Store::GetProperty would after Store::Open, and changes nothing. It fails as
// ReadStoreIdentity does, and with kCorruption if both copies of the properties are damaged.
Task<Result<std::vector<uint8_t>>> ReadStoreProperty(Device& device, StoreProperty key);

// Refuses, unless forced, any device for which ReadStoreIdentity does not return kNotFound.
Task<Result<StoreIdentity>> FormatStore(EventLoop& loop, Device& device, FormatOptions options);

// One disk: a journal and a block region shared by its replicas. It belongs to one event loop.
// Destroying it without Close is a crash.
class Store {
 public:
  // Recovers the store and increments its boot count.
  static Task<Result<std::unique_ptr<Store>>> Open(EventLoop& loop, std::unique_ptr<Device> device,
                                                   StoreOptions options);
  virtual ~Store() = default;

  // A write or sync failed. The store then completes nothing more. The handler may destroy it.
  virtual void SetFailureHandler(Callback<Error> on_failure) = 0;

  virtual StoreIdentity GetIdentity() const = 0;
  virtual StoreProgress GetProgress() const = 0;
  virtual StoreStatistics GetStatistics() const = 0;
  // Returns an empty string unless the device has been hung or unreadable for several seconds. Such
  // a fault loses nothing and may end, so the store stays open.
  virtual std::string DescribeDeviceFault() const = 0;
  // Whether the device has a fault, and still completes its writes.
  virtual bool IsDeviceWriteOnly() const = 0;
  // Reads a superblock, which distinguishes bad sectors from a device that fails every read.
  virtual Task<bool> IsDeviceReadable() = 0;
  // The failed reads of blocks since the store was opened, without checksum mismatches.
  virtual uint64_t GetReadErrorCount() const = 0;
  // Returns why writes wait until an operator frees space, or an empty string.
  virtual std::string DescribeSpaceShortage() const = 0;
  // From the submission of each journal write to its completion.
  virtual const DurationHistogram& GetJournalWriteLatency() const = 0;
  // False if the previous boot ended without Close.
  virtual bool WasClosedCleanly() const = 0;
  // Whether a recovery has cut a damaged last batch off the journal, so that each replica may have
  // forgotten acknowledged mutations. It stays true, across restarts, until ClearDamagedLastBatch.
  virtual bool HasDamagedLastBatch() const = 0;
  // Resumes when HasDamagedLastBatch is durably false.
  virtual Task<> ClearDamagedLastBatch() = 0;

  // Nothing of a higher format version may be stored.
  virtual uint32_t GetFormatVersion() const = 0;
  // Starts to raise the version, to at most kFormatVersion. Earlier releases then refuse the
  // device.
  virtual void RaiseFormatVersion(uint32_t version) = 0;
  // Resumes when GetFormatVersion is at least `version`.
  virtual Task<> WaitForFormatVersion(uint32_t version) = 0;

  // Returns the value last set, which may not be durable yet. It is empty if none was set, and
  // valid until the next SetProperty.
  virtual ByteSpan GetProperty(StoreProperty key) const = 0;
  // Needs kExtensibleFormatVersion, and a value of at most GetMaxPropertySize bytes. `done` runs
  // when it is durable, and must not destroy the store. A crash leaves the old or the new value. It
  // may follow Close.
  virtual void SetProperty(StoreProperty key, ByteSpan value, Callback<> done) = 0;

  // Rewrites each damaged copy of the superblock, the properties, the root and the checkpoints. The
  // caller may destroy the task.
  virtual Task<> ScrubMetadata() = 0;

  // In ascending order of replica id. A pointer is valid until its replica is deleted.
  virtual std::vector<ReplicaLog*> GetReplicas() = 0;
  // Reserves space for an empty replica, or fails with kNoSpace or kAlreadyExists. The replica is
  // durable at its next WhenDurable.
  virtual Result<ReplicaLog*> CreateReplica(uint64_t replica_id, uint64_t block_count,
                                            ByteSpan metadata) = 0;
  // Invalidates the replica at once. `done` runs when the deletion is durable and the space of
  // its blocks has been returned, on a full file system too.
  virtual void DeleteReplica(uint64_t replica_id, Callback<> done) = 0;

  // Makes every mutation durable and records a clean stop. No mutation may follow the call. A
  // property for which the file system has no space keeps its old value. Fails with kNoSpace if the
  // journal waits for space, which leaves the store as a crash does.
  virtual Task<Status> Close() = 0;
};

}  // namespace walbd
