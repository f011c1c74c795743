#include "writer/attacher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

using State = MemberSession::State;

// How long a new session waits for the last member's promise, unless a member is unconfirmed.
constexpr Duration kPromiseGrace = 50ms;
// How long a new session keeps probing while it can reach only part of an established owner's
// quorum.
constexpr Duration kOwnedTimeout = 2s;
constexpr Duration kMinContentionTimeout = 20ms;
constexpr Duration kMaxContentionTimeout = 2s;
constexpr Duration kMinStartTimeout = 300ms;
constexpr Duration kMaxStartTimeout = 20s;
// Longer than the default interval between two surveys of the controller.
constexpr Duration kMinMaintenanceDelay = 1500ms;
constexpr Duration kMinLayoutCheckDelay = 1s;
constexpr Duration kMaxLayoutCheckDelay = 8s;

bool IsOwned(const std::unique_ptr<MemberSession>& member) {
  return member->IsRejectedFor(RejectionReason::kOwned);
}

bool IsNotGranted(const std::unique_ptr<MemberSession>& member) {
  return member->IsRejectedFor(RejectionReason::kNotGranted);
}

bool HasUndoneResize(const MemberSession& member, const VolumeLayout& layout) {
  const Rejection* rejection = member.GetRejection();
  if (rejection == nullptr) return false;
  const std::optional<VolumeLayout>& reported = rejection->layout;
  return reported && reported->generation >= layout.generation &&
         reported->size_bytes < layout.size_bytes;
}

bool MayAcceptSession(const MemberSession& member) {
  return member.GetState() != State::kUnreachable &&
         !member.IsRejectedFor(RejectionReason::kNotGranted) &&
         !member.IsRejectedFor(RejectionReason::kUnknownReplica) &&
         !member.IsRejectedFor(RejectionReason::kSuspect);
}

bool IsHeldByEstablishedOwner(const MemberSession& member) {
  return member.IsRejectedFor(RejectionReason::kOwned) &&
         member.GetRejection()->is_owner_established;
}

}  // namespace

Attacher::Attacher(EventLoop& loop, WriterOptions& options, MemberSessions& members,
                   Handler& handler)
    : loop_(loop),
      options_(options),
      members_(members),
      handler_(handler),
      ownership_(loop, options, members),
      contention_timeout_(kMinContentionTimeout, kMaxContentionTimeout),
      start_timeout_(kMinStartTimeout, kMaxStartTimeout),
      record_grace_(kPromiseGrace, kMaxStartTimeout),
      layout_check_delay_(kMinLayoutCheckDelay, kMaxLayoutCheckDelay),
      evaluation_timer_(loop, [this] { Evaluate(); }),
      phase_timer_(loop, [this] { OnPhaseTimer(); }),
      layout_timer_(loop, [this] { CheckLayout(); }),
      attached_timer_(loop, [this] { std::exchange(options_.on_attached, nullptr)(); }),
      stopped_timer_(loop, [this] {
        std::exchange(options_.on_stopped, nullptr)(stop_error_.value_or(Error()));
      }) {}

void Attacher::Restart() {
  if (phase_ == Phase::kStopped) return;
  if (committed_epoch_ != 0) loop_.CountEvent("writer.reattach");
  if (ownership_.HasHandoverExpired()) StopForcing();
  handler_.OnAttachStarted();
  SendRequests(Phase::kProbing, 0);
}

void Attacher::SendRequests(Phase phase, uint64_t epoch) {
  phase_ = phase;
  requested_epoch_ = epoch;
  may_hold_claims_ |= epoch != 0;
  phase_timer_.Stop();
  phase_event_time_.reset();
  quorum_time_.reset();
  for (const auto& member : members_) {
    member->Attach({.epoch = epoch,
                    .session_id = ownership_.GetSessionId(),
                    .mode = options_.mode,
                    .owner_name = options_.owner_name,
                    .layout = options_.layout});
  }
}

void Attacher::OnStartCommitted() {
  phase_ = Phase::kActive;
  phase_timer_.Stop();
  ownership_.OnCommitted();
  if (committed_epoch_ == 0 && options_.on_attached) attached_timer_.Defer();
  committed_epoch_ = GetEpoch().epoch;
  has_committed_as_writer_ |= !options_.is_read_only && !must_hold_writes_;
  committed_generation_ = GetEpoch().generation;
  committed_members_ = options_.layout.members;
  avoided_replica_id_ = 0;
  contention_timeout_.Reset();
  start_timeout_.Reset();
  // Only the first attach takes the volume by force. A member that rejoins must not take it back.
  StopForcing();
}

