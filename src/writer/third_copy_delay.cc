#include "writer/third_copy_delay.h"

#include <algorithm>
#include <utility>

namespace walbd {

ThirdCopyDelay::ThirdCopyDelay(EventLoop& loop, const VolumeLayout& layout,
                               const MemberSessions& members, LogWindow& window,
                               std::move_only_function<void()> send_entries)
    : loop_(loop),
      layout_(layout),
      members_(members),
      window_(window),
      member_index_(layout.volume_id % kReplicaCount),
      timer_(loop, std::move(send_entries)) {}

void ThirdCopyDelay::Update() {
  const TimePoint now = loop_.GetTime();
  if (std::exchange(last_seq_, window_.GetLastSeq()) != window_.GetLastSeq()) {
    // Otherwise the next entry would come too late to share the packet.
    const bool is_busy = now - std::exchange(last_entry_time_, now) < kMaxDelay &&
                         window_.GetCommitLatency() < kMaxDelay / 2;
    if (is_busy && !deadline_) deadline_ = now + kMaxDelay;
  }
  if (!deadline_) return;
  const TimePoint send_time = ComputeSendTime(*deadline_);
  if (send_time > now) return timer_.Start(send_time - now);
  if (send_time != TimePoint::min() && send_time < *deadline_) {
    loop_.CountEvent("writer.quorum_late");
    SelectSlowestMember();
  }
  deadline_.reset();
  timer_.Stop();
}

TimePoint ThirdCopyDelay::ComputeSendTime(TimePoint deadline) const {
  if (member_index_ >= members_.size()) return TimePoint::min();
  MemberSession& member = *members_[member_index_];
  const uint64_t sent_seq = member.GetSentSeq();
  const auto is_counted = [this](size_t index) {
    return index != member_index_ && members_[index]->IsStreaming() &&
           !members_[index]->IsWriteOnly() &&
           members_[index]->GetCountedSeq() >= window_.GetLastResentSeq();
  };
  if (!member.IsStreaming() || sent_seq + 1 < window_.GetFirstSeq() || sent_seq >= last_seq_ ||
      window_.GetCost(sent_seq, last_seq_) >= kBatchBlocks || !layout_.HasQuorum(is_counted)) {
    return TimePoint::min();
  }
  const uint64_t awaited_seq = std::max(window_.GetCompletedSeq(), sent_seq) + 1;
  if (awaited_seq > last_seq_) return deadline;
  const Duration quorum_timeout = window_.GetCommitLatency() * 3 / 2;
  return std::min(deadline, window_.GetNumberingTime(awaited_seq) + quorum_timeout);
}

void ThirdCopyDelay::Expedite() {
  deadline_ = loop_.GetTime();
  timer_.Defer();
}

void ThirdCopyDelay::SelectSlowestMember() {
  const auto get_oldest_unacknowledged_seq = [](const auto& member) {
    const uint64_t durable_seq = member->GetProgress().durable_seq;
    return durable_seq < member->GetSentSeq() ? durable_seq + 1 : UINT64_MAX;
  };
  member_index_ =
      (*std::ranges::min_element(members_, {}, get_oldest_unacknowledged_seq))->GetIndex();
}

}  // namespace walbd
