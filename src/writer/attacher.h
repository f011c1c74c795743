#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "io/event_loop.h"
#include "writer/contention_rule.h"
#include "writer/member_session.h"

namespace walbd {

// Wins an epoch for the writer, and a new one whenever it is lost.
//
//   kProbing    learns the promised epochs, and that no other session owns a quorum
//   kPromising  collects a quorum of promises, and adopts the highest log among them
//   kStarting   waits until the epoch-start entry is committed
//   kActive     members that rejoin are asked for the same promise again
//
// Whether the session may have an epoch, and what that commits beside the log, is up to a Policy.
//
// Safety rests on the promises alone. The timers only decide when to try again.
class Attacher {
 public:
  enum class Phase : uint8_t { kBackoff, kProbing, kPromising, kStarting, kActive, kStopped };

  struct Options {
    AttachMode mode = AttachMode::kClient;  // Of the first attach.
    std::string owner_name;
    bool ignores_minority_claims = false;  // See WriterOptions.
  };

  struct Plan {
    ContentionRule contention_rule = ContentionRule::kRefuse;
    bool needs_epoch = true;
    uint64_t last_session_id = 0;  // For the epoch's start entry.
  };

  // An error from a function of the policy stops the session.
  class Policy {
   public:
    virtual ~Policy() = default;
    virtual uint64_t GetSessionId() const = 0;
    // Whether Options::mode may still be kForced under the current layout.
    virtual bool MayForce() const = 0;
    // Fails if the members' rejections leave no quorum that could ever accept the session.
    virtual Status CheckRejections() const = 0;
    // The plan is provisional, because a replica's state may change until it has promised. It fails
    // only if `has_quorum`, which tells that a quorum has answered the probe.
    virtual Result<Plan> DecideFromProbes(bool has_quorum) = 0;
    // A quorum has promised `epoch`. `last_session_id` is that of the adopted log.
    virtual Result<Plan> DecideFromPromises(uint64_t last_session_id, uint64_t epoch) = 0;
    // May fail with a more exact reason why the epoch of `record` has superseded the session.
    virtual Status CheckRecord(const OwnershipRecord& record) = 0;
    virtual void CompleteFollowRequest(FollowRequest& request) const = 0;
    // Whether a member refuses that request if it comes from a confined gateway.
    virtual bool MayMembersIgnoreRecord() const = 0;
    virtual void OnSkipped() = 0;    // The session ends successfully without an epoch.
    virtual void OnCommitted() = 0;  // The start entry of the last promised epoch has committed.
  };

  class Handler {
   public:
    virtual ~Handler() = default;
    // The writer has no epoch until the next OnLogAdopted.
    virtual void OnAttachStarted() = 0;
    // Fails if the pending entries may not be resent after the epoch of a writer that served reads.
    // The adopted log may hold entries that are resent, unless `is_adopted_count_known`.
    virtual Status CheckResend(bool follows_other_writer, bool is_adopted_count_known) = 0;
    // The writer's log now ends with `epochs.back()`, whose epoch-start entry it must append. The
    // first `adopted_count` pending entries precede that.
    virtual void OnLogAdopted(const EpochHistory& epochs, size_t adopted_count) = 0;
    virtual void OnNewerLayout(const VolumeLayout& layout) = 0;
    // The first epoch has committed, or the session needs none. It may destroy the attacher.
    virtual void OnAttached() = 0;
    virtual void OnStopped(Error error) = 0;  // It may destroy the attacher.
    virtual void OnLayoutRefreshNeeded() = 0;
    virtual uint64_t GetEndedSessionId() const = 0;                     // See AttachRequest.
    virtual std::vector<LogPosition> ListWitnessedCommits() const = 0;  // See AttachRequest.
    virtual const LogMarks& GetMarks() const = 0;
    virtual const LogWindow& GetWindow() const = 0;
  };

  // The references belong to the writer, which calls Restart after it changes `layout`.
  Attacher(EventLoop& loop, Options options, const VolumeLayout& layout, MemberSessions& members,
           Policy& policy, Handler& handler);

  Phase GetPhase() const { return phase_; }
  // True while the writer has a log that members can follow.
  bool HasLog() const { return phase_ == Phase::kStarting || phase_ == Phase::kActive; }
  // The writer's own epoch. Requires HasLog().
  const EpochRecord& GetEpoch() const { return epochs_.back(); }
  // Of the layout of the writer's last epoch that started.
  uint64_t GetCommittedGeneration() const { return committed_generation_; }
  uint64_t GetSourceReplicaId() const { return source_replica_id_; }
  // Whether the claims or the epoch of another client have stopped the session.
  bool HasYieldedToClient() const { return has_yielded_to_client_; }

