#include "store/recovery.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>

#include "protocol/validation.h"
#include "store/journal_scanner.h"
#include "store/record_stream.h"
#include "store/replica_loader.h"
#include "store/replica_mover.h"

namespace walbd {
namespace {

// The checksum table's state for this many extents fits the processor's cache.
constexpr uint32_t kPartitionExtents = 512 * kGroupExtents;

class Recovery {
 public:
  explicit Recovery(StoreCore& core)
      : core_(core),
        checksum_updates_(DivideRoundingUp(core.superblock.extent_count, kPartitionExtents)) {}

  Task<Result<RecoveryResult>> Run();

 private:
  Status ApplyCheckpoint(const Checkpoint& checkpoint, ByteSpan encoded_replicas);
  void ApplyChecksumUpdates();
  Status ClaimExtents();
  Task<Status> RecoverCheckpoints();
  Task<Status> RecoverSpill(ReplicaRecord& replica);
  bool IsLinked(const ScannedBatch& scanned, const JournalState& state) const {
    const BatchHeader& header = scanned.descriptor.header;
    return header.previous_checksum == state.previous_checksum &&
           header.boot_count >= state.boot_count &&
           state.position + scanned.descriptor.size <= GetMaxPosition();
  }
  uint64_t GetMaxPosition() const {
    return RoundDown(core_.flushed_state.position, kBlockSize) + core_.superblock.journal_size;
  }
  Task<bool> SalvageBatch(JournalScanner& scanner, std::optional<ScannedBatch>& scanned,
                          ShardFindings& result);
  Task<bool> CorrectBatch(const JournalScanner& scanner, ScannedBatch& scanned);
  Task<bool> RestoreBatch(JournalScanner& scanner, const JournalState& state,
                          std::optional<ScannedBatch>& scanned);
  Status ApplyBatch(ScannedBatch& scanned, JournalState& state);
  Status ApplyControl(const ControlRecord& record, Batch& batch);