void Attacher::StopForcing() {
  if (options_.mode != AttachMode::kForced) return;
  options_.mode = AttachMode::kClient;
  for (const auto& member : members_) member->SetAttachMode(options_.mode);
}

void Attacher::Evaluate() {
  if (phase_ == Phase::kBackoff || phase_ == Phase::kStopped) return;
  for (const auto& member : members_) {
    if (member->GetRejection() != nullptr && HandleRejection(*member->GetRejection())) return;
  }
  if (!HasQuorum(
          [](auto& member) { return !member.IsRejectedFor(RejectionReason::kNotGranted); })) {
    Stop({ErrorCode::kPermissionDenied,
          fmt::format(
              "volume {0} is not granted to gateway {1}; run: walbd volume attach {0} --to {1}",
              options_.layout.name, options_.owner_name)});
    return;
  }
  // Clients may have requests beyond the members' size, so only a new session can use their layout.
  // A release has no client, and its stop would count as its completion.
  if (options_.mode != AttachMode::kMaintenance && options_.purpose != AttachPurpose::kRelease &&
      !HasQuorum([this](auto& member) { return !HasUndoneResize(member, options_.layout); })) {
    Stop({ErrorCode::kConflict,
          fmt::format("the resize of volume {} to {} bytes was undone, as by a restore of etcd",
                      options_.layout.name, options_.layout.size_bytes)});
    return;
  }
  // A member that missed a handover keeps this session's claim, and the new owner may need that
  // member for its quorum.
  if (committed_epoch_ != 0 && may_hold_claims_ && std::ranges::any_of(members_, IsNotGranted) &&
      !HasQuorum([](auto& member) { return MayAcceptSession(member); })) {
    loop_.CountEvent("writer.ungranted_claims_released");
    handler_.OnAttachStarted();
    BackOff();
    return;
  }
  // An unverified member may have forgotten a later promise, so it follows only an epoch that the
  // others promise after its store has started.
  if (std::ranges::any_of(members_, &MemberSession::RecordUnverifiedRun)) {
    Restart();
    return;
  }
  if (!layout_timer_.IsPending()) layout_timer_.Start(layout_check_delay_.GetDelay());
  if (phase_ == Phase::kProbing) {
    EvaluateProbes();
  } else if (phase_ == Phase::kPromising) {
    EvaluatePromises();
  } else if (ownership_.CanCreateVmRecord()) {
    // A member that was away or slow has completed the record's quorum.
    record_grace_.Increase();
    Restart();
  } else {
    FollowPromisedMembers();
    const auto is_lost_source = [this](const auto& member) {
      return member->GetMember().replica_id == source_replica_id_ && !member->HasPromised();
    };
    if (phase_ == Phase::kStarting && std::ranges::any_of(members_, is_lost_source)) Restart();
  }
}

// After a forced recovery, another writer's epoch start may have the seq of a lost entry.
bool Attacher::LacksCommittedEntries(const AttachReply& promise) const {
  const uint64_t commit_seq = handler_.GetMarks().commit_seq;
  return promise.last_position < LogPosition{committed_epoch_, 0} ||
         promise.last_position.seq < commit_seq ||
         (!epochs_.empty() &&
          HasReplacedEntry(GetFullHistory(promise), {epochs_.back().epoch, commit_seq}));
}

// Whether a forced recovery has followed the start of `committed_epoch_`.
bool Attacher::HasRecoverySinceCommit(const AttachReply& promise) const {
  if (committed_epoch_ == 0) return false;
  const VolumeLayout& layout = options_.layout;
  if (HasForcedRecoveryBetween(committed_epoch_, requested_epoch_) ||
      HasRecoveryGenerationJump(committed_generation_, layout.generation)) {
    return true;
  }
  // A survivor of release 0.1 does not raise its epoch. A recovery replaces two members in one
  // generation step, which is 1 in that release's command and kGenerationGap in later ones.
  const uint64_t generation_step = layout.generation - committed_generation_;
  const auto is_member = [&layout](const Member& member) {
    return layout.FindMember(member.replica_id) != nullptr;
  };
  return !promise.can_save_ownership &&
         (generation_step == 1 || generation_step >= kGenerationGap) &&
         std::ranges::count_if(committed_members_, is_member) <= 1;
}

