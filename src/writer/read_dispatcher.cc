#include "writer/read_dispatcher.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/checksum.h"
#include "protocol/block_ranges.h"
#include "protocol/block_reader.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxSentBlocks = 4096;
constexpr Duration kMinHedgeDelay = 4ms;
constexpr Duration kMaxHedgeDelay = 25ms;
constexpr Duration kMaxReadRetryDelay = 500ms;
// How long a member that needed hedging is used only as a last resort.
constexpr Duration kAvoidancePeriod = 200ms;
constexpr Duration kServiceTimeLifetime = 1s;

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
                               const LogMarks& marks, ThirdCopyDelay& third_copy_delay,
                               SendBatcher& batcher)
    : loop_(loop),
      layout_(layout),
      members_(members),
      marks_(marks),
      third_copy_delay_(third_copy_delay),
      batcher_(batcher),
      dispatch_timer_(loop, [this] { Dispatch(); }),
      hedge_timer_(loop, [this] { Hedge(); }) {}

ReadDispatcher::Read& ReadDispatcher::Enqueue(ReadKind kind, BlockRange blocks) {
  Read& read = *reads_.try_emplace(reads_.end(), next_id_++, std::make_unique<Read>())->second;
  read.kind = kind;
  read.blocks = blocks;
  dispatch_timer_.Defer();
  return read;
}

void ReadDispatcher::ReadData(BlockRange blocks, Callback<Result<BufferList>>&& done,
                              std::vector<BlockRange>* holes) {
  Read& read = Enqueue(ReadKind::kData, blocks);
  read.on_data = std::move(done);
  read.holes = holes;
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
  first_unsent_id_ = next_id_;
  for (auto& [read_id, read] : std::exchange(reads_, {})) {
    read->attempt = {};
    reads_.emplace_hint(reads_.end(), next_id_++, std::move(read));
  }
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
                      !third_copy_delay_.IsDeferred(member), member.GetMember().replica_id);
  };
  MemberSession* selected = nullptr;
  for (const auto& member : members_) {
    if (!member->IsFollowing() || member->GetCountedSeq() < min_seq) continue;
    if ((excluded & GetMask(member->GetIndex())) != 0) continue;
    if (selected == nullptr || get_rank(*member) < get_rank(*selected)) selected = member.get();
  }
  return selected;
}

bool ReadDispatcher::HasRoomFor(const Read& read) {
  return sent_cost_ < kMaxSentBlocks &&
         (read.kind != ReadKind::kData ||
          bulk_window_.GetFreeBlocks(read.blocks.count, sent_cost_) > 0);
}

void ReadDispatcher::Dispatch() {
  if (!is_enabled_ || first_unsent_id_ == next_id_) return;
  auto position = reads_.find(first_unsent_id_);
  if (!HasRoomFor(*position->second)) return;
  MemberSession* reader = SelectMember(marks_.commit_seq, 0);
  if (reader == nullptr) return;  // OnProgress tries again.
  const uint64_t later_read_count = next_id_ - first_unsent_id_ - 1;
  if (!batcher_.TryAdmitReads(sent_cost_ + position->second->GetCost() + later_read_count)) return;
  ++confirmation_round_;
  const TimePoint now = loop_.GetTime();
  const Duration hedge_delay = GetHedgeDelay();
  for (; position != reads_.end() && HasRoomFor(*position->second);
       ++position, ++first_unsent_id_) {
    Read& read = *position->second;
    read.attempt.commit_seq = marks_.commit_seq;
    read.attempt.confirmation_round = confirmation_round_;
    read.attempt.start_time = now;
    read.attempt.hedge_time = now + hedge_delay;
    sent_cost_ += read.GetCost();
    Send(first_unsent_id_, read, *reader);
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
  read.attempt.send_times[member.GetIndex()] = loop_.GetTime();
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
    if (third_copy_delay_.IsDeferred(member)) third_copy_delay_.Expedite();
  }
}

