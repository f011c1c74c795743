#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "store/checksum_table.h"
#include "store/device_io.h"
#include "store/extent_allocator.h"
#include "store/extent_map.h"

namespace walbd {

// Extents that a replica's unstable entries may occupy: the current spill and the one it replaces.
inline constexpr uint32_t kSpillExtentCount =
    2 * DivideRoundingUp(kMaxUnstableBlocks, kExtentBlocks);

// The extents of one device: which of them are free, and the checksums of their blocks.
//
// It knows nothing of journals or logs. A replica is only an ExtentMap here, and every extent is
// allocated and freed through this class.
//
// Invariant: the free extents cover the unused spill reserve, so the flusher never waits for space.
class BlockRegion {
 public:
  BlockRegion(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
              const StoreStatistics& statistics)
      : device_(device),
        superblock_(superblock),
        checksums_(loop, device, superblock, statistics) {}

  // Recovery passes the state of the checkpoint. `is_used` includes the extents of spills.
  void RestoreAllocation(const std::vector<bool>& is_used, uint64_t replica_count,
                         uint64_t spill_extent_count);

  ChecksumTable& GetChecksums() { return checksums_; }
  const ExtentAllocator& GetAllocator() const { return allocator_; }
  uint64_t GetFreeCount() const { return allocator_.GetFreeCount(); }
  // The free extents beyond the spill reserve and those of ReserveExtents.
  uint64_t GetSpareCount() const {
    return GetFreeCount() - std::min(GetFreeCount(), GetUnusedSpillReserve() + reserved_count_);
  }

  // Whether the extents that `extents` lacks for `blocks` are spare. `blocks` is ascending.
  bool CanMapExtents(const ExtentMap& extents, std::span<const BlockRange> blocks) const;
  // Allocates an extent of holes if `logical_index` is not mapped.
  MappedExtent& MapExtent(ExtentMap& extents, uint32_t logical_index);

  // Each replica has a reserve from its creation until the checkpoint of its removal is durable.
  void AddSpillReserve() { spill_reserve_ += kSpillExtentCount; }
  void RemoveSpillReserves(uint64_t replica_count) {
    spill_reserve_ -= replica_count * kSpillExtentCount;
  }
  uint64_t GetUnusedSpillReserve() const {
    return spill_reserve_ - std::min(spill_reserve_, spill_extent_count_);
  }
  uint32_t AllocateSpillExtent();
  // Precedes FreeExtent for `extent_count` extents of spills, so that they never count as spare.
  void ReturnToSpillReserve(uint64_t extent_count) { spill_extent_count_ -= extent_count; }

  // Keeps `extent_count` spare extents for AllocateReservedExtent, or returns false.
  bool TryReserveExtents(uint64_t extent_count);
  // The same for recovery, whose estimate may exceed the spare extents.
  void ReserveExtents(uint64_t extent_count) { reserved_count_ += extent_count; }
  void ReleaseReservedExtents(uint64_t extent_count) { reserved_count_ -= extent_count; }
  // Uses one reserved extent. It fails only if ReserveExtents has exceeded the spare extents.
  std::optional<uint32_t> AllocateReservedExtent();

  // Returns the space of `extent` to the file system or drive. The extent stays allocated.
  Task<> DiscardExtent(uint32_t extent);
  // The same for a free extent, which is allocated meanwhile. It needs a spare extent.
  Task<> DiscardFreeExtent(uint32_t extent);
  // Discards and frees `extent`, to which no durable checkpoint refers.
  Task<> FreeExtent(uint32_t extent);

  // Registers a read of blocks, which ends when the result is called.
  auto StartRead() { return reads_.Start(); }
  // Returns the reads so far. A writer waits for them before it overwrites any block.
  OperationCounter TakeReads() { return std::exchange(reads_, {}); }

 private:
  StoreDevice& device_;
  const Superblock& superblock_;
  ChecksumTable checksums_;
  ExtentAllocator allocator_;
  uint64_t spill_reserve_ = 0;
  uint64_t spill_extent_count_ = 0;
  uint64_t reserved_count_ = 0;
  OperationCounter reads_;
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

// Returns the number of extents that `extents` lacks for `blocks`, which is ascending.
uint64_t CountUnmappedExtents(const ExtentMap& extents, std::span<const BlockRange> blocks);

}  // namespace walbd
