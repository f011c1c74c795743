#include "store/snapshot_state.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

// A discard costs the throttle one block, but may copy many. This bounds the copies of one round.
constexpr uint64_t kMaxChargeBeforeDiscard = 16384;

bool IsValidDelta(const SnapshotDelta& delta) {
  const DeltaHeader& header = delta.header;
  constexpr uint64_t kExtentEntries = uint64_t{kExtentBlocks} * kIndexPageEntries;
  return header.entry_count <= kMaxLogCounter &&
         delta.index_extents.size() == DivideRoundingUp(header.entry_count, kExtentEntries) &&
         header.next_slot <= kExtentBlocks &&
         (header.open_extent == kNoDataExtent || delta.data_extents.contains(header.open_extent));
}

}  // namespace

DeltaPointer SnapshotState::FindSnapshot(uint64_t snapshot_id) const {
  for (const DeltaPointer& delta : deltas | std::views::values) {
    if (delta->HasSnapshot() && delta->header.snapshot_id == snapshot_id) return delta;
  }
  return nullptr;
}

bool SnapshotState::Contains(const DeltaPointer& delta) const {
  const auto position = deltas.find(delta->header.key);
  return position != deltas.end() && position->second == delta;
}

DeltaPointer SnapshotState::FindGroupHead(DeltaKey key) const {
  for (auto position = deltas.upper_bound(key); position != deltas.begin();) {
    if ((--position)->second->HasSnapshot()) return position->second;
  }
  return nullptr;
}

DeltaPointer SnapshotState::FindResyncDelta() const {
  if (resync_base_key == 0) return nullptr;
  const auto next = deltas.upper_bound(resync_base_key);
  return next == deltas.begin() ? nullptr : std::prev(next)->second;
}

DeltaPointer SnapshotState::GetOpenDelta() const {
  const DeltaPointer delta = FindResyncDelta();
  return delta ? delta : deltas.rbegin()->second;
}

Result<DeltaList> SnapshotState::ListReadDeltas(uint64_t snapshot_id, uint64_t flushed_seq) const {
  const DeltaPointer first = FindSnapshot(snapshot_id);
  if (!first || first->GetSeq() > flushed_seq)
    return MakeError(ErrorCode::kNotFound, "the replica has no snapshot {:016x}", snapshot_id);
  DeltaList list;
  for (auto position = deltas.find(first->header.key); position != deltas.end(); ++position) {
    const DeltaPointer& delta = position->second;
    if (delta->header.is_covered && delta != first) continue;
    if (delta->HasSnapshot() && !delta->header.is_complete) {
      return MakeError(ErrorCode::kUnavailable,
                       "the replica's copy of snapshot {:016x} is incomplete",
                       delta->header.snapshot_id);
    }
    list.push_back(delta);
  }
  return list;
}

SnapshotList SnapshotState::ListSnapshots(uint64_t flushed_seq) const {
  SnapshotList list{.last_marker = last_marker};
  for (const DeltaPointer& delta : deltas | std::views::values) {
    if (delta->GetSeq() > flushed_seq) break;
    const DeltaHeader& header = delta->header;
    if (delta->HasSnapshot()) {
      list.snapshots.push_back({.id = header.snapshot_id,
                                .marker = {delta->GetSeq(), header.generation},
                                .is_complete = header.is_complete,
                                .is_covered = header.is_covered});
    }
    if (!list.snapshots.empty())
      list.snapshots.back().allocated_bytes += delta->CountExtents() * kExtentSize;
  }
  return list;
}

size_t SnapshotState::CountSnapshots() const {
  return std::ranges::count_if(deltas | std::views::values, &SnapshotDelta::HasSnapshot);
}

std::optional<DeltaMerge> SnapshotState::FindMerge() const {
  DeltaPointer target;
  for (const DeltaPointer& source : deltas | std::views::values) {
    if (target && !source->HasSnapshot()) return DeltaMerge{target, source};
    target = source->header.is_complete && source->HasSnapshot() ? source : nullptr;
  }
  return std::nullopt;
}

bool SnapshotState::IsMergeValid() const {
  if (!merge || !Contains(merge->target) || !Contains(merge->source)) return false;
  const DeltaHeader& target = merge->target->header;
  return merge->target->HasSnapshot() && target.is_complete &&
         deltas.upper_bound(target.key)->second == merge->source &&
         merge->source->header.entry_count == merge->source_entry_count;
}

