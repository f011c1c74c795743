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

// See FollowRequest::absent_voter_seq. Of three voters, two have committed the first epoch that
// `source` lists, so the third has it if one of those that have promised lacks it.
uint64_t InferAbsentVoterSeq(const VolumeLayout& layout, const MemberSessions& members,
                             const AttachReply& source) {
  if (source.epochs.empty() || members.size() != kReplicaCount) return 0;
  const EpochRecord& committed = source.epochs.front();
  const auto lacks_epoch = [&committed](const auto& member) {
    return member->HasPromised() && !member->GetPromise().is_resyncing &&
           member->GetPromise().last_position.epoch < committed.epoch;
  };
  const bool is_proven = committed.first_seq > 1 &&
                         committed.generation >= layout.GetMembershipGeneration() &&
                         std::ranges::any_of(members, lacks_epoch);
  return is_proven ? committed.first_seq : 0;
}

}  // namespace

Attacher::Attacher(EventLoop& loop, Options options, const VolumeLayout& layout,
                   MemberSessions& members, Policy& policy, Handler& handler)
    : loop_(loop),
      options_(std::move(options)),
      layout_(layout),
      members_(members),
      policy_(policy),
      handler_(handler),
      mode_(options_.mode),
      contention_timeout_(kMinContentionTimeout, kMaxContentionTimeout),
      start_timeout_(kMinStartTimeout, kMaxStartTimeout),
      layout_check_delay_(kMinLayoutCheckDelay, kMaxLayoutCheckDelay),
      evaluation_timer_(loop, [this] { Evaluate(); }),
      phase_timer_(loop, [this] { OnPhaseTimer(); }),
      layout_timer_(loop, [this] { CheckLayout(); }),
      attached_timer_(loop, [this] { handler_.OnAttached(); }),
      stopped_timer_(loop, [this] { handler_.OnStopped(stop_error_.value_or(Error())); }) {}

void Attacher::Restart() {
  if (phase_ == Phase::kStopped) return;
  if (committed_epoch_ != 0) loop_.CountEvent("writer.reattach");
  if (!policy_.MayForce()) StopForcing();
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
                    .session_id = policy_.GetSessionId(),
                    .mode = mode_,
                    .owner_name = options_.owner_name,
                    .layout = layout_,
                    .ended_session_id = handler_.GetEndedSessionId(),
                    .witnessed_commits = handler_.ListWitnessedCommits()});
  }
}

void Attacher::OnStartCommitted() {
  phase_ = Phase::kActive;
  phase_timer_.Stop();
  policy_.OnCommitted();
  if (committed_epoch_ == 0) attached_timer_.Defer();
  committed_epoch_ = GetEpoch().epoch;
  committed_generation_ = GetEpoch().generation;
  was_displaced_ = false;
  avoided_replica_id_ = 0;
  contention_timeout_.Reset();
  start_timeout_.Reset();
  // Only the first attach takes the volume by force. A member that rejoins must not take it back.
  StopForcing();
}

void Attacher::StopForcing() {
  if (mode_ != AttachMode::kForced) return;
  mode_ = AttachMode::kClient;
  for (const auto& member : members_) member->SetAttachMode(mode_);
}

