#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "io/event_loop.h"
#include "protocol/store_client.h"
#include "writer/log_window.h"
#include "writer/space_grants.h"
#include "writer/write_pacer.h"

namespace walbd {

// The writer's exchange with one member: repeats the attach request until it is accepted, then
// keeps the member supplied with the log, from the window or by sending it to its peers.
class MemberSession : private Exchange::Handler {
 public:
  enum class State : uint8_t {
    kIdle,         // No attach is in progress.
    kUnreachable,  // The connection failed. It will ask again.
    kRequested,
    kRejected,  // It will ask again, unless the answer to a probe was that it is available.
    kPromised,
    kMatching,
    kCatchingUp,  // Its log is matched, and it replays from its peers.
    kStreaming,
  };

  // The callbacks must not destroy the session.
  class Handler {
   public:
    virtual ~Handler() = default;
    // The state became kUnreachable, kRejected or kPromised.
    virtual void OnAttachEvent(MemberSession& member) = 0;
    // The member has reported its progress, or answered a SpaceRequest.
    virtual void OnProgress(MemberSession& member) = 0;
    virtual void OnReadReply(MemberSession& member, Message& reply) = 0;
    // The member has new settings, and keeps following.
    virtual void OnSettingsChanged(const VolumeLayout& layout) = 0;
  };

  MemberSession(StoreClient& client, Member member, size_t index, Handler& handler);
  ~MemberSession() override;

  const Member& GetMember() const { return member_; }
  size_t GetIndex() const { return index_; }
  State GetState() const { return state_; }
  bool IsFollowing() const { return state_ >= State::kCatchingUp; }
  bool IsStreaming() const { return state_ == State::kStreaming; }
  // The last entry that was sent. Valid while streaming.
  uint64_t GetSentSeq() const { return sent_seq_; }
  // An upper bound of the cost of the entries that were sent and are not acknowledged.
  uint64_t GetInFlightCost() const {
    return IsStreaming() && progress_.durable_seq < sent_seq_ ? in_flight_cost_ : 0;
  }
  // Null unless the state is kRejected.
  const Rejection* GetRejection() const {
    return state_ == State::kRejected ? &rejection_ : nullptr;
  }
  // Valid from kPromised on.
  const AttachReply& GetPromise() const { return promise_; }
  // The time from the request to that promise.
  Duration GetPromiseLatency() const { return promise_latency_; }
  // Whether the member has answered an attach request in the current exchange, and since when it
  // has or has not.
  bool HasAnswered() const { return has_answered_; }
  TimePoint GetAnswerChangeTime() const { return answer_change_time_; }
  // The last report. Only its stable_seq is meaningful unless the member is following.
  const Progress& GetProgress() const { return progress_; }
  SpaceGrants& GetSpaceGrants() { return space_grants_; }
  bool HasPromised() const { return state_ >= State::kPromised; }
  bool IsRejectedFor(RejectionReason reason) const {
    return GetRejection() != nullptr && GetRejection()->reason == reason;
  }
  // Whether the member has rejected the request with its ownership record, as it does a probe.
  bool HasAnsweredProbe() const {
    return IsRejectedFor(RejectionReason::kStaleEpoch) || IsRejectedFor(RejectionReason::kOwned);
  }
  // The seq up to which this member counts toward commit and can serve reads. A write-only member
  // helps to start an epoch, which its replacement needs, and is no copy of a later write.
  uint64_t GetCountedSeq() const {
    if (!IsFollowing() || progress_.is_resyncing) return 0;
    return IsWriteOnly() ? std::min(progress_.durable_seq, last_resent_seq_)
                         : progress_.durable_seq;
  }
  bool IsWriteOnly() const { return IsFollowing() && progress_.is_write_only; }
  // Returns true for the first promise of each run of an unverified member.
  bool RecordUnverifiedRun() {
    return HasPromised() && promise_.is_unverified &&
           std::exchange(unverified_run_id_, promise_.run_id) != promise_.run_id;
  }
  // Whether the member acknowledged at about the quorum's rate in the WritePacer's last cycle.
  bool IsNearlyEqual() const { return is_nearly_equal_; }
  void EndPacingCycle(const WritePacer& pacer) {
    is_nearly_equal_ = pacer.IsNearlyEqual(std::exchange(acknowledged_entry_count_, 0));
  }
  std::string Describe() const;

