#include "store/checkpointer.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "store/change_record.h"

namespace walbd {
namespace {

// A full checkpoint lists a replica in pieces of this many mappings or ranges.
constexpr size_t kMaxPieceSize = 2048;
constexpr uint64_t kMappingsPerWorkUnit = 4;

ReplicaCheckpoint TakeChanges(ReplicaRecord& replica) {
  ReplicaCheckpoint& changes = replica.base.changes;
  changes.replica_id = replica.id;
  changes.flushed_seq = replica.base.flushed_seq;
  changes.flushed_epoch = replica.base.flushed_epoch;
  changes.changed_after_seq = replica.base.changed_after_seq;
  return std::exchange(changes, {});
}

// While it yields, only a release changes the base state. That empties the change record, which the
// next piece or checkpoint records.
// `range_budget` limits the ranges of all change records together.
Task<> AppendFullReplica(StoreCore& core, ReplicaRecord& replica, RecordBuilder& builder,
                         size_t& range_budget) {
  WorkPacer& pacer = core.flush_pacer;
  ReplicaRecord::Base& base = replica.base;
  const bool is_coarsened = co_await CoarsenChangeRecord(base, range_budget, pacer);
  if (is_coarsened) core.loop.CountEvent("store.change_record_coarsened");
  std::vector<std::vector<uint8_t>> departure_records;
  const bool is_departing = replica.is_departing;
  base.changes = {.settings = base.settings, .spill = base.spill};
  if (replica.snapshots) base.changes.snapshots = replica.snapshots->MakeFullCheckpoint();
  std::optional<uint32_t> index = replica.extents.FindNextIndex(0);
  for (uint64_t block = 0; index || block < base.settings.block_count;) {
    std::vector<ExtentMapping>& mappings = base.changes.mappings;
    for (; index && mappings.size() < kMaxPieceSize;
         index = replica.extents.FindNextIndex(*index + 1)) {
      const MappedExtent& mapped = *replica.extents.Find(*index);
      if (mapped.is_checkpointed) mappings.push_back({*index, mapped.extent});
    }
    BlockList changed =
        ListRanges(base.changed_blocks, block, base.settings.block_count, kMaxPieceSize);
    block = changed.end_block;
    const uint64_t work = 1 + mappings.size() / kMappingsPerWorkUnit + changed.ranges.size();
    range_budget -= std::min(range_budget, changed.ranges.size());
    base.changes.changed_blocks = std::move(changed.ranges);
    const ReplicaCheckpoint piece = TakeChanges(replica);
    builder.Append(piece);
    if (is_departing) departure_records.push_back(Encode(piece));
    if (pacer.CountWork(work)) co_await pacer.Yield();
  }
  replica.departure_records = std::move(departure_records);
}

}  // namespace

Task<> AppendFullReplicas(StoreCore& core, uint64_t log_size, RecordBuilder& builder) {
  size_t range_budget = log_size / 16 / GetEncodedSize(BlockRange());
  for (const auto& replica : core.replicas) {
    if (replica->base.exists) co_await AppendFullReplica(core, *replica, builder, range_budget);
  }
}

Checkpointer::Checkpointer(StoreCore& core, std::move_only_function<void()> on_finished)
    : core_(core), on_finished_(std::move(on_finished)), finished_(core.loop), reclaimer_(core) {
  core_.device.SetNoSpaceHandler([this] { reclaimer_.DiscardDeletedReplicas(); });
  core_.region.SetRetryHandler([this] {
    core_.WakeBlockedReplicas();
    on_finished_();
  });
}

Task<> Checkpointer::Add(RoundResult round) {
  WorkPacer& pacer = core_.flush_pacer;
  Checkpoint& checkpoint = round.checkpoint;
  checkpoint.journal = core_.flushed_state;
  const bool is_full = checkpoint.is_full = core_.checkpoints.NeedsFullCheckpoint();
  checkpoint.shard_progress = core_.shared->ListProgress();
  RecordBuilder& builder =
      core_.checkpoints.StartRecord(std::exchange(checkpoint, {.journal = core_.flushed_state}));
  if (is_full) {
    co_await AppendFullReplicas(core_, core_.superblock.checkpoint_log_size, builder);
  } else {
    for (ReplicaRecord* replica : round.changed_replicas) {
      builder.Append(TakeChanges(*replica));
      if (pacer.CountWork(1)) co_await pacer.Yield();
    }
  }
  BufferList record = co_await core_.checkpoints.FinishRecord(is_full, pacer);
  pending_.push_back({std::move(record), std::move(round)});
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(FinishRounds());
}

// A checkpoint could drop the move id by which a recovery ignores the source's copy of a replica,
// or free an extent that the copy still maps.
Task<> Checkpointer::WaitForMoveSource() {
  core_.device.SetWaitingForOtherShard(true);
  while (core_.shared->move_source_count > 0) {
    reclaimer_.DiscardDeletedReplicas();
    co_await Sleep(core_.loop, kNoSpacePollInterval);
  }
  core_.device.SetWaitingForOtherShard(false);
  core_.waits_for_move_source = false;
}

Task<> Checkpointer::FinishRounds() {
  while (!pending_.empty()) {
    RoundResult& round = pending_.front().round;
    const TimePoint start_time = core_.loop.GetTime();
    if (core_.waits_for_move_source) co_await WaitForMoveSource();
    if (round.needs_sync) co_await core_.device.Sync();
    co_await core_.checkpoints.Write(std::move(pending_.front().record));
    core_.journal.SetCheckpointPosition(core_.checkpoints.GetDurablePosition());
    last_duration_ = core_.loop.GetTime() - start_time;
    core_.journal.AdvanceTail(round.checkpoint.journal.position);
    core_.throttle.OnSpaceFreed();
    // The freed spill extents return to the reserve before admission can see them as free.
    if (!round.freed_spill_extents.isEmpty()) {
      core_.region.ReturnToSpillReserve(round.freed_spill_extents.cardinality());
      core_.region.RemoveDisownedExtents(round.freed_spill_extents);
      co_await reclaimer_.Free(round.freed_spill_extents);
    }
    RoundResult finished = std::move(round);
    pending_.pop_front();
    core_.region.RemoveDisownedExtents(finished.freed_extents);
    // No discard of these replicas may be queued after the job that frees their extents.
    std::vector<std::shared_ptr<ReplicaRecord>> moved_replicas;
    for (uint64_t count = 0; count < finished.removed_replica_count; ++count) {
      if (core_.uncheckpointed_removals.front()->has_moved)
        moved_replicas.push_back(core_.uncheckpointed_removals.front());
      core_.uncheckpointed_removals.pop_front();
    }
    if (finished.freed_extents.isEmpty()) {
      RunCallbacks(finished);
    } else {
      Roaring extents = std::move(finished.freed_extents);
      reclaimer_.Add(std::move(extents),
                     [this, finished = std::move(finished)]() mutable { RunCallbacks(finished); });
    }
    // A moved replica is offline until this report, which must not wait for the reclaimer's queue.
    for (const auto& replica : moved_replicas) replica->ReportDeletion();
    finished_.NotifyAll();
    on_finished_();
  }
}

void Checkpointer::RunCallbacks(RoundResult& round) {
  core_.region.RemoveSpillReserves(round.removed_replica_count);
  if (round.removed_replica_count > 0) core_.PublishReservation();
  core_.WakeBlockedReplicas();
  for (Callback<>& callback : round.callbacks) callback();
  on_finished_();  // A copy may have waited for a free extent.
}

Task<> Checkpointer::WaitUntilIdle() {
  while (!pending_.empty()) co_await finished_.Wait();
}

}  // namespace walbd
