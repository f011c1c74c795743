#include "writer/read_dispatcher.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/checksum.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxSentBlocks = 4096;
constexpr Duration kMinHedgeDelay = 4ms;
constexpr Duration kMaxHedgeDelay = 25ms;
constexpr Duration kMaxRetryDelay = 500ms;
// How long a member that needed hedging is used only as a last resort.
constexpr Duration kAvoidancePeriod = 200ms;

uint8_t GetMask(size_t member_index) { return static_cast<uint8_t>(1U << member_index); }

// Returns the blocks of `data`, with zeros for its holes.
BufferList ExpandHoles(BlockData& data) {
  BufferList buffers;
  const size_t block_count = data.checksums.size();
  if (data.payload.size() == block_count * kBlockSize) {
    buffers.push_back(std::move(data.payload));
    return buffers;
  }
  const Buffer zeros = Buffer::AllocateZeroed(block_count * kBlockSize - data.payload.size());
  size_t payload_offset = 0;
  for (size_t index = 0; index < block_count;) {
    const bool is_hole = data.checksums[index] == kHoleChecksum;
    const size_t first_index = index;
    while (index < block_count && (data.checksums[index] == kHoleChecksum) == is_hole) ++index;
    const size_t size = (index - first_index) * kBlockSize;
    buffers.push_back(is_hole ? zeros.Slice(0, size) : data.payload.Slice(payload_offset, size));
    if (!is_hole) payload_offset += size;
  }
  return buffers;
}

}  // namespace

ReadDispatcher::ReadDispatcher(EventLoop& loop, const VolumeLayout& layout, MemberSessions& members,
                               const LogMarks& marks, CopyDeferral& deferral)
    : loop_(loop),
      layout_(layout),
      members_(members),
      marks_(marks),
      deferral_(deferral),
      dispatch_timer_(loop, [this] { Dispatch(); }),
      hedge_timer_(loop, [this] { Hedge(); }) {}

ReadDispatcher::Read& ReadDispatcher::Enqueue(ReadKind kind, BlockRange blocks) {
  Read& read = reads_.emplace_back();
  read.kind = kind;
  read.blocks = blocks;
  ++pending_count_;
  dispatch_timer_.Defer();
  return read;
}

void ReadDispatcher::ReadData(BlockRange blocks, Callback<Result<BufferList>>&& done) {
  Enqueue(ReadKind::kData, blocks).on_data = std::move(done);
}

void ReadDispatcher::ReadAllocation(BlockRange blocks, Callback<BlockList> done) {
  Enqueue(ReadKind::kAllocation, blocks).on_allocation = std::move(done);
}

void ReadDispatcher::SetEnabled(bool is_enabled) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) return;
  if (is_enabled) {
    dispatch_timer_.Defer();
    return;
  }
  // New ids make the replies to the earlier attempts unrecognizable.
  first_read_id_ += reads_.size();
  std::erase_if(reads_, [](const Read& read) { return read.IsDone(); });
  for (Read& read : reads_) read.attempt = {};
  sent_count_ = 0;
  sent_cost_ = 0;
  unconfirmed_count_ = 0;
  loads_ = {};
  hedge_timer_.Stop();
}

MemberSession* ReadDispatcher::SelectMember(uint64_t min_seq, MemberMask excluded) {
  const TimePoint now = loop_.GetTime();
  const auto get_rank = [&](const MemberSession& member) {
    const MemberLoad& load = loads_[member.GetIndex()];
    const bool owes_confirmation = member.GetProgress().confirmation_round < load.requested_round;
    // A deferred member is due a packet anyway. The replica id spreads idle volumes over members.
    return std::tuple(now < load.avoided_until, load.unanswered_count + (owes_confirmation ? 1 : 0),
                      !deferral_.IsDeferred(member), member.GetMember().replica_id);
  };
  MemberSession* selected = nullptr;
  for (const auto& member : members_) {
    if (!member->IsFollowing() || member->GetCountedSeq() < min_seq) continue;
    if ((excluded & GetMask(member->GetIndex())) != 0) continue;
    if (selected == nullptr || get_rank(*member) < get_rank(*selected)) selected = member.get();
  }
  return selected;
}

