#include "store/stored_snapshot_set.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "protocol/format_version.h"
#include "store/snapshot_editor.h"
#include "store/snapshot_reader.h"

namespace walbd {
namespace {

// An index that stays unreadable for this long, on a device that reads other blocks, is lost.
constexpr Duration kUnreadableIndexTimeout = 30s;

// Returns the blocks of a peer's `data`. A damaged one has the unknown checksum and no content.
std::vector<BlockSource> MakeBlockSources(const Superblock& superblock,
                                          std::span<const BlockRange> ranges,
                                          const BlockData& data) {
  std::vector<BlockSource> sources;
  size_t offset = 0;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block) {
      const bool has_content = data.checksums.at(sources.size()) != kHoleChecksum;
      BlockSource& source = sources.emplace_back(PreservedBlock{static_cast<uint32_t>(block)});
      if (!has_content) continue;
      source.content = data.payload.Slice(std::exchange(offset, offset + kBlockSize), kBlockSize);
      source.entry.checksum = ComputeBlockHash(source.content.data(), superblock.salt);
    }
  }
  for (const uint32_t index : data.damaged_indexes)
    sources.at(index).entry.checksum = superblock.GetUnknownChecksum();
  return sources;
}

bool IsDamaged(const BlockSource& source) {
  return source.content.empty() && source.entry.checksum != kHoleChecksum;
}

Task<Status> ApplyChange(SnapshotEditor& editor, std::function<void(SnapshotEditor&)> change) {
  change(editor);
  co_return Status();
}

Task<Status> ApplyImport(SnapshotEditor& editor, DeltaPointer delta,
                         std::vector<BlockSource> sources) {
  if (!editor.GetState().Contains(delta))
    co_return MakeError(ErrorCode::kUnavailable, "the delta at seq {} is gone", delta->GetSeq());
  const bool has_space =
      co_await editor.CopyBlocks(delta, std::move(sources), SnapshotEditor::Purpose::kImport);
  if (!has_space) co_return MakeError(ErrorCode::kNoSpace, "the store has no free extent");
  co_return Status();
}

