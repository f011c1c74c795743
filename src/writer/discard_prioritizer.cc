#include "writer/discard_prioritizer.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// An earlier discard frees its extents within this time.
constexpr Duration kMinBlockedDuration = 500ms;
// Limits the rate of epochs for a client that issues one discard at a time.
constexpr Duration kPriorityDuration = 2s;

}  // namespace

DiscardPrioritizer::DiscardPrioritizer(EventLoop& loop, const VolumeLayout& layout,
                                       const MemberSessions& members, LogWindow& window,
                                       std::move_only_function<void()> send_entries)
    : loop_(loop),
      layout_(layout),
      members_(members),
      window_(window),
      timer_(loop, std::move(send_entries)) {}

// If every quorum had the entry, the new epoch would inherit it, and reads would wait too.
bool DiscardPrioritizer::CanWithdrawBlockedEntry() const {
  const uint64_t completed_seq = window_.GetCompletedSeq();
  const auto is_blocked = [completed_seq](const auto& member) {
    return member->GetProgress().is_out_of_extents && member->GetCountedSeq() == completed_seq;
  };
  const auto lacks_entry = [&](size_t index) {
    const MemberSession& member = *members_[index];
    return member.GetCountedSeq() == completed_seq ||
           (member.IsFollowing() && !member.GetPromise().is_unverified &&
            !member.GetProgress().is_resyncing &&
            member.GetProgress().durable_seq <= completed_seq);
  };
  return completed_seq < window_.GetLastSeq() && std::ranges::any_of(members_, is_blocked) &&
         !window_.MayRepeatEntries() && layout_.HasQuorum(lacks_entry);
}

bool DiscardPrioritizer::TryRequestEpoch() {
  if (!CanWithdrawBlockedEntry() || !window_.HasIndependentDiscard()) return false;
  const Duration age = loop_.GetTime() - window_.GetNumberingTime(window_.GetCompletedSeq() + 1);
  is_epoch_requested_ = age >= kMinBlockedDuration;
  if (!is_epoch_requested_) timer_.Start(kMinBlockedDuration - age);
  return is_epoch_requested_;
}

void DiscardPrioritizer::OnEpochStarted() {
  if (!std::exchange(is_epoch_requested_, false)) return;
  loop_.CountEvent("writer.discards_prioritized");
  priority_end_time_ = loop_.GetTime() + kPriorityDuration;
}

size_t DiscardPrioritizer::SelectEntries() {
  const TimePoint now = loop_.GetTime();
  if (now >= priority_end_time_) return window_.CountUnnumbered();
  timer_.Start(priority_end_time_ - now);
  return window_.MoveIndependentDiscardsFirst();
}

}  // namespace walbd
