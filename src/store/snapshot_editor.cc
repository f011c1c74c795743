#include "store/snapshot_editor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "store/snapshot_io.h"

namespace walbd {
namespace {

bool NeedsSlot(const BlockSource& source) {
  return !source.content.empty() || source.entry.HasData();
}

}  // namespace

void SnapshotEditor::InsertDelta(const DeltaHeader& header) {
  RemoveDelta(header.key);
  auto delta = std::make_shared<SnapshotDelta>();
  delta->header = {.key = header.key,
                   .snapshot_id = header.snapshot_id,
                   .generation = header.generation,
                   .is_complete = header.is_complete,
                   .live_extent_count = replica_.extents.GetCount(),
                   .is_covered = header.is_covered};
  delta->index = std::make_unique<SnapshotIndex>();
  RecordChange(*delta);
  state_.deltas[header.key] = std::move(delta);
}

void SnapshotEditor::InsertEmptySnapshot(DeltaHeader header) {
  header.is_complete = false;
  header.is_covered = true;
  InsertDelta(header);
  if (header.generation > state_.last_marker.generation)
    state_.last_marker = {GetDeltaSeq(header.key), header.generation};
}

void SnapshotEditor::RemoveDelta(DeltaKey key) {
  const auto node = state_.deltas.extract(key);
  if (!node) return;
  freed_extents_ |= node.mapped()->data_extents;
  for (const uint32_t extent : node.mapped()->index_extents) freed_extents_.add(extent);
  ++state_.release_count;
  changes_.erase(key);
  removed_keys_.push_back(key);
}

void SnapshotEditor::RemoveExtent(const DeltaPointer& delta, uint32_t extent, bool is_freed) {
  WALBD_CHECK(delta->data_extents.removeChecked(extent));
  if (delta->header.open_extent == extent) delta->header.open_extent = kNoDataExtent;
  RecordChange(*delta).checkpoint.removed_data_extents.push_back(extent);
  if (is_freed) freed_extents_.add(extent);
  ++state_.release_count;
}

void SnapshotEditor::AddMarker(const LogEntry& marker) {
  if (marker.generation <= state_.last_marker.generation ||
      state_.FindSnapshot(GetSnapshotId(marker)) ||
      state_.CountSnapshots() >= kMaxStoredSnapshots) {
    return core_.loop.CountEvent("store.snapshot_marker_ignored");
  }
  core_.loop.CountEvent("store.snapshot_created");
  state_.last_marker = {marker.position.seq, marker.generation};
  const DeltaHeader header{MakeMarkerKey(marker.position.seq), GetSnapshotId(marker),
                           marker.generation};
  state_.FindResyncDelta() ? InsertEmptySnapshot(header) : InsertDelta(header);
}

void SnapshotEditor::AddBoundary() {
  const DeltaKey key = MakeBoundaryKey(state_.preserved_seq);
  if (!state_.deltas.empty() && !state_.deltas.contains(key)) InsertDelta({.key = key});
}

void SnapshotEditor::MarkIncomplete(DeltaKey key) {
  ++state_.loss_count;
  const DeltaPointer head = state_.FindGroupHead(key);
  if (!head) return;
  head->header.is_complete = false;
  RecordChange(*head);
  // The import of a covered snapshot may also have to add blocks to the one that covers it.
  if (std::exchange(head->header.is_covered, false)) MarkIncomplete(head->header.key - 1);
  // The resync's delta can no longer tell which blocks the region has unchanged.
  const bool ends_resync_delta = head == state_.FindGroupHead(state_.resync_base_key);
  if (ends_resync_delta) state_.resync_base_key = 0;
  if (ends_resync_delta || head == state_.deltas.rbegin()->second) AddBoundary();
}

void SnapshotEditor::MarkComplete(const DeltaPointer& delta) {
  delta->header.is_complete = true;
  delta->header.is_covered = false;
  RecordChange(*delta);
}

void SnapshotEditor::DropUnloggedDeltas() {
  const DeltaKey last_key = MakeBoundaryKey(state_.preserved_seq);
  if (state_.deltas.empty() || state_.deltas.rbegin()->first <= last_key) return;
  while (state_.deltas.upper_bound(last_key) != state_.deltas.end())
    RemoveDelta(state_.deltas.rbegin()->first);
  const DeltaPointer last = state_.FindGroupHead(last_key);
  if (state_.last_marker.seq > state_.preserved_seq)
    state_.last_marker =
        last ? MarkerPosition{last->GetSeq(), last->header.generation} : MarkerPosition();
  MarkIncomplete(last_key);
}

void SnapshotEditor::DropDamagedDelta(const DeltaPointer& delta) {
  if (!state_.Contains(delta)) return;
  core_.loop.CountEvent("store.snapshot_index_damaged");
  spdlog::error("replica {:016x} has lost the index of the blocks that it preserved after seq {}",
                replica_.id, delta->GetSeq());
  const bool is_covered = delta->header.is_covered;
  InsertDelta(delta->header);
  // Only its own import has used the entries of a covered delta.
  if (is_covered) {
    ++state_.loss_count;
  } else {
    MarkIncomplete(delta->header.key);
  }
}

void SnapshotEditor::DropLostIndexes(uint64_t snapshot_id) {
  DeltaList lost_deltas;
  for (const auto& [key, delta] : state_.deltas) {
    if (delta->index_fault && state_.FindGroupHead(key) == state_.FindSnapshot(snapshot_id))
      lost_deltas.push_back(delta);
  }
  for (const DeltaPointer& delta : lost_deltas) DropDamagedDelta(delta);
}

void SnapshotEditor::DropBlocks(uint64_t snapshot_id) {
  const DeltaPointer head = state_.FindSnapshot(snapshot_id);
  if (!head) return;
  std::vector<DeltaHeader> headers;
  for (const auto& [key, delta] : state_.deltas) {
    if (state_.FindGroupHead(key) == head) headers.push_back(delta->header);
  }
  for (const DeltaHeader& header : headers) InsertDelta(header);
  MarkIncomplete(head->header.key);
}

void SnapshotEditor::PrepareResync() {
  if (state_.resync_base_key == 0 && !state_.deltas.empty())
    state_.resync_base_key = state_.deltas.rbegin()->first;
}

void SnapshotEditor::AddMissingSnapshot(const SnapshotInfo& snapshot) {
  const DeltaKey key = MakeMarkerKey(snapshot.marker.seq);
  if (snapshot.marker.seq > state_.preserved_seq || state_.FindSnapshot(snapshot.id) ||
      state_.deltas.contains(key) || state_.resync_base_key != 0 ||
      state_.CountSnapshots() >= kMaxStoredSnapshots) {
    return;
  }
  InsertEmptySnapshot({key, snapshot.id, snapshot.marker.generation});
  AddBoundary();
}

void SnapshotEditor::DeleteSnapshot(uint64_t snapshot_id) {
  const DeltaPointer delta = state_.FindSnapshot(snapshot_id);
  if (!delta) return;
  delta->header.snapshot_id = 0;
  const bool was_covered = std::exchange(delta->header.is_covered, false);
  RecordChange(*delta);
  // Its group joins that of the previous snapshot.
  if (!delta->header.is_complete && !was_covered) MarkIncomplete(delta->header.key);
  while (!state_.deltas.empty() && !state_.deltas.begin()->second->HasSnapshot())
    RemoveDelta(state_.deltas.begin()->first);
}

void SnapshotEditor::StartImport(uint64_t trusted_seq, const SnapshotList& source_list) {
  std::vector<DeltaHeader> headers;
  const auto is_listed = [&source_list](uint64_t snapshot_id) {
    return std::ranges::count(source_list.snapshots, snapshot_id, &SnapshotInfo::id) > 0;
  };
  const DeltaKey base_key = std::exchange(state_.resync_base_key, 0);
  const bool has_preserved_all = base_key != 0 && GetDeltaSeq(base_key) <= trusted_seq;
  const DeltaKey last_kept_key = has_preserved_all ? base_key : MakeMarkerKey(trusted_seq);
  // A marker that the source does not list may be newer than its list.
  while (!state_.deltas.empty() && state_.deltas.rbegin()->first > last_kept_key) {
    const DeltaHeader header = state_.deltas.rbegin()->second->header;
    if (header.snapshot_id != 0 && !is_listed(header.snapshot_id)) headers.push_back(header);
    RemoveDelta(header.key);
  }
  for (const SnapshotInfo& snapshot : source_list.snapshots) {
    const uint64_t seq = snapshot.marker.seq;
    if (seq > trusted_seq && seq <= state_.preserved_seq && !state_.FindSnapshot(snapshot.id))
      headers.push_back({MakeMarkerKey(seq), snapshot.id, snapshot.marker.generation});
  }
  ++state_.loss_count;
  if (!has_preserved_all) MarkIncomplete(last_kept_key);
  MarkerPosition& last_marker = state_.last_marker;
  // The last marker may be from a log that a forced recovery has replaced.
  if (last_marker.seq > trusted_seq && last_marker.generation >= source_list.last_marker.generation)
    last_marker = {};
  if (source_list.last_marker.seq <= state_.preserved_seq &&
      source_list.last_marker.generation > last_marker.generation) {
    last_marker = source_list.last_marker;
  }
  for (const DeltaHeader& header : headers) InsertEmptySnapshot(header);
  AddBoundary();
}

std::optional<std::vector<uint32_t>> SnapshotEditor::AllocateExtents(const SnapshotDelta& delta,
                                                                     uint64_t entry_count,
                                                                     uint64_t slot_count,
                                                                     Purpose purpose) {
  const DeltaHeader& header = delta.header;
  const uint64_t room = header.open_extent == kNoDataExtent ? 0 : kExtentBlocks - header.next_slot;
  const uint64_t extent_count =
      DivideRoundingUp(slot_count - std::min(slot_count, room), kExtentBlocks) +
      DivideRoundingUp(header.entry_count + entry_count,
                       uint64_t{kExtentBlocks} * kIndexPageEntries) -
      delta.index_extents.size();
  std::vector<uint32_t> extents =
      state_.reserve.AllocateExtents(core_.region, extent_count, purpose);
  if (extents.size() == extent_count) return extents;
  for (const uint32_t extent : extents) freed_extents_.add(extent);
  return std::nullopt;
}

Task<Roaring> SnapshotEditor::ReadSources(std::span<const BlockSource> sources, Buffer& payload) {
  std::vector<const BlockSource*> slot_sources;
  std::vector<PreservedBlock> blocks;
  for (const BlockSource& source : sources | std::views::filter(NeedsSlot)) {
    slot_sources.push_back(&source);
    blocks.push_back(source.entry);
  }
  payload = Buffer::Allocate(blocks.size() * kBlockSize);
  Roaring unreadable = co_await ReadPreservedBlocks(core_, blocks, payload);
  for (size_t index = 0; index < blocks.size(); ++index)
    std::ranges::copy(slot_sources[index]->content.span(), payload.data() + index * kBlockSize);
  co_return unreadable;
}

Task<> SnapshotEditor::RecoverSources(const SnapshotDelta& delta, std::span<BlockSource> sources,
                                      Roaring unreadable) {
  for (ReadRetrier retrier(core_, replica_, delta); !unreadable.isEmpty();) {
    const bool may_retry = co_await retrier.WaitForRetry(unreadable);
    std::vector<BlockSource*> retried_sources;
    std::vector<PreservedBlock> blocks;
    for (BlockSource& source : sources) {
      const uint32_t block = source.entry.block;
      if (!unreadable.contains(block)) continue;
      if (const auto supplied = state_.supplied_blocks.find(block);
          supplied != state_.supplied_blocks.end()) {
        source = supplied->second;
      } else if (may_retry) {
        retried_sources.push_back(&source);
        blocks.push_back(source.entry);
      } else {
        source = {{block, core_.superblock.GetUnknownChecksum()}};
        unreadable_blocks_.add(block);
      }
    }
    const Buffer payload = Buffer::Allocate(blocks.size() * kBlockSize);
    unreadable = co_await ReadPreservedBlocks(core_, blocks, payload);
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (unreadable.contains(blocks[index].block)) continue;
      *retried_sources[index] = {{blocks[index].block, blocks[index].checksum},
                                 payload.Slice(index * kBlockSize, kBlockSize)};
    }
  }
}