  StoreCore& core_;
  SharedStore& shared_ = *core_.shared;
  std::vector<uint64_t> witnessed_progress_;
  absl::flat_hash_map<uint64_t, ReplicaRecord*> replicas_;    // Those that are not deleted.
  std::vector<std::deque<ChecksumUpdate>> checksum_updates_;  // By partition, each in log order.
  bool has_unreadable_spill_ = false;
};

Status Recovery::ApplyCheckpoint(const Checkpoint& checkpoint, ByteSpan encoded_replicas) {
  if (checkpoint.journal.position % kMinSectorSize != 0 ||
      (checkpoint.journal.position % kBlockSize != 0 &&
       !checkpoint.journal.is_next_sector_stamped) ||
      checkpoint.journal.stamping_end_position % kBlockSize != 0 ||
      checkpoint.journal.position > kMaxLogCounter) {
    return MakeError(ErrorCode::kCorruption, "a checkpoint has an illegal journal position");
  }
  core_.flushed_state = checkpoint.journal;
  witnessed_progress_ = checkpoint.shard_progress;
  if (checkpoint.is_full) {
    replicas_.clear();
    core_.replicas.clear();
  }
  for (const uint64_t id : checkpoint.deleted_replica_ids) {
    replicas_.erase(id);
    core_.replicas.remove_if([id](const auto& replica) { return replica->id == id; });
  }
  ReplicaCheckpoint changes;
  for (RecordStreamReader records(encoded_replicas); !records.GetRemainingBytes().empty();) {
    if (!records.Read(changes)) return MakeInconsistencyError("the checkpoint", changes.replica_id);
    ReplicaRecord*& replica = replicas_[changes.replica_id];
    if (replica == nullptr) replica = &core_.AddReplica(changes.replica_id);
    if (Status applied = ApplyReplicaCheckpoint(changes, *replica); !applied) return applied;
  }
  for (const ChecksumUpdate& update : checkpoint.checksum_updates) {
    if (update.extent >= core_.superblock.extent_count ||
        uint32_t{update.index} + update.count > kExtentBlocks) {
      return MakeError(ErrorCode::kCorruption, "a checkpoint has an out-of-range checksum update");
    }
    checksum_updates_[update.extent / kPartitionExtents].push_back(update);
  }
  return {};
}

void Recovery::ApplyChecksumUpdates() {
  for (std::deque<ChecksumUpdate>& partition : checksum_updates_) {
    for (; !partition.empty(); partition.pop_front())
      core_.region.GetChecksums().Apply(partition.front());
  }
}

// A crash during a move may leave a replica in both shards, with the same content. The target keeps
// it, and the source's copy loses its spill and its extents.
Status Recovery::ClaimExtents() {
  CheckpointedExtents extents;
  uint64_t spill_extent_count = 0;
  for (const auto& replica : core_.replicas) {
    const uint64_t move_id = replica->base.settings.move_id;
    const bool has_moved = move_id != 0 && (move_id & kAdoptedMoveBit) == 0 &&
                           shared_.HasMoveId(move_id | kAdoptedMoveBit);
    CheckpointedExtents moved_extents;
    if (!ListExtents(*replica, has_moved ? moved_extents : extents))
      return MakeInconsistencyError("the extent map", replica->id);
    spill_extent_count += replica->base.spill.extents.size();
    if (!has_moved) continue;
    core_.loop.CountEvent("store.move_resumed");
    DisownExtents(core_, *replica);
    replica->base.spill = {.extents = replica->base.spill.extents};
  }
  if (!shared_.extents.Claim(extents.mapped) || !shared_.extents.Claim(extents.spill) ||
      !shared_.extents.Claim(extents.preserved)) {
    return MakeError(ErrorCode::kCorruption,
                     "an extent map is inconsistent: an extent is out of range or used twice");
  }
  core_.region.RestoreAllocation(extents.mapped, core_.replicas.size(), spill_extent_count);
  return {};
}

Task<Status> Recovery::RecoverSpill(ReplicaRecord& replica) {
  Result<LoadedSpill> spill = co_await LoadSpill(core_, replica);
  if (!spill) co_return std::unexpected(std::move(spill.error()));
  has_unreadable_spill_ |= spill->is_unreadable;
  for (StoredEntry& stored : spill->entries) {
    core_.loop.CountEvent("store.spill_recovered");
    if (Status added = AddLoadedEntry(core_, replica, std::move(stored)); !added) co_return added;
  }
  co_return Status();
}

// Returns whether the batch is whole after the correction of single bytes. Such a batch was
// damaged, not torn, so its entries may have been acknowledged.
Task<bool> Recovery::CorrectBatch(const JournalScanner& scanner, ScannedBatch& scanned) {
  for (const ScannedBatch::Record& record : scanned.records) {
    const StoredEntry& stored = record.stored;
    if (stored.has_damage && !CorrectPayload(stored.entry, core_.superblock.salt, stored.hashes)) {
      co_return false;
    }
  }
  std::vector<std::pair<uint64_t, Buffer>> writes;
  if (scanned.is_stamped)
    writes = scanner.ListCorrectedSectors(scanned, core_.device.GetPhysicalSectorSize());
  for (ScannedBatch::Record& record : scanned.records) {
    StoredEntry& stored = record.stored;
    if (!std::exchange(stored.has_damage, false) || scanned.is_stamped) continue;
    writes.emplace_back(stored.batch_position + stored.payload_offset,
                        Buffer::CopyFrom(stored.entry.payload.span()));
  }
  for (const auto& [position, bytes] : writes) {
    Future<> written;
    core_.device.WriteRing(core_.superblock.GetJournal(), position, {bytes},
                           written.MakeCallback());
    co_await written;
  }
  core_.loop.CountEvent("store.payload_corrected");
  co_return true;
}

// Returns whether the parity has made the batch at the position of `state` whole, and sets
// `scanned`.
Task<bool> Recovery::RestoreBatch(JournalScanner& scanner, const JournalState& state,
                                  std::optional<ScannedBatch>& scanned) {
  std::optional<RestoredBatch> restored =
      co_await scanner.RestoreBatch(state.position, scanned ? scanned->damaged_offset : 0);
  if (!restored || !IsLinked(restored->batch, state)) co_return false;
  Future<> written;
  core_.device.WriteRing(core_.superblock.GetJournal(), restored->block_position, {restored->block},
                         written.MakeCallback());
  co_await written;
  scanned = std::move(restored->batch);
  core_.loop.CountEvent("store.batch_restored");
  co_return true;
}

// The position of `result.state` has no intact, linked batch. Returns true if `scanned` is to be
// applied nevertheless. Otherwise the journal ends there, and `result.damage` is set.
Task<bool> Recovery::SalvageBatch(JournalScanner& scanner, std::optional<ScannedBatch>& scanned,
                                  ShardFindings& result) {
  const JournalState& state = result.state;
  const bool is_linked = scanned && IsLinked(*scanned, state);
  const bool is_durable = co_await scanner.IsKnownDurable(state.position, state.boot_count);
  // An intact batch that is not linked is from before an earlier crash.
  const bool may_be_torn = !is_durable && (is_linked || !scanned);
  const StampEvidence evidence =
      may_be_torn ? scanner.ExamineStamps(
                        state, core_.superblock.shard
                                   ? ByteSpan()
                                   : core_.header.GetProperty(StoreProperty::kStampedPosition))
                  : StampEvidence::kNone;
  const bool may_be_complete = may_be_torn && evidence != StampEvidence::kUnwritten;
  bool is_corrected = false;
  if (may_be_complete && is_linked) is_corrected = co_await CorrectBatch(scanner, *scanned);
  if (may_be_torn && evidence == StampEvidence::kNone && !is_corrected)
    is_corrected = co_await RestoreBatch(scanner, state, scanned);
  if (is_corrected) co_return true;

  const uint64_t size =
      is_linked ? scanned->descriptor.size : scanner.GetHeaderSize(state.position);
  // In a full journal, the next block belongs to the first batch.
  const bool has_space = state.position < GetMaxPosition();
  bool is_unreadable = has_space && core_.device.HasUnreadableBlock(core_.superblock.GetJournal(),
                                                                    state.position, size);
  if (may_be_complete)
    is_unreadable |= scanner.HasUnreadableSuccessor(state.position, GetMaxPosition());
  result.has_read_error |= is_unreadable;
  if (is_durable ? !is_linked : is_unreadable) {
    result.damage = JournalDamage::kDurableBatch;
  } else if (evidence == StampEvidence::kDamaged) {
    result.damage = JournalDamage::kLastBatch;
  } else if (is_linked && !is_unreadable) {
    core_.loop.CountEvent(is_durable ? "store.damaged_payload" : "store.torn_batch");
  }
  co_return is_durable&& is_linked;
}

Status Recovery::ApplyBatch(ScannedBatch& scanned, JournalState& state) {
  const auto entry_count =
      std::ranges::count(scanned.records, RecordKind::kEntry,
                         [](const ScannedBatch::Record& record) { return record.control.kind; });
  Batch& batch = core_.journal.AddRecoveredBatch(scanned.descriptor, scanned.checksum, entry_count);
  for (const ScannedBatch::Record& record : scanned.records) {
    if (record.control.kind != RecordKind::kEntry) continue;
    if (const auto replica = replicas_.find(record.control.replica_id); replica != replicas_.end())
      replica->second->PrefetchSlots(record.stored.entry);
  }
  for (ScannedBatch::Record& record : scanned.records) {
    if (record.control.kind != RecordKind::kEntry) {
      if (Status applied = ApplyControl(record.control, batch); !applied) return applied;
      continue;
    }
    const auto replica = replicas_.find(record.control.replica_id);
    if (replica == replicas_.end())
      return MakeInconsistencyError("an entry", record.control.replica_id);
    if (Status added = AddLoadedEntry(core_, *replica->second, std::move(record.stored)); !added)
      return added;
    Journal::Touch(batch, *replica->second);
  }
  AdvanceJournalState(batch, state);
  return {};
}

Status Recovery::ApplyControl(const ControlRecord& record, Batch& batch) {
  if (record.kind >= RecordKind::kBoot) {
    for (const auto& [id, replica] : replicas_) replica->Apply(record);
    batch.controls.push_back({nullptr, record});
    return {};
  }
  if ((record.kind == RecordKind::kCreate) == replicas_.contains(record.replica_id)) {
    return MakeInconsistencyError("a journal record", record.replica_id);
  }
  if (record.kind == RecordKind::kCreate)
    replicas_[record.replica_id] = &core_.AddReplica(record.replica_id);
  ReplicaRecord& replica = *replicas_.at(record.replica_id);
  bool is_valid = true;
  if (record.kind == RecordKind::kCreate || record.kind == RecordKind::kGrow) {
    is_valid = ValidateBlockCount(record.value) && record.value >= replica.settings.block_count;
  } else if (record.kind == RecordKind::kCommit) {
    is_valid = record.value <= replica.GetLastSeq();
  } else if (record.kind == RecordKind::kTruncate) {
    is_valid = record.value >= replica.commit_seq;
  } else if (record.kind == RecordKind::kReset) {
    is_valid = replica.flushed_seq == replica.GetLastSeq() && record.value > replica.flushed_seq &&
               record.value <= kMaxLogCounter && !record.epochs.empty() &&
               IsValidHistory(record.epochs) && record.epochs.back().first_seq <= record.value;
  }
  if (!is_valid) return MakeInconsistencyError("a journal record", record.replica_id);
  if (record.kind == RecordKind::kCommit) {
    replica.Commit(record.value);
    replica.journal_cursor.SetMarkedCommitSeq(replica.commit_seq);
    replica.MarkStable(replica.commit_seq);
  } else {
    replica.Apply(record);
    batch.controls.push_back({&replica, record});
  }
  Journal::Touch(batch, replica);
  if (record.kind == RecordKind::kDelete) {
    replica.is_deleted = true;
    replicas_.erase(record.replica_id);
  }
  return {};
}

// No shard allocates an extent before all have claimed theirs.
Task<Status> Recovery::RecoverCheckpoints() {
  auto apply_checkpoint = std::bind_front(&Recovery::ApplyCheckpoint, this);
  Status status = co_await core_.checkpoints.Recover(apply_checkpoint);
  ApplyChecksumUpdates();
  if (core_.device.HasReadErrors()) shared_.has_checkpoint_read_error = true;
  for (const auto& replica : core_.replicas) shared_.AddMoveId(replica->base.settings.move_id);
  if (status) status = co_await shared_.WaitForAllShards(core_.loop, core_.shard_index);
  if (status) status = ClaimExtents();
  if (status) status = co_await shared_.WaitForAllShards(core_.loop, core_.shard_index);
  co_return status;
}

Task<Result<RecoveryResult>> Recovery::Run() {
  Status status = co_await RecoverCheckpoints();
  for (const auto& replica : core_.replicas) {
    if (status) status = co_await RecoverSpill(*replica);
  }
  ShardFindings result{
      .state = core_.flushed_state,
      .has_read_error = has_unreadable_spill_ || core_.checkpoints.IsEndUnreadable(),
      .witnessed_progress = witnessed_progress_};
  JournalState& state = result.state;
  core_.journal.StartRecovery(state);
  core_.journal.SetCheckpointPosition(core_.checkpoints.GetDurablePosition());
  JournalScanner scanner(core_.loop, core_.device, core_.superblock, state.position);
  while (status) {
    std::optional<ScannedBatch> batch = co_await scanner.ReadBatch(state.position);
    if (!batch || !IsLinked(*batch, state) || batch->has_damaged_payload) {
      const bool is_usable = co_await SalvageBatch(scanner, batch, result);
      if (!is_usable) break;
    }
    status = ApplyBatch(*batch, state);
  }
  // The journal may still replay from an earlier checkpoint, but copied blocks are not in it.
  if (scanner.GetCheckpointPosition() > core_.checkpoints.GetDurablePosition()) {
    core_.loop.CountEvent("store.lost_checkpoint");
    status = MakeError(ErrorCode::kCorruption, "both copies of a checkpoint are damaged");
  }
  if (!status) co_return std::unexpected(std::move(status.error()));
  result.unused_spill_reserve = core_.region.GetUnusedSpillReserve();
  for (const auto& replica : core_.replicas) {
    replica->durable_seq = replica->GetLastSeq();
    if (replica->has_moved)
      result.unused_spill_reserve -= kSpillExtentCount - replica->base.spill.extents.size();
  }
  shared_.SetFindings(core_.shard_index, result);
  status = co_await shared_.WaitForAllShards(core_.loop, core_.shard_index);
  if (!status) co_return std::unexpected(std::move(status.error()));
  RecoveryResult recovered{.shard = std::move(result), .store = shared_.MergeFindings()};
  if (shared_.extents.GetFreeCount() < recovered.store.unused_spill_reserve)
    co_return MakeError(ErrorCode::kCorruption, "the replicas exceed the block region");
  co_return recovered;
}

}  // namespace

Task<Result<RecoveryResult>> RecoverStore(StoreCore& core) {
  Recovery recovery(core);
  co_return co_await recovery.Run();
}

}  // namespace walbd
