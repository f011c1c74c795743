#include "writer/witness_keeper.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

// A fenced adoption accepts an older copy of a disk, at a new address. A disk that has moved in any
// other way is unverified. So a witness applies only to the address at which it was taken.
uint64_t ComputeMemberKey(const Member& member) {
  const std::string& address = member.store.address;
  return member.replica_id ^
         ComputeCrc32c({reinterpret_cast<const uint8_t*>(address.data()), address.size()});
}

}  // namespace

void WitnessKeeper::OnSessionsCreated(const VolumeLayout& layout, uint64_t client_session_id) {
  witness_.commits.clear();
  for (const auto& member : members_) {
    witness_.commits.push_back({.member_key = ComputeMemberKey(member->GetMember())});
  }
  const bool is_first_layout = std::exchange(witness_.generation, layout.generation) == 0;
  if (!is_first_layout || client_.GetWitnessStorage() == nullptr) return;
  slot_ = client_.GetWitnessStorage()->OpenSlot(layout.volume_id);
  unrecorded_session_id_ = client_session_id;
  if (slot_) Adopt(slot_->Read());
}

bool WitnessKeeper::AdoptAnsweredWitnesses() {
  bool is_raised = false;
  for (const auto& member : members_) {
    if (const Rejection* rejection = member->GetRejection()) is_raised |= Adopt(rejection->witness);
    if (member->HasPromised()) is_raised |= Adopt(member->GetPromise().witness);
  }
  return is_raised;
}

bool WitnessKeeper::Adopt(const CommitWitness& witness) {
  // A forced recovery, which skips this many generations, accepts its survivor's older state.
  if (witness.generation + kGenerationGap <= witness_.generation) return false;
  bool is_raised = false;
  for (const auto& member : members_) {
    const auto commit = std::ranges::find(witness.commits, ComputeMemberKey(member->GetMember()),
                                          &MemberCommit::member_key);
    if (commit == witness.commits.end() || commit->position <= member->GetCommitted()) continue;
    // A later epoch may have replaced the entry at the earlier position, so the replica checks
    // that position first.
    const uint64_t earlier_epoch = member->GetCommitted().epoch;
    const bool is_checked = member->IsRejectedFor(RejectionReason::kStaleEpoch) ||
                            member->GetState() == MemberSession::State::kPromised;
    if (earlier_epoch != 0 && earlier_epoch != commit->position.epoch && !is_checked) continue;
    member->RecordCommit(commit->position);
    is_raised = true;
  }
  return is_raised;
}

void WitnessKeeper::CollectCommits() {
  for (size_t index = 0; index < members_.size(); ++index) {
    witness_.commits[index].position = members_[index]->GetCommitted();
  }
}

void WitnessKeeper::OnCommit() {
  has_unsent_commit_ = true;
  if (!slot_) return;
  if (unrecorded_session_id_ != 0) slot_->SetSessionId(std::exchange(unrecorded_session_id_, 0));
  CollectCommits();
  slot_->Write(witness_);
}

void WitnessKeeper::SendIfDue() {
  if (!has_unsent_commit_) return;
  const TimePoint now = client_.GetLoop().GetTime();
  if (now - send_time_ < kSendInterval) return;
  send_time_ = now;
  has_unsent_commit_ = false;
  CollectCommits();
  for (const auto& member : members_) {
    if (member->IsFollowing()) member->SendWitness(witness_);
  }
}

}  // namespace walbd
