#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "io/lifetime.h"
#include "replica/layout_keeper.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"

namespace walbd {

// Decides which writer a replica obeys.
//
// - It promises each epoch to one session, durably, and then obeys no lower epoch or membership.
// - A suspect replica does not promise.
class PromiseHandler {
 public:
  // The session that owns the replica.
  struct Claim {
    ReplyAddress writer;
    uint64_t request_id = 0;
    uint64_t session_id = 0;
    bool is_client = false;
    std::string owner_name;
    TimePoint start_time;
    bool is_established = false;  // It has won an attach.
    bool may_follow = false;      // It has been sent the promise, and has not been rejected since.
  };

  // The references outlive the handler. A claim routes its writer's messages to `replica`.
  // `stop_following` runs before a writer is rejected or its claim ends.
  PromiseHandler(Replica& replica, ReplicaCore& core, LayoutKeeper& layouts,
                 std::move_only_function<void()> stop_following);

  // Null without a claim.
  const Claim* GetClaim() const { return claim_ ? &*claim_ : nullptr; }
  void OnAttach(const AttachRequest& request, const ReplyAddress& writer);
  // The replica follows the claim's writer.
  void EstablishClaim() { claim_.value().is_established = true; }
  // Stops obeying the claim's writer and tells it why. The claim stays.
  void RejectWriter(RejectionReason reason);
  // Calls RejectWriter, and cancels the reply to a promise that is not yet durable.
  void RestartWriter(RejectionReason reason);
  // Answers a FollowRequest with `error`, after which the writer asks for its promise again.
  void PostponeFollow(Error error);
  void ReleaseClaim();
  // Releases the claim, whose session may still run.
  void OnWriterDisconnected();
  // Returns the owner name of the last client session if it has lost its connection, or else "".
  std::string GetDisconnectedOwnerName() const;

  // Called when the store starts or resumes. Claims do not survive that, so the last plain client
  // has `timeout` to claim the replica again before another client may.
  void ReserveForLastSession(Duration timeout);
  bool IsReserved() const { return core_.loop.GetTime() < reservation_deadline_; }

  // See AttachReply::is_unconfirmed.
  bool IsUnconfirmed() const { return unconfirmed_grace_ > Duration::zero(); }
  // A writer has confirmed the log.
  void MarkConfirmed() { unconfirmed_grace_ = {}; }

 private:
  std::optional<RejectionReason> FindRejectionReason(const AttachRequest& request) const;
  Rejection MakeRejection(uint64_t request_id, RejectionReason reason) const;
  bool AcceptsHolders() const;
  Task<> RestartReaderAfterSwitch();
  void SendPromise(const ReplyAddress& writer, uint64_t request_id);
  EpochHistory GetEarlierEpochs() const;
  void ApplyWitnessedCommits(const AttachRequest& request);
  uint64_t GetLastSessionId() const;

  Replica& replica_;
  ReplicaCore& core_;
  LayoutKeeper& layouts_;
  std::move_only_function<void()> stop_following_;
  std::optional<Claim> claim_;
  uint64_t disconnected_session_id_ = 0;
  std::string disconnected_owner_name_;
  TimePoint reservation_deadline_ = TimePoint::min();
  Duration unconfirmed_grace_{};  // What remains of kUnconfirmedPromiseGrace.
  Lifetime lifetime_;
  TaskGroup tasks_;
};

}  // namespace walbd