// It relies only on the entries of the last delta, which stays in effect for `entry` after a crash.
uint64_t SnapshotState::ComputeCharge(const LogEntry& entry, const ExtentMap& extents,
                                      const ChecksumTable& checksums) const {
  const bool has_new_marker = !marker_seqs.empty() && marker_seqs.back() > preserved_seq;
  if (entry.blocks.count == 0 || (deltas.empty() && !has_new_marker)) return 0;
  const SnapshotIndex* index = has_new_marker ? nullptr : deltas.rbegin()->second->index.get();
  const auto count_unpreserved = [index](uint64_t first, uint64_t count) -> uint64_t {
    if (index == nullptr) return count;
    const Roaring& blocks = index->GetBlocks();
    if (count == 1) return blocks.contains(first) ? 0 : 1;
    return count - roaring_bitmap_range_cardinality(&blocks.roaring, first, first + count);
  };
  uint64_t charge = 0;
  if (entry.kind == EntryKind::kWrite) {
    charge = count_unpreserved(entry.blocks.first, entry.blocks.count);
  } else {
    VisitExtents(entry.blocks, [&](uint32_t logical_index, uint16_t first, uint16_t count) {
      const MappedExtent* mapped = extents.Find(logical_index);
      if (mapped == nullptr) return;
      const uint64_t base_block = uint64_t{logical_index} * kExtentBlocks;
      // A discarded hole is not preserved. An unflushed write may have filled one before the
      // marker.
      const ChecksumTable::Checksums* page =
          mapped->pending_write_count == 0 ? checksums.Find(mapped->extent) : nullptr;
      const auto is_hole = [page](uint32_t index) {
        return page != nullptr && (*page)[index] == kHoleChecksum;
      };
      const uint32_t end = uint32_t{first} + count;
      for (uint32_t start = first, stop = first; start < end; start = ++stop) {
        while (stop < end && !is_hole(stop)) ++stop;
        if (start < stop) charge += count_unpreserved(base_block + start, stop - start);
      }
    });
  }
  // A new delta starts a data extent and an index extent of its own.
  const bool starts_delta = has_new_marker && reserve.GetLastChargedSeq() < marker_seqs.back() &&
                            reserve.GetTotalCharge() > 0;
  return charge > 0 && starts_delta ? charge + 2 * kExtentBlocks : charge;
}

bool SnapshotState::TryAdmit(const LogEntry& entry, const ExtentMap& extents, BlockRegion& region) {
  if (entry.kind == EntryKind::kSnapshot) {
    const auto unpreserved_count =
        marker_seqs.end() - std::ranges::upper_bound(marker_seqs, preserved_seq);
    return CountSnapshots() + unpreserved_count < kMaxStoredSnapshots;
  }
  const uint64_t charge = ComputeCharge(entry, extents, region.GetChecksums());
  if (charge > 0 && entry.kind == EntryKind::kZero &&
      reserve.GetTotalCharge() >= kMaxChargeBeforeDiscard) {
    return false;
  }
  return reserve.TryReserve(region, charge);
}

void SnapshotState::AddEntry(const LogEntry& entry, const ExtentMap& extents, BlockRegion& region) {
  const uint64_t seq = entry.position.seq;
  reserve.RemoveChargesAfter(seq - 1);
  while (!marker_seqs.empty() && marker_seqs.back() >= seq) marker_seqs.pop_back();
  if (entry.kind == EntryKind::kSnapshot) marker_seqs.push_back(seq);
  if (seq > preserved_seq)
    reserve.AddCharge(region, seq, ComputeCharge(entry, extents, region.GetChecksums()));
}

uint64_t SnapshotState::FindMarkerAfter(uint64_t seq) const {
  const auto position = std::ranges::upper_bound(marker_seqs, seq);
  return position == marker_seqs.end() ? UINT64_MAX : *position;
}

uint64_t SnapshotState::CountExtents(DeltaKey first_key) const {
  uint64_t extent_count = 0;
  for (auto position = deltas.lower_bound(first_key); position != deltas.end(); ++position)
    extent_count += position->second->CountExtents();
  return extent_count;
}

uint64_t SnapshotState::CountGrowthExtents() const {
  const DeltaPointer last = FindGroupHead(UINT64_MAX);
  if (!last) return 0;
  const uint64_t max_count =
      SnapshotReserve::CountMaxExtents(uint64_t{last->header.live_extent_count} * kExtentBlocks);
  return max_count - std::min(max_count, CountExtents(last->header.key));
}

void SnapshotState::VisitOwnedExtents(absl::FunctionRef<void(uint32_t)> visit) const {
  for (const DeltaPointer& delta : deltas | std::views::values) {
    for (const uint32_t extent : delta->index_extents) visit(extent);
    for (const uint32_t extent : delta->data_extents) visit(extent);
  }
}

SnapshotCheckpoint SnapshotState::MakeFullCheckpoint() const {
  SnapshotCheckpoint checkpoint{.preserved_seq = preserved_seq,
                                .last_marker = last_marker,
                                .resync_base_key = resync_base_key};
  for (const DeltaPointer& delta : deltas | std::views::values) {
    std::vector<uint32_t> data_extents(delta->data_extents.cardinality());
    delta->data_extents.toUint32Array(data_extents.data());
    checkpoint.deltas.push_back({delta->header, delta->index_extents, std::move(data_extents)});
  }
  return checkpoint;
}

bool SnapshotState::ApplyCheckpoint(const SnapshotCheckpoint& checkpoint) {
  preserved_seq = checkpoint.preserved_seq;
  last_marker = checkpoint.last_marker;
  resync_base_key = checkpoint.resync_base_key;
  for (const DeltaKey key : checkpoint.removed_keys) deltas.erase(key);
  for (const DeltaCheckpoint& changes : checkpoint.deltas) {
    DeltaPointer& delta = deltas[changes.header.key];
    if (!delta) delta = std::make_shared<SnapshotDelta>();
    delta->header = changes.header;
    std::ranges::copy(changes.added_index_extents, std::back_inserter(delta->index_extents));
    for (const uint32_t extent : changes.added_data_extents) delta->data_extents.add(extent);
    for (const uint32_t extent : changes.removed_data_extents) delta->data_extents.remove(extent);
    if (!IsValidDelta(*delta)) return false;
  }
  return preserved_seq <= kMaxLogCounter;
}

}  // namespace walbd
