#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "store/checkpoint_format.h"
#include "store/extent_pool.h"
#include "store/flush_monitor.h"
#include "store/journal_format.h"
#include "store/superblock.h"

namespace walbd {

// What the recovery of one shard has found.
struct ShardFindings {
  JournalState state;                           // At the end of the journal.
  JournalDamage damage = JournalDamage::kNone;  // Why acknowledged batches may follow that end.
  bool has_read_error = false;  // The result might differ if every block could be read.
  // The progress of each shard, as of this shard's last checkpoint.
  std::vector<uint64_t> witnessed_progress;
  uint64_t unused_spill_reserve = 0;  // In extents.
};

// The findings of all shards together.
struct StoreFindings {
  StoreProgress progress;  // With the lowest boot count.
  uint64_t max_boot_count = 0;
  // Of each shard: the highest of its own progress, what another shard has witnessed, and what
  // was published.
  std::vector<uint64_t> shard_progress;
  bool is_behind_witness = false;
  JournalDamage damage = JournalDamage::kNone;
  bool has_read_error = false;
  bool is_closed = true;
  uint64_t unused_spill_reserve = 0;
};

// The state that the shards of one opening of a store share (journal/shard-format.md). It is
// thread-safe.
class SharedStore {
 public:
  SharedStore(Superblock stored_superblock, StoreOptions store_options)
      : superblock(std::move(stored_superblock)),
        options(std::move(store_options)),
        extents(superblock.GetDataExtentCount()),
        findings_(superblock.GetShardCount()) {}

  // A barrier for the steps of the opening. It resumes when every shard has called it as often as
  // `shard_index` has, and fails if the store has failed.
  Task<Status> WaitForAllShards(EventLoop& loop, uint32_t shard_index);

  // A recovery calls each of these setters before a barrier, and the getter after it.
  void AddMoveId(uint64_t move_id);
  bool HasMoveId(uint64_t move_id) const;
  void SetFindings(uint32_t shard_index, ShardFindings findings);
  StoreFindings MergeFindings() const;

  // A shard's progress is its journal's durable position plus its progress offset.
  void SetProgress(uint32_t shard_index, uint64_t progress) {
    shards_[shard_index].progress.store(progress, std::memory_order_release);
  }
  uint64_t GetProgress(uint32_t shard_index) const { return shards_[shard_index].progress; }
  // Returns the progress of every shard for a checkpoint, or nothing if there is one shard.
  std::vector<uint64_t> ListProgress() const;

  // Returns how many block writes a round that starts now may have in flight. The shards that are
  // in a round share StoreOptions::flusher_count. FinishRound follows.
  uint32_t StartRound() { return std::max<uint32_t>(options.flusher_count / ++round_count_, 1); }
  void FinishRound() { --round_count_; }

  // The store has small requests for kSmallRequestRetention after each one.
  void RecordSmallRequest(TimePoint now) {
    // A store on every request would move the cache line between the shards' cores.
    if (HasSmallRequests(now + kSmallRequestRetention / 2)) return;
    small_request_expiry_time_.store(now + kSmallRequestRetention, std::memory_order_relaxed);
  }
  bool HasSmallRequests(TimePoint now) const {
    return now < small_request_expiry_time_.load(std::memory_order_relaxed);
  }

  const Superblock superblock;
  const StoreOptions options;
  ExtentPool extents;
  FlushMonitor flushes;
  // A shard could not read a block of its checkpoint log.
  std::atomic<bool> has_checkpoint_read_error = false;
  std::atomic<bool> has_damaged_last_batch = false;  // Shard 0 sets it from its property.
  // The shards whose checkpoints still have a replica that another shard has adopted.
  std::atomic<uint32_t> move_source_count = 0;

 private:
  static constexpr Duration kSmallRequestRetention = 10s;

  struct alignas(kCacheLineSize) ShardCounters {
    std::atomic<uint64_t> progress = 0;
    std::atomic<uint32_t> barrier_count = 0;
  };

  std::array<ShardCounters, kMaxShardCount> shards_;
  std::atomic<TimePoint> small_request_expiry_time_ = TimePoint::min();
  std::atomic<uint32_t> round_count_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_set<uint64_t> move_ids_;
  std::vector<ShardFindings> findings_;
};

}  // namespace walbd
