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
inline constexpr uint32_t kMaxShardCount = 8;

// What the shards of one open store share. It is thread-safe.
class SharedStore;
// The durable state of a replica, on its way to another shard. It may pass between threads.
struct ReplicaTransfer;

struct StoreIdentity {
  uint64_t cluster_id = 0;
  uint64_t store_id = 0;  // Random, and new with every format.
};

struct FormatOptions {
  uint64_t cluster_id = 0;
  uint64_t journal_size = 2 * kGiB;
  bool force = false;  // Overwrite a device that holds data.
  // Enlarges the checkpoint logs of a small device so that they suffice for this many shards.
  uint32_t min_shard_capacity = 1;
};

struct StoreOptions {
  // The progress last published for this store. If the disk is behind it, every replica is durably
  // marked suspect, and the store's own progress is raised to at least this value.
  std::optional<StoreProgress> published_progress;
  // The most block-region writes in flight. The shards that are flushing divide it among them.
  uint32_t flusher_count = 32;
  // Replicas may reserve this multiple of the capacity.
  double overcommit_ratio = 1.0;
  // A store of a lower format version is raised to this one: by Open, or as soon as its file system
  // has space. A format writes the first version.
  uint32_t min_format_version = kFirstFormatVersion;
  // Whether recovery may give up for good what it cannot read. If not, Open fails with kUnavailable
  // and loses nothing, so it can be repeated.
  bool accepts_read_errors = false;
  // PrepareStore splits a store that has one shard into at most this many, each with a journal of
  // at least `min_shard_journal_size`, which is at least kMinJournalSize.
  uint32_t max_shard_count = 1;
  uint64_t min_shard_journal_size = 64 * kMiB;
};

// Returns kNotFound for a blank device or an interrupted format, kUnsupported for a newer format,
// and kCorruption for foreign data or when every superblock copy is damaged.
Task<Result<StoreIdentity>> ReadStoreIdentity(Device& device);

// Returns what Store::GetProperty would after Store::Open, and changes nothing. It fails as
// ReadStoreIdentity does, and with kCorruption if both copies of the properties are damaged.
Task<Result<std::vector<uint8_t>>> ReadStoreProperty(Device& device, StoreProperty key);

// Refuses, unless forced, any device for which ReadStoreIdentity does not return kNotFound.
Task<Result<StoreIdentity>> FormatStore(EventLoop& loop, Device& device, FormatOptions options);

// The first step of opening a store. A store that has one shard is split in place if its format
// version, or `options.min_format_version`, is at least kFeatureFormatVersion. All replicas are
// then in shard 0. The function fails as Store::Open does, and leaves no operation on `device` in
// flight. The result serves one opening.
Task<Result<std::shared_ptr<SharedStore>>> PrepareStore(EventLoop& loop, Device& device,
                                                        StoreOptions options);
uint32_t GetShardCount(const SharedStore& shared);
// Adds the statistics of a further shard to `total`, which starts as those of shard 0.
void AddShardStatistics(const StoreStatistics& shard, StoreStatistics& total);

// One shard of a disk: a journal and its replicas, whose blocks are in the disk's block region. It
// belongs to one event loop. Destroying it without Close is a crash.
//
// The identity, the progress, the format version and the findings of the recovery are those of the
// whole store. Only shard 0 has the properties and raises the format version. All else concerns
// this shard. The caller keeps replica ids unique among the shards.
class Store {
 public:
  // Recovers a store that has one shard, and increments its boot count. It never splits the store,
  // and fails with kUnsupported if there are several shards.
  static Task<Result<std::unique_ptr<Store>>> Open(EventLoop& loop, std::unique_ptr<Device> device,
                                                   StoreOptions options);
  // Recovers one shard, through its own handle of the device. The calls for all shards must run
  // concurrently, on any loops, because they wait for each other. If one fails, the others fail
  // with the same error or return a shard that the caller must destroy.
  static Task<Result<std::unique_ptr<Store>>> OpenShard(EventLoop& loop,
                                                        std::unique_ptr<Device> device,
                                                        std::shared_ptr<SharedStore> shared,
                                                        uint32_t shard_index);
  // Runs PrepareStore, and OpenShard for every shard on `loop`.
  static Task<Result<std::vector<std::unique_ptr<Store>>>> OpenAllShards(
      EventLoop& loop, std::unique_ptr<Device> device, StoreOptions options);
  virtual ~Store() = default;

