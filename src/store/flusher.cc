#include "store/flusher.h"

#include <algorithm>
#include <utility>

#include "store/flush_round.h"
#include "store/flush_window.h"
#include "store/snapshot_preserver.h"

namespace walbd {
namespace {

// A round waits for this much data or time, which amortizes its sync and absorbs overwrites.
constexpr uint64_t kLargeRoundSize = 16 * kMiB;
constexpr Duration kMaxFlushDelay = 100ms;
// Where a checkpoint takes next to no time, a small round is cheaper: its data is still in the
// cache.
constexpr uint64_t kMinRoundSize = 512 * kKiB;
// Each replica in a round adds to the checkpoint, and costs about as much as two of its blocks.
constexpr uint64_t kMinRoundSizePerReplica = 16 * kKiB;
constexpr int kFlushDelayPerCheckpointTime = 50;
// Rounds are small next to the journal, so that the throttle's input moves in small steps.
constexpr uint64_t kMinRoundsPerJournal = 32;
constexpr uint64_t kMaxRoundSize = 64 * kMiB;
// A round takes about ten iterations of the loop, whatever its size. A saturated thread appends
// more than a small round meanwhile, and would be throttled beside an idle device.
constexpr uint64_t kMinRoundsPerJournalWhenSaturated = 8;
constexpr Duration kSaturatedQueueingDelay = 1ms;
// How long an unstable entry may hold up the flusher while the journal has space. The longer delay
// applies to a small backlog: an overloaded cluster's commit marks are late, and spills would add
// to its load (journal/saturated-fleet.md).
constexpr Duration kMinSpillDelay = 300ms;
constexpr Duration kMaxSpillDelay = 2s;
constexpr uint64_t kMaxSmallBacklogSize = 32 * kMiB;
constexpr Duration kDrainPollInterval = 1ms;
constexpr size_t kMaxPendingCheckpoints = 2;
// The pending checkpoints and the next full checkpoint share half of the checkpoint log.
constexpr uint64_t kMinRoundsPerCheckpointLog = 32;

// A small discard adds two checksum updates and a changed range, and a block adds one update.
uint64_t EstimateCheckpointSize(const Batch& batch) {
  const uint64_t update_count = 2 * uint64_t{batch.entry_count} + batch.payload_size / kBlockSize;
  return update_count * GetEncodedSize(ChecksumUpdate()) +
         batch.entry_count * GetEncodedSize(BlockRange());
}

// Whether the first copy request of `replica` waits for batches that the flusher has yet to take.
bool IsCopyBehindJournal(const ReplicaRecord& replica) {
  return !replica.copy_requests.empty() &&
         (!replica.base.exists ||
          replica.base.flushed_seq < replica.copy_requests.front().copier->base_seq);
}

bool HasSnapshotEdits(const ReplicaRecord& replica) {
  return replica.snapshots && !replica.snapshots->edits.empty();
}

bool HasBlockRequests(const ReplicaRecord& replica) {
  return !replica.copy_requests.empty() || !replica.flush_requests.empty();
}

bool HasUnstableEntry(const Batch& batch) {
  return std::ranges::any_of(batch.touches, [](const Batch::Touch& touch) {
    return std::min(touch.last_seq, touch.replica->GetLastSeq()) > touch.replica->stable_seq;
  });
}

// `backlog_size` is the size of the journal from the unstable entry's batch on.
Duration ComputeSpillDelay(uint64_t backlog_size, uint64_t journal_size) {
  if (backlog_size > journal_size / 2) return Duration::zero();
  const bool is_small = backlog_size < std::min(journal_size / 4, kMaxSmallBacklogSize);
  return is_small ? kMaxSpillDelay : kMinSpillDelay;
}

}  // namespace

Flusher::Flusher(StoreCore& core)
    : core_(core),
      checkpointer_(core, [this] { check_timer_.Defer(); }),
      check_timer_(core.loop, [this] { StartRoundIfDue(); }),
      rewrite_timer_(core.loop, [this] {
        is_rewrite_due_ = true;
        StartRoundIfDue();
      }) {
  core_.checksum_rewriter.SetPendingHandler([this] { rewrite_timer_.Start(kMaxFlushDelay); });
}

void Flusher::Start() {
  is_started_ = true;
  checkpointer_.DiscardFreeExtents();
  OnRequest();
}

Duration Flusher::GetBusyTime() const {
  return busy_time_ + std::chrono::duration_cast<Duration>(
                          utilization_ * (core_.loop.GetTime() - utilization_time_));
}

void Flusher::SetUtilization(TimePoint time, double utilization) {
  if (utilization == utilization_) return;
  busy_time_ = GetBusyTime();
  utilization_time_ = time;
  utilization_ = utilization;
}

void Flusher::RequestRound() {
  if (tasks_.GetTaskCount() > 0 || checkpointer_.GetPendingCount() > 0) return;
  is_round_requested_ = true;
  check_timer_.Defer();
}

Task<> Flusher::Drain() {
  core_.journal.AddPendingCommits();
  const uint64_t journal_position = drain_position_ = core_.journal.GetHead();
  const uint64_t log_position = core_.checkpoints.GetPreparedPosition();
  while (core_.journal.GetTail() < journal_position ||
         core_.checkpoints.GetDurablePosition() <= log_position) {
    if (core_.journal.PeekBatch() != nullptr || core_.journal.GetTail() >= journal_position)
      RequestRound();
    co_await Sleep(core_.loop, kDrainPollInterval);
  }
}

Task<> Flusher::WriteFullCheckpoint() {
  const uint64_t position = core_.checkpoints.RequestFullCheckpoint();
  while (core_.checkpoints.GetRootPosition() < position) {
    if (core_.checkpoints.CanStartRequestedCheckpoint()) RequestRound();
    co_await Sleep(core_.loop, kDrainPollInterval);
  }
}

Task<> Flusher::StopAtFullCheckpoint() {
  do {
    is_started_ = true;
    check_timer_.Defer();
    co_await WriteFullCheckpoint();
    is_started_ = false;
    while (tasks_.GetTaskCount() > 0 || checkpointer_.GetPendingCount() > 0)
      co_await Sleep(core_.loop, kDrainPollInterval);
  } while (!core_.checkpoints.HasOnlyFullCheckpoint());
}

bool Flusher::CanServeCopies(const ReplicaRecord& replica) const {
  if (replica.copy_requests.empty() || IsCopyBehindJournal(replica)) return false;
  const BlockCopyRequest& request = replica.copy_requests.front();
  return request.copier->is_destroyed ||
         core_.region.CanMapExtents(replica.extents, request.GetWrittenRanges());
}

Flusher::Urgency Flusher::GetRequestUrgency() {
  Urgency urgency = Urgency::kNone;
  if (core_.flushed_state.position < drain_position_ && core_.journal.PeekBatch() != nullptr)
    return Urgency::kWholePrefix;
  if (!std::exchange(may_have_requests_, false)) return urgency;
  for (const auto& replica : core_.replicas) {
    if (replica->is_departing) continue;
    const bool has_edits = HasSnapshotEdits(*replica);
    may_have_requests_ |= HasBlockRequests(*replica) || has_edits || replica->is_deleted;
    const auto is_ready = [&replica](const FlushRequest& request) {
      return request.seq <= replica->stable_seq;
    };
    const bool has_flush = std::ranges::any_of(replica->flush_requests, is_ready);
    // These are behind batches that the flusher has yet to take.
    if ((has_flush || replica->is_deleted || IsCopyBehindJournal(*replica) ||
         (has_edits && !replica->IsBaseCurrent())) &&
        core_.journal.PeekBatch() != nullptr) {
      return Urgency::kWholePrefix;
    }
    if ((has_flush && replica->base.exists) || (has_edits && replica->IsBaseCurrent()) ||
        CanServeCopies(*replica))
      urgency = Urgency::kStablePrefix;
  }
  return urgency;
}

void Flusher::StartRoundIfDue() {
  if (!is_started_ || tasks_.GetTaskCount() > 0 || core_.device.HasFailed()) return;
  const TimePoint now = core_.loop.GetTime();
  if (checkpointer_.GetPendingCount() >= kMaxPendingCheckpoints) {
    stall_start_time_ = stall_start_time_.value_or(now);
    return;
  }
  const Urgency urgency = GetRequestUrgency();
  const bool has_rewrites =
      std::exchange(is_rewrite_due_, false) && !core_.checksum_rewriter.IsEmpty();
  bool is_due =
      std::exchange(is_round_requested_, false) || urgency != Urgency::kNone || has_rewrites;
  bool may_spill = urgency == Urgency::kWholePrefix;
  if (const Batch* batch = core_.journal.PeekBatch()) {
    const uint64_t journal_size = core_.superblock.journal_size;
    const Duration age = now - batch->submit_time;
    const bool is_unstable = HasUnstableEntry(*batch);
    const Duration spill_delay =
        ComputeSpillDelay(core_.journal.GetHead() - batch->position, journal_size);
    may_spill |= is_unstable && age >= spill_delay;
    const uint64_t size = core_.journal.GetDurablePosition() - batch->position;
    const bool is_large =
        size >= std::min(kLargeRoundSize, journal_size / kMinRoundsPerJournal) ||
        core_.journal.GetEntryCount() >= core_.journal.GetMaxEntryCount() / 2 ||
        (size >= std::max(kMinRoundSize, last_replica_count_ * kMinRoundSizePerReplica) &&
         age >= kFlushDelayPerCheckpointTime * checkpointer_.GetLastDuration());
    is_due |= may_spill || (!is_unstable && (is_large || age >= kMaxFlushDelay));
    if (!is_due)
      check_timer_.StartOrKeepEarlier((age < kMaxFlushDelay ? kMaxFlushDelay : spill_delay) - age);
  }
  const TimePoint start_time = std::exchange(stall_start_time_, std::nullopt).value_or(now);
  if (!is_due) return;
  tasks_.Spawn(RunRound(start_time, may_spill));
}

Task<size_t> Flusher::SelectBatches(bool may_spill, SnapshotPreserver& preserver) {
  const uint64_t start_position = core_.flushed_state.position;
  const uint64_t min_round_count = core_.loop.GetQueueingDelay() >= kSaturatedQueueingDelay
                                       ? kMinRoundsPerJournalWhenSaturated
                                       : kMinRoundsPerJournal;
  const uint64_t max_size =
      std::min(kMaxRoundSize, core_.superblock.journal_size / min_round_count);
  const uint64_t max_checkpoint_size =
      core_.superblock.checkpoint_log_size / kMinRoundsPerCheckpointLog;
  uint64_t checkpoint_size = 0;
  size_t batch_count = 0;
  for (; const Batch* batch = core_.journal.PeekBatch(batch_count); ++batch_count) {
    if (batch->position - start_position >= max_size || checkpoint_size >= max_checkpoint_size ||
        (!may_spill && HasUnstableEntry(*batch))) {
      break;
    }
    checkpoint_size += EstimateCheckpointSize(*batch);
    for (const Batch::Touch& touch : batch->touches) {
      if (touch.replica->snapshots) preserver.AddReplica(*touch.replica, touch.last_seq);
    }
    if (core_.flush_pacer.CountWork(batch->touches.size() / 8)) co_await core_.flush_pacer.Yield();
  }
  co_return batch_count;
}

uint64_t Flusher::UpdateWindow(uint32_t flusher_count) {
  const Journal& journal = core_.journal;
  const TimePoint now = core_.loop.GetTime();
  const bool is_awaited = may_have_requests_ || journal.GetTail() < drain_position_ ||
                          journal.GetEntryCount() >= journal.GetMaxEntryCount() / 2;
  const uint64_t window =
      ComputeFlushWindow({.flusher_count = flusher_count,
                          .queueing_delay = core_.loop.GetQueueingDelay(),
                          .journal_fill = core_.throttle.GetFill(),
                          .yields_to_journal = !is_awaited && journal.WaitsForDevice() &&
                                               core_.shared->HasSmallRequests(now)});
  SetUtilization(now, std::min(static_cast<double>(window) / flusher_count, 1.0));
  return window;
}

Task<> Flusher::RunRound(TimePoint start_time, bool may_spill) {
  SetUtilization(start_time, 1);
  const uint32_t flusher_count = core_.shared->StartRound();
  FlushRound round(
      core_, checkpointer_, [this, flusher_count] { return UpdateWindow(flusher_count); },
      start_time);
  SnapshotPreserver preserver(core_, checkpointer_);
  const size_t batch_count = co_await SelectBatches(may_spill, preserver);
  for (auto replica = core_.replicas.begin(); may_have_requests_ && replica != core_.replicas.end();
       ++replica) {
    if ((*replica)->snapshots && (HasBlockRequests(**replica) || HasSnapshotEdits(**replica)))
      preserver.AddReplica(**replica, 0);
  }
  if (!preserver.IsEmpty()) round.AddFreedExtents(co_await preserver.Run());
  for (size_t index = 0; index < batch_count; ++index) {
    const size_t touch_count = core_.journal.PeekBatch()->touches.size();
    round.AddBatch(core_.journal.TakeBatch());
    if (core_.flush_pacer.CountWork(1 + touch_count / 4)) co_await core_.flush_pacer.Yield();
  }
  for (auto replica = core_.replicas.begin(); may_have_requests_ && replica != core_.replicas.end();
       ++replica) {
    if (HasBlockRequests(**replica)) round.AddReplica(**replica);
  }
  last_replica_count_ = round.GetReplicaCount();
  co_await round.Run();
  core_.shared->FinishRound();
  SetUtilization(core_.loop.GetTime(), 0);
  check_timer_.Defer();
}

}  // namespace walbd
