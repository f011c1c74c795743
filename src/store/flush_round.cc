#include "store/flush_round.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "store/flush_execution.h"

namespace walbd {
namespace {

// Replicas that are in no round free their entries this many times in a lap of the journal.
constexpr uint64_t kSweepsPerJournal = 32;

}  // namespace

void FlushRound::AddBatch(const Batch& batch) {
  AdvanceJournalState(batch, core_.flushed_state);
  entry_count_ += batch.entry_count;
  for (const Batch::Touch& touch : batch.touches) AddReplica(*touch.replica);
  for (const auto& [replica, record] : batch.controls) {
    if (record.kind == RecordKind::kDelete) {
      deleted_replicas_.push_back(replica->shared_from_this());
    } else if (replica != nullptr) {
      replica->ApplyToBase(record);
    } else if (record.kind == RecordKind::kSuspectBoot) {
      for (const auto& other : core_.replicas) {
        if (!other->base.exists) continue;
        other->ApplyToBase(record);
        AddReplica(*other);
      }
    }
  }
}

void FlushRound::AddReplica(ReplicaRecord& replica) {
  if (!std::exchange(replica.is_in_round, true)) replicas_.push_back({&replica});
}

// A deleted replica is flushed like any other until here, because a crash could still bring it
// back. Only the blocks of one that ExtentReclaimer has discarded are not written.
Task<> FlushRound::RemoveReplica(ReplicaRecord& replica) {
  const ExtentMap& extents = replica.extents;
  for (auto index = extents.FindNextIndex(0); index; index = extents.FindNextIndex(*index + 1)) {
    result_.freed_extents.add(extents.Find(*index)->extent);
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  if (replica.snapshots) {
    replica.snapshots->VisitOwnedExtents(
        [this](uint32_t extent) { result_.freed_extents.add(extent); });
    replica.snapshots->reserve.ReleaseExtents(core_.region);
  }
  while (replica.TryFreeEntry(UINT64_MAX) || replica.flushed_seq < replica.commit_seq) {
    if (replica.flushed_seq < replica.commit_seq)
      replica.dirty_map.Remove(replica.GetEntry(++replica.flushed_seq).entry);
    if (pacer_.CountWork(1)) co_await pacer_.Yield();
  }
  for (const uint32_t extent : replica.base.spill.extents) result_.freed_spill_extents.add(extent);
  replica.base.exists = false;
  ++result_.removed_replica_count;
  result_.checkpoint.deleted_replica_ids.push_back(replica.id);
  result_.callbacks.emplace_back(
      [replica = replica.shared_from_this()] { replica->ReportDeletion(); });
  core_.uncheckpointed_removals.push_back(replica.shared_from_this());
  core_.replicas.remove(replica.shared_from_this());
}

Task<> FlushRound::Run() {
  FlushPlan plan{
      .superblock = &core_.superblock,
      .stores_hashes = stores_hashes_,
      .checksum_updates = core_.checksum_rewriter.TakeUpdates(core_.region.GetChecksums())};
  for (const auto& replica : deleted_replicas_) co_await RemoveReplica(*replica);
  for (ReplicaFlush& flush : replicas_) flush.replica->is_in_round = false;
  std::erase_if(replicas_, [](const ReplicaFlush& flush) { return !flush.replica->base.exists; });
  for (ReplicaFlush& flush : replicas_) SelectEntries(flush);
  plan.replicas = std::move(replicas_);
  plan = co_await BuildFlushPlan(std::move(plan), pacer_);
  for (ReplicaFlush& flush : plan.replicas) {
    if (!std::ranges::equal(flush.unstable_entries, flush.replica->base.spill.entries, {},
                            &LogEntry::position, &LogEntry::position)) {
      co_await ReplaceSpill(flush, plan);
    }
    const size_t write_count = plan.writes.size();
    SelectCopies(flush);
    AddCopiesToPlan(flush, plan);
    for (; plan.dropped_copy_count > 0; --plan.dropped_copy_count)
      core_.loop.CountEvent("store.copy_dropped");
    if (pacer_.CountWork(plan.writes.size() - write_count)) co_await pacer_.Yield();
  }
  cost_ = plan.cost;
  const FlushOptions options{.get_window = get_window_,
                             .entry_count = entry_count_,
                             .on_progress = [this](double fraction) { ReportProgress(fraction); }};
  co_await ExecuteFlushPlan(core_, std::move(plan), options, result_);
  const uint64_t sweep_size = core_.superblock.journal_size / kSweepsPerJournal;
  if (start_position_ / sweep_size != core_.flushed_state.position / sweep_size ||
      core_.GetRetainedPosition() > core_.journal.GetIntactPosition()) {
    co_await FreeIdleEntries();
  }
  ReportProgress(1);
  co_await checkpointer_.Add(std::move(result_));
}

void FlushRound::ReportProgress(double fraction) {
  if (fraction <= reported_fraction_) return;
  const auto size = static_cast<double>(core_.flushed_state.position - start_position_);
  const TimePoint now = core_.loop.GetTime();
  core_.throttle.RecordFlush(start_position_ + static_cast<uint64_t>(fraction * size),
                             (fraction - reported_fraction_) * static_cast<double>(cost_),
                             now - report_time_);
  reported_fraction_ = fraction;
  report_time_ = now;
}

void FlushRound::SelectEntries(ReplicaFlush& flush) const {
  ReplicaRecord& replica = *flush.replica;
  flush.possibly_empty_indexes = std::exchange(replica.possibly_empty_indexes, {});
  const auto is_passed = [this](const StoredEntry& stored) {
    return stored.batch_position < core_.flushed_state.position || !stored.is_in_journal;
  };
  const auto end = std::ranges::partition_point(replica.entries, is_passed);
  const uint64_t last_seq = replica.freed_seq + (end - replica.entries.begin());
  flush.flush_through_seq = std::min(last_seq, replica.stable_seq);
  // An entry beyond the limit was unstable at the start of the round, so it fits in the spill.
  if (replica.snapshots) {
    flush.flush_through_seq = std::min(
        flush.flush_through_seq, std::max(replica.snapshots->GetFlushLimit(), replica.flushed_seq));
  }
  const auto add_unstable_entry = [&flush](const StoredEntry& stored) {
    flush.unstable_entries.push_back(stored.entry);
    std::ranges::copy(stored.hashes, std::back_inserter(flush.unstable_hashes));
  };
  for (uint64_t seq = flush.flush_through_seq + 1; seq <= last_seq; ++seq) {
    StoredEntry& stored = replica.GetEntry(seq);
    stored.entry.payload.Compact();  // It stays in memory for as long as the volume has no quorum.
    add_unstable_entry(stored);
  }
  // A later truncation dropped lower seqs.
  for (const auto& tail : replica.truncated_tails | std::views::reverse) {
    for (const StoredEntry& stored : tail) {
      if (is_passed(stored)) add_unstable_entry(stored);
    }
  }
  // After a ResetLog, the log continues beyond the flusher's position.
  if (flush.flush_through_seq <= replica.flushed_seq) flush.flush_through_seq = 0;
}

// A changed spill is written whole to new extents. The old ones are freed by the checkpoint.
Task<> FlushRound::ReplaceSpill(const ReplicaFlush& flush, FlushPlan& plan) {
  ReplicaRecord::Base& base = flush.replica->base;
  if (!flush.unstable_entries.empty()) {
    core_.loop.CountEvent("store.spill");
    co_await checkpointer_.WaitUntilIdle();  // It frees the spill before the last.
  }
  for (const uint32_t extent : base.spill.extents) result_.freed_spill_extents.add(extent);
  base.spill = {.entries = flush.unstable_entries};
  if (core_.header.GetFormatVersion() >= kExtensibleFormatVersion)
    base.spill.hashes = flush.unstable_hashes;
  uint64_t block_count = 0;
  for (const LogEntry& entry : flush.unstable_entries) block_count += entry.checksums.size();
  base.spill.extents.resize(DivideRoundingUp(block_count, kExtentBlocks));
  for (uint32_t& extent : base.spill.extents) extent = core_.region.AllocateSpillExtent();
  base.changes.spill = base.spill;
  AddSpillToPlan(flush, base.spill.extents, plan);
  if (pacer_.CountWork(block_count)) co_await pacer_.Yield();
}

void FlushRound::SelectCopies(ReplicaFlush& flush) {
  ReplicaRecord& replica = *flush.replica;
  for (auto& requests = replica.copy_requests; !requests.empty(); requests.pop_front()) {
    BlockCopyRequest& request = requests.front();
    if (request.copier->is_destroyed) continue;
    if (!request.is_preserved && replica.snapshots && replica.snapshots->FindResyncDelta()) break;
    if (std::max(replica.base.flushed_seq, flush.flush_through_seq) < request.copier->base_seq ||
        !core_.region.CanMapExtents(replica.extents, request.GetWrittenRanges())) {
      break;
    }
    for (const BlockRange& range : request.GetWrittenRanges()) {
      VisitExtents(range, [&](uint32_t logical_index, uint16_t, uint16_t) {
        if (replica.extents.Find(logical_index) != nullptr) return;
        core_.region.MapExtent(replica.extents, logical_index);
        flush.possibly_empty_indexes.push_back(logical_index);  // Its copies may all be dropped.
      });
    }
    flush.copies.push_back(std::move(request));
  }
}

Task<> FlushRound::FreeIdleEntries() {
  for (const auto& replica : core_.replicas) {
    while (replica->TryFreeEntry(core_.GetRetainedPosition())) {
      if (pacer_.CountWork(1)) co_await pacer_.Yield();
    }
  }
}

}  // namespace walbd
