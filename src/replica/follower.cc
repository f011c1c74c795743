#include "replica/follower.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// The longest wait of a report that no request waits for.
constexpr Duration kMaxProgressDelay = 1s;

}  // namespace

Follower::Follower(ReplicaCore& core, Resyncer& resyncer, ReplyAddress writer,
                   const FollowRequest& request)
    : core_(core),
      writer_(std::move(writer)),
      queue_(core, core.metadata.promised_epoch),
      replayer_(core, queue_, resyncer, core.metadata.promised_epoch),
      progress_timer_(core.loop, [this] { SendProgress(); }) {
  core_.last_resent_seq = request.last_resent_seq;
  // What an earlier writer released may not hold for new members.
  core_.log.Release(released_seq_);
  ApplyMarks(request.marks);
  ScheduleProgress();
}

void Follower::ApplyMarks(const LogMarks& marks) {
  queue_.Commit(marks.commit_seq);
  if (std::exchange(released_seq_, marks.released_seq) != marks.released_seq) {
    core_.log.Release(released_seq_);
    core_.metadata.released_seq = std::max(core_.metadata.released_seq, released_seq_);
  }
}

void Follower::OnAppend(AppendRequest& request) {
  if (request.entry.kind == EntryKind::kSnapshot &&
      (request.entry.generation == 0 ||
       request.entry.generation > core_.metadata.layout.settings.snapshots.request_generation)) {
    return writer_.Fail(
        {ErrorCode::kCorruption, "the layout does not request the snapshot marker"});
  }
  ApplyMarks(request.marks);
  is_streaming_ = true;
  if (request.entry.kind == EntryKind::kWrite && request.entry.blocks.count < kBulkBlocks) {
    core_.log.RecordSmallRequest();
  }
  if (timed_seq_ == 0) {
    timed_seq_ = request.entry.position.seq;
    timed_arrival_time_ = core_.context.GetBackground().GetArrivalTime();
  }
  if (Status pushed = queue_.Push(std::move(request.entry)); !pushed) {
    writer_.Fail(std::move(pushed.error()));
  }
}

void Follower::OnCatchUp(CatchUpRequest& request) {
  ApplyMarks(request.marks);
  is_streaming_ = false;
  replayer_.CatchUp(request.through_seq, std::move(request.source_replica_ids));
}

void Follower::OnMark(const MarkRequest& request) {
  const uint64_t previous_commit_seq = core_.log.GetCommitSeq();
  ApplyMarks(request.marks);
  // Unlike an append, a mark is not followed by OnDurable until the journal's commit delay ends.
  if (core_.log.GetCommitSeq() != previous_commit_seq) core_.changed.NotifyAll();
  // On a full file system, the rest of the journal is reserved for attaches and deletions.
  const size_t commit_count = request.witness.commits.size();
  if (commit_count > 0 && commit_count <= kMaxWitnessedMembers && core_.log.HasSpaceForAttach() &&
      core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion) {
    core_.metadata.witness = request.witness;
    core_.SaveMetadata();
  }
  if (request.confirmation_round == 0) return;
  confirmation_round_ = request.confirmation_round;
  ScheduleProgress();
}

void Follower::OnSpaceRequest(const SpaceRequest& request) {
  const uint64_t extent_count = DivideRoundingUp(core_.GetBlockCount(), kExtentBlocks);
  if (request.extent_indexes.size() > kMaxSpaceRequestExtents ||
      std::ranges::any_of(request.extent_indexes,
                          [=](uint32_t index) { return index >= extent_count; })) {
    return writer_.Fail({ErrorCode::kCorruption, "a space request is too large or out of range"});
  }
  SpaceReply reply;
  for (const uint32_t index : request.extent_indexes) {
    const bool is_pinned = core_.log.TryPinExtent(index, request.after_seq);
    (is_pinned ? reply.granted_indexes : reply.refused_indexes).push_back(index);
  }
  writer_.Send(reply);
}

bool Follower::IsCurrent() const {
  const LogPosition last_position = queue_.GetLastPosition();
  return last_position.epoch == core_.metadata.promised_epoch &&
         (is_streaming_ || last_position.seq >= core_.known_commit_seq);
}

// A higher stable seq only lets the peers release entries, so it waits for the next acknowledgement
// (journal/commit-marks.md). The start of an epoch and a resync may depend on the commit seq.
void Follower::OnDurable() {
  const bool is_awaited = core_.log.GetDurableSeq() != last_report_.durable_seq ||
                          core_.log.GetStableSeq() <= core_.last_resent_seq ||
                          core_.IsResyncing() || last_report_.is_resyncing;
  if (is_awaited) return ScheduleProgress();
  delayed_progress_timer_.StartOrKeepEarlier(kMaxProgressDelay);
}

void Follower::SendProgress() {
  if (timed_seq_ != 0 && timed_seq_ <= core_.log.GetDurableSeq()) {
    timed_seq_ = 0;
    core_.context.GetBackground().RecordRequest(timed_arrival_time_);
  }
  if (starvation_.CheckIsStarved(core_.loop.GetTime(), queue_.GetLastPosition().seq,
                                 core_.known_commit_seq)) {
    core_.context.GetBackground().ReportStarvedReplica();
  }
  delayed_progress_timer_.Stop();
  // The writer's requests may wait for the end of the fault, which no append then reports.
  const bool is_write_only = core_.context.GetStore().IsDeviceWriteOnly();
  if (is_write_only) delayed_progress_timer_.Start(kMaxProgressDelay);
  last_report_ = {
      .durable_seq = core_.log.GetDurableSeq(),
      .stable_seq = core_.resync_base ? core_.resync_base->seq : core_.log.GetStableSeq(),
      .commit_seq = core_.log.GetCommitSeq(),
      .confirmation_round = confirmation_round_,
      .window_blocks = core_.log.GetWindowBlocks(),
      .flusher_load_percent = core_.log.SampleFlusherLoadPercent(),
      .has_small_requests = core_.log.HasSmallRequests(),
      .is_resyncing = core_.IsResyncing(),
      .has_starved_replica = core_.context.GetBackground().HasStarvedReplica(),
      .is_low_on_space = core_.log.IsLowOnSpace(),
      .is_write_only = is_write_only};
  writer_.Send(last_report_);
}

}  // namespace walbd
