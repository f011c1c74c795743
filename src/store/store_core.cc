#include "store/store_core.h"

#include <utility>

namespace walbd {

StoreCore::StoreCore(EventLoop& event_loop, std::unique_ptr<Device> raw_device,
                     const Superblock& stored_superblock,
                     std::move_only_function<void()> on_durable)
    : loop(event_loop),
      superblock(stored_superblock),
      dirty_table(superblock.journal_size),
      device(loop, std::move(raw_device)),
      region(loop, device, superblock, statistics),
      checkpoints(loop, device, superblock, header, region.GetChecksums()),
      journal(loop, device, superblock, header, std::move(on_durable)),
      throttle(loop, journal, superblock.journal_size) {}

ReplicaRecord& StoreCore::AddReplica(uint64_t replica_id) {
  region.AddSpillReserve();
  return *replicas.emplace_back(std::make_shared<ReplicaRecord>(replica_id, dirty_table));
}

uint64_t StoreCore::GetReservedExtentCount() const {
  uint64_t extent_count = 0;
  for (const auto& replica : replicas) {
    // A suspect replica takes no more writes, and its replacement may need the space.
    extent_count += replica->settings.is_suspect
                        ? replica->extents.GetCount() + kSpillExtentCount
                        : CountReservedExtents(replica->GetReservedBlockCount());
  }
  return extent_count;
}

Status StoreCore::CheckReservation(uint64_t extent_count) const {
  const auto limit = static_cast<uint64_t>(superblock.extent_count * overcommit_ratio);
  const uint64_t reserved_count = GetReservedExtentCount();
  if (reserved_count + extent_count <= limit) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "the store cannot reserve {} more bytes: {} of {} are reserved",
                   extent_count * kExtentSize, reserved_count * kExtentSize, limit * kExtentSize);
}

void StoreCore::AddEntry(ReplicaRecord& replica, StoredEntry&& stored) {
  if (stored.entry.kind == EntryKind::kWrite) {
    VisitExtents(stored.entry.blocks, [&](uint32_t logical_index, uint16_t, uint16_t) {
      ++region.MapExtent(replica.extents, logical_index).pending_write_count;
    });
  }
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
