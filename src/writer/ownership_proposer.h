#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "io/event_loop.h"
#include "writer/attacher.h"
#include "writer/direct_writer.h"
#include "writer/member_session.h"
#include "writer/ownership_policy.h"

namespace walbd {

// Selects the ownership record that each epoch of one session commits. It merges the records that
// the members report, applies writer/ownership_policy.h, and remembers the session's version.
class OwnershipProposer final : public Attacher::Policy {
 public:
  // `layout`, `members` and `options` belong to the writer, and outlive the proposer.
  OwnershipProposer(EventLoop& loop, const VolumeLayout& layout, const MemberSessions& members,
                    const DirectWriterOptions& options);

  // Returns the decision of the last committed epoch, or the one that needed no epoch.
  const OwnershipDecision& GetDecision() const { return decision_; }
  RefusalReason GetRefusalReason() const { return refusal_reason_; }
  // The last client session before this one's first epoch, if there was one.
  std::optional<uint64_t> GetPreviousSessionId() const { return previous_session_id_; }
  // Whether the last committed epoch accepts writes.
  bool MayWrite() const { return session_.own_version.has_value(); }
  // The following two describe the last DecideFromPromises.
  bool MayWriteInProposedEpoch() const { return proposal_.may_write; }
  // Whether another holder, which reads without an epoch, may have been beside the session's.
  bool MayHaveOtherReaders(bool follows_other_writer) const;

  bool IsVm() const { return session_.holder && session_.holder->vm; }
  // The next epoch commits `version`, or a random one. A VM has saved `version`.
  void RequestWrites(std::optional<VolumeVersion> version);
  // The session writes nothing until the next RequestWrites.
  void GiveUpVersion();

  uint64_t GetSessionId() const override { return session_.id; }
  bool MayForce() const override;
  Status CheckRejections() const override;
  Result<Attacher::Plan> DecideFromProbes(bool has_quorum) override;
  Result<Attacher::Plan> DecideFromPromises(uint64_t last_session_id, uint64_t epoch) override;
  Status CheckRecord(const OwnershipRecord& record) override;
  void CompleteFollowRequest(FollowRequest& request) const override;
  bool MayMembersIgnoreRecord() const override;
  void OnSkipped() override;
  void OnCommitted() override;

 private:
  OwnershipResult Decide(OwnershipState state);
  Result<Attacher::Plan> MakePlan(const OwnershipResult& result, bool is_refusal_final);
  bool HasQuorum(absl::FunctionRef<bool(const MemberSession&)> includes_member) const;

  EventLoop& loop_;
  const VolumeLayout& layout_;
  const MemberSessions& members_;
  const DirectWriterOptions& options_;
  OwnershipSession session_;
  bool generates_versions_;  // It writes or fences, and has no guest that must save a version.
  std::optional<uint64_t> previous_session_id_;
  OwnershipRecord probed_record_;
  OwnershipDecision proposal_;
  OwnershipProof proof_;  // Of the record that `proposal_` derives from.
  OwnershipDecision decision_;
  RefusalReason refusal_reason_ = RefusalReason::kNone;
};

}  // namespace walbd