void Attacher::Evaluate() {
  if (phase_ == Phase::kBackoff || phase_ == Phase::kStopped) return;
  for (const auto& member : members_) {
    if (member->GetRejection() != nullptr && HandleRejection(*member->GetRejection())) return;
  }
  if (Status acceptable = policy_.CheckRejections(); !acceptable) {
    Stop(std::move(acceptable.error()));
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
bool Attacher::HasRecoverySinceCommit() const {
  return committed_epoch_ != 0 &&
         (HasForcedRecoveryBetween(committed_epoch_, requested_epoch_) ||
          HasRecoveryGenerationJump(committed_generation_, layout_.generation));
}

std::optional<LogPosition> Attacher::FindLostCommit(const AttachReply& promise) const {
  const EpochHistory epochs = GetFullHistory(promise);
  for (const LogPosition position : handler_.ListWitnessedCommits()) {
    if (promise.last_position < position || promise.last_position.seq < position.seq ||
        HasReplacedEntry(epochs, position) || HasReplacedEntry(promise.missed_epochs, position)) {
      return position;
    }
  }
  return std::nullopt;
}

// Only this session may know of the loss. If it stopped, its client could reconnect elsewhere and
// read old data. It keeps its claims instead, until a member with the entry promises too, or until
// the layout of a forced recovery arrives.
void Attacher::WaitForForcedRecovery(uint64_t lost_seq) {
  if (std::exchange(has_reported_loss_, true)) return;
  loop_.CountEvent("writer.committed_entries_lost");
  spdlog::error(
      "volume {0}: the highest log lacks acknowledged writes up to seq {1}, because a disk was "
      "rolled back. Requests wait. If they still do with all nodes running, stop the nodes that "
      "ran "
      "with that disk, and run `walbd volume force-recover {0}`",
      layout_.name, lost_seq);
}

bool Attacher::IsSuperseded(const EpochRecord& last_epoch) const {
  return mode_ != AttachMode::kMaintenance && committed_epoch_ != 0 &&
         last_epoch.epoch > committed_epoch_ && last_epoch.session_id != policy_.GetSessionId();
}

void Attacher::YieldToClient(std::string message) {
  has_yielded_to_client_ = true;
  Stop({ErrorCode::kConflict, std::move(message)});
}

bool Attacher::ContinueAfter(const Result<Plan>& plan) {
  if (!plan) {
    Stop(plan.error());
  } else if (!plan->needs_epoch) {
    Close();
    policy_.OnSkipped();
    attached_timer_.Defer();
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
      (is_owned && mode_ == AttachMode::kMaintenance && !may_ignore_claim)) {
    if (Status admitted = policy_.CheckRecord(rejection.ownership); !admitted) {
      Stop(std::move(admitted.error()));
    } else {
      YieldToClient(fmt::format("volume {} was taken over by {}", layout_.name,
                                is_owned ? rejection.owner_name : "another session"));
    }
    return true;
  }
  // A later forced session has displaced this one. Forcing again would displace it in turn, forever
  // if an attach takes longer than a retry.
  if (is_owned && mode_ == AttachMode::kForced) {
    was_displaced_ = true;
    StopForcing();
  }
  if (rejection.layout && rejection.layout->Validate() && rejection.layout->IsNewerThan(layout_)) {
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
  const bool has_quorum = HasQuorum(&MemberSession::HasAnsweredProbe);
  const Result<Plan> plan = policy_.DecideFromProbes(has_quorum);
  if (has_quorum && !ContinueAfter(plan)) return;
  const ContentionRule rule = plan ? plan->contention_rule : ContentionRule::kRefuse;
  // After a restart, a member whose log lacks this session's epoch is reserved for an earlier
  // client. That refuses only probes.
  const auto may_promise = [this](const MemberSession& member) {
    return member.IsRejectedFor(RejectionReason::kStaleEpoch) ||
           (member.IsRejectedFor(RejectionReason::kOwned) && !IsHeldByEstablishedOwner(member) &&
            member.GetRejection()->last_epoch.epoch < committed_epoch_);
  };
  if (has_quorum && rule == ContentionRule::kDisplace) {
    if (was_displaced_) return BackOff();
    mode_ = AttachMode::kForced;
  } else if (!HasQuorum(may_promise)) {
    EvaluateContention(rule);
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
    if (rule == ContentionRule::kSkip && HasQuorum(&MemberSession::HasAnsweredProbe)) {
      ContinueAfter(Plan{.needs_epoch = false});
    }
    return;
  }
  const TimePoint first_refusal_time = phase_event_time_.value_or(loop_.GetTime());
  phase_event_time_ = first_refusal_time;
  if (!HasQuorum([](auto& member) { return !IsHeldByEstablishedOwner(member); }) ||
      loop_.GetTime() - first_refusal_time >= kOwnedTimeout) {
    YieldToClient(fmt::format("volume {} is attached by {}", layout_.name,
                              (*owned)->GetRejection()->owner_name));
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
  const TimePoint quorum_time = quorum_time_.value_or(now);
  quorum_time_ = quorum_time;
  if (is_any_pending && (committed_epoch_ == 0 || avoided_replica_id_ != 0)) grace = kPromiseGrace;
  if (committed_epoch_ == 0 && is_any_unconfirmed && (is_any_pending || is_any_unreachable)) {
    grace = std::max(grace, kUnconfirmedPromiseGrace - GetSilenceBefore(quorum_time));
  }
  const Duration remaining = quorum_time + grace - now;
  remaining > Duration::zero() ? phase_timer_.Start(remaining) : AdoptHighestLog();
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
  const Result<Plan> plan = policy_.DecideFromPromises(last_epoch.session_id, requested_epoch_);
  if (!ContinueAfter(plan)) return;
  if (IsSuperseded(last_epoch)) {
    return YieldToClient(fmt::format("volume {} was written by another session", layout_.name));
  }
  const bool follows_other_writer = !epochs_.empty() && last_epoch.epoch > epochs_.back().epoch;
  // The epoch that would show a loss follows this writer's, and may have left the history with it.
  const bool may_hide_loss = follows_other_writer && committed_epoch_ != 0 &&
                             HasForcedRecoveryBetween(epochs_.back().epoch, last_epoch.epoch) &&
                             std::ranges::count(GetFullHistory(promise), epochs_.back()) == 0;
  const bool is_recovered = HasRecoverySinceCommit();
  if (LacksCommittedEntries(promise) || may_hide_loss) {
    if (mode_ != AttachMode::kMaintenance && committed_epoch_ != 0 && !is_recovered) {
      WaitForForcedRecovery(handler_.GetMarks().commit_seq);
      return;
    }
    Stop({ErrorCode::kConflict,
          fmt::format("volume {} was recovered to an earlier state", layout_.name)});
    return;
  }
  if (const auto lost_commit = FindLostCommit(promise)) {
    return WaitForForcedRecovery(lost_commit->seq);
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
  source_replica_id_ = source->GetMember().replica_id;
  epochs_ = promise.epochs;
  earlier_epochs_ = promise.earlier_epochs;
  missed_epochs_ = promise.missed_epochs;
  absent_voter_seq_ = InferAbsentVoterSeq(layout_, members_, promise);
  epochs_.push_back({.epoch = requested_epoch_,
                     .first_seq = promise.last_position.seq + 1,
                     .session_id = plan->last_session_id,
                     .generation = layout_.generation});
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
    FollowRequest request{.marks = handler_.GetMarks(),
                          .epochs = epochs_,
                          .last_resent_seq = handler_.GetWindow().GetLastResentSeq(),
                          .earlier_epochs = earlier_epochs_,
                          .deferral_position = deferral_position,
                          .missed_epochs = missed_epochs_,
                          .absent_voter_seq = absent_voter_seq_};
    policy_.CompleteFollowRequest(request);
    member->Follow(request);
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
    if (policy_.MayMembersIgnoreRecord()) {
      // Every retry would adopt the same record, which the members accept from the controller.
      loop_.CountEvent("writer.yielded_to_maintenance");
      YieldClaims();
    } else {
      are_claims_split ? YieldClaims() : Restart();
    }
  }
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
  handler_.OnLayoutRefreshNeeded();
}

void Attacher::BackOff() {
  loop_.CountEvent("writer.attach_backoff");
  phase_ = Phase::kBackoff;
  may_hold_claims_ = was_displaced_ = false;
  for (const auto& member : members_) member->Detach(handler_.GetMarks());
  phase_timer_.Start(
      Duration(loop_.GenerateRandom() % (4 * contention_timeout_.TakeDelay()).count()));
}

void Attacher::Stop(Error error) {
  spdlog::debug("writer stops: {}", error.message);
  loop_.CountEvent(committed_epoch_ != 0 ? "writer.fenced" : "writer.refused");
  Close();
  stop_error_ = std::move(error);
  stopped_timer_.Defer();
}

void Attacher::Close() {
  phase_ = Phase::kStopped;
  for (Timer* timer : {&phase_timer_, &attached_timer_, &stopped_timer_}) timer->Stop();
  for (const auto& member : members_) member->Detach(handler_.GetMarks());
}

}  // namespace walbd