void ReadDispatcher::Dispatch() {
  if (!is_enabled_ || sent_count_ == reads_.size() || sent_cost_ >= kMaxSentBlocks) return;
  MemberSession* reader = SelectMember(marks_.commit_seq, 0);
  if (reader == nullptr) return;  // OnProgress tries again.
  ++confirmation_round_;
  const TimePoint now = loop_.GetTime();
  const Duration hedge_delay = GetHedgeDelay();
  for (; sent_count_ < reads_.size() && sent_cost_ < kMaxSentBlocks; ++sent_count_) {
    Read& read = reads_[sent_count_];
    read.attempt.commit_seq = marks_.commit_seq;
    read.attempt.confirmation_round = confirmation_round_;
    read.attempt.start_time = now;
    read.attempt.hedge_time = now + hedge_delay;
    sent_cost_ += read.GetCost();
    Send(first_read_id_ + sent_count_, read, *reader);
  }
  MemberMask confirmers = GetMask(reader->GetIndex());
  while (!layout_.HasQuorum([&](size_t index) { return (confirmers & GetMask(index)) != 0; })) {
    MemberSession* confirmer = SelectMember(0, confirmers);
    if (confirmer == nullptr) break;
    RequestConfirmation(*confirmer);
    confirmers |= GetMask(confirmer->GetIndex());
  }
  hedge_timer_.StartOrKeepEarlier(hedge_delay);
}

void ReadDispatcher::Send(uint64_t read_id, Read& read, MemberSession& member) {
  read.attempt.asked |= GetMask(member.GetIndex());
  ++loads_[member.GetIndex()].unanswered_count;
  member.SendRead({.read_id = read_id,
                   .commit_seq = read.attempt.commit_seq,
                   .kind = read.kind,
                   .blocks = read.blocks});
}

void ReadDispatcher::RequestConfirmation(MemberSession& member) {
  uint64_t& requested_round = loads_[member.GetIndex()].requested_round;
  if (std::exchange(requested_round, confirmation_round_) != confirmation_round_) {
    member.SendMarks(marks_, confirmation_round_);
    if (deferral_.IsDeferred(member)) deferral_.Expedite();
  }
}

void ReadDispatcher::OnReply(MemberSession& member, Message& reply) {
  auto* data_reply = std::get_if<DataReply>(&reply);
  auto* allocation_reply = std::get_if<AllocationReply>(&reply);
  const uint64_t read_id = data_reply != nullptr ? data_reply->read_id : allocation_reply->read_id;
  uint32_t& unanswered_count = loads_[member.GetIndex()].unanswered_count;
  if (unanswered_count > 0) --unanswered_count;
  if (read_id - first_read_id_ >= sent_count_) return;
  Read& read = reads_[read_id - first_read_id_];
  const MemberMask mask = GetMask(member.GetIndex());
  if (read.IsDone() || (read.attempt.asked & mask) == 0) return;
  read.attempt.asked &= ~mask;
  read.attempt.confirmed |= mask;
  if (!read.HasAnswer()) {
    if (data_reply != nullptr && read.kind == ReadKind::kData) {
      AcceptData(read, member, data_reply->data);
    } else if (allocation_reply != nullptr && read.kind == ReadKind::kAllocation &&
               IsValidBlockList(allocation_reply->blocks, read.blocks.first,
                                read.blocks.GetEnd())) {
      read.attempt.allocation = std::move(allocation_reply->blocks);
    }
    if (!read.HasAnswer()) {
      loop_.CountEvent("writer.unusable_read_reply");
      read.attempt.answered |= mask;
      Retry(read_id, read);
      return;
    }
    ++unconfirmed_count_;
  }
  if (!IsConfirmed(read)) return;
  Complete(read);
  RemoveDoneReads();
}

void ReadDispatcher::AcceptData(Read& read, const MemberSession& member, BlockData& data) {
  Read::Attempt& attempt = read.attempt;
  if (!IsValidBlockData(data, read.blocks.count)) return;
  if (data.damaged_indexes.empty()) {
    attempt.data = ExpandHoles(data);
    return;
  }
  // Members repair each other, so the read fails only if one block is damaged on all of them.
  if (attempt.damaged == 0) attempt.damaged_indexes = data.damaged_indexes;
  attempt.damaged |= GetMask(member.GetIndex());
  std::erase_if(attempt.damaged_indexes, [&data](uint32_t index) {
    return !std::ranges::binary_search(data.damaged_indexes, index);
  });
  if (attempt.damaged_indexes.empty()) attempt.damaged = 0;
  const auto may_have_block = [&attempt](const auto& other) {
    return other->GetMember().role != MemberRole::kLearner &&
           (attempt.damaged & GetMask(other->GetIndex())) == 0;
  };
  if (std::ranges::any_of(members_, may_have_block)) return;
  attempt.data =
      MakeError(ErrorCode::kCorruption, "block {} of volume {} is damaged on all replicas",
                read.blocks.first + attempt.damaged_indexes.front(), layout_.name);
}