  // Applies a new layout that lists this replica. Attach follows.
  void ChangeLayout(const Member& member, size_t index);
  // The writer then accepts the replica in any state, even an older one.
  void ForgetAcknowledgements() { acknowledged_ = committed_ = {}; }
  // The member's acknowledgement has counted toward the commit of the entry at `position`.
  void RecordCommit(LogPosition position) { committed_ = position; }
  LogPosition GetCommitted() const { return committed_; }

  // Sends `request`, completed for this member, now and after every failure. A claim that the
  // session already has stays in place meanwhile.
  void Attach(AttachRequest request);
  void SetAttachMode(AttachMode mode) { request_.mode = mode; }
  // The writer keeps its epoch under `layout`. The member gets it ahead of a marker that it
  // requests.
  void SetAttachLayout(const VolumeLayout& layout);
  // Gives up the claim and stops asking.
  void Detach(const LogMarks& marks);
  // Treats the member as unreachable, because of `error`.
  void Disconnect(const Error& error);
  // Requires kPromised.
  void Follow(const FollowRequest& request);

  // Sends the entries that the member's window allows. Returns true if the member needs a
  // SendCatchUp instead.
  bool SendEntries(LogWindow& window, const LogMarks& marks);
  void SendCatchUp(const CatchUpRequest& request);
  bool HasStaleMarks(const LogMarks& marks) const { return IsFollowing() && sent_marks_ != marks; }
  uint64_t GetSentCommitSeq() const { return sent_marks_.commit_seq; }
  // Returns when the member was last sent marks.
  TimePoint GetMarksTime() const { return marks_time_; }
  void ExpediteMarks() { marks_time_ = TimePoint::min(); }
  // The next five require that the member is following.
  void SendMarks(const LogMarks& marks, uint64_t confirmation_round = 0);
  void SendWitness(const CommitWitness& witness) {
    exchange_->Send(MarkRequest{.marks = sent_marks_, .witness = witness});
  }
  void SendRead(const ReadRequest& request) { exchange_->Send(request); }
  void SendSpaceRequest(const SpaceRequest& request) { exchange_->Send(request); }
  void SendActivity(const VolumeActivity& activity) { exchange_->Send(activity); }

  // Makes the next SendEntries renew the catch-up request, or stream if the window allows it.
  void InvalidateCatchUp() {
    is_catch_up_current_ = false;
    replay_end_seq_ = 0;
  }

 private:
  void OnMessage(Message& message) override;
  void OnBroken(const Error& error) override { Disconnect(error); }
  void OnProgress(const Progress& progress);
  void OnPromise(AttachReply& reply);
  void OnRejection(Rejection& rejection);
  void SendAttach();
  void SetAnswered(bool has_answered);
  void ScheduleRetry();
  void RecordSentMarks(const LogMarks& marks);

  StoreClient& client_;
  Member member_;
  size_t index_;
  Handler& handler_;
  std::unique_ptr<Exchange> exchange_;
  State state_ = State::kIdle;
  AttachRequest request_;
  Rejection rejection_;
  AttachReply promise_;
  TimePoint request_time_;
  bool has_answered_ = false;
  TimePoint answer_change_time_;
  Duration promise_latency_{};
  Progress progress_;
  LogPosition acknowledged_;
  LogPosition committed_;
  uint64_t unverified_run_id_ = 0;
  ProgressReceipt receipt_;
  std::string connection_error_;
  uint64_t last_resent_seq_ = 0;  // See FollowRequest.
  uint64_t sent_seq_ = 0;
  uint64_t in_flight_cost_ = 0;  // When an entry was last sent.
  LogMarks sent_marks_;
  TimePoint marks_time_;
  bool is_catch_up_current_ = false;
  uint64_t replay_end_seq_ = 0;            // Of the last catch-up request.
  uint64_t acknowledged_entry_count_ = 0;  // In the current cycle of the WritePacer.
  bool is_nearly_equal_ = false;
  SpaceGrants space_grants_;
  Backoff retry_delay_;
  Timer retry_timer_;
};

// Ordered like the members of the writer's layout.
using MemberSessions = std::vector<std::unique_ptr<MemberSession>>;

}  // namespace walbd
