#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/event_loop.h"
#include "store/store.h"

namespace walbd {

// The syncs and durable writes (flushes) of all shards of a store, and the store's failure. A
// device reports a failed flush of its cache to one operation, which may be another shard's, so a
// sync depends on the flushes of every shard. It is thread-safe. A flush writes only a cache line
// of its own shard.
class FlushMonitor {
 public:
  // Each shard numbers its flushes from 0. Those below `end_id` have started. The call precedes the
  // submission.
  void SetStartedFlushes(uint32_t shard_index, uint64_t end_id) {
    shards_[shard_index].started_end_id.store(end_id, std::memory_order_release);
  }
  // Those below `end_id` have completed, and their errors have been reported.
  void SetFinishedFlushes(uint32_t shard_index, uint64_t end_id) {
    shards_[shard_index].finished_end_id.store(end_id, std::memory_order_release);
  }
  // Estimates the flushes in flight of the shards other than `shard_index`.
  uint64_t CountOtherFlushes(uint32_t shard_index) const;
  // A durable write found the file system full, and may have dropped unsynced writes of any shard.
  void ReportNoSpace(uint32_t shard_index) { ++shards_[shard_index].no_space_count; }
  // Returns the number of ReportNoSpace calls of the shards other than `shard_index`.
  uint64_t CountOtherNoSpaceReports(uint32_t shard_index) const;

  // Keeps the first error.
  void Fail(const Error& error);
  Status GetStatus() const;

  // Resumes when the flushes that the shards other than `shard_index` have started so far have
  // completed, or when the store has failed.
  Task<Status> WaitForOtherShards(EventLoop& loop, uint32_t shard_index) const;

 private:
  struct alignas(kCacheLineSize) ShardFlushes {
    std::atomic<uint64_t> started_end_id = 0;
    std::atomic<uint64_t> finished_end_id = 0;
    std::atomic<uint64_t> no_space_count = 0;
  };

  std::array<ShardFlushes, kMaxShardCount> shards_;
  mutable std::mutex mutex_;
  Status status_;
};

}  // namespace walbd