bool ReadDispatcher::IsConfirmed(const Read& read) const {
  return layout_.HasQuorum([&](size_t index) {
    const MemberSession& member = *members_[index];
    return (read.attempt.confirmed & GetMask(index)) != 0 ||
           (member.IsFollowing() &&
            member.GetProgress().confirmation_round >= read.attempt.confirmation_round);
  });
}

void ReadDispatcher::Complete(Read& read) {
  mean_latency_ += (loop_.GetTime() - read.attempt.start_time - mean_latency_) / 64;
  sent_cost_ -= read.GetCost();
  --pending_count_;
  --unconfirmed_count_;
  if (read.attempt.data) {
    std::exchange(read.on_data, nullptr)(std::move(*read.attempt.data));
  } else if (read.attempt.allocation) {
    std::exchange(read.on_allocation, nullptr)(std::move(*read.attempt.allocation));
  }
}

void ReadDispatcher::RemoveDoneReads() {
  for (; sent_count_ > 0 && reads_.front().IsDone(); --sent_count_, ++first_read_id_) {
    reads_.pop_front();
  }
  if (sent_count_ < reads_.size()) dispatch_timer_.Defer();
}

void ReadDispatcher::OnProgress(const MemberSession& member) {
  const uint64_t round = member.GetProgress().confirmation_round;
  for (size_t index = 0; index < sent_count_ && unconfirmed_count_ > 0; ++index) {
    Read& read = reads_[index];
    if (read.attempt.confirmation_round > round) break;
    if (!read.IsDone() && read.HasAnswer() && IsConfirmed(read)) Complete(read);
  }
  RemoveDoneReads();
}

void ReadDispatcher::OnMemberLost(const MemberSession& member) {
  loads_[member.GetIndex()] = {};
  if (sent_count_ == 0) return;
  for (size_t index = 0; index < sent_count_; ++index) {
    Read::Attempt& attempt = reads_[index].attempt;
    attempt.asked &= ~GetMask(member.GetIndex());
    if (attempt.asked == 0) attempt.hedge_time = loop_.GetTime();
  }
  hedge_timer_.Defer();
}

Duration ReadDispatcher::GetHedgeDelay() const {
  return std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
}

void ReadDispatcher::Retry(uint64_t read_id, Read& read) {
  Read::Attempt& attempt = read.attempt;
  MemberSession* member = SelectMember(attempt.commit_seq, attempt.asked | attempt.answered);
  if (member != nullptr) {
    Send(read_id, read, *member);
  } else {
    attempt.answered = 0;  // The next hedge starts a new pass.
  }
}

void ReadDispatcher::Hedge() {
  const TimePoint now = loop_.GetTime();
  std::optional<TimePoint> next_time;
  bool is_any_late = false;
  for (size_t index = 0; index < sent_count_; ++index) {
    Read& read = reads_[index];
    Read::Attempt& attempt = read.attempt;
    if (read.IsDone()) continue;
    if (attempt.hedge_time <= now) {
      is_any_late = true;
      for (const auto& member : members_) {
        MemberLoad& load = loads_[member->GetIndex()];
        const bool owes_confirmation =
            load.requested_round >= attempt.confirmation_round &&
            member->GetProgress().confirmation_round < attempt.confirmation_round;
        if ((attempt.asked & GetMask(member->GetIndex())) != 0 || owes_confirmation) {
          load.avoided_until = now + kAvoidancePeriod;
        }
      }
      if (!read.HasAnswer()) Retry(first_read_id_ + index, read);
      // Without a quorum, the answer waits for its confirmation indefinitely.
      if (attempt.data && *attempt.data) std::ranges::for_each(**attempt.data, &Buffer::Compact);
      attempt.hedge_time =
          now + std::clamp(now - attempt.start_time, GetHedgeDelay(), kMaxRetryDelay);
    }
    next_time = std::min(next_time.value_or(attempt.hedge_time), attempt.hedge_time);
  }
  if (is_any_late) {
    loop_.CountEvent("writer.read_hedged");
    for (const auto& member : members_) {
      if (member->IsFollowing()) RequestConfirmation(*member);
    }
  }
  if (next_time) hedge_timer_.Start(*next_time - now);
}

}  // namespace walbd
