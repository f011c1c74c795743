#include "store/replica_mover.h"

#include <algorithm>
#include <utility>

#include "store/replica_loader.h"

namespace walbd {
namespace {

CheckpointedExtents ListOwnExtents(const ReplicaRecord& replica) {
  CheckpointedExtents extents;
  WALBD_CHECK(ListExtents(replica, extents));
  return extents;
}

// Returns the blocks that `entries` write, by ascending first block.
std::vector<BlockRange> ListWrittenRanges(const std::vector<StoredEntry>& entries) {
  std::vector<BlockRange> ranges;
  for (const StoredEntry& stored : entries) {
    if (stored.entry.kind == EntryKind::kWrite) ranges.push_back(stored.entry.blocks);
  }
  std::ranges::sort(ranges, {}, &BlockRange::first);
  return ranges;
}

}  // namespace

Task<std::shared_ptr<const ReplicaTransfer>> ExportReplica(StoreCore& core, Flusher& flusher,
                                                           ReplicaRecord& replica) {
  co_await flusher.Drain();
  ChecksumTable& checksums = core.region.GetChecksums();
  const Roaring mapped_extents = ListOwnExtents(replica).mapped;
  for (const uint32_t extent : mapped_extents) checksums.StartExport(extent);
  replica.base.settings.move_id = (core.loop.GenerateRandom() | 2) & ~kAdoptedMoveBit;
  co_await flusher.WriteFullCheckpoint();
  auto transfer = std::make_shared<ReplicaTransfer>(replica.id, replica.departure_records);
  for (const uint32_t extent : mapped_extents)
    transfer->home_pages.push_back(checksums.FinishExport(extent));
  co_return transfer;
}

void CancelExport(StoreCore& core, ReplicaRecord& replica) {
  const CheckpointedExtents extents = ListOwnExtents(replica);
  for (const uint32_t extent : extents.mapped) core.region.GetChecksums().Restore(extent);
  replica.departure_records.clear();
}

Task<Result<ReplicaRecord*>> ImportReplica(StoreCore& core, Flusher& flusher,
                                           const ReplicaTransfer& transfer) {
  if (Status allowed = core.CheckReplicaLimit(); !allowed)
    co_return std::unexpected(std::move(allowed.error()));
  const auto replica = std::make_shared<ReplicaRecord>(transfer.replica_id, core.dirty_table);
  for (const std::vector<uint8_t>& record : transfer.records) {
    ReplicaCheckpoint changes;
    WALBD_CHECK(Decode(record, changes) && ApplyReplicaCheckpoint(changes, *replica));
    if (core.flush_pacer.CountWork(changes.mappings.size())) co_await core.flush_pacer.Yield();
  }
  replica->base.settings.move_id |= kAdoptedMoveBit;
  Result<LoadedSpill> spill = co_await LoadSpill(core, *replica);
  WALBD_CHECK(spill.has_value());
  if (spill->is_unreadable || std::ranges::any_of(spill->entries, &StoredEntry::has_damage)) {
    co_return MakeError(ErrorCode::kUnavailable, "the spill of replica {:016x} is unreadable",
                        replica->id);
  }

  // The compaction stores the versions in this shard's delta pages. It also moves the root past
  // every checksum update from an earlier time at which this shard had one of the extents.
  ChecksumTable& checksums = core.region.GetChecksums();
  for (const HomePageVersion& home_page : transfer.home_pages) checksums.StartImport(home_page);
  co_await flusher.WriteFullCheckpoint();

  if (Status allowed = core.CheckReplicaLimit(); !allowed)
    co_return std::unexpected(std::move(allowed.error()));
  // Both shards withhold its spill reserve for a time, which must not displace that of snapshots.
  if (!core.region.TryHoldExtents(
          kSpillExtentCount +
          CountUnmappedExtents(replica->extents, ListWrittenRanges(spill->entries))))
    co_return MakeError(ErrorCode::kNoSpace, "the block region is full");
  for (const HomePageVersion& home_page : transfer.home_pages) checksums.Restore(home_page.extent);
  for (StoredEntry& stored : spill->entries)
    WALBD_CHECK(AddLoadedEntry(core, *replica, std::move(stored)));
  replica->durable_seq = replica->GetLastSeq();
  core.region.AddSpillReserve(replica->base.spill.extents.size());
  core.replicas.push_back(replica);
  core.PublishReservation();
  co_await flusher.WriteFullCheckpoint();
  co_return replica.get();
}

void DisownExtents(StoreCore& core, ReplicaRecord& replica) {
  const CheckpointedExtents extents = ListOwnExtents(replica);
  core.region.DisownExtents(extents.mapped | extents.spill | extents.preserved);
  replica.has_moved = true;
}

}  // namespace walbd