  virtual uint32_t GetShardIndex() const = 0;
  virtual uint32_t GetShardCount() const = 0;
  // Whether PrepareStore, with the same options, would now split the store. It is false after a
  // PrepareStore that has postponed the split.
  virtual bool CanSplit() const = 0;

  // A write or sync failed. The shard then completes nothing more, and the caller destroys every
  // shard of the store. The handler may destroy this one.
  virtual void SetFailureHandler(Callback<Error> on_failure) = 0;

  virtual StoreIdentity GetIdentity() const = 0;
  virtual StoreProgress GetProgress() const = 0;
  // The capacity and the reserved and allocated bytes are those of the whole store.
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
  // Like ReplicaLog::HasSpaceForAttach, with a share of the journal that attaches cannot use up.
  virtual bool HasSpaceForDamageRecord() const = 0;
  // Returns why writes wait until an operator frees space, or an empty string.
  virtual std::string DescribeSpaceShortage() const = 0;
  // From the submission of each journal write to its completion.
  virtual const DurationHistogram& GetJournalWriteLatency() const = 0;
  // False if the previous boot ended without Close.
  virtual bool WasClosedCleanly() const = 0;
  // Whether a recovery has cut a damaged last batch off the journal, so that each replica may have
  // forgotten acknowledged mutations. It stays true, across restarts, until ClearDamagedLastBatch.
  virtual bool HasDamagedLastBatch() const = 0;
  // Resumes when HasDamagedLastBatch is durably false. It is called on shard 0, after the replicas
  // of every shard are durably marked.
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
  // durable at its next WhenDurable. Each shard has its own limit of replicas.
  virtual Result<ReplicaLog*> CreateReplica(uint64_t replica_id, uint64_t block_count,
                                            ByteSpan metadata) = 0;
  // Invalidates the replica at once. `done` runs when the deletion is durable and the space of
  // its blocks has been returned, on a full file system too.
  virtual void DeleteReplica(uint64_t replica_id, Callback<> done) = 0;

  // A move of a replica to another shard, which copies no block, has three steps:
  //
  //   1. source.DetachReplica   2. target.AdoptReplica   3. source.FinishMove
  //
  // The result of step 2 must not be used until step 3 has completed. If step 2 fails,
  // source.CancelMove replaces step 3. After a crash, exactly one shard has the replica. The moved
  // replica is in the state that a restart would give it. Moves may run concurrently.
  // A caller that destroys one of these tasks must then only close or destroy the shards.
  //
  // Invalidates the replica, which has no Copier, as DeleteReplica does, and checkpoints it.
  virtual Task<std::shared_ptr<const ReplicaTransfer>> DetachReplica(uint64_t replica_id) = 0;
  // Fails, with no effect, if this shard is at its limit of replicas, if the block region is full,
  // or if the replica's spill is unreadable.
  virtual Task<Result<ReplicaLog*>> AdoptReplica(
      std::shared_ptr<const ReplicaTransfer> transfer) = 0;
  virtual Task<> FinishMove(uint64_t replica_id) = 0;
  virtual ReplicaLog* CancelMove(uint64_t replica_id) = 0;

  // Makes every mutation durable and records a clean stop. No mutation may follow the call, and no
  // shard may be destroyed while another one is closing. A
  // property for which the file system has no space keeps its old value. Fails with kNoSpace if the
  // journal waits for space, which leaves the store as a crash does.
  virtual Task<Status> Close() = 0;
};

}  // namespace walbd
