#include "store/store_core.h"

#include <utility>

#include "store/shard_layout.h"

namespace walbd {
namespace {

uint64_t CountPromisedExtents(const StoreCore& core) {
  uint64_t extent_count = 0;
  for (const auto& replica : core.replicas) {
    if (replica->has_moved) continue;
    // A suspect replica takes no more writes, and its replacement may need the space.
    extent_count += replica->settings.is_suspect
                        ? replica->extents.GetCount() + kSpillExtentCount
                        : CountReservedExtents(replica->GetReservedBlockCount());
    if (!replica->snapshots) continue;
    extent_count += replica->snapshots->CountExtents();
    if (!replica->settings.is_suspect) extent_count += replica->snapshots->CountGrowthExtents();
  }
  return extent_count;
}

}  // namespace

StoreCore::StoreCore(EventLoop& event_loop, std::unique_ptr<Device> raw_device,
                     std::shared_ptr<SharedStore> shared_store, uint32_t index,
                     std::move_only_function<void()> on_durable)
    : loop(event_loop),
      shared(std::move(shared_store)),
      shard_index(index),
      superblock(MakeShardView(shared->superblock, shard_index)),
      dirty_table(superblock.journal_size),
      device(loop, std::move(raw_device)),
      region(loop, device, superblock, shared->extents, statistics),
      checkpoints(loop, device, superblock, header, region.GetChecksums()),
      journal(loop, device, superblock, header, std::move(on_durable)),
      throttle(loop, journal, superblock.journal_size) {
  if (superblock.GetShardCount() > 1) device.ShareFlushes(shared->flushes, shard_index);
}

ReplicaRecord& StoreCore::AddReplica(uint64_t replica_id) {
  region.AddSpillReserve();
  return *replicas.emplace_back(std::make_shared<ReplicaRecord>(replica_id, dirty_table));
}

Status StoreCore::CheckReplicaLimit() const {
  if (replicas.size() < superblock.GetMaxReplicaCount()) return {};
  return MakeError(ErrorCode::kNoSpace, "the {} already holds its maximum of {} replicas",
                   superblock.shard ? "store's shard" : "store", superblock.GetMaxReplicaCount());
}

uint64_t StoreCore::PublishReservation() const {
  return shared->extents.SetReservation(shard_index, CountPromisedExtents(*this));
}

Status StoreCore::TryReserve(uint64_t extent_count) const {
  const auto limit =
      static_cast<uint64_t>(superblock.GetDataExtentCount() * shared->options.overcommit_ratio);
  const uint64_t total =
      shared->extents.TryReserve(shard_index, CountPromisedExtents(*this) + extent_count, limit);
  if (total <= limit) return {};
  return MakeError(
      ErrorCode::kNoSpace, "the store cannot reserve {} more bytes: {} of {} are reserved",
      extent_count * kExtentSize, (total - extent_count) * kExtentSize, limit * kExtentSize);
}

void StoreCore::AddEntry(ReplicaRecord& replica, StoredEntry&& stored) {
  if (stored.entry.kind == EntryKind::kWrite) {
    VisitExtents(stored.entry.blocks, [&](uint32_t logical_index, uint16_t, uint16_t) {
      ++region.MapExtent(replica.extents, logical_index).pending_write_count;
    });
  }
  if (replica.snapshots || stored.entry.kind == EntryKind::kSnapshot) [[unlikely]]
    replica.GetSnapshotState().AddEntry(stored.entry, replica.extents, region);
  replica.AddEntry(std::move(stored));
}

void StoreCore::BlockReplica(ReplicaRecord& replica) {
  if (!std::exchange(replica.is_blocked, true))
    blocked_replicas.push_back(replica.shared_from_this());
}

void StoreCore::WakeBlockedReplicas() {
  for (const auto& replica : std::exchange(blocked_replicas, {})) {
    replica->is_blocked = false;
    if (replica->observer != nullptr) replica->observer->OnAdmissionReady();
  }
}

void AdvanceJournalState(const Batch& batch, JournalState& state) {
  state.position = batch.end_position;
  state.previous_checksum = batch.checksum;
  state.boot_count = batch.boot_count;
  state.is_next_sector_stamped = batch.is_next_sector_stamped;
  state.stamping_end_position = batch.stamping_end_position;
  for (const auto& [replica, record] : batch.controls) {
    if (replica != nullptr) continue;
    state.is_closed = record.kind == RecordKind::kClose;
    if (!state.is_closed) state.progress_offset = record.value;
  }
}

}  // namespace walbd
