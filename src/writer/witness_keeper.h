#pragma once

#include <memory>

#include "protocol/commit_witness.h"
#include "writer/member_session.h"

namespace walbd {

// Passes the positions that a session's members have committed to later sessions, through the
// other members and through the client's WitnessStorage. Each MemberSession presents its position
// in its attach requests, and a replica that lacks the position declares itself suspect.
class WitnessKeeper {
 public:
  // Each witness costs a member one metadata record in its journal.
  static constexpr Duration kSendInterval = 1s;

  // Both arguments outlive the keeper.
  WitnessKeeper(StoreClient& client, const MemberSessions& members)
      : client_(client), members_(members) {}

  // Call it whenever the members' sessions were created for `layout`, before they attach.
  // `client_session_id` is 0 for a maintenance session.
  void OnSessionsCreated(const VolumeLayout& layout, uint64_t client_session_id);
  // See AttachRequest::ended_session_id.
  uint64_t GetEndedSessionId() const { return slot_ ? slot_->GetEndedSessionId() : 0; }
  // Adopts the witnesses in the members' last answers. Returns true if that has raised a position,
  // which the promises that were requested earlier do not cover.
  bool AdoptAnsweredWitnesses();
  // Call it after MemberSession::RecordCommit, and before the committed writes complete.
  void OnCommit();
  // Call it together with other messages, so that the witness shares their journal batch.
  void SendIfDue();

 private:
  bool Adopt(const CommitWitness& witness);
  void CollectCommits();

  StoreClient& client_;
  const MemberSessions& members_;
  CommitWitness witness_;  // Its commits are ordered like `members_`.
  std::unique_ptr<WitnessStorage::Slot> slot_;
  uint64_t unrecorded_session_id_ = 0;  // Until the first commit.
  bool has_unsent_commit_ = false;
  TimePoint send_time_ = client_.GetLoop().GetTime();
};

}  // namespace walbd
