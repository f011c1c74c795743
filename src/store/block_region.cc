#include "store/block_region.h"

#include "base/checksum.h"

namespace walbd {

void BlockRegion::RestoreAllocation(const std::vector<bool>& is_used, uint64_t replica_count,
                                    uint64_t spill_extent_count) {
  allocator_ = ExtentAllocator(is_used);
  checksums_.RemoveAllExcept(is_used);
  spill_reserve_ = replica_count * kSpillExtentCount;
  spill_extent_count_ = spill_extent_count;
}

bool BlockRegion::CanMapExtents(const ExtentMap& extents,
                                std::span<const BlockRange> blocks) const {
  const uint64_t spare_count = GetSpareCount();
  // An entry of one range rarely needs the lookups.
  return (blocks.size() == 1 && blocks.front().count <= spare_count) ||
         CountUnmappedExtents(extents, blocks) <= spare_count;
}

MappedExtent& BlockRegion::MapExtent(ExtentMap& extents, uint32_t logical_index) {
  if (MappedExtent* mapped = extents.Find(logical_index)) return *mapped;
  const uint32_t extent = allocator_.Allocate();
  checksums_.Apply({extent, 0, kExtentBlocks, kHoleChecksum});
  return extents.Insert(logical_index, extent);
}

uint32_t BlockRegion::AllocateSpillExtent() {
  ++spill_extent_count_;
  return allocator_.Allocate();
}

bool BlockRegion::TryReserveExtents(uint64_t extent_count) {
  if (extent_count > GetSpareCount()) return false;
  ReserveExtents(extent_count);
  return true;
}

std::optional<uint32_t> BlockRegion::AllocateReservedExtent() {
  if (GetFreeCount() <= GetUnusedSpillReserve()) return std::nullopt;
  ReleaseReservedExtents(1);
  return allocator_.Allocate();
}

// A discard holds the file's lock, and on tmpfs the thread, so it covers only one extent.
Task<> BlockRegion::DiscardExtent(uint32_t extent) {
  return device_.Discard(superblock_.GetExtentOffset(extent), kExtentSize);
}

Task<> BlockRegion::DiscardFreeExtent(uint32_t extent) {
  allocator_.MarkUsed(extent);
  co_await DiscardExtent(extent);
  allocator_.Free(extent);
}

Task<> BlockRegion::FreeExtent(uint32_t extent) {
  co_await DiscardExtent(extent);
  checksums_.Remove(extent);
  allocator_.Free(extent);
}

uint64_t CountUnmappedExtents(const ExtentMap& extents, std::span<const BlockRange> blocks) {
  uint64_t unmapped_count = 0;
  uint32_t previous_index = kNoExtent;
  for (const BlockRange& range : blocks) {
    VisitExtents(range, [&](uint32_t logical_index, uint16_t, uint16_t) {
      if (std::exchange(previous_index, logical_index) == logical_index) return;
      if (extents.Find(logical_index) == nullptr) ++unmapped_count;
    });
  }
  return unmapped_count;
}

}  // namespace walbd
