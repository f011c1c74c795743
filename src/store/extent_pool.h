#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <roaring/roaring.hh>

#include "store/store.h"

namespace walbd {

// The free extents that one shard keeps from the others.
struct WithheldExtents {
  uint64_t guaranteed_count = 0;  // ExtentPool::Allocate cannot fail for these.
  uint64_t estimated_count = 0;   // After a recovery, it may exceed what is free.
};

// The free extents of the block region and the reservations of replicas, for all shards of a store.
// It is thread-safe; a write to a mapped extent does not use it. The free extents that no shard
// withholds are spare.
//
// The lowest extent is used first, which keeps a sparse file compact. A shard skips the groups in
// which the others last allocated while any other extent is free, because every shard that has an
// extent in a group writes a delta page for it (journal/full-node.md).
class ExtentPool {
 public:
  // All extents are free at first.
  explicit ExtentPool(uint32_t extent_count);

  uint64_t GetFreeCount() const;
  uint64_t GetSpareCount() const { return spare_count_.load(std::memory_order_relaxed); }
  bool IsFree(uint32_t extent) const;

  // Allocates `extents` for a recovery. Returns false, with no effect, if one is not free.
  bool Claim(const Roaring& extents);
  // Sets what the shard withholds.
  void Withhold(uint32_t shard_index, WithheldExtents withheld);
  // The same, unless the shards together would withhold more than is free.
  bool TryWithhold(uint32_t shard_index, WithheldExtents withheld);
  // Allocates an extent, and sets what the shard withholds afterwards.
  uint32_t Allocate(uint32_t shard_index, WithheldExtents withheld);
  // Allocates one of the shard's estimated extents, unless every free extent is guaranteed.
  std::optional<uint32_t> AllocateEstimated(uint32_t shard_index);
  // Allocates `extent` if it is free and any extent is spare.
  bool TryAllocateSpare(uint32_t extent);
  void Free(uint32_t extent);

  // Sets the count of extents that the shard has promised to its replicas. Returns the total of all
  // shards.
  uint64_t SetReservation(uint32_t shard_index, uint64_t extent_count);
  // The same, unless the total would exceed `limit`. Returns the total with `extent_count` in
  // either case.
  uint64_t TryReserve(uint32_t shard_index, uint64_t extent_count, uint64_t limit);

 private:
  using ShardCounts = std::array<uint64_t, kMaxShardCount>;

  // The caller holds `mutex_`.
  uint64_t CountWithheld() const;
  void PublishSpareCount();
  void StoreWithheld(uint32_t shard_index, WithheldExtents withheld);
  uint32_t TakeExtent(uint32_t shard_index);

  mutable std::mutex mutex_;
  Roaring free_extents_;
  uint64_t free_count_ = 0;
  std::atomic<uint64_t> spare_count_;  // Each acknowledgement reads it, without `mutex_`.
  std::array<std::optional<uint32_t>, kMaxShardCount> last_group_indexes_;
  ShardCounts guaranteed_counts_{};
  ShardCounts estimated_counts_{};
  ShardCounts reserved_counts_{};
};

}  // namespace walbd
