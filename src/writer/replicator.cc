#include "writer/replicator.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/snapshot_info.h"

namespace walbd {
namespace {

using Phase = Attacher::Phase;

// Half of the replicas' spill reserve, so that the other half covers commit marks in flight.
constexpr uint64_t kMaxUncommittedBlocks = kMaxUnstableBlocks / 2;
// Committed entries kept for the slowest member. Beyond this, it fetches them from its peers.
constexpr uint64_t kMaxRetainedBlocks = 4096;
constexpr uint64_t kLateMemberEntryCount = 16;
// A member lags if it lacks an entry that committed this long ago, plus half the commit latency.
// The lag becomes the clients' stall if another member fails.
constexpr Duration kLagTolerance = 10ms;
// New marks wait this long for an entry to ride on. A member may need them to admit more entries,
// so the delay is short while writes are outstanding (journal/commit-marks.md).
constexpr Duration kBusyMarksDelay = 10ms;
constexpr Duration kIdleMarksDelay = 50ms;
// A late release only makes a member record a few changed blocks that no peer needs.
constexpr Duration kReleaseMarkDelay = 1s;

}  // namespace

Replicator::Replicator(StoreClient& client, DirectWriterOptions options)
    : client_(client),
      loop_(client.GetLoop()),
      on_attached_(std::exchange(options.on_attached, nullptr)),
      on_stopped_(std::exchange(options.on_stopped, nullptr)),
      options_(std::move(options)),
      layout_(options_.layout),
      commit_window_(kMaxUncommittedBlocks),
      third_copy_delay_(loop_, layout_, members_, window_, [this] { SendEntries(); }),
      reads_(loop_, layout_, members_, marks_, third_copy_delay_, batcher_),
      ownership_(loop_, layout_, members_, options_),
      attacher_(loop_,
                {.mode = options_.mode,
                 .owner_name = options_.owner_name,
                 .ignores_minority_claims = options_.ignores_minority_claims},
                layout_, members_, ownership_, *this),
      send_timer_(loop_, [this] { OnSendTimer(); }),
      marks_timer_(loop_, [this] { SendStaleMarks(); }) {
  WALBD_CHECK(layout_.Validate().has_value());
  CreateSessions();
  attacher_.Restart();
}

void Replicator::Close() {
  for (const auto& member : members_) {
    if (third_copy_delay_.IsDeferred(*member)) member->SendEntries(window_, marks_);
  }
  // A member that gets the final commit mark with its DetachRequest needs nothing more, so the
  // others need not retain the last entries for it.
  LogMarks final_marks{.commit_seq = marks_.commit_seq, .released_seq = marks_.commit_seq};
  for (const auto& member : members_) {
    final_marks.released_seq =
        std::min(final_marks.released_seq,
                 std::max(member->GetCountedSeq(), member->GetProgress().stable_seq));
  }
  if (attacher_.GetPhase() == Phase::kActive)
    witness_.OnSessionEnding({attacher_.GetEpoch().epoch, marks_.commit_seq});
  for (const auto& member : members_) member->Detach(final_marks);
  attacher_.Close();
  if (options_.retention_account != nullptr) options_.retention_account->SetRetainedBytes(0);
}

void Replicator::CreateSessions() {
  MemberSessions previous = std::exchange(members_, {});
  const auto kept_count = std::ranges::count_if(previous, [this](const auto& session) {
    return layout_.FindMember(session->GetMember().replica_id) != nullptr;
  });
  for (const Member& member : layout_.members) {
    const auto kept = std::ranges::find_if(previous, [&member](const auto& session) {
      return session && session->GetMember().replica_id == member.replica_id;
    });
    if (kept != previous.end()) {
      // A forced recovery keeps one member, and may have accepted an older state of it.
      if (kept_count == 1) (*kept)->ForgetAcknowledgements();
      (*kept)->ChangeLayout(member, members_.size());
      members_.push_back(std::move(*kept));
    } else {
      members_.push_back(std::make_unique<MemberSession>(
          client_, member, members_.size(), static_cast<MemberSession::Handler&>(*this)));
    }
  }
  witness_.OnSessionsCreated(
      layout_, options_.mode == AttachMode::kMaintenance ? 0 : ownership_.GetSessionId());
}

void Replicator::UpdateLayout(const VolumeLayout& layout) {
  if (!layout.Supersedes(layout_)) return;
  // Within an epoch, a member that reconnects gets the pending entries without CheckResend.
  const bool keeps_epoch = attacher_.GetPhase() == Phase::kActive &&
                           layout.ContinuesEpochOf(layout_) &&
                           !(IsReadOnly(layout) && window_.HasPendingWrites());
  loop_.CountEvent(keeps_epoch ? "writer.settings_applied" : "writer.layout_changed");
  layout_ = layout;
  if (keeps_epoch) {
    for (const auto& member : members_) member->SetAttachLayout(layout);
    send_timer_.Defer();             // It may request a marker.
    attacher_.ScheduleEvaluation();  // The layout may have come in a rejection, which ended one.
  } else {
    CreateSessions();
    attacher_.Restart();
  }
  if (options_.on_layout_changed) options_.on_layout_changed();
}

void Replicator::AllowWrites(std::optional<VolumeVersion> version) {
  loop_.CountEvent("writer.version_requested");
  ownership_.RequestWrites(version);
  attacher_.Restart();
}

void Replicator::GiveUpVersion() {
  ownership_.GiveUpVersion();
  send_timer_.Defer();
}

void Replicator::OnAttached() {
  if (on_attached_) std::exchange(on_attached_, nullptr)();
}

void Replicator::OnStopped(Error error) {
  if (on_stopped_) std::exchange(on_stopped_, nullptr)(std::move(error));
}

void Replicator::OnLayoutRefreshNeeded() {
  if (options_.on_layout_refresh_needed) options_.on_layout_refresh_needed();
}

// Different `layout.members` would destroy the calling MemberSession. Only a faulty store sends
// them.
void Replicator::OnSettingsChanged(const VolumeLayout& layout) {
  if (layout.members == layout_.members && layout.Validate()) UpdateLayout(layout);
}

std::string Replicator::DescribeState() const {
  static constexpr std::array kPhaseNames = {"backing off",       "probing",  "collecting promises",
                                             "starting an epoch", "attached", "stopped"};
  std::string text = fmt::format(
      "{}, commit seq {}, {} entries await a quorum, {} are queued, {} reads are pending",
      kPhaseNames.at(std::to_underlying(attacher_.GetPhase())), marks_.commit_seq,
      window_.GetLastSeq() - window_.GetCompletedSeq(), window_.CountUnnumbered(),
      reads_.CountPendingReads());
  for (const auto& member : members_) text += "; " + member->Describe();
  return text;
}

uint64_t Replicator::CountLaggingEntries() const {
  uint64_t lowest_seq = marks_.commit_seq;
  for (const auto& member : members_) {
    const uint64_t durable_seq = member->GetProgress().durable_seq;
    if (durable_seq == 0 || member->GetMember().role == MemberRole::kLearner) continue;
    lowest_seq = std::min(lowest_seq, durable_seq);
  }
  return marks_.commit_seq - lowest_seq;
}

void Replicator::ReportActivity(const VolumeActivity& activity) {
  for (const auto& member : members_) {
    if (member->IsFollowing()) member->SendActivity(activity);
  }
}

void Replicator::OnAttachEvent(MemberSession& member) {
  reads_.OnMemberLost(member);
  if (member.HasPromised()) witness_.OnMemberPromised();
  if (witness_.AdoptAnsweredWitnesses() && attacher_.GetPhase() == Phase::kPromising) {
    attacher_.Restart();
  }
  for (const auto& other : members_) other->InvalidateCatchUp();  // Their sources changed.
  attacher_.ScheduleEvaluation();  // It runs first, so a member that promised is already a source.
  send_timer_.Defer();
}

// An import writes a volume that becomes read-only with its end.
bool Replicator::IsReadOnly(const VolumeLayout& layout) {
  return layout.settings.is_read_only && !layout.settings.is_importing && !layout.settings.rollback;
}

Error Replicator::MakeReadOnlyError() const {
  return {ErrorCode::kConflict,
          fmt::format("volume {} became read-only with writes in flight", layout_.name)};
}

// Resending entries that the adopted log holds could show a handover's destination a version of a
// block for the second time, after another one (journal/handover.md). If one of them is a patch,
// even the first such resend could revert bytes that only one client request has written, unless
// they are merged.
Status Replicator::CheckResend(bool follows_other_writer, bool is_adopted_count_known) {
  if (IsReadOnly(layout_) && window_.HasPendingWrites())
    return std::unexpected(MakeReadOnlyError());
  // A client's session stops if another client has come in between. A maintenance writer does not.
  if (options_.mode == AttachMode::kMaintenance && window_.HasPendingCopies()) {
    return MakeError(ErrorCode::kConflict, "a client may have written volume {} during its flatten",
                     layout_.name);
  }
  if (!ownership_.MayWriteInProposedEpoch() && window_.HasNumberedPendingWrites()) {
    return MakeError(ErrorCode::kConflict,
                     "volume {} got another holder or version with writes in flight", layout_.name);
  }
  if (window_.GetCompletedSeq() >= window_.GetLastResentSeq()) is_resend_exposed_ = false;
  if (!is_resend_exposed_ || !follows_other_writer) {
    // A handover may have started and ended since the last epoch.
    const bool may_have_been_read = layout_.settings.handover ||
                                    ownership_.MayHaveOtherReaders(follows_other_writer) ||
                                    layout_.generation != attacher_.GetCommittedGeneration();
    if (is_adopted_count_known || !may_have_been_read) return {};
    if (window_.MergePendingPatches()) {
      is_resend_exposed_ = window_.HasOverlappingPendingEntries();
      return {};
    }
  }
  loop_.CountEvent("writer.resend_abandoned");
  return MakeError(ErrorCode::kConflict,
                   "volume {} lost its quorum with several writes of one block in flight, which a "
                   "handover's destination may have read",
                   layout_.name);
}

void Replicator::OnLogAdopted(const EpochHistory& epochs, size_t adopted_count) {
  const EpochRecord& epoch = epochs.back();
  window_.StartEpoch({.position = {.epoch = epoch.epoch, .seq = epoch.first_seq},
                      .kind = EntryKind::kEpochStart,
                      .session_id = epoch.session_id,
                      .generation = epoch.generation},
                     loop_.GetTime(), adopted_count);
  if (adopted_count > 0) loop_.CountEvent("writer.entries_adopted");
  if (window_.GetLastResentSeq() > epoch.first_seq) loop_.CountEvent("writer.entries_resent");
}

void Replicator::OnProgress(MemberSession& member) {
  if (member.GetProgress().durable_seq > window_.GetLastSeq()) {
    member.Disconnect({ErrorCode::kCorruption, "it acknowledged an entry that was never sent"});
    return;
  }
  if (attacher_.GetPhase() == Phase::kStarting) {
    attacher_.OnStartProgress();
    // The epoch may need a resync to end, which needs its source and target to agree on the commit
    // seq. An earlier writer may have told only one of them.
    marks_.commit_seq =
        std::clamp(member.GetProgress().commit_seq, marks_.commit_seq, window_.GetCompletedSeq());
  }
  AdvanceCommit();
  reads_.OnProgress(member);
  send_timer_.Defer();
}

void Replicator::AdvanceCommit() {
  marks_.released_seq = UINT64_MAX;
  for (const auto& member : members_) {
    marks_.released_seq = std::min(marks_.released_seq, member->GetProgress().stable_seq);
  }
  const uint64_t quorum_seq =
      layout_.GetQuorumValue([this](size_t index) { return members_[index]->GetCountedSeq(); });
  // A write-only member helps to commit the writes that an epoch adopts or resends. They are
  // acknowledged only once a quorum can read them.
  const uint64_t readable_seq =
      std::ranges::none_of(members_, &MemberSession::IsWriteOnly)
          ? quorum_seq
          : layout_.GetQuorumValue([this](size_t index) {
              return members_[index]->IsWriteOnly() ? 0 : members_[index]->GetCountedSeq();
            });
  window_.SetCallbacksHeld(readable_seq < std::max(quorum_seq, window_.GetCompletedSeq()));
  // The window starts at the epoch-start entry, so this also excludes entries of earlier epochs.
  if (quorum_seq <= window_.GetCompletedSeq()) return;
  marks_.commit_seq = quorum_seq;
  for (const auto& member : members_) {
    if (member->GetCountedSeq() >= quorum_seq) {
      member->RecordCommit({attacher_.GetEpoch().epoch, quorum_seq});
    }
  }
  witness_.OnCommit();
  batcher_.RecordCommit(loop_.GetTime() - window_.GetPushTime(quorum_seq),
                        window_.GetCost(window_.GetCompletedSeq(), window_.GetLastSeq()) +
                            window_.GetUnnumberedCost());
  if (attacher_.GetPhase() == Phase::kStarting) {
    attacher_.OnStartCommitted();
    if (options_.on_epoch_committed) options_.on_epoch_committed();
    // The adopted entries may fill the members' spill reserves.
    for (const auto& member : members_) member->ExpediteMarks();
  }
  if (quorum_seq >= window_.GetLastResentSeq()) reads_.SetEnabled(true);
  RecordCommits(quorum_seq);
  window_.CompleteThrough(quorum_seq, loop_.GetTime());
}

void Replicator::RecordCommits(uint64_t commit_seq) {
  const TimePoint now = loop_.GetTime();
  const uint64_t completed_seq = window_.GetCompletedSeq();
  // An epoch's start, and the entries that it resends, have waited for the attach.
  if (completed_seq >= window_.GetLastResentSeq()) {
    commit_window_.RecordCommit(window_.GetNumberingTime(commit_seq),
                                window_.GetCost(completed_seq, window_.GetLastSeq()), now);
  }
  if (!bulk_window_.IsActive() && !sequential_writes_) return;
  for (uint64_t seq = completed_seq + 1; seq <= commit_seq; ++seq) {
    bulk_window_.RecordCompletion(window_.GetCost(seq - 1, seq), window_.GetNumberingTime(seq));
    if (sequential_writes_) sequential_writes_->RecordCommit(window_.GetRequest(seq).entry, now);
  }
}

// The gateway refuses writes once it knows the setting. These had passed that check before.
void Replicator::OnSendTimer() {
  if (IsReadOnly(layout_) && attacher_.HasLog() && window_.CountUnnumbered() > 0) {
    return attacher_.Stop(MakeReadOnlyError());
  }
  if (!ownership_.MayWrite() && attacher_.GetPhase() == Phase::kActive &&
      window_.CountUnnumbered() > 0) {
    if (!ownership_.IsVm()) return AllowWrites(std::nullopt);
    options_.on_version_needed();
  }
  SendEntries();
}

void Replicator::SendEntries() {
  if (!attacher_.HasLog()) return;
  TrimWindow();
  bool is_held = false;
  if (layout_.settings.snapshots.requested_id != 0) {
    NumberMarker();
    is_held = hold_timer_.IsPending();
  }
  if (attacher_.GetPhase() == Phase::kActive && !IsReadOnly(layout_) && ownership_.MayWrite() &&
      !is_held) {
    NumberEntries();
    space_gate_.RequestSpace();
  }
  third_copy_delay_.Update();
  for (const auto& member : members_) {
    if (third_copy_delay_.IsDeferred(*member)) continue;
    if (member->SendEntries(window_, marks_)) SendCatchUp(*member);
  }
  witness_.SendIfDue();
  SendStaleMarks();
}

// A marker changes no block, so any session may append it. Replicas ignore a repeated one.
void Replicator::NumberMarker() {
  const SnapshotSettings& request = layout_.settings.snapshots;
  if (attacher_.GetPhase() != Phase::kActive || request.request_generation <= marker_generation_)
    return;
  marker_generation_ = request.request_generation;
  loop_.CountEvent("writer.marker_appended");
  hold_timer_.Stop();
  if (request.hold_duration_ms > 0) hold_timer_.Start(request.hold_duration_ms * 1ms);
  // The command that waits for the snapshot learns of the commit from the members.
  const auto on_committed = [this](const Status& /*status*/) {
    for (const auto& member : members_) member->ExpediteMarks();
  };
  window_.NumberInternalEntry(MakeSnapshotMarker(request.requested_id, marker_generation_),
                              on_committed, attacher_.GetEpoch().epoch, loop_.GetTime());
}

void Replicator::AppendCopies(std::vector<LogEntry> entries, Callback<Status> done) {
  if (attacher_.GetPhase() != Phase::kActive)
    return done(MakeError(ErrorCode::kUnavailable, "the session has no epoch"));
  for (LogEntry& entry : entries) {
    const bool is_last = &entry == &entries.back();
    window_.NumberInternalEntry(std::move(entry), is_last ? std::exchange(done, nullptr) : nullptr,
                                attacher_.GetEpoch().epoch, loop_.GetTime());
  }
  send_timer_.Defer();
}

void Replicator::TrimWindow() {
  // A member whose promise is late gets the first entries from here. It would otherwise have to
  // connect to a peer and replay them.
  const bool is_epoch_new =
      window_.GetCompletedSeq() < attacher_.GetEpoch().first_seq + kLateMemberEntryCount;
  uint64_t acknowledged_seq = window_.GetCompletedSeq();
  for (const auto& member : members_) {
    const MemberSession::State state = member->GetState();
    const bool is_joining =
        state == MemberSession::State::kRequested || state == MemberSession::State::kPromised;
    if (state < MemberSession::State::kMatching && !(is_joining && is_epoch_new)) continue;
    const uint64_t durable_seq = member->IsFollowing() ? member->GetProgress().durable_seq : 0;
    acknowledged_seq = std::min(acknowledged_seq, durable_seq);
  }
  window_.TrimThrough(acknowledged_seq);
  LimitRetention();
}

void Replicator::LimitRetention() {
  const auto get_retained_blocks = [this] {
    return window_.GetCost(window_.GetFirstSeq() - 1, window_.GetCompletedSeq());
  };
  RetentionAccount* account = options_.retention_account;
  uint64_t max_blocks = kMaxRetainedBlocks;
  if (account != nullptr &&
      get_retained_blocks() * kBlockSize > RetentionAccount::kUnchargedBytes) {
    max_blocks = std::min(max_blocks, account->GetLimitBytes() / kBlockSize);
  }
  while (get_retained_blocks() > max_blocks) window_.TrimThrough(window_.GetFirstSeq());
  if (account == nullptr) return;
  // A member's connection may still hold entries that the window has dropped.
  uint64_t held_blocks = get_retained_blocks();
  for (const auto& member : members_) {
    if (member->GetProgress().durable_seq + 1 < window_.GetFirstSeq()) {
      held_blocks += member->GetInFlightCost();
    }
  }
  account->SetRetainedBytes(held_blocks * kBlockSize);
}

void Replicator::StartPacingPhase(TimePoint now) {
  has_paced_in_phase_ = false;
  uint8_t flusher_load_percent = 0;
  for (const auto& member : members_) {
    if (member->GetCountedSeq() < window_.GetCompletedSeq()) continue;
    flusher_load_percent =
        std::max(flusher_load_percent, member->GetProgress().flusher_load_percent);
  }
  if (pacer_.StartPhase(window_.GetCommitTotals(), flusher_load_percent, now,
                        loop_.GetUnixTime())) {
    for (const auto& member : members_) member->EndPacingCycle(pacer_);
  }
}

bool Replicator::IsLagging(const MemberSession& member, TimePoint now) {
  const uint64_t next_seq = member.GetProgress().durable_seq + 1;
  if (!member.IsFollowing()) return false;
  if (member.GetProgress().has_starved_replica) return true;
  if (next_seq > window_.GetCompletedSeq()) return false;
  return next_seq < window_.GetFirstSeq() ||
         now - window_.GetCompletionTime(next_seq) > kLagTolerance + window_.GetCommitLatency() / 2;
}

void Replicator::NumberEntries() {
  if (window_.CountUnnumbered() == 0 ||
      !batcher_.TryAdmitWrites(window_.GetCost(window_.GetCompletedSeq(), window_.GetLastSeq()),
                               window_.GetUnnumberedCost())) {
    return;
  }
  const TimePoint now = loop_.GetTime();
  pacer_.SetBatchInterval(batcher_.GetWriteDelay());
  if (pacer_.IsPhaseOver(now)) StartPacingPhase(now);
  for (const auto& member : members_) {
    if (IsLagging(*member, now)) pacer_.RecordLag(member->IsNearlyEqual(), now);
  }
  while (window_.CountUnnumbered() > 0) {
    const auto selection = SelectNextEntry();
    if (!selection) return;
    const auto [index, free_blocks] = *selection;
    const uint64_t cost_blocks = window_.GetNextCost(index);
    if (pacer_.IsActive(now)) {
      const uint64_t waiting_blocks = std::min(window_.GetUnnumberedCost(), free_blocks);
      const Duration delay = pacer_.TryAdmit(cost_blocks, waiting_blocks, now);
      if (delay > Duration::zero()) {
        if (!std::exchange(has_paced_in_phase_, true)) loop_.CountEvent("writer.paced");
        return send_timer_.StartOrKeepEarlier(delay);
      }
    }
    window_.NumberNext(attacher_.GetEpoch().epoch, now, index);
    const LogEntry& entry = window_.GetRequest(window_.GetLastSeq()).entry;
    space_gate_.OnEntryNumbered(entry);
    if (sequential_writes_) sequential_writes_->RecordNumbering(entry, index > 0);
  }
}

std::optional<std::pair<size_t, uint64_t>> Replicator::SelectNextEntry() {
  const uint64_t completed_seq = window_.GetCompletedSeq();
  const uint64_t uncommitted_blocks = window_.GetCost(completed_seq, window_.GetLastSeq());
  if (uncommitted_blocks >= kMaxUncommittedBlocks) return std::nullopt;
  const std::optional<size_t> index = space_gate_.SelectNextEntry();
  if (!index) return std::nullopt;
  uint64_t free_blocks =
      std::min(kMaxUncommittedBlocks - uncommitted_blocks,
               bulk_window_.GetFreeBlocks(window_.GetNextCost(*index), uncommitted_blocks));
  // Only small requests gain from a short queue.
  if (bulk_window_.HasSmallNeighbors()) {
    free_blocks = std::min(free_blocks, commit_window_.GetFreeBlocks(uncommitted_blocks));
  }
  if (free_blocks == 0 && !sequential_writes_) {
    sequential_writes_ = std::make_unique<SequentialWriteTracker>();
  }
  const bool is_queue_delayed = free_blocks == 0 || pacer_.IsActive(loop_.GetTime());
  if (is_queue_delayed && sequential_writes_ && !space_gate_.IsSelecting()) {
    if (const std::optional<size_t> passing = sequential_writes_->FindWaitingWrite(window_)) {
      return std::pair(*passing, std::max(free_blocks, window_.GetNextCost(*passing)));
    }
  }
  if (free_blocks == 0) return std::nullopt;
  return std::pair(*index, free_blocks);
}

void Replicator::SendCatchUp(MemberSession& member) {
  const auto get_known_seq = [this](const MemberSession* source) {
    if (source->GetMember().replica_id == attacher_.GetSourceReplicaId() &&
        !source->IsFollowing()) {
      return source->GetPromise().last_position.seq;
    }
    return source->IsFollowing() ? source->GetProgress().durable_seq : 0;
  };
  absl::InlinedVector<const MemberSession*, kMaxMemberCount> sources;
  for (const auto& source : members_) {
    if (source.get() != &member && source->GetState() >= MemberSession::State::kMatching) {
      sources.push_back(source.get());
    }
  }
  std::ranges::stable_sort(sources, std::greater(), get_known_seq);
  // The window moves during a replay, so one that ended at its edge would never reach it.
  CatchUpRequest request{.marks = marks_, .through_seq = window_.GetCompletedSeq()};
  for (const MemberSession* source : sources) {
    request.source_replica_ids.push_back(source->GetMember().replica_id);
  }
  member.SendCatchUp(request);
}

void Replicator::SendStaleMarks() {
  const bool is_idle =
      window_.GetCompletedSeq() == window_.GetLastSeq() && window_.CountUnnumbered() == 0;
  // An overload delays the next batch, and for an idle volume it has delayed the last commit.
  const Duration overload_delay =
      std::min(batcher_.GetWriteDelay(), is_idle ? window_.GetCommitLatency() : Duration::max());
  for (const auto& member : members_) {
    if (!member->HasStaleMarks(marks_) || third_copy_delay_.IsDeferred(*member)) continue;
    const Duration idle_delay =
        member->GetSentCommitSeq() == marks_.commit_seq ? kReleaseMarkDelay : kIdleMarksDelay;
    const TimePoint limit =
        loop_.GetTime() - overload_delay - (is_idle ? idle_delay : kBusyMarksDelay);
    if (member->GetMarksTime() <= limit) {
      member->SendMarks(marks_);
    } else {
      marks_timer_.StartOrKeepEarlier(member->GetMarksTime() - limit);
    }
  }
}

}  // namespace walbd
