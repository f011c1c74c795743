#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <roaring/roaring64map.hh>
#include <string>
#include <vector>

#include "base/task.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "store/flush_monitor.h"
#include "store/operation_counter.h"
#include "store/request_age_tracker.h"
#include "store/superblock.h"
#include "store/unsynced_writes.h"

namespace walbd {

// For callers of StoreDevice::IsWaitingForSpace.
inline constexpr Duration kNoSpacePollInterval = 200ms;

uint64_t GetTotalSize(const BufferList& buffers);

Task<Result<Buffer>> ReadDevice(Device& device, uint64_t offset, uint64_t size);
Task<Status> WriteDevice(Device& device, uint64_t offset, Buffer data,
                         Device::Durability durability);
Task<Status> SyncDevice(Device& device);

// The device offsets of blocks that could not be read.
using UnreadableOffsets = std::vector<uint64_t>;

// The device of an open store. A failed write or sync fails the store: no operation completes
// afterwards, so nothing can rest on data that may be lost. A write that found the file system full
// is repeated until it succeeds.
//
// A durable write may flush the device's cache, and a device reports a failed flush to only one
// operation. So a sync also depends on the result of each flush that overlaps it, and the unsynced
// writes are repeated after a durable write has failed for lack of space.
class StoreDevice {
 public:
  StoreDevice(EventLoop& loop, std::unique_ptr<Device> device);

  // Precedes all operations of one of several shards. Its syncs then depend on the flushes of the
  // other shards too.
  void ShareFlushes(FlushMonitor& monitor, uint32_t shard_index) {
    monitor_ = &monitor;
    shard_index_ = shard_index;
  }

  // Estimates the durable writes and syncs that the other shards have in flight.
  uint64_t CountFlushesOfOtherShards() const {
    return monitor_ != nullptr ? monitor_->CountOtherFlushes(shard_index_) : 0;
  }

  // `done` receives the blocks that are still unreadable after a retry. They are filled with zeros,
  // which are not data, and which may well match a block's CRC32C.
  void Read(uint64_t offset, const Buffer& destination, Callback<UnreadableOffsets> done);
  void Write(uint64_t offset, BufferList data, Device::Durability durability, Callback<> done);
  uint64_t GetPhysicalSectorSize() const { return device_->GetPhysicalSectorSize(); }
  void Preallocate(uint64_t offset, uint64_t size) { device_->Preallocate(offset, size); }
  Task<> Discard(uint64_t offset, uint64_t size);
  Task<> Sync();

  // Returns false if a block is unreadable.
  Task<bool> ReadAndWait(uint64_t offset, Buffer destination);
  // Only for sealed records, whose envelope zeros cannot match.
  Task<Buffer> ReadOrZero(uint64_t offset, uint64_t size);
  Task<> WriteAndWait(uint64_t offset, Buffer data, Device::Durability durability);
  // Writes `record` durably, in turn, at each of `offsets` that holds anything else.
  Task<> UpdateCopies(std::array<uint64_t, 2> offsets, Buffer record);
  // The caller verifies the blocks with a hash, or calls HasUnreadableBlock.
  void ReadRing(RingRegion region, uint64_t position, const Buffer& destination,
                OperationCounter& reads);
  // Returns the bytes at `position`, which are zeros where they are unreadable.
  Task<Buffer> ReadRingOrZero(RingRegion region, uint64_t position, uint64_t size);
  // Whether any Read so far has returned zeros for an unreadable block in this range of `region`.
  bool HasUnreadableBlock(RingRegion region, uint64_t position, uint64_t size) const;
  bool HasReadErrors() const { return !unreadable_blocks_.isEmpty(); }
  // False if every copy is unreadable, which indicates a fault of the whole device.
  Task<bool> IsSuperblockReadable();
  // The write is durable when it completes.
  void WriteRing(RingRegion region, uint64_t position, BufferList data, Callback<> done);

  // For recovery, which returns an error itself.
  Device& GetRawDevice() { return *device_; }