void ReadDispatcher::OnReply(MemberSession& member, Message& reply) {
  auto* data_reply = std::get_if<DataReply>(&reply);
  auto* allocation_reply = std::get_if<AllocationReply>(&reply);
  const uint64_t read_id = data_reply != nullptr ? data_reply->read_id : allocation_reply->read_id;
  uint32_t& unanswered_count = loads_[member.GetIndex()].unanswered_count;
  if (unanswered_count > 0) --unanswered_count;
  const auto position = reads_.find(read_id);
  if (position == reads_.end()) return;
  Read& read = *position->second;
  const MemberMask mask = GetMask(member.GetIndex());
  if ((read.attempt.asked & mask) == 0) return;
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
    RecordServiceTime(read.attempt, member);
  }
  if (!IsConfirmed(read)) return;
  Complete(position);
  ScheduleDispatch();
}

void ReadDispatcher::AcceptData(Read& read, const MemberSession& member, BlockData& data) {
  Read::Attempt& attempt = read.attempt;
  if (!IsValidBlockData(data, read.blocks.count)) return;
  const auto accept = [&read](BlockData& intact_data) {
    if (read.holes != nullptr) *read.holes = ListHoles({&read.blocks, 1}, intact_data);
    read.attempt.data = ExpandHoles(intact_data);
  };
  if (data.damaged_indexes.empty()) return accept(data);
  if (attempt.merged_data) {
    *attempt.merged_data = MergeIntactBlocks(*attempt.merged_data, data);
  } else {
    sent_cost_ -= read.GetCost();
    ScheduleDispatch();
    data.payload.Compact();  // The read may wait indefinitely.
    attempt.merged_data = std::make_unique<BlockData>(std::move(data));
  }
  const std::vector<uint32_t>& missing_indexes = attempt.merged_data->damaged_indexes;
  if (missing_indexes.empty()) {
    loop_.CountEvent("writer.read_merged");
    return accept(*attempt.merged_data);
  }
  attempt.damaged |= GetMask(member.GetIndex());
  const auto may_have_block = [&attempt](const auto& other) {
    return other->GetMember().role != MemberRole::kLearner &&
           (attempt.damaged & GetMask(other->GetIndex())) == 0;
  };
  if (std::ranges::any_of(members_, may_have_block)) return;
  const TimePoint damage_time = attempt.damage_time.value_or(loop_.GetTime());
  attempt.damage_time = damage_time;
  if (loop_.GetTime() - damage_time < kDamageRetryPeriod) {
    attempt.damaged = 0;
    return;
  }
  attempt.data =
      MakeError(ErrorCode::kCorruption, "block {} of volume {} is damaged on all replicas",
                read.blocks.first + missing_indexes.front(), layout_.name);
}

bool ReadDispatcher::IsConfirmed(const Read& read) const {
  return layout_.HasQuorum([&](size_t index) {
    const MemberSession& member = *members_[index];
    return (read.attempt.confirmed & GetMask(index)) != 0 ||
           (member.IsFollowing() &&
            member.GetProgress().confirmation_round >= read.attempt.confirmation_round);
  });
}

void ReadDispatcher::Complete(ReadMap::iterator position) {
  const std::unique_ptr<Read> completed = std::move(position->second);
  reads_.erase(position);
  Read& read = *completed;
  const Duration latency = loop_.GetTime() - read.attempt.start_time;
  mean_latency_ += (latency - mean_latency_) / 64;
  batcher_.RecordReadLatency(latency);
  sent_cost_ -= read.GetCost();
  --unconfirmed_count_;
  if (read.attempt.data) {
    bulk_window_.RecordCompletion(read.blocks.count, read.attempt.start_time);
    read.on_data(std::move(*read.attempt.data));
  } else if (read.attempt.allocation) {
    read.on_allocation(std::move(*read.attempt.allocation));
  }
}

void ReadDispatcher::ScheduleDispatch() {
  if (first_unsent_id_ < next_id_) dispatch_timer_.Defer();
}

