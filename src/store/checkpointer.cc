#include "store/checkpointer.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace walbd {
namespace {

constexpr size_t kMaxDiscardExtents = 4;  // Discarding on tmpfs occupies the thread.

ReplicaCheckpoint TakeChanges(ReplicaRecord& replica) {
  ReplicaCheckpoint changes = std::exchange(replica.base.changes, {});
  changes.replica_id = replica.id;
  changes.flushed_seq = replica.base.flushed_seq;
  changes.flushed_epoch = replica.base.flushed_epoch;
  changes.changed_after_seq = replica.base.changed_after_seq;
  return changes;
}

}  // namespace

void Checkpointer::Add(RoundResult round) {
  Checkpoint& checkpoint = round.checkpoint;
  checkpoint.journal = core_.flushed_state;
  if (core_.checkpoints.NeedsSnapshot()) {
    AddSnapshot(checkpoint);
  } else {
    for (ReplicaRecord* replica : round.changed_replicas) {
      checkpoint.replicas.push_back(TakeChanges(*replica));
    }
  }
  Buffer record = core_.checkpoints.Prepare(checkpoint);
  checkpoint = {.journal = core_.flushed_state};
  pending_.push_back({std::move(record), std::move(round)});
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(FinishRounds());
}

void Checkpointer::AddSnapshot(Checkpoint& checkpoint) {
  checkpoint.is_snapshot = true;
  checkpoint.deleted_replica_ids.clear();
  size_t range_budget = core_.superblock.checkpoint_log_size / 16 / GetEncodedSize(BlockRange());
  for (const auto& replica : core_.replicas) {
    ReplicaRecord::Base& base = replica->base;
    if (!base.exists) continue;
    BlockList changed = ListRanges(base.changed_blocks, 0, base.settings.block_count, range_budget);
    if (changed.end_block < base.settings.block_count) {
      core_.loop.CountEvent("store.change_record_dropped");  // A resync then compares hashes.
      base.changed_blocks = Roaring();
      base.changed_after_seq = base.flushed_seq;
      changed.ranges.clear();
    }
    range_budget -= changed.ranges.size();
    base.changes = {.settings = base.settings,
                    .spill = base.spill,
                    .changed_blocks = std::move(changed.ranges)};
    for (const auto& [logical_index, mapped] : replica->extents) {
      if (mapped.is_checkpointed) base.changes.mappings.push_back({logical_index, mapped.extent});
    }
    std::ranges::sort(base.changes.mappings, {}, &ExtentMapping::logical_index);
    checkpoint.replicas.push_back(TakeChanges(*replica));
  }
}

Task<> Checkpointer::FinishRounds() {
  while (!pending_.empty()) {
    RoundResult& round = pending_.front().round;
    const TimePoint start_time = core_.loop.GetTime();
    if (round.needs_sync) co_await core_.device.Sync();
    co_await core_.checkpoints.Write(std::move(pending_.front().record));
    core_.journal.SetCheckpointPosition(core_.checkpoints.GetDurablePosition());
    last_duration_ = core_.loop.GetTime() - start_time;
    core_.journal.AdvanceTail(round.checkpoint.journal.position);
    core_.throttle.OnSpaceFreed();
    // The freed spill extents return to the reserve before admission can see them as free.
    core_.spill_extent_count -= round.freed_spill_extent_count;
    co_await FreeExtents(std::move(round.freed_extents));
    core_.removed_replica_count -= round.removed_replica_count;
    std::vector<Callback<>> callbacks = std::move(round.callbacks);
    pending_.pop_front();
    core_.WakeBlockedReplicas();
    for (Callback<>& callback : callbacks) callback();
    finished_.NotifyAll();
    on_finished_();
  }
}

Task<> Checkpointer::FreeExtents(std::vector<uint32_t> extents) {
  std::ranges::sort(extents);
  for (size_t first = 0, end = 0; first < extents.size(); first = end) {
    while (end < extents.size() && end - first < kMaxDiscardExtents &&
           extents[end] - extents[first] == end - first) {
      core_.checksums.Remove(extents[end++]);
    }
    Future<> discarded;
    core_.device.Discard(core_.superblock.GetExtentOffset(extents[first]),
                         (end - first) * kExtentSize, discarded.MakeCallback());
    co_await discarded;
    for (size_t index = first; index < end; ++index) core_.allocator.Free(extents[index]);
    core_.loop.CountEvent("store.extent_freed");
  }
}

Task<> Checkpointer::WaitUntilIdle() {
  while (!pending_.empty()) co_await finished_.Wait();
}

}  // namespace walbd
