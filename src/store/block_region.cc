#include "store/block_region.h"

#include "base/checksum.h"

namespace walbd {
namespace {

constexpr Duration kExtentRetryInterval = 20ms;

}  // namespace

BlockRegion::BlockRegion(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                         ExtentPool& pool, const StoreStatistics& statistics)
    : device_(device),
      superblock_(superblock),
      checksums_(loop, device, superblock, statistics),
      pool_(pool),
      release_timer_(loop,
                     [this] {
                       if (std::exchange(held_count_, 0) > 0) PublishWithheldCount();
                     }),
      retry_timer_(loop, [this] { on_retry_(); }) {}

void BlockRegion::RestoreAllocation(const Roaring& mapped_extents, uint64_t replica_count,
                                    uint64_t spill_extent_count) {
  checksums_.RemoveAllExcept(mapped_extents);
  spill_reserve_ = replica_count * kSpillExtentCount;
  spill_extent_count_ = spill_extent_count;
  PublishWithheldCount();
}

void BlockRegion::PublishWithheldCount() { pool_.Withhold(shard_index_, GetWithheld()); }

bool BlockRegion::TryHoldExtents(uint64_t extent_count) const {
  if (extent_count <= held_count_) return true;
  if (pool_.TryWithhold(shard_index_, {GetUnusedSpillReserve() + extent_count, reserved_count_})) {
    held_count_ = extent_count;
    release_timer_.Defer();
    return true;
  }
  if (superblock_.GetShardCount() > 1) retry_timer_.StartOrKeepEarlier(kExtentRetryInterval);
  return false;
}

MappedExtent& BlockRegion::MapExtent(ExtentMap& extents, uint32_t logical_index) {
  if (MappedExtent* mapped = extents.Find(logical_index)) return *mapped;
  if (held_count_ > 0) --held_count_;  // A recovery holds none.
  const uint32_t extent = pool_.Allocate(shard_index_, GetWithheld());
  checksums_.Apply({extent, 0, kExtentBlocks, kHoleChecksum});
  return extents.Insert(logical_index, extent);
}

void BlockRegion::AddSpillReserve(uint64_t spill_extent_count) {
  spill_reserve_ += kSpillExtentCount;
  spill_extent_count_ += spill_extent_count;
  held_count_ -= std::min<uint64_t>(held_count_, kSpillExtentCount);
  PublishWithheldCount();
}

void BlockRegion::RemoveSpillReserves(uint64_t replica_count) {
  if (replica_count == 0) return;
  spill_reserve_ -= replica_count * kSpillExtentCount;
  PublishWithheldCount();
}

uint32_t BlockRegion::AllocateSpillExtent() {
  ++spill_extent_count_;
  return pool_.Allocate(shard_index_, GetWithheld());
}

void BlockRegion::ReturnToSpillReserve(uint64_t extent_count) {
  spill_extent_count_ -= extent_count;
  PublishWithheldCount();
}

bool BlockRegion::TryReserveExtents(uint64_t extent_count) {
  if (!TryHoldExtents(extent_count)) return false;
  held_count_ -= extent_count;
  ReserveExtents(extent_count);
  return true;
}

void BlockRegion::ReserveExtents(uint64_t extent_count) {
  reserved_count_ += extent_count;
  PublishWithheldCount();
}

void BlockRegion::ReleaseReservedExtents(uint64_t extent_count) {
  reserved_count_ -= extent_count;
  PublishWithheldCount();
}

std::optional<uint32_t> BlockRegion::AllocateReservedExtent() {
  const std::optional<uint32_t> extent = pool_.AllocateEstimated(shard_index_);
  if (extent) --reserved_count_;
  return extent;
}

// A discard holds the file's lock, and on tmpfs the thread, so it covers only one extent.
Task<> BlockRegion::DiscardExtent(uint32_t extent) {
  return device_.Discard(superblock_.GetExtentOffset(extent), kExtentSize);
}

Task<> BlockRegion::DiscardFreeExtent(uint32_t extent) {
  if (!pool_.TryAllocateSpare(extent)) co_return;
  co_await DiscardExtent(extent);
  pool_.Free(extent);
}

void BlockRegion::RemoveDisownedExtents(Roaring& extents) {
  if (disowned_extents_.isEmpty()) return;
  const Roaring removed_extents = extents & disowned_extents_;
  extents -= removed_extents;
  disowned_extents_ -= removed_extents;
}

Task<> BlockRegion::FreeExtent(uint32_t extent) {
  co_await DiscardExtent(extent);
  // This shard's write must not land after that of the next owner. The caller does not wait for
  // it, because it may need the space of the caller's next discard.
  const bool must_wait = superblock_.GetShardCount() > 1 && checksums_.MayBeWritingHomePage(extent);
  checksums_.Remove(extent);
  must_wait ? tasks_.Spawn(FreeAfterHomePageWrite(extent)) : pool_.Free(extent);
}

Task<> BlockRegion::FreeAfterHomePageWrite(uint32_t extent) {
  co_await checksums_.WaitForHomePage(extent);
  pool_.Free(extent);
}

uint64_t CountUnmappedExtents(const ExtentMap& extents, std::span<const BlockRange> blocks) {
  uint64_t unmapped_count = 0;
  uint32_t previous_index = kNoExtent;
  for (const BlockRange& range : blocks) {
    VisitExtents(range, [&](uint32_t logical_index, uint16_t, uint16_t) {
      if (std::exchange(previous_index, logical_index) == logical_index) return;
      if (!extents.Contains(logical_index)) ++unmapped_count;
      __builtin_prefetch(extents.FindSlot(logical_index));  // The append follows the check.
    });
  }
  return unmapped_count;
}

}  // namespace walbd