// Only this session knows of the loss. If it stopped, its client would reconnect and read old data.
// It keeps its claims instead, and attaches again under the layout of a forced recovery.
void Attacher::WaitForForcedRecovery() {
  if (std::exchange(has_reported_loss_, true)) return;
  loop_.CountEvent("writer.committed_entries_lost");
  spdlog::error(
      "volume {0}: the highest log lacks acknowledged writes up to seq {1}, because a disk was "
      "rolled back. Requests wait. Stop the nodes that ran with that disk, and run `walbd volume "
      "force-recover {0}`",
      options_.layout.name, handler_.GetMarks().commit_seq);
}

bool Attacher::IsSuperseded(const EpochRecord& last_epoch) const {
  return options_.mode != AttachMode::kMaintenance && committed_epoch_ != 0 &&
         last_epoch.epoch > committed_epoch_ && last_epoch.session_id != ownership_.GetSessionId();
}

bool Attacher::ContinueAfter(const Result<OwnershipDecision>& decision) {
  if (!decision) {
    loop_.CountEvent(options_.layout.settings.handover ? "writer.handed_over"
                                                       : "writer.refused_by_record");
    Stop(decision.error());
  } else if (!decision->needs_attach) {
    Close();
    if (options_.on_attached) attached_timer_.Defer();
  }
  return phase_ != Phase::kStopped;
}

bool Attacher::HandleRejection(const Rejection& rejection) {
  highest_epoch_ = std::max(highest_epoch_, rejection.promised_epoch);
  const bool is_owned = rejection.reason == RejectionReason::kOwned;
  const bool may_ignore_claim = options_.ignores_minority_claims && HasQuorum([](auto& member) {
                                  return !member.IsRejectedFor(RejectionReason::kOwned);
                                });
  if (IsSuperseded(rejection.last_epoch) ||
      (is_owned && options_.mode == AttachMode::kMaintenance && !may_ignore_claim)) {
    Stop({ErrorCode::kConflict, fmt::format("volume {} was taken over by {}", options_.layout.name,
                                            is_owned ? rejection.owner_name : "another session")});
    return true;
  }
  // A later forced session has displaced this one. Forcing again would displace it in turn, forever
  // if an attach takes longer than a retry.
  if (is_owned) StopForcing();
  if (rejection.layout && rejection.layout->Validate() &&
      rejection.layout->IsNewerThan(options_.layout)) {
    const VolumeLayout layout = *rejection.layout;  // The change may destroy `rejection`.
    handler_.OnNewerLayout(layout);
    return true;
  }
  if (rejection.reason == RejectionReason::kStaleEpoch && phase_ != Phase::kProbing) {
    Restart();
    return true;
  }
  return false;
}

// AdoptHighestLog decides again. A refusal here leaves the replicas and their owner undisturbed.
void Attacher::EvaluateProbes() {
  const Result<OwnershipDecision> decision = ownership_.DecideFromProbes();
  const bool has_quorum = ownership_.HasProbeQuorum();
  if (has_quorum && !ContinueAfter(decision)) return;
  // After a restart, a member whose log lacks this session's epoch is reserved for an earlier
  // client. That refuses only probes.
  const auto may_promise = [this](const MemberSession& member) {
    return member.IsRejectedFor(RejectionReason::kStaleEpoch) ||
           (member.IsRejectedFor(RejectionReason::kOwned) && !IsHeldByEstablishedOwner(member) &&
            member.GetRejection()->last_epoch.epoch < committed_epoch_);
  };
  if (has_quorum && decision->contention_rule == ContentionRule::kDisplace) {
    options_.mode = AttachMode::kForced;
  } else if (!HasQuorum(may_promise)) {
    EvaluateContention(decision ? decision->contention_rule : ContentionRule::kRefuse);
    return;
  }
  SendRequests(Phase::kPromising, ++highest_epoch_);
}

