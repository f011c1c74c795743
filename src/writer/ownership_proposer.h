#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "io/event_loop.h"
#include "writer/member_session.h"
#include "writer/ownership_policy.h"
#include "writer/writer.h"

namespace walbd {

// Selects the ownership record that each epoch of one session commits. It merges the records that
// the members report and applies writer/ownership_policy.h. Attacher calls it in each phase.
class OwnershipProposer {
 public:
  // `options` and `members` belong to the writer, and outlive the proposer.
  OwnershipProposer(EventLoop& loop, WriterOptions& options, const MemberSessions& members);

  uint64_t GetSessionId() const { return session_.id; }
  // Returns the record of the last Propose. It is empty if the stores cannot save one.
  const OwnershipRecord& GetRecord() const { return record_; }
  // Returns the proof of the record that the last DecideFromPromises adopted.
  const OwnershipProof& GetProof() const { return proof_; }
  // Whether the session was created to take the volume under a handover that has since ended.
  bool HasHandoverExpired() const {
    return HasExpiredHandoverTag(options_.layout.settings, session_.id);
  }

  // Whether a quorum has answered the probe with its record.
  bool HasProbeQuorum() const;
  // The decision is provisional, because a record may change until its replica has promised.
  Result<OwnershipDecision> DecideFromProbes();

  // See Writer::CheckWritesAllowed. Requires a committed epoch.
  Status CheckWritesAllowed();

  // Whether some members that have promised can save a record, but not a quorum of them.
  bool AreFormatVersionsMixed() const;
  // Whether the last Propose was for a VM and had no record, and a quorum could now save one.
  bool CanCreateVmRecord() const;
  // Requires a quorum of promises of `epoch`. `adopted` is the promise whose log the writer
  // continues.
  Result<OwnershipDecision> DecideFromPromises(const AttachReply& adopted, uint64_t epoch);
  void Propose(const OwnershipDecision& decision, uint64_t epoch);
  // The start entry of the proposed epoch has committed. Schedules on_attachment_recorded.
  void OnCommitted();

 private:
  bool HasQuorum(absl::FunctionRef<bool(const MemberSession&)> includes_member) const;

  WriterOptions& options_;
  const MemberSessions& members_;
  SessionState session_;
  OwnershipRecord record_;
  OwnershipProof proof_;
  Timer recorded_timer_;
};

}  // namespace walbd