Task<Status> ApplyRepair(SnapshotEditor& editor, uint64_t snapshot_id,
                         std::vector<BlockSource> sources) {
  const Result<DeltaList> deltas = editor.GetState().ListReadDeltas(snapshot_id, UINT64_MAX);
  if (!deltas) co_return std::unexpected(deltas.error());
  for (const DeltaPointer& delta : *deltas) {
    if (!delta->index) break;
    const auto others = std::ranges::stable_partition(sources, [&](const BlockSource& source) {
      return !delta->index->GetBlocks().contains(source.entry.block);
    });
    std::vector<BlockSource> replacements(others.begin(), others.end());
    sources.erase(others.begin(), others.end());
    const Status status = co_await ApplyImport(editor, delta, std::move(replacements));
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Status> ApplyImportEnd(SnapshotEditor& editor, uint64_t snapshot_id, uint64_t loss_count) {
  const DeltaPointer delta = editor.GetState().FindSnapshot(snapshot_id);
  if (!delta || editor.GetState().loss_count != loss_count) {
    co_return MakeError(ErrorCode::kConflict, "snapshot {:016x} has changed during its import",
                        snapshot_id);
  }
  editor.MarkComplete(delta);
  co_return Status();
}

}  // namespace

StoredSnapshotSet::StoredSnapshotSet(StoreCore& core, Flusher& flusher, ReplicaRecord& replica)
    : core_(core), replica_(replica), access_(core, flusher, replica) {
  OnStateCreated();
  // Damage has cut the journal. After a forced recovery, other entries take the lost seqs.
  if (replica.snapshots)
    replica.snapshots->preserved_seq =
        std::min(replica.snapshots->preserved_seq, replica.stable_seq);
}

bool StoredSnapshotSet::HasUnflushedMarker() const {
  return replica_.snapshots &&
         replica_.snapshots->FindMarkerAfter(replica_.flushed_seq) <= replica_.commit_seq;
}

bool StoredSnapshotSet::HasUnreadableIndex() const {
  return replica_.snapshots &&
         std::ranges::any_of(replica_.snapshots->deltas, [](const auto& entry) {
           return entry.second->index_fault.has_value();
         });
}

SnapshotList StoredSnapshotSet::ListSnapshots() const {
  return replica_.snapshots ? replica_.snapshots->ListSnapshots(replica_.flushed_seq)
                            : SnapshotList();
}

std::vector<LogEntry> StoredSnapshotSet::ListUnpreservedMarkers() const {
  std::vector<LogEntry> markers;
  const SnapshotState& state = *replica_.snapshots;
  for (uint64_t seq = state.FindMarkerAfter(std::max(state.preserved_seq, replica_.flushed_seq));
       seq <= replica_.commit_seq; seq = state.FindMarkerAfter(seq)) {
    markers.push_back(replica_.GetEntry(seq).entry);
  }
  return markers;
}

uint64_t StoredSnapshotSet::GetLastGeneration() const {
  if (!replica_.snapshots) return 0;
  uint64_t generation = replica_.snapshots->last_marker.generation;
  for (const LogEntry& marker : ListUnpreservedMarkers())
    generation = std::max(generation, marker.generation);
  return generation;
}

// It applies the rule of SnapshotEditor::AddMarker.
SnapshotList StoredSnapshotSet::ListCommittedSnapshots() const {
  if (!replica_.snapshots) return {};
  SnapshotList list = replica_.snapshots->ListSnapshots(replica_.commit_seq);
  for (const LogEntry& marker : ListUnpreservedMarkers()) {
    if (marker.generation <= list.last_marker.generation ||
        std::ranges::count(list.snapshots, GetSnapshotId(marker), &SnapshotInfo::id) > 0 ||
        list.snapshots.size() >= kMaxStoredSnapshots) {
      continue;
    }
    list.last_marker = {marker.position.seq, marker.generation};
    list.snapshots.push_back({GetSnapshotId(marker), list.last_marker, /*is_complete=*/true});
  }
  return list;
}

// The last snapshot stops growing, so the new one takes over the rest of its reservation.
Status StoredSnapshotSet::CheckReservation() const {
  uint64_t extent_count =
      SnapshotReserve::CountMaxExtents(uint64_t{replica_.extents.GetCount()} * kExtentBlocks);
  if (replica_.snapshots)
    extent_count -= std::min(extent_count, replica_.snapshots->CountGrowthExtents());
  return core_.TryReserve(extent_count);
}

Task<Result<BlockData>> StoredSnapshotSet::ReadBlocks(uint64_t snapshot_id,
                                                      std::vector<BlockRange> ranges) {
  return ReadSnapshotBlocks(access_, snapshot_id, std::move(ranges));
}

Task<Result<BlockList>> StoredSnapshotSet::ListChangedBlocks(uint64_t snapshot_id, uint64_t end_seq,
                                                             uint64_t first_block,
                                                             uint64_t end_block) {
  return ListSnapshotChanges(access_, snapshot_id, end_seq, first_block, end_block);
}

Task<Result<BlockList>> StoredSnapshotSet::ListAllocatedBlocks(uint64_t snapshot_id,
                                                               uint64_t first_block,
                                                               uint64_t end_block) {
  return ListSnapshotAllocation(access_, snapshot_id, first_block, end_block);
}

Task<> StoredSnapshotSet::SubmitChange(std::function<void(SnapshotEditor&)> change) {
  replica_.GetSnapshotState();
  OnStateCreated();
  auto apply = [change](SnapshotEditor& editor) { return ApplyChange(editor, change); };
  std::ignore = co_await access_.SubmitEdit(std::move(apply));
}

Task<> StoredSnapshotSet::DeleteSnapshot(uint64_t snapshot_id) {
  if (!replica_.snapshots) co_return;
  co_await SubmitChange(
      [snapshot_id](SnapshotEditor& editor) { editor.DeleteSnapshot(snapshot_id); });
}

Task<Status> StoredSnapshotSet::RepairBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                             BlockData data) {
  const Result<DeltaList> deltas = co_await LoadReadDeltas(access_, snapshot_id);
  if (!deltas) co_return std::unexpected(deltas.error());
  std::vector<BlockSource> sources = MakeBlockSources(core_.superblock, ranges, data);
  std::erase_if(sources, IsDamaged);
  auto apply = [snapshot_id, sources = std::move(sources)](SnapshotEditor& editor) mutable {
    return ApplyRepair(editor, snapshot_id, std::move(sources));
  };
  co_return co_await access_.SubmitEdit(std::move(apply));
}

void StoredSnapshotSet::SupplyBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                                     const BlockData& data) {
  if (!replica_.snapshots || replica_.snapshots->awaited_snapshot_id != snapshot_id) return;
  core_.loop.CountEvent("store.snapshot_blocks_supplied");
  for (const BlockSource& source : MakeBlockSources(core_.superblock, ranges, data)) {
    if (!IsDamaged(source)) replica_.snapshots->supplied_blocks[source.entry.block] = source;
  }
}