void Attacher::EvaluateContention(ContentionRule rule) {
  const auto owned = std::ranges::find_if(
      members_, [](const auto& member) { return IsHeldByEstablishedOwner(*member); });
  // Two new sessions may each have kept part of a quorum from their last requests.
  if (owned == members_.end() && committed_epoch_ == 0 && may_hold_claims_ &&
      std::ranges::any_of(members_, IsOwned)) {
    BackOff();
    return;
  }
  // A session that has attached before waits: the other one is established only if it committed
  // an epoch, which IsSuperseded reports.
  if (owned == members_.end() || committed_epoch_ != 0) return;
  if (rule != ContentionRule::kRefuse) {
    if (rule == ContentionRule::kSkip && ownership_.HasProbeQuorum()) {
      ContinueAfter(OwnershipDecision{.needs_attach = false});
    }
    return;
  }
  const TimePoint first_refusal_time = phase_event_time_.value_or(loop_.GetTime());
  phase_event_time_ = first_refusal_time;
  if (!HasQuorum([](auto& member) { return !IsHeldByEstablishedOwner(member); }) ||
      loop_.GetTime() - first_refusal_time >= kOwnedTimeout) {
    Stop({ErrorCode::kConflict, fmt::format("volume {} is attached by {}", options_.layout.name,
                                            (*owned)->GetRejection()->owner_name)});
  }
}

void Attacher::EvaluatePromises() {
  const TimePoint now = loop_.GetTime();
  if (!HasVerifiedQuorum(&MemberSession::HasPromised)) {
    // Two sessions may each hold part of a quorum.
    if (!phase_event_time_ && std::ranges::any_of(members_, IsOwned)) phase_event_time_ = now;
    if (!phase_event_time_) return;
    const Duration remaining = *phase_event_time_ + contention_timeout_.GetDelay() - now;
    remaining > Duration::zero() ? phase_timer_.Start(remaining) : BackOff();
    return;
  }
  bool is_any_unconfirmed = false;
  bool is_any_pending = false;
  bool is_any_unreachable = false;
  for (const auto& member : members_) {
    if (member->GetMember().role == MemberRole::kLearner) continue;
    is_any_unconfirmed |= member->HasPromised() && member->GetPromise().is_unconfirmed;
    is_any_pending |= member->GetState() == State::kRequested;
    is_any_unreachable |= member->GetState() == State::kUnreachable;
  }
  Duration grace = Duration::zero();
  // While the stores' format versions differ, the last member may complete a quorum for the record.
  const bool are_versions_mixed = ownership_.AreFormatVersionsMixed();
  const TimePoint quorum_time = quorum_time_.value_or(now);
  quorum_time_ = quorum_time;
  // The next quorum of promises may lack the store that has switched.
  options_.has_cluster_switched |= are_versions_mixed;
  must_hold_writes_ = IsNewWriter() && LacksRecordQuorum();
  // A plain client that only reads may have opened a writable export.
  if (must_hold_writes_ && (options_.vm || has_held_write_)) {
    WaitForRecordQuorum(now - quorum_time, is_any_pending);
    return;
  }
  if (is_any_pending && (committed_epoch_ == 0 || avoided_replica_id_ != 0 || are_versions_mixed))
    grace = are_versions_mixed ? record_grace_.GetDelay() : kPromiseGrace;
  if (committed_epoch_ == 0 && is_any_unconfirmed && (is_any_pending || is_any_unreachable)) {
    grace = std::max(grace, kUnconfirmedPromiseGrace - GetSilenceBefore(quorum_time));
  }
  const Duration remaining = quorum_time + grace - now;
  remaining > Duration::zero() ? phase_timer_.Start(remaining) : AdoptHighestLog();
}

// A VM that has already run without a record must attach again, because only its claims exclude
// other clients.
bool Attacher::IsNewWriter() const {
  return !has_committed_as_writer_ && !options_.is_read_only && !options_.resumes_attachment &&
         options_.purpose == AttachPurpose::kServe && options_.mode != AttachMode::kMaintenance;
}

bool Attacher::LacksRecordQuorum() const {
  const auto can_save_record = [](const MemberSession& member) {
    return member.HasPromised() && member.GetPromise().can_save_ownership;
  };
  return options_.has_cluster_switched && !HasQuorum(can_save_record);
}

// Without a record, a VM from before the switch could reconnect after this session's writes.
void Attacher::WaitForRecordQuorum(Duration waited_time, bool is_any_pending) {
  const Duration timeout = is_any_pending ? start_timeout_.GetDelay() : kMinStartTimeout;
  if (waited_time < timeout) {
    phase_timer_.Start(timeout - waited_time);
    return;
  }
  if (!std::exchange(has_reported_version_wait_, true)) {
    spdlog::warn(
        "volume {}: {} waits until two reachable stores have left format version 1, which cannot "
        "record a VM's attachment; `walbd status` names full file systems and stopped nodes",
        options_.layout.name, options_.vm ? "a VM" : "a write");
  }
  phase_timer_.Stop();
  // That VM needs the claims to reconnect, unless a handover displaces it. So does the controller's
  // writer, whose replacement may complete the record's quorum.
  if (options_.mode != AttachMode::kForced || members_.size() > kReplicaCount) {
    start_timeout_.Increase();
    YieldClaims();
  }
}