void ReadDispatcher::OnProgress(const MemberSession& member) {
  const uint64_t round = member.GetProgress().confirmation_round;
  for (auto position = reads_.begin(); position != reads_.end() && unconfirmed_count_ > 0;) {
    const uint64_t read_id = position->first;
    const Read& read = *position->second;
    if (read_id >= first_unsent_id_ || read.attempt.confirmation_round > round) break;
    if (read.HasAnswer() && IsConfirmed(read)) {
      Complete(position);
      position = reads_.upper_bound(read_id);  // The callback may have changed `reads_`.
    } else {
      ++position;
    }
  }
  ScheduleDispatch();
}

void ReadDispatcher::OnMemberLost(const MemberSession& member) {
  loads_[member.GetIndex()] = {};
  if (reads_.empty() || reads_.begin()->first >= first_unsent_id_) return;
  for (auto& [read_id, read] : reads_) {
    if (read_id >= first_unsent_id_) break;
    Read::Attempt& attempt = read->attempt;
    attempt.asked &= ~GetMask(member.GetIndex());
    if (attempt.asked == 0) attempt.hedge_time = loop_.GetTime();
  }
  hedge_timer_.Defer();
}

Duration ReadDispatcher::GetHedgeDelay() const {
  return std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
}

void ReadDispatcher::RecordServiceTime(const Read::Attempt& attempt, const MemberSession& member) {
  const TimePoint now = loop_.GetTime();
  const TimePoint send_time = attempt.send_times[member.GetIndex()];
  const Duration service_time = now - send_time;
  // The earlier values may be those of the member that a hedge has overtaken.
  const bool has_overtaken = std::ranges::any_of(members_, [&](const auto& other) {
    return (attempt.asked & GetMask(other->GetIndex())) != 0 &&
           send_time - attempt.send_times[other->GetIndex()] > service_time;
  });
  if (has_overtaken || send_time > service_time_expiry_) service_time_ = {};
  if (has_overtaken) next_probe_time_ = {};
  service_time_ = std::max(service_time, service_time_ * 3 / 4);
  service_time_expiry_ = now + kServiceTimeLifetime;
}

// If even the first answers are slow, all members are overloaded, and a hedge would add to that.
bool ReadDispatcher::IsWithinServiceTime(const Read& read) const {
  const Read::Attempt& attempt = read.attempt;
  return attempt.asked != 0 && attempt.start_time < service_time_expiry_ &&
         loop_.GetTime() - std::ranges::max(attempt.send_times) < 2 * service_time_;
}

// Without any hedge, the answers of one slow member would keep `service_time_` high.
bool ReadDispatcher::AdmitHedge(const Read& read) {
  if (!IsWithinServiceTime(read)) return true;
  const TimePoint now = loop_.GetTime();
  if (now < next_probe_time_) return false;
  next_probe_time_ = now + std::max(kServiceTimeLifetime, 4 * service_time_);
  return true;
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
  for (const auto& [read_id, pending] : reads_) {
    if (read_id >= first_unsent_id_) break;
    Read& read = *pending;
    Read::Attempt& attempt = read.attempt;
    if (attempt.hedge_time <= now) {
      for (const auto& member : members_) {
        MemberLoad& load = loads_[member->GetIndex()];
        const bool owes_confirmation =
            load.requested_round >= attempt.confirmation_round &&
            member->GetProgress().confirmation_round < attempt.confirmation_round;
        if ((attempt.asked & GetMask(member->GetIndex())) != 0 || owes_confirmation) {
          load.avoided_until = now + kAvoidancePeriod;
        }
      }
      // A read that only waits in a queue gains nothing from further confirmations.
      if (read.HasAnswer() || AdmitHedge(read)) {
        is_any_late = true;
        if (!read.HasAnswer()) Retry(read_id, read);
      }
      // Without a quorum, the answer waits for its confirmation indefinitely.
      if (attempt.data && *attempt.data) std::ranges::for_each(**attempt.data, &Buffer::Compact);
      attempt.hedge_time =
          now + std::clamp(now - attempt.start_time, GetHedgeDelay(), kMaxReadRetryDelay);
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
