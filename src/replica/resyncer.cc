#include "replica/resyncer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/codec.h"
#include "protocol/format_version.h"

namespace walbd {
namespace {

constexpr Duration kResyncRetryDelay = 100ms;
constexpr Duration kMaxSpaceRetryDelay = 5s;
constexpr Duration kMaxBlockedRetryDelay = 2s;

}  // namespace

Resyncer::Resyncer(ReplicaCore& core, Repairer& repairer, SnapshotKeeper& snapshot_keeper,
                   std::move_only_function<void()> on_transition)
    : core_(core),
      repairer_(repairer),
      snapshot_keeper_(snapshot_keeper),
      on_transition_(std::move(on_transition)) {
  if (!core_.IsResyncing()) return;
  core_.overruns.RecordResyncStart(core_.loop.GetTime());
  if (GetRecord().is_abandoned) {
    tasks_.Spawn(FinishAbandonedResync());
    return;
  }
  if (GetRecord().cursor_block > 0) core_.loop.CountEvent("replica.resync_resumed");
  StartMonitoringQuorum();
  tasks_.Spawn(Complete(0));
}

// The running attempt may be waiting behind other copies, or for the peer that has just failed.
void Resyncer::StartMonitoringQuorum() {
  quorum_.emplace(core_, [this](uint64_t source_replica_id) {
    if (core_.log.IsSuspect() || core_.loop.GetTime() < next_copy_restart_time_) return;
    next_copy_restart_time_ = core_.loop.GetTime() + copy_restart_interval_.TakeDelay();
    tasks_.CancelAll();
    tasks_.Spawn(Complete(source_replica_id));
  });
}

ResyncRecord& Resyncer::GetRecord() {
  WALBD_CHECK(core_.metadata.resync.has_value());
  return *core_.metadata.resync;
}

void Resyncer::Start(uint64_t start_seq, EpochHistory epochs, uint64_t source_replica_id) {
  const LogPosition last_position = core_.log.GetLastPosition();
  WALBD_CHECK(!core_.is_resetting && start_seq > last_position.seq);
  core_.loop.CountEvent(core_.IsResyncing() ? "replica.resync_restarted"
                                            : "replica.resync_started");
  spdlog::info("volume {}: replica {:016x} cannot replay from seq {} and resyncs from seq {}",
               core_.metadata.layout.name, core_.GetReplicaId(), last_position.seq, start_seq);
  core_.overruns.RecordResyncStart(core_.loop.GetTime());
  tasks_.CancelAll();
  quorum_.reset();
  repairer_.Suspend();
  snapshot_keeper_.Suspend();
  core_.log.Commit(last_position.seq);
  if (!core_.metadata.resync) {
    core_.metadata.resync = {.base = last_position, .start_seq = last_position.seq};
    core_.resync_base = last_position;
    core_.SaveMetadata();
  }
  core_.is_resetting = true;
  tasks_.Spawn(RestartLog(start_seq, std::move(epochs), source_replica_id));
}

// The replica then votes with a log of epoch 0, like a learner. `epoch` was committed without it,
// so every quorum has a member with a higher log than it had.
void Resyncer::StartWithoutBase(const EpochRecord& epoch) {
  Start(epoch.first_seq, {epoch}, 0);
  const LogPosition base{.epoch = 0, .seq = GetRecord().base.seq};
  // Every member has had the log up to the released seq, so no later log can differ there.
  const uint64_t trusted_seq =
      std::min(GetRecord().GetTrustedSnapshotSeq(), core_.metadata.released_seq);
  GetRecord() = {.base = base,
                 .start_seq = core_.log.GetLastPosition().seq,
                 .imported_snapshot_seq = trusted_seq};
  core_.resync_base = base;
  core_.SaveMetadata();
}

void Resyncer::Abandon() {
  if (!core_.metadata.resync) return;  // Only the journal write of its end is outstanding.
  core_.loop.CountEvent("replica.resync_abandoned");
  tasks_.CancelAll();
  quorum_.reset();
  core_.is_resetting = false;
  GetRecord().is_abandoned = true;
  // A repetition of StartImport after a crash would make the last preserved snapshot incomplete.
  if (core_.log.GetSnapshots().IsPreparedForResync()) GetRecord().is_importing_snapshots = true;
  tasks_.Spawn(FinishAbandonedResync());
}

Task<> Resyncer::FinishAbandonedResync() {
  co_await Sleep(core_.loop, Duration::zero());
  co_await core_.WaitUntilDurable();
  co_await core_.FlushLog();
  SnapshotSet& snapshots = core_.log.GetSnapshots();
  if (snapshots.IsPreparedForResync() ||
      (snapshots.HasHadMarker() && !GetRecord().HasOnlyLoggedBlocks())) {
    const SnapshotList no_snapshots;
    co_await snapshots.StartImport(GetRecord().GetTrustedSnapshotSeq(), no_snapshots);
  }
  co_await Finish();
}

Task<> Resyncer::RestartLog(uint64_t start_seq, EpochHistory epochs, uint64_t source_replica_id) {
  // StartWithoutBase replaces the record during the flush.
  const bool had_only_logged_blocks = GetRecord().HasOnlyLoggedBlocks();
  // An older entry that was flushed later would overwrite a copy.
  co_await core_.FlushLog();
  if (GetRecord().HasOnlyLoggedBlocks() ||
      (had_only_logged_blocks && GetRecord().GetTrustedSnapshotSeq() > 0))
    co_await core_.log.GetSnapshots().PrepareResync();
  if (std::exchange(GetRecord().is_importing_snapshots, false))
    GetRecord().imported_snapshot_seq = core_.log.GetLastPosition().seq;
  if (core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion) {
    if (GetRecord().cursor_block > 0) core_.loop.CountEvent("replica.resync_progress_kept");
    GetRecord().RecordCopiedRange(core_.log.GetLastPosition().seq);
  }
  GetRecord().is_abandoned = false;
  GetRecord().start_seq = start_seq;
  GetRecord().cursor_block = 0;
  progress_ = {};
  core_.log.ResetLog(start_seq, std::move(epochs), Encode(core_.metadata));
  // A copy must not reach the disk while a crash could still bring back the earlier record, whose
  // cursor and copy set would not cover it.
  co_await core_.WaitUntilDurable();
  core_.is_resetting = false;
  on_transition_();
  StartMonitoringQuorum();
  co_await Complete(source_replica_id);
}

// The source may have been the last to know that `position` is committed, and no writer can commit
// more without this replica.
Task<> Resyncer::WaitUntilStable(LogPosition position) {
  while (core_.log.GetStableSeq() < position.seq) {
    core_.CommitIfInLog(position);
    co_await core_.changed.Wait();
  }
}

Task<> Resyncer::Complete(uint64_t source_replica_id) {
  const std::vector<Member> first_peers = core_.GetPeers();
  size_t peer_index =
      std::ranges::find(first_peers, source_replica_id, &Member::replica_id) - first_peers.begin();
  LogPosition end_position;
  bool has_lacked_space = false;
  Backoff space_retry_delay(kResyncRetryDelay, kMaxSpaceRetryDelay);
  Backoff retry_delay(kResyncRetryDelay, kMaxBlockedRetryDelay);
  for (; !GetRecord().is_importing_snapshots; ++peer_index) {
    if (core_.log.IsSuspect()) co_return quorum_.reset();  // It will be replaced.
    const std::vector<Member> peers = core_.GetPeers();
    const Member& source = peers[peer_index % peers.size()];
    const uint64_t cursor_block = GetRecord().cursor_block;
    BlockCopy copy(core_, repairer_, source, GetRecord(), progress_, *quorum_);
    const Result<LogPosition> result = co_await copy.Run(has_lacked_space);
    if (result) {
      end_position = std::max(*result, GetRecord().newest_position);
      break;
    }
    spdlog::debug("volume {}: resync: {}", core_.metadata.layout.name, result.error().message);
    progress_.RecordFailedAttempt();
    const bool lacks_space = result.error().code == ErrorCode::kNoSpace;
    if (lacks_space && !std::exchange(has_lacked_space, true)) {
      spdlog::warn("volume {}: the resync of replica {:016x} waits for free space in the store",
                   core_.metadata.layout.name, core_.GetReplicaId());
    }
    // An attempt that waits for a block transfers the batches after it again.
    if (!progress_.unavailable_block || GetRecord().cursor_block != cursor_block)
      retry_delay.Reset();
    co_await Sleep(core_.loop, (lacks_space ? space_retry_delay : retry_delay).TakeDelay());
  }
  quorum_.reset();
  co_await WaitUntilStable(end_position);
  co_await snapshot_keeper_.GetImporter().RunResyncPhase(progress_);
  co_await Finish();
}

Task<> Resyncer::Finish() {
  core_.metadata.resync.reset();
  core_.SaveMetadata();
  co_await core_.WaitUntilDurable();
  core_.resync_base.reset();
  next_copy_restart_time_ = {};
  copy_restart_interval_.Reset();
  core_.overruns.RecordResyncEnd(core_.loop.GetTime());
  core_.loop.CountEvent("replica.resync_ended");
  spdlog::info("volume {}: replica {:016x} finished its resync of {} blocks",
               core_.metadata.layout.name, core_.GetReplicaId(), progress_.total_blocks);
  progress_ = {};
  repairer_.Resume();
  snapshot_keeper_.Start();
  on_transition_();
}

}  // namespace walbd