void Attacher::OnWriteHeld() {
  has_held_write_ = true;
  Restart();
}

Duration Attacher::GetSilenceBefore(TimePoint quorum_time) const {
  TimePoint change_time = TimePoint::min();
  for (const auto& member : members_) {
    if (member->GetMember().role == MemberRole::kLearner) continue;
    if (member->HasAnswered() && member->GetState() == State::kRequested) return Duration::zero();
    change_time = std::max(change_time, member->GetAnswerChangeTime());
  }
  return quorum_time - std::min(change_time, quorum_time);
}

void Attacher::AdoptHighestLog() {
  const auto is_preferred = [this](const MemberSession& member) {
    return member.HasPromised() && member.GetMember().replica_id != avoided_replica_id_;
  };
  const bool can_avoid = HasVerifiedQuorum(is_preferred);
  const auto get_rank = [](const MemberSession* member) {
    return std::tuple(member->GetPromise().last_position, !member->GetPromise().is_resyncing);
  };
  const MemberSession* source = nullptr;
  promise_latency_ = {};
  for (const auto& member : members_) {
    if (!(can_avoid ? is_preferred(*member) : member->HasPromised())) continue;
    promise_latency_ = std::max(promise_latency_, member->GetPromiseLatency());
    if (source == nullptr || get_rank(member.get()) > get_rank(source)) source = member.get();
  }
  WALBD_CHECK(source != nullptr);
  const AttachReply& promise = source->GetPromise();
  if (promise.is_resyncing || promise.last_position.epoch >= requested_epoch_) {
    // No current replica is among the promises. Ask again, since a resync may be about to end.
    loop_.CountEvent("writer.no_adoptable_log");
    avoided_replica_id_ = 0;
    BackOff();
    return;
  }
  const EpochRecord last_epoch = promise.epochs.empty() ? EpochRecord() : promise.epochs.back();
  const Result<OwnershipDecision> decision =
      ownership_.DecideFromPromises(promise, requested_epoch_);
  if (!ContinueAfter(decision)) return;
  if (IsSuperseded(last_epoch)) {
    Stop({ErrorCode::kConflict,
          fmt::format("volume {} was written by another session", options_.layout.name)});
    return;
  }
  const bool follows_other_writer = !epochs_.empty() && last_epoch.epoch > epochs_.back().epoch;
  // The epoch that would show a loss follows this writer's, and may have left the history with it.
  const bool may_hide_loss = follows_other_writer && committed_epoch_ != 0 &&
                             HasForcedRecoveryBetween(epochs_.back().epoch, last_epoch.epoch) &&
                             std::ranges::count(GetFullHistory(promise), epochs_.back()) == 0;
  const bool is_recovered = HasRecoverySinceCommit(promise);
  if (LacksCommittedEntries(promise) || may_hide_loss) {
    if (options_.mode != AttachMode::kMaintenance && committed_epoch_ != 0 && !is_recovered) {
      WaitForForcedRecovery();
      return;
    }
    Stop({ErrorCode::kConflict,
          fmt::format("volume {} was recovered to an earlier state", options_.layout.name)});
    return;
  }
  // A forced recovery commits the entries of one journal, and an acknowledged write needs two.
  const std::optional<size_t> adopted_count =
      is_recovered ? std::nullopt
                   : handler_.GetWindow().CountAdoptedEntries(GetFullHistory(promise),
                                                              promise.last_position.seq);
  if (Status safe = handler_.CheckResend(follows_other_writer, adopted_count.has_value()); !safe) {
    Stop(std::move(safe.error()));
    return;
  }
  ownership_.Propose(*decision, requested_epoch_);
  source_replica_id_ = source->GetMember().replica_id;
  epochs_ = promise.epochs;
  earlier_epochs_ = promise.earlier_epochs;
  epochs_.push_back({.epoch = requested_epoch_,
                     .first_seq = promise.last_position.seq + 1,
                     .session_id = decision->state.last_session_id,
                     .generation = options_.layout.generation});
  phase_ = Phase::kStarting;
  phase_timer_.Start(GetStartTimeout());
  handler_.OnLogAdopted(epochs_, adopted_count.value_or(0));
  FollowPromisedMembers();
}