Task<bool> SnapshotEditor::CopyBlocks(DeltaPointer delta, std::vector<BlockSource> sources,
                                      Purpose purpose) {
  if (sources.empty()) co_return true;
  Buffer payload;
  while (true) {
    Roaring unreadable = co_await ReadSources(sources, payload);
    if (unreadable.isEmpty()) break;
    if (purpose == Purpose::kMerge) co_return false;
    // The next pass takes every block from memory.
    size_t payload_offset = 0;
    for (BlockSource& source : sources | std::views::filter(NeedsSlot)) {
      const PreservedBlock entry = source.entry;
      if (!unreadable.contains(entry.block))
        source = {{entry.block, entry.checksum}, payload.Slice(payload_offset, kBlockSize)};
      payload_offset += kBlockSize;
    }
    co_await RecoverSources(*delta, sources, std::move(unreadable));
  }
  const std::optional<std::vector<uint32_t>> allocated =
      AllocateExtents(*delta, sources.size(), std::ranges::count_if(sources, NeedsSlot), purpose);
  if (!allocated) co_return false;
  std::span<const uint32_t> extents = *allocated;
  DeltaHeader& header = delta->header;
  std::vector<PreservedBlock> entries;
  OperationCounter writes;
  uint64_t offset = 0;
  uint64_t written_size = 0;
  for (const BlockSource& source : sources) {
    PreservedBlock& entry = entries.emplace_back(source.entry);
    if (!NeedsSlot(source)) continue;
    if (header.open_extent == kNoDataExtent || header.next_slot == kExtentBlocks) {
      header.open_extent = extents.front();
      header.next_slot = 0;
      extents = extents.subspan(1);
      AddDataExtent(*delta, header.open_extent);
    }
    entry.extent = header.open_extent;
    entry.slot = header.next_slot++;
    if (offset == written_size) {
      const uint64_t size =
          std::min((kExtentBlocks - entry.slot) * kBlockSize, payload.size() - offset);
      core_.device.Write(core_.superblock.GetExtentOffset(entry.extent) + entry.slot * kBlockSize,
                         {payload.Slice(offset, size)}, Device::Durability::kAfterSync,
                         writes.Start());
      written_size += size;
    }
    offset += kBlockSize;
  }
  co_await writes.WaitUntilAtMost(0);
  core_.statistics.flushed_bytes += payload.size();
  AddEntries(*delta, entries, extents);
  co_return true;
}

