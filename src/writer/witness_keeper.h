#pragma once

#include <memory>
#include <vector>

#include "protocol/commit_witness.h"
#include "writer/member_session.h"

namespace walbd {

// Passes the positions that a session's members have committed to later sessions, through the
// other members and through the client's WitnessStorage. Each MemberSession presents its position
// in its attach requests, and a replica that lacks the position declares itself suspect. Every
// position also binds the volume as a whole, wherever its member is now: see ListWitnessedCommits.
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
  // Returns the positions that every log from now on must contain, at most one of each epoch.
  std::vector<LogPosition> ListWitnessedCommits() const;
  // Returns true if `witness` has raised a position, which the promises that were requested earlier
  // do not cover.
  bool Adopt(const CommitWitness& witness);
  // Calls Adopt for the witnesses in the members' last answers.
  bool AdoptAnsweredWitnesses();
  // Call it after MemberSession::RecordCommit, and before the committed writes complete.
  void OnCommit();
  // A member that returns has missed the witnesses, and may never get the entries.
  void OnMemberPromised() { has_unsent_commit_ = has_commit_; }
  // Call it together with other messages, so that the witness shares their journal batch.
  // A witness that no later message accompanies is sent alone.
  void SendIfDue();
  // Records and sends the final positions. `last_commit` is of the epoch that the members follow.
  void OnSessionEnding(LogPosition last_commit);

 private:
  struct WitnessedCommit {
    LogPosition position;
    uint64_t generation = 0;  // See CommitWitness.
  };

  // Returns true if `commit` is above all the known ones.
  bool AddWitnessedCommit(const WitnessedCommit& commit);
  bool PrecedesForcedRecovery(uint64_t generation) const;
  void CollectCommits();
  void SendWitness();

  StoreClient& client_;
  const MemberSessions& members_;
  CommitWitness witness_;  // Its commits are ordered like `members_`.
  // The session's last commit, which stands for all those before it, and the ones that it has heard
  // of since. A later epoch's position may be on a log that has replaced an earlier epoch's.
  std::vector<WitnessedCommit> witnessed_commits_;
  std::unique_ptr<WitnessStorage::Slot> slot_;
  uint64_t unrecorded_session_id_ = 0;  // Until the first commit.
  bool has_commit_ = false;
  bool has_unsent_commit_ = false;
  TimePoint send_time_ = client_.GetLoop().GetTime();
  Timer send_timer_{client_.GetLoop(), [this] { SendIfDue(); }};
};

}  // namespace walbd