void Attacher::FollowPromisedMembers() {
  LogPosition deferral_position;
  for (const auto& member : members_) {
    deferral_position = std::max(deferral_position, member->GetPromise().deferral_position);
  }
  for (const auto& member : members_) {
    if (member->GetState() != State::kPromised) continue;
    member->Follow({handler_.GetMarks(), epochs_, handler_.GetWindow().GetLastResentSeq(),
                    ownership_.GetRecord(), earlier_epochs_, ownership_.GetProof(),
                    deferral_position});
  }
}

void Attacher::OnPhaseTimer() {
  if (phase_ == Phase::kBackoff) {
    Restart();
  } else if (phase_ == Phase::kPromising) {
    Evaluate();
  } else if (phase_ == Phase::kStarting) {
    const auto has_start_entry = [this](const MemberSession& member) {
      return member.IsFollowing() && member.GetProgress().durable_seq >= GetEpoch().first_seq;
    };
    if (HasQuorum(has_start_entry)) {
      phase_timer_.Start(GetStartTimeout());  // Only the end of a resync is missing.
      return;
    }
    loop_.CountEvent("writer.start_timeout");
    avoided_replica_id_ = source_replica_id_;
    start_timeout_.Increase();
    // The epoch may need a member that another session has claimed, and that session these.
    const bool are_claims_split = committed_epoch_ == 0 && std::ranges::any_of(members_, IsOwned);
    if (MayMembersIgnoreRecord()) {
      // Every retry would adopt the same record, which the members accept from the controller.
      loop_.CountEvent("writer.yielded_to_maintenance");
      YieldClaims();
    } else {
      are_claims_split ? YieldClaims() : Restart();
    }
  }
}

// A session does not know whether its certificate is confined, so this only explains a timeout.
// Release 0.2 neither creates nor accepts an OwnershipProof.
bool Attacher::MayMembersIgnoreRecord() const {
  if (options_.mode == AttachMode::kMaintenance || options_.purpose == AttachPurpose::kRevoke) {
    return false;
  }
  return std::ranges::any_of(members_, [this](const auto& member) {
    return member->HasPromised() &&
           !MayGatewayWriteRecord(options_.layout.settings, member->GetPromise().ownership,
                                  options_.owner_name, ownership_.GetRecord());
  });
}

// Releases the members for long enough that another session can commit an epoch.
void Attacher::YieldClaims() {
  handler_.OnAttachStarted();
  BackOff();
  phase_timer_.Start(kMinMaintenanceDelay + start_timeout_.GetDelay());
}

void Attacher::CheckLayout() {
  const auto is_unknown = [](const auto& member) {
    return member->IsRejectedFor(RejectionReason::kUnknownReplica);
  };
  const bool is_doubtful =
      phase_ != Phase::kStopped && (!HasVerifiedQuorum(&MemberSession::HasPromised) ||
                                    std::ranges::any_of(members_, is_unknown));
  if (!is_doubtful) {
    layout_check_delay_.Reset();
    return;
  }
  layout_check_delay_.Increase();
  layout_timer_.Start(layout_check_delay_.GetDelay());
  if (options_.on_layout_doubtful) options_.on_layout_doubtful();
}

void Attacher::BackOff() {
  loop_.CountEvent("writer.attach_backoff");
  phase_ = Phase::kBackoff;
  may_hold_claims_ = false;
  for (const auto& member : members_) member->Detach(handler_.GetMarks());
  phase_timer_.Start(
      Duration(loop_.GenerateRandom() % (4 * contention_timeout_.TakeDelay()).count()));
}

void Attacher::Stop(Error error) {
  spdlog::debug("writer stops: {}", error.message);
  loop_.CountEvent(committed_epoch_ != 0 ? "writer.fenced" : "writer.refused");
  Close();
  stop_error_ = std::move(error);
  if (options_.on_stopped) stopped_timer_.Defer();
}

void Attacher::Close() {
  phase_ = Phase::kStopped;
  for (Timer* timer : {&phase_timer_, &attached_timer_, &stopped_timer_}) timer->Stop();
  for (const auto& member : members_) member->Detach(handler_.GetMarks());
}

}  // namespace walbd