bool SnapshotEditor::AdoptExtent(const DeltaPointer& delta, uint32_t extent,
                                 std::span<const PreservedBlock> entries, Purpose purpose) {
  const std::optional<std::vector<uint32_t>> extents =
      AllocateExtents(*delta, entries.size(), 0, purpose);
  if (!extents) return false;
  AddDataExtent(*delta, extent);
  AddEntries(*delta, entries, *extents);
  return true;
}

std::optional<uint32_t> SnapshotEditor::ExchangeExtent(const DeltaPointer& delta, uint32_t extent,
                                                       std::span<const PreservedBlock> entries) {
  const std::vector<uint32_t> spare =
      state_.reserve.AllocateExtents(core_.region, /*extent_count=*/1, Purpose::kImport);
  if (spare.empty()) return std::nullopt;
  if (AdoptExtent(delta, extent, entries, Purpose::kMerge)) return spare.front();
  freed_extents_.add(spare.front());
  return std::nullopt;
}

void SnapshotEditor::AddDataExtent(SnapshotDelta& delta, uint32_t extent) {
  delta.data_extents.add(extent);
  RecordChange(delta).checkpoint.added_data_extents.push_back(extent);
}

void SnapshotEditor::AddEntries(SnapshotDelta& delta, std::span<const PreservedBlock> entries,
                                std::span<const uint32_t> index_extents) {
  ChangedDelta& change = RecordChange(delta);
  for (const uint32_t extent : index_extents) {
    delta.index_extents.push_back(extent);
    change.checkpoint.added_index_extents.push_back(extent);
  }
  delta.index->AddEntries(entries);
  delta.header.entry_count = delta.index->GetEntryCount();
  delta.header.index_checksum = delta.index->GetChecksum();
  change.unwritten_count += entries.size();
}

Task<> SnapshotEditor::WriteIndexes(size_t min_entry_count) {
  for (auto& [key, change] : changes_) {
    if (change.unwritten_count < min_entry_count) continue;
    change.unwritten_count = 0;
    co_await WriteIndexTail(core_, *state_.deltas.at(key));
  }
}

Task<std::optional<SnapshotCheckpoint>> SnapshotEditor::Finish() {
  co_await WriteIndexes();
  if (changes_.empty() && removed_keys_.empty() && state_.last_marker == initial_marker_ &&
      state_.resync_base_key == initial_resync_base_key_) {
    co_return std::nullopt;
  }
  SnapshotCheckpoint checkpoint{.preserved_seq = state_.preserved_seq,
                                .last_marker = state_.last_marker,
                                .removed_keys = std::move(removed_keys_),
                                .resync_base_key = state_.resync_base_key};
  for (auto& [key, change] : changes_) {
    change.checkpoint.header = state_.deltas.at(key)->header;
    checkpoint.deltas.push_back(std::move(change.checkpoint));
  }
  co_return checkpoint;
}

}  // namespace walbd
