#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "io/event_loop.h"
#include "writer/member_session.h"
#include "writer/ownership_proposer.h"
#include "writer/writer.h"

namespace walbd {

// Wins an epoch for the writer, and a new one whenever it is lost.
//
//   kProbing    learns the promised epochs, and that no other session owns a quorum
//   kPromising  collects a quorum of promises, and adopts the highest log among them
//   kStarting   waits until the epoch-start entry is committed
//   kActive     members that rejoin are asked for the same promise again
//
// The epoch also commits an ownership record, which OwnershipProposer selects.
//
// Safety rests on the promises alone. The timers only decide when to try again.
class Attacher {
 public:
  enum class Phase : uint8_t { kBackoff, kProbing, kPromising, kStarting, kActive, kStopped };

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
    virtual const LogMarks& GetMarks() const = 0;
    virtual const LogWindow& GetWindow() const = 0;
  };

  // `options` and `members` belong to the writer, which calls Restart after it changes the layout.
  Attacher(EventLoop& loop, WriterOptions& options, MemberSessions& members, Handler& handler);

  Phase GetPhase() const { return phase_; }
  // True while the writer has a log that members can follow.
  bool HasLog() const { return phase_ == Phase::kStarting || phase_ == Phase::kActive; }
  // The writer's own epoch. Requires HasLog().
  const EpochRecord& GetEpoch() const { return epochs_.back(); }
  // Of the layout of the writer's last epoch that started.
  uint64_t GetCommittedGeneration() const { return committed_generation_; }
  uint64_t GetSourceReplicaId() const { return source_replica_id_; }
  const OwnershipRecord& GetOwnership() const { return ownership_.GetRecord(); }
  Status CheckWritesAllowed() { return ownership_.CheckWritesAllowed(); }
  // Whether the current epoch may serve only reads, because it lacks the record that a new writer
  // needs. The writer then holds its first write, and calls OnWriteHeld.
  bool MustHoldWrites() const { return must_hold_writes_; }
  // Attaches again, and waits for a quorum that can save the record.
  void OnWriteHeld();

  void Restart();
  // Releases the replicas for good. Neither on_attached nor on_stopped runs afterwards.
  void Close();
  // Like Close, but on_stopped then runs with `error`.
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
  bool IsNewWriter() const;
  // Whether the cluster has switched, and no quorum of the promises can save an ownership record.
  bool LacksRecordQuorum() const;
  // `waited_time` counts from the quorum of promises.
  void WaitForRecordQuorum(Duration waited_time, bool is_any_pending);
  // For how long before `quorum_time` the missing voters did not answer while the others stayed
  // connected, such as during a reservation for an earlier session.
  Duration GetSilenceBefore(TimePoint quorum_time) const;
  void AdoptHighestLog();
  void FollowPromisedMembers();
  void OnPhaseTimer();
  // Each step of a start waits in the same queues as the promises did.
  Duration GetStartTimeout() const { return start_timeout_.GetDelay() + 2 * promise_latency_; }
  // Whether a member refuses the proposed ownership record if it comes from a confined gateway.
  bool MayMembersIgnoreRecord() const;
  void YieldClaims();
  void CheckLayout();
  void SendRequests(Phase phase, uint64_t epoch);
  void BackOff();
  void StopForcing();
  bool LacksCommittedEntries(const AttachReply& promise) const;
  bool HasRecoverySinceCommit(const AttachReply& promise) const;
  void WaitForForcedRecovery();
  bool IsSuperseded(const EpochRecord& last_epoch) const;
  // Returns true if `decision` needs an attach. Otherwise stops the session: with the decision's
  // error, or successfully.
  bool ContinueAfter(const Result<OwnershipDecision>& decision);
  bool HasQuorum(auto includes_member) const {
    return options_.layout.HasQuorum(
        [&](size_t index) { return std::invoke(includes_member, *members_[index]); });
  }
  // `includes_member` implies that the member has promised.
  bool HasVerifiedQuorum(auto includes_member) const {
    return options_.layout.HasVerifiedQuorum(
        [&](size_t index) { return std::invoke(includes_member, *members_[index]); },
        [&](size_t index) { return members_[index]->GetPromise().is_unverified; },
        [&](size_t index) {
          return members_[index]->IsRejectedFor(RejectionReason::kSuspect) ||
                 members_[index]->IsRejectedFor(RejectionReason::kUnknownReplica);
        });
  }

  EventLoop& loop_;
  WriterOptions& options_;
  MemberSessions& members_;
  Handler& handler_;
  OwnershipProposer ownership_;
  Phase phase_ = Phase::kBackoff;
  uint64_t highest_epoch_ = 0;  // That any member has promised, as far as the writer knows.
  uint64_t requested_epoch_ = 0;
  bool may_hold_claims_ = false;  // It has asked for promises since it last released its claims.
  uint64_t committed_epoch_ = 0;  // The writer's last epoch that started. 0 before the first.
  bool has_committed_as_writer_ = false;  // An epoch that accepts writes has started.
  bool must_hold_writes_ = false;
  bool has_held_write_ = false;
  uint64_t committed_generation_ = 0;
  std::vector<Member> committed_members_;
  EpochHistory epochs_;
  EpochHistory earlier_epochs_;  // See AttachReply.
  bool has_reported_loss_ = false;
  bool has_reported_version_wait_ = false;
  uint64_t source_replica_id_ = 0;   // Whose log was adopted.
  uint64_t avoided_replica_id_ = 0;  // A source that the other members failed to fetch from.
  std::optional<TimePoint> phase_event_time_;  // When the phase's pending timeout started.
  std::optional<TimePoint> quorum_time_;
  Backoff contention_timeout_;
  Backoff start_timeout_;
  Backoff record_grace_;  // For the promise that may complete a quorum for the ownership record.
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