  void Fail(Error error);
  bool HasFailed() const { return error_.has_value(); }
  // Replaces the handler. It runs from the event loop.
  void SetFailureHandler(Callback<Error> on_failure);
  // The handler runs before each retry of the writes that found the file system full.
  void SetNoSpaceHandler(Callback<> on_no_space) { on_no_space_ = std::move(on_no_space); }
  // Whether a write that starts below `end_offset` has found the file system full and is pending.
  bool IsWaitingForSpace(uint64_t end_offset = UINT64_MAX) const {
    return !no_space_offsets_.empty() && *no_space_offsets_.begin() < end_offset;
  }
  // A checkpoint that waits for such a write of another shard counts as one too.
  void SetWaitingForOtherShard(bool is_waiting) {
    constexpr uint64_t kOffset = UINT64_MAX - 1;
    no_space_offsets_.erase(kOffset);
    if (is_waiting) no_space_offsets_.insert(kOffset);
  }
  // See Store::DescribeDeviceFault and Store::IsDeviceWriteOnly.
  std::string DescribeFault() const;
  bool IsWriteOnly() const;
  uint64_t GetReadErrorCount() const { return read_error_count_; }

 private:
  struct PendingWrite {
    uint64_t offset = 0;
    BufferList data;
    Device::Durability durability = Device::Durability::kAfterSync;
    Callback<> done;
    bool is_rewrite = false;
    bool is_waiting_for_space = false;
    uint64_t age_bucket_id = 0;
    uint64_t flush_id = 0;  // Of a durable write.
  };

  // Runs from a read error until a superblock is readable.
  Task<> ProbeUntilReadable();
  void RetryBlockRead(uint64_t offset, const Buffer& destination, Callback<UnreadableOffsets> done);
  void Submit(std::unique_ptr<PendingWrite> write);
  void OnWritten(std::unique_ptr<PendingWrite> write, const Status& status);
  void OnNoSpace(std::unique_ptr<PendingWrite> write, const Error& error);
  // Returns the id of a sync or durable write that is about to be submitted.
  uint64_t StartFlush();
  void FinishFlush(uint64_t flush_id, const Status& status);
  Task<> WaitForOtherShards();
  // Syncs once, and waits for the flushes that were submitted before that completed.
  Task<> SyncAndWaitForFlushes();
  Task<> RepeatUnsyncedWrites();

  EventLoop& loop_;
  std::optional<Error> error_;
  Callback<Error> on_failure_;
  Callback<> on_no_space_;
  std::deque<std::unique_ptr<PendingWrite>> delayed_writes_;
  absl::btree_multiset<uint64_t> no_space_offsets_;
  RequestAgeTracker request_ages_;  // Of reads, writes and syncs. A discard may be slow.
  Duration unreadable_duration_{};
  Roaring64Map unreadable_blocks_;
  uint64_t read_error_count_ = 0;
  UnsyncedWrites unsynced_writes_;
  size_t unsynced_in_flight_count_ = 0;
  absl::InlinedVector<uint64_t, 8> flush_ids_;  // Of those in flight, ascending.
  uint64_t next_flush_id_ = 0;
  FlushMonitor* monitor_ = nullptr;  // Null if the store has one shard.
  uint32_t shard_index_ = 0;
  uint64_t other_no_space_count_ = 0;  // Of `monitor_`, at the end of the last sync.
  // Durable writes that failed while there were unsynced ones, and its value at the last rewrite.
  uint64_t failed_flush_count_ = 0;
  uint64_t repaired_flush_count_ = 0;
  bool is_rewriting_ = false;
  std::deque<std::unique_ptr<PendingWrite>> held_writes_;  // They must land after the rewrite.
  Condition completed_;
  Timer retry_timer_;
  Timer failure_timer_;
  std::unique_ptr<Device> device_;
  TaskGroup tasks_;
  TaskGroup probe_task_;
};

}  // namespace walbd