  void Restart();
  // Releases the replicas for good. Neither OnAttached nor OnStopped runs afterwards.
  void Close();
  // Like Close, but OnStopped then runs with `error`.
  void Stop(Error error);
  // A member's attach state changed.
  void ScheduleEvaluation() { evaluation_timer_.Defer(); }
  // A member's log grew while the phase was kStarting.
  void OnStartProgress() { phase_timer_.Start(GetStartTimeout()); }
  void OnStartCommitted();

 private:
  void Evaluate();
  // Returns true if the rejection ended the current phase.
  bool HandleRejection(const Rejection& rejection);
  void EvaluateProbes();
  void EvaluateContention(ContentionRule rule);
  void EvaluatePromises();
  // For how long before `quorum_time` the missing voters did not answer while the others stayed
  // connected, such as during a reservation for an earlier session.
  Duration GetSilenceBefore(TimePoint quorum_time) const;
  void AdoptHighestLog();
  void FollowPromisedMembers();
  void OnPhaseTimer();
  // Each step of a start waits in the same queues as the promises did.
  Duration GetStartTimeout() const { return start_timeout_.GetDelay() + 2 * promise_latency_; }
  void YieldClaims();
  void CheckLayout();
  void SendRequests(Phase phase, uint64_t epoch);
  void BackOff();
  void StopForcing();
  bool LacksCommittedEntries(const AttachReply& promise) const;
  bool HasRecoverySinceCommit() const;
  // Returns a witnessed commit that the log of `promise` lacks.
  std::optional<LogPosition> FindLostCommit(const AttachReply& promise) const;
  void WaitForForcedRecovery(uint64_t lost_seq);
  bool IsSuperseded(const EpochRecord& last_epoch) const;
  void YieldToClient(std::string message);
  // Returns true if `plan` needs an epoch. Otherwise stops the session: with the plan's error, or
  // successfully.
  bool ContinueAfter(const Result<Plan>& plan);
  bool HasQuorum(auto includes_member) const {
    return layout_.HasQuorum(
        [&](size_t index) { return std::invoke(includes_member, *members_[index]); });
  }
  // `includes_member` implies that the member has promised.
  bool HasVerifiedQuorum(auto includes_member) const {
    return layout_.HasVerifiedQuorum(
        [&](size_t index) { return std::invoke(includes_member, *members_[index]); },
        [&](size_t index) { return members_[index]->GetPromise().is_unverified; },
        [&](size_t index) {
          return members_[index]->IsRejectedFor(RejectionReason::kSuspect) ||
                 members_[index]->IsRejectedFor(RejectionReason::kUnknownReplica);
        });
  }

  EventLoop& loop_;
  const Options options_;
  const VolumeLayout& layout_;
  MemberSessions& members_;
  Policy& policy_;
  Handler& handler_;
  AttachMode mode_;
  Phase phase_ = Phase::kBackoff;
  uint64_t highest_epoch_ = 0;  // That any member has promised, as far as the writer knows.
  uint64_t requested_epoch_ = 0;
  bool may_hold_claims_ = false;  // It has asked for promises since it last released its claims.
  uint64_t committed_epoch_ = 0;  // The writer's last epoch that started. 0 before the first.
  bool was_displaced_ = false;    // While it was forcing, and it has not backed off since.
  bool has_yielded_to_client_ = false;
  uint64_t committed_generation_ = 0;
  EpochHistory epochs_;
  EpochHistory earlier_epochs_;    // See AttachReply.
  EpochHistory missed_epochs_;     // See AttachReply.
  uint64_t absent_voter_seq_ = 0;  // See FollowRequest.
  bool has_reported_loss_ = false;
  uint64_t source_replica_id_ = 0;   // Whose log was adopted.
  uint64_t avoided_replica_id_ = 0;  // A source that the other members failed to fetch from.
  std::optional<TimePoint> phase_event_time_;  // When the phase's pending timeout started.
  std::optional<TimePoint> quorum_time_;
  Backoff contention_timeout_;
  Backoff start_timeout_;
  Duration promise_latency_{};  // The highest among the promises when the log was adopted.
  Backoff layout_check_delay_;
  std::optional<Error> stop_error_;
  Timer evaluation_timer_;
  Timer phase_timer_;
  Timer layout_timer_;
  Timer attached_timer_;
  Timer stopped_timer_;
};

}  // namespace walbd