Task<uint64_t> StoredSnapshotSet::FindLostIndex() {
  if (!HasUnreadableIndex()) co_return 0;
  const SnapshotState& state = *replica_.snapshots;
  DeltaList deltas;
  std::ranges::copy(state.deltas | std::views::values, std::back_inserter(deltas));
  for (const DeltaPointer& delta : deltas | std::views::reverse) {
    const std::optional<IndexFault>& fault = delta->index_fault;
    if (!fault) continue;
    if (delta->index) {
      std::ignore = co_await access_.ReadPages(delta, fault->first_page, fault->end_page);
    } else {
      std::ignore = co_await access_.LoadIndexes(DeltaList(1, delta));
    }
    if (fault && state.Contains(delta) &&
        (fault->is_damaged ||
         core_.loop.GetTime() - fault->start_time >= kUnreadableIndexTimeout)) {
      co_return state.FindGroupHead(delta->header.key)->header.snapshot_id;
    }
  }
  co_return 0;
}

Task<> StoredSnapshotSet::DropLostIndexes(uint64_t snapshot_id) {
  return SubmitChange(
      [snapshot_id](SnapshotEditor& editor) { editor.DropLostIndexes(snapshot_id); });
}

Task<> StoredSnapshotSet::DropBlocks(uint64_t snapshot_id) {
  return SubmitChange([snapshot_id](SnapshotEditor& editor) { editor.DropBlocks(snapshot_id); });
}

Task<> StoredSnapshotSet::PrepareResync() {
  if (!replica_.snapshots || core_.header.GetFormatVersion() < kIdentityFormatVersion) co_return;
  // No new delta can follow that of a resync, so a round would wait for the load of its index.
  if (const SnapshotState& state = *replica_.snapshots; !state.deltas.empty())
    std::ignore = co_await access_.LoadIndexes(DeltaList(1, state.GetOpenDelta()));
  co_await SubmitChange(&SnapshotEditor::PrepareResync);
}

Task<> StoredSnapshotSet::AddMissingSnapshot(SnapshotInfo snapshot) {
  return SubmitChange([snapshot](SnapshotEditor& editor) { editor.AddMissingSnapshot(snapshot); });
}

Task<> StoredSnapshotSet::StartImport(uint64_t trusted_seq, SnapshotList source_list) {
  return SubmitChange([trusted_seq, list = std::move(source_list)](SnapshotEditor& editor) {
    editor.StartImport(trusted_seq, list);
  });
}

SnapshotSet::ImportToken StoredSnapshotSet::GetImportToken() const {
  if (!replica_.snapshots) return {};
  return {replica_.snapshots->loss_count, replica_.snapshots->preserved_seq};
}

Task<Result<DeltaPointer>> StoredSnapshotSet::LoadDelta(uint64_t snapshot_id) {
  DeltaPointer delta = replica_.snapshots ? replica_.snapshots->FindSnapshot(snapshot_id) : nullptr;
  if (!delta)
    co_return MakeError(ErrorCode::kNotFound, "the replica has no snapshot {:016x}", snapshot_id);
  const Status loaded = co_await access_.LoadIndexes(DeltaList(1, delta));
  if (!loaded) co_return std::unexpected(loaded.error());
  co_return delta;
}

Task<Result<std::vector<BlockRange>>> StoredSnapshotSet::ListMissingBlocks(
    uint64_t snapshot_id, std::vector<BlockRange> blocks) {
  const Result<DeltaPointer> delta = co_await LoadDelta(snapshot_id);
  if (!delta) co_return std::unexpected(delta.error());
  Roaring missing_blocks;
  for (const BlockRange& range : blocks) AddRange(missing_blocks, range);
  missing_blocks -= (*delta)->index->GetBlocks();
  blocks.clear();
  for (uint64_t block = 0, end = kMaxVolumeBlocks; block < end;) {
    const BlockList page = ListRanges(missing_blocks, block, end, kMaxBlockListRanges);
    blocks.insert(blocks.end(), page.ranges.begin(), page.ranges.end());
    block = page.end_block;
  }
  co_return blocks;
}

Task<Status> StoredSnapshotSet::ImportBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                             BlockData data) {
  const Result<DeltaPointer> delta = co_await LoadDelta(snapshot_id);
  if (!delta) co_return std::unexpected(delta.error());
  auto apply = [delta = *delta, sources = MakeBlockSources(core_.superblock, ranges, data)](
                   SnapshotEditor& editor) mutable {
    return ApplyImport(editor, delta, std::move(sources));
  };
  co_return co_await access_.SubmitEdit(std::move(apply));
}

Task<Status> StoredSnapshotSet::CompleteImport(uint64_t snapshot_id, ImportToken token) {
  return access_.SubmitEdit([snapshot_id, token](SnapshotEditor& editor) {
    return ApplyImportEnd(editor, snapshot_id, token.loss_count);
  });
}

}  // namespace walbd
