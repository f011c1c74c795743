#include "store/snapshot_reserve.h"

#include <algorithm>

#include "store/snapshot_format.h"

namespace walbd {
namespace {

// A step of a merge may start a data extent and an index extent before it frees an extent.
constexpr uint64_t kWorkingExtentCount = 2;

uint64_t CountChargedExtents(uint64_t block_count) {
  return DivideRoundingUp(block_count, kExtentBlocks) +
         DivideRoundingUp(block_count, uint64_t{kExtentBlocks} * kIndexPageEntries);
}

}  // namespace

uint64_t SnapshotReserve::CountMaxExtents(uint64_t block_count) {
  return CountChargedExtents(block_count) + kWorkingExtentCount;
}

bool SnapshotReserve::Resize(BlockRegion& region, uint64_t extent_count) {
  if (extent_count == extent_count_) return true;
  if (extent_count < extent_count_) {
    region.ReleaseReservedExtents(extent_count_ - extent_count);
  } else if (region.TryReserveExtents(extent_count - extent_count_)) {
    is_estimate_ = false;
  } else {
    return false;
  }
  extent_count_ = extent_count;
  return true;
}

bool SnapshotReserve::TryReserve(BlockRegion& region, uint64_t charge) {
  const uint64_t extent_count = CountMaxExtents(total_charge_ + charge);
  return charge == 0 || extent_count <= extent_count_ || Resize(region, extent_count);
}

void SnapshotReserve::AddCharge(BlockRegion& region, uint64_t seq, uint64_t charge) {
  if (charge == 0) return;
  charges_.push_back({seq, charge});
  total_charge_ += charge;
  const uint64_t extent_count = CountChargedExtents(total_charge_);
  if (extent_count <= extent_count_) return;
  region.ReserveExtents(extent_count - extent_count_);
  is_estimate_ = true;
  extent_count_ = extent_count;
}

void SnapshotReserve::RemoveChargesAfter(uint64_t seq) {
  for (; !charges_.empty() && charges_.back().seq > seq; charges_.pop_back())
    total_charge_ -= charges_.back().block_count;
}

void SnapshotReserve::Settle(BlockRegion& region, uint64_t seq, bool has_deltas) {
  for (; !charges_.empty() && charges_.front().seq <= seq; charges_.pop_front())
    total_charge_ -= charges_.front().block_count;
  if (is_estimate_) Resize(region, std::min(extent_count_, CountChargedExtents(total_charge_)));
  const uint64_t extent_count =
      has_deltas || total_charge_ > 0 ? CountMaxExtents(total_charge_) : 0;
  if (Resize(region, extent_count)) return;
  while (extent_count_ < extent_count && Resize(region, extent_count_ + 1)) continue;
}

std::vector<uint32_t> SnapshotReserve::AllocateExtents(BlockRegion& region, uint64_t extent_count,
                                                       Purpose purpose) {
  uint64_t kept_count = 0;
  if (purpose == Purpose::kMerge) kept_count = CountChargedExtents(total_charge_);
  if (purpose == Purpose::kImport) kept_count = CountMaxExtents(total_charge_);
  std::vector<uint32_t> extents;
  if (extent_count == 0 || !Resize(region, std::max(extent_count_, kept_count + extent_count)))
    return extents;
  while (extents.size() < extent_count) {
    const std::optional<uint32_t> extent = region.AllocateReservedExtent();
    if (!extent) break;
    extents.push_back(*extent);
    --extent_count_;
  }
  return extents;
}

}  // namespace walbd
