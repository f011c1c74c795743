#include "store/extent_pool.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "base/check.h"
#include "store/superblock.h"

namespace walbd {
namespace {

uint64_t SumShardCounts(std::span<const uint64_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

}  // namespace

ExtentPool::ExtentPool(uint32_t extent_count)
    : free_count_(extent_count), spare_count_(extent_count) {
  free_extents_.addRange(0, extent_count);
}

uint64_t ExtentPool::GetFreeCount() const {
  const std::scoped_lock lock(mutex_);
  return free_count_;
}

void ExtentPool::PublishSpareCount() {
  spare_count_.store(free_count_ - std::min(free_count_, CountWithheld()),
                     std::memory_order_relaxed);
}

bool ExtentPool::IsFree(uint32_t extent) const {
  const std::scoped_lock lock(mutex_);
  return free_extents_.contains(extent);
}

bool ExtentPool::Claim(const Roaring& extents) {
  const std::scoped_lock lock(mutex_);
  if (!extents.isSubset(free_extents_)) return false;
  free_extents_ -= extents;
  free_count_ -= extents.cardinality();
  PublishSpareCount();
  return true;
}

uint64_t ExtentPool::CountWithheld() const {
  return SumShardCounts(guaranteed_counts_) + SumShardCounts(estimated_counts_);
}

void ExtentPool::StoreWithheld(uint32_t shard_index, WithheldExtents withheld) {
  guaranteed_counts_[shard_index] = withheld.guaranteed_count;
  estimated_counts_[shard_index] = withheld.estimated_count;
}

uint32_t ExtentPool::TakeExtent(uint32_t shard_index) {
  WALBD_CHECK(free_count_ > 0);
  last_group_indexes_[shard_index].reset();
  auto next = free_extents_.begin();
  while (next != free_extents_.end() &&
         std::ranges::count(last_group_indexes_, *next / kGroupExtents) > 0) {
    next.equalorlarger(RoundUp(*next + 1, kGroupExtents));
  }
  const uint32_t extent = next != free_extents_.end() ? *next : free_extents_.minimum();
  last_group_indexes_[shard_index] = extent / kGroupExtents;
  free_extents_.remove(extent);
  --free_count_;
  PublishSpareCount();
  return extent;
}

void ExtentPool::Withhold(uint32_t shard_index, WithheldExtents withheld) {
  const std::scoped_lock lock(mutex_);
  StoreWithheld(shard_index, withheld);
  PublishSpareCount();
}

bool ExtentPool::TryWithhold(uint32_t shard_index, WithheldExtents withheld) {
  const std::scoped_lock lock(mutex_);
  const WithheldExtents previous{guaranteed_counts_[shard_index], estimated_counts_[shard_index]};
  StoreWithheld(shard_index, withheld);
  const bool is_covered = CountWithheld() <= free_count_;
  is_covered ? PublishSpareCount() : StoreWithheld(shard_index, previous);
  return is_covered;
}

uint32_t ExtentPool::Allocate(uint32_t shard_index, WithheldExtents withheld) {
  const std::scoped_lock lock(mutex_);
  StoreWithheld(shard_index, withheld);
  return TakeExtent(shard_index);
}

std::optional<uint32_t> ExtentPool::AllocateEstimated(uint32_t shard_index) {
  const std::scoped_lock lock(mutex_);
  if (free_count_ <= SumShardCounts(guaranteed_counts_)) return std::nullopt;
  --estimated_counts_[shard_index];
  return TakeExtent(shard_index);
}

bool ExtentPool::TryAllocateSpare(uint32_t extent) {
  const std::scoped_lock lock(mutex_);
  if (free_count_ <= CountWithheld() || !free_extents_.removeChecked(extent)) return false;
  --free_count_;
  PublishSpareCount();
  return true;
}

void ExtentPool::Free(uint32_t extent) {
  const std::scoped_lock lock(mutex_);
  WALBD_CHECK(free_extents_.addChecked(extent));
  ++free_count_;
  PublishSpareCount();
}

uint64_t ExtentPool::SetReservation(uint32_t shard_index, uint64_t extent_count) {
  return TryReserve(shard_index, extent_count, UINT64_MAX);
}

uint64_t ExtentPool::TryReserve(uint32_t shard_index, uint64_t extent_count, uint64_t limit) {
  const std::scoped_lock lock(mutex_);
  const uint64_t total =
      SumShardCounts(reserved_counts_) - reserved_counts_[shard_index] + extent_count;
  if (total <= limit) reserved_counts_[shard_index] = extent_count;
  return total;
}

}  // namespace walbd
