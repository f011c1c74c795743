#include "writer/witness_keeper.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

// How long a witness that is due waits for another message.
constexpr Duration kPiggybackTimeout = 100ms;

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
  std::erase_if(witnessed_commits_, [this](const WitnessedCommit& commit) {
    return PrecedesForcedRecovery(commit.generation);
  });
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

// A forced recovery, which skips this many generations, accepts its survivor's older state.
bool WitnessKeeper::PrecedesForcedRecovery(uint64_t generation) const {
  return generation + kGenerationGap <= witness_.generation;
}

std::vector<LogPosition> WitnessKeeper::ListWitnessedCommits() const {
  std::vector<LogPosition> positions;
  positions.reserve(witnessed_commits_.size());
  for (const WitnessedCommit& commit : witnessed_commits_) positions.push_back(commit.position);
  return positions;
}

bool WitnessKeeper::AddWitnessedCommit(const WitnessedCommit& commit) {
  if (commit.position == LogPosition()) return false;
  const bool is_highest = std::ranges::all_of(
      witnessed_commits_, [&](const auto& known) { return known.position < commit.position; });
  const auto same_epoch = std::ranges::find_if(witnessed_commits_, [&](const auto& known) {
    return known.position.epoch == commit.position.epoch;
  });
  if (same_epoch != witnessed_commits_.end()) {
    if (same_epoch->position < commit.position) *same_epoch = commit;
  } else if (witnessed_commits_.size() < kMaxWitnessedCommits) {
    witnessed_commits_.push_back(commit);
  } else if (is_highest) {
    witnessed_commits_.back() = commit;  // The first ones are those that no replica may have.
  }
  return is_highest;
}

bool WitnessKeeper::Adopt(const CommitWitness& witness) {
  if (PrecedesForcedRecovery(witness.generation)) return false;
  bool is_raised = false;
  for (const MemberCommit& commit : witness.commits)
    is_raised |= AddWitnessedCommit({commit.position, witness.generation});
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
  has_unsent_commit_ = has_commit_ = true;
  WitnessedCommit commit{.generation = witness_.generation};
  for (const auto& member : members_)
    commit.position = std::max(commit.position, member->GetCommitted());
  witnessed_commits_.assign(1, commit);
  if (!slot_) return;
  if (unrecorded_session_id_ != 0) slot_->SetSessionId(std::exchange(unrecorded_session_id_, 0));
  CollectCommits();
  slot_->Write(witness_);
}

void WitnessKeeper::SendIfDue() {
  if (!has_unsent_commit_) return;
  const Duration delay = send_time_ + kSendInterval - client_.GetLoop().GetTime();
  if (delay <= Duration::zero()) return SendWitness();
  if (!send_timer_.IsPending()) send_timer_.Start(delay + kPiggybackTimeout);
}

// Equal positions also tell the WitnessPresenter that no member lacks a commit.
void WitnessKeeper::OnSessionEnding(LogPosition last_commit) {
  for (const auto& member : members_) {
    if (member->GetCountedSeq() < last_commit.seq || member->GetCommitted() >= last_commit)
      continue;
    member->RecordCommit(last_commit);
    OnCommit();
  }
  if (has_unsent_commit_) SendWitness();
}

void WitnessKeeper::SendWitness() {
  send_timer_.Stop();
  send_time_ = client_.GetLoop().GetTime();
  has_unsent_commit_ = false;
  CollectCommits();
  for (const auto& member : members_) {
    if (member->GetState() >= MemberSession::State::kMatching) member->SendWitness(witness_);
  }
}

}  // namespace walbd
