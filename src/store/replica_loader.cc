#include "store/replica_loader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "protocol/validation.h"

namespace walbd {

std::unexpected<Error> MakeInconsistencyError(std::string_view what, uint64_t replica_id) {
  return MakeError(ErrorCode::kCorruption, "{} of replica {:016x} is inconsistent", what,
                   replica_id);
}

Status ApplyReplicaCheckpoint(ReplicaCheckpoint& changes, ReplicaRecord& replica) {
  ReplicaRecord::Base& base = replica.base;
  base.exists = true;
  if (changes.settings) base.settings = std::move(*changes.settings);
  if (changes.spill) base.spill = std::move(*changes.spill);
  base.flushed_seq = changes.flushed_seq;
  base.flushed_epoch = changes.flushed_epoch;
  base.changed_after_seq = changes.changed_after_seq;
  const uint64_t block_count = base.settings.block_count;
  const auto is_in_range = [block_count](const BlockRange& range) {
    return range.IsWithin(block_count);
  };
  if (!ValidateBlockCount(block_count) || base.flushed_seq > kMaxLogCounter ||
      base.flushed_epoch.first_seq > base.flushed_seq ||
      (base.flushed_seq > 0 && !IsValidHistory({base.flushed_epoch})) ||
      !std::ranges::all_of(changes.changed_blocks, is_in_range)) {
    return MakeInconsistencyError("the checkpoint", changes.replica_id);
  }
  if (changes.snapshots && !replica.GetSnapshotState().ApplyCheckpoint(*changes.snapshots))
    return MakeInconsistencyError("the snapshot list", changes.replica_id);
  if (changes.is_change_record_cleared) base.changed_blocks = Roaring();
  for (const BlockRange& range : changes.changed_blocks) AddRange(base.changed_blocks, range);
  for (const auto& [logical_index, extent] : changes.mappings) {
    // A copy may be checkpointed before the record that grew the replica.
    if (logical_index * kExtentSize >= kMaxVolumeSize)
      return MakeInconsistencyError("the extent map", changes.replica_id);
    replica.extents.Erase(logical_index);
    if (extent == kNoExtent) continue;
    MappedExtent& mapped = replica.extents.Insert(logical_index, extent);
    mapped.is_checkpointed = true;
    mapped.write_count = kPreallocationWriteCount;  // Or each restart would repeat them all.
  }
  return {};
}

bool ListExtents(const ReplicaRecord& replica, CheckpointedExtents& extents) {
  bool is_valid = replica.base.spill.extents.size() <= kSpillExtentCount / 2;
  for (const uint32_t extent : replica.base.spill.extents)
    is_valid &= extents.spill.addChecked(extent);
  const ExtentMap& map = replica.extents;
  for (auto index = map.FindNextIndex(0); index; index = map.FindNextIndex(*index + 1)) {
    const MappedExtent& mapped = *map.Find(*index);
    if (mapped.is_checkpointed) is_valid &= extents.mapped.addChecked(mapped.extent);
  }
  if (replica.snapshots) {
    replica.snapshots->VisitOwnedExtents(
        [&](uint32_t extent) { is_valid &= extents.preserved.addChecked(extent); });
  }
  return is_valid;
}

Task<Result<LoadedSpill>> LoadSpill(StoreCore& core, ReplicaRecord& replica) {
  const ReplicaRecord::Base& base = replica.base;
  replica.settings = base.settings;
  if (base.flushed_seq > 0) replica.epochs = {base.flushed_epoch};
  replica.freed_seq = replica.flushed_seq = replica.stable_seq = replica.commit_seq =
      base.flushed_seq;
  replica.journal_cursor.SetMarkedCommitSeq(base.flushed_seq);
  const Buffer payloads = Buffer::Allocate(base.spill.extents.size() * kExtentSize);
  uint64_t size = 0;
  for (const LogEntry& entry : base.spill.entries) size += entry.checksums.size() * kBlockSize;
  const std::vector<uint32_t>& hashes = base.spill.hashes;
  if (size > payloads.size() || (!hashes.empty() && hashes.size() * kBlockSize != size))
    co_return MakeInconsistencyError("the spill", replica.id);
  absl::flat_hash_set<const uint8_t*> unreadable_blocks;
  for (uint64_t offset = 0; offset < size; offset += kExtentSize) {
    const uint64_t start =
        core.superblock.GetExtentOffset(base.spill.extents[offset / kExtentSize]);
    Future<UnreadableOffsets> read;
    core.device.Read(start, payloads.Slice(offset, std::min(kExtentSize, size - offset)),
                     read.MakeCallback());
    const UnreadableOffsets unreadable_offsets = co_await read;
    for (const uint64_t unreadable_offset : unreadable_offsets)
      unreadable_blocks.insert(payloads.data() + offset + (unreadable_offset - start));
  }
  LoadedSpill spill{.is_unreadable = !unreadable_blocks.empty()};
  uint64_t offset = 0;
  for (const LogEntry& entry : base.spill.entries) {
    StoredEntry stored{.entry = entry, .is_in_journal = false};
    stored.entry.payload = payloads.Slice(offset, entry.checksums.size() * kBlockSize);
    if (!hashes.empty()) {
      const auto entry_hashes =
          std::span(hashes).subspan(offset / kBlockSize, entry.checksums.size());
      stored.hashes.assign(entry_hashes.begin(), entry_hashes.end());
    }
    offset += stored.entry.payload.size();
    for (size_t index = 0; index < entry.checksums.size(); ++index) {
      uint8_t* block = stored.entry.payload.data() + index * kBlockSize;
      if (unreadable_blocks.contains(block)) InvalidateBlock(block, entry.checksums[index]);
    }
    stored.has_damage = !VerifyPayload(stored.entry, core.superblock.salt, stored.hashes);
    spill.entries.push_back(std::move(stored));
  }
  co_return spill;
}

Status AddLoadedEntry(StoreCore& core, ReplicaRecord& replica, StoredEntry&& stored) {
  const LogEntry& entry = stored.entry;
  if (!ValidateEntryFields(entry, replica.GetLastPosition(), replica.settings.block_count))
    return MakeInconsistencyError("an entry", replica.id);
  const uint64_t extent_count = entry.kind == EntryKind::kWrite
                                    ? CountUnmappedExtents(replica.extents, {&entry.blocks, 1})
                                    : 0;
  if (extent_count > 0 && extent_count > core.shared->extents.GetFreeCount())
    return MakeInconsistencyError("an entry", replica.id);
  core.AddEntry(replica, std::move(stored));
  return {};
}

}  // namespace walbd
