#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "store/checksum_table.h"
#include "store/device_io.h"
#include "store/extent_map.h"
#include "store/extent_pool.h"

namespace walbd {

// Extents that a replica's unstable entries may occupy: the current spill and the one it replaces.
inline constexpr uint32_t kSpillExtentCount =
    2 * DivideRoundingUp(kMaxUnstableBlocks, kExtentBlocks);

// Returns the number of extents that `extents` lacks for `blocks`, which is ascending.
uint64_t CountUnmappedExtents(const ExtentMap& extents, std::span<const BlockRange> blocks);

// The extents of one shard, which come from the store's pool, and the checksums of their blocks.
//
// It knows nothing of journals or logs. A replica is only an ExtentMap here, and every extent is
// allocated and freed through this class.
//
// Invariant: the shard withholds its unused spill reserve, so the flusher never waits for space.
class BlockRegion {
 public:
  BlockRegion(EventLoop& loop, StoreDevice& device, const Superblock& superblock, ExtentPool& pool,
              const StoreStatistics& statistics);

  // Recovery passes the state of the checkpoint, after it has claimed the extents from the pool.
  void RestoreAllocation(const Roaring& mapped_extents, uint64_t replica_count,
                         uint64_t spill_extent_count);
  // Follows RestoreAllocation.
  void StartPreload() { tasks_.Spawn(checksums_.PreloadDeltaPages()); }
  // Other shards free extents without notice, so the handler runs some time after each refusal.
  void SetRetryHandler(Callback<> on_retry) { on_retry_ = std::move(on_retry); }

  ChecksumTable& GetChecksums() { return checksums_; }

  // Returns whether `extent_count` extents are spare. If so, they are kept from other shards until
  // the end of the loop's iteration.
  bool TryHoldExtents(uint64_t extent_count) const;
  // The same for the extents that `extents` lacks for `blocks`, which is ascending.
  bool CanMapExtents(const ExtentMap& extents, std::span<const BlockRange> blocks) const {
    const uint64_t extent_count = CountUnmappedExtents(extents, blocks);
    return extent_count == 0 || TryHoldExtents(extent_count);
  }
  // Allocates an extent of holes if `logical_index` is not mapped.
  MappedExtent& MapExtent(ExtentMap& extents, uint32_t logical_index);

  // Each replica has a reserve from its creation until the checkpoint of its removal is durable.
  // `spill_extent_count` of its extents are in use.
  void AddSpillReserve(uint64_t spill_extent_count = 0);
  void RemoveSpillReserves(uint64_t replica_count);
  uint64_t GetUnusedSpillReserve() const {
    return spill_reserve_ - std::min(spill_reserve_, spill_extent_count_);
  }
  uint32_t AllocateSpillExtent();
  // Precedes FreeExtent for `extent_count` extents of spills, so that they never count as spare.
  void ReturnToSpillReserve(uint64_t extent_count);

  // Keeps `extent_count` spare extents for AllocateReservedExtent, or returns false.
  bool TryReserveExtents(uint64_t extent_count);
  // The same for recovery, whose estimate may exceed the spare extents.
  void ReserveExtents(uint64_t extent_count);
  void ReleaseReservedExtents(uint64_t extent_count);
  // Uses one reserved extent. It fails only if ReserveExtents has exceeded the spare extents.
  std::optional<uint32_t> AllocateReservedExtent();

  // Returns the space of `extent` to the file system or drive. The extent stays allocated.
  Task<> DiscardExtent(uint32_t extent);
  // The same for a free extent, which is allocated meanwhile. It does nothing if none is spare.
  Task<> DiscardFreeExtent(uint32_t extent);
  // Discards and frees `extent`, to which no durable checkpoint refers.
  Task<> FreeExtent(uint32_t extent);
  // Another shard has `extents`. The removal of their replica must not free them.
  void DisownExtents(const Roaring& extents) { disowned_extents_ |= extents; }
  // Takes those out of `extents`, which a durable checkpoint has released.
  void RemoveDisownedExtents(Roaring& extents);

  // Registers a read of blocks, which ends when the result is called.
  auto StartRead() { return reads_.Start(); }
  // Returns the reads so far. A writer waits for them before it overwrites any block.
  OperationCounter TakeReads() { return std::exchange(reads_, {}); }

 private:
  WithheldExtents GetWithheld() const {
    return {.guaranteed_count = GetUnusedSpillReserve() + held_count_,
            .estimated_count = reserved_count_};
  }
  void PublishWithheldCount();
  Task<> FreeAfterHomePageWrite(uint32_t extent);

  StoreDevice& device_;
  const Superblock& superblock_;
  ChecksumTable checksums_;
  ExtentPool& pool_;
  const uint32_t shard_index_ = superblock_.GetShardIndex();
  Roaring disowned_extents_;
  uint64_t spill_reserve_ = 0;
  uint64_t spill_extent_count_ = 0;
  uint64_t reserved_count_ = 0;
  OperationCounter reads_;
  mutable uint64_t held_count_ = 0;  // By TryHoldExtents, and not yet allocated.
  mutable Timer release_timer_;
  Callback<> on_retry_ = [] {};
  mutable Timer retry_timer_;
  TaskGroup tasks_;
};

// Calls `visit(logical_index, index_in_extent, count)` for each extent that `blocks` overlaps.
void VisitExtents(BlockRange blocks, auto visit) {
  for (uint64_t block = blocks.first; block < blocks.GetEnd();) {
    const auto index = static_cast<uint16_t>(block % kExtentBlocks);
    const auto count =
        static_cast<uint16_t>(std::min<uint64_t>(kExtentBlocks - index, blocks.GetEnd() - block));
    visit(static_cast<uint32_t>(block / kExtentBlocks), index, count);
    block += count;
  }
}

}  // namespace walbd
