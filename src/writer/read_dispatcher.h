#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "writer/copy_deferral.h"
#include "writer/member_session.h"

namespace walbd {

// Serves block reads from one member each, and hedges a slow read to another.
//
// A read completes only after a quorum has confirmed the epoch in replies to messages sent after
// the read arrived. Its own reply is one confirmation; the reads of one loop iteration share the
// others. A fenced writer therefore cannot read old data from a member that missed the fence.
class ReadDispatcher {
 public:
  ReadDispatcher(EventLoop& loop, const VolumeLayout& layout, MemberSessions& members,
                 const LogMarks& marks, CopyDeferral& deferral);

  // `blocks` has at most kMaxReadBlocks blocks.
  void ReadData(BlockRange blocks, Callback<Result<BufferList>>&& done);
  void ReadAllocation(BlockRange blocks, Callback<BlockList> done);

  // Reads are sent only while enabled. Disabling takes back the reads in flight, to be sent again.
  void SetEnabled(bool is_enabled);

  void OnReply(MemberSession& member, Message& reply);
  void OnProgress(const MemberSession& member);
  // The member stopped following, and will not answer what it was sent.
  void OnMemberLost(const MemberSession& member);

  size_t CountPendingReads() const { return pending_count_; }

 private:
  using MemberMask = uint8_t;

  struct Read {
    ReadKind kind = ReadKind::kData;
    BlockRange blocks;
    Callback<Result<BufferList>> on_data;
    Callback<BlockList> on_allocation;

    struct Attempt {
      uint64_t commit_seq = 0;
      uint64_t confirmation_round = 0;
      TimePoint start_time;
      TimePoint hedge_time;
      MemberMask asked = 0;     // Members that have yet to answer.
      MemberMask answered = 0;  // Members whose answer was unusable, in this pass.
      MemberMask confirmed = 0;
      MemberMask damaged = 0;                 // Members that reported damage.
      std::vector<uint32_t> damaged_indexes;  // Common to those members.
      std::optional<Result<BufferList>> data;
      std::optional<BlockList> allocation;
    } attempt;

    bool IsDone() const { return !on_data && !on_allocation; }
    bool HasAnswer() const { return attempt.data || attempt.allocation; }
    uint32_t GetCost() const {
      return kind == ReadKind::kData ? blocks.count : kAllocationReadCost;
    }
  };

  struct MemberLoad {
    uint32_t unanswered_count = 0;
    uint64_t requested_round = 0;
    TimePoint avoided_until;
  };

  Read& Enqueue(ReadKind kind, BlockRange blocks);
  void Dispatch();
  void Send(uint64_t read_id, Read& read, MemberSession& member);
  void RequestConfirmation(MemberSession& member);
  // Returns the least loaded member outside `excluded` that counts up to `min_seq`, if any.
  MemberSession* SelectMember(uint64_t min_seq, MemberMask excluded);
  void AcceptData(Read& read, const MemberSession& member, BlockData& data);
  bool IsConfirmed(const Read& read) const;
  void Complete(Read& read);
  void RemoveDoneReads();
  void Hedge();
  void Retry(uint64_t read_id, Read& read);
  Duration GetHedgeDelay() const;

  EventLoop& loop_;
  const VolumeLayout& layout_;
  MemberSessions& members_;
  const LogMarks& marks_;
  CopyDeferral& deferral_;
  bool is_enabled_ = false;
  std::deque<Read> reads_;  // By id. The first `sent_count_` have been sent.
  uint64_t first_read_id_ = 1;
  size_t sent_count_ = 0;
  size_t pending_count_ = 0;
  size_t unconfirmed_count_ = 0;  // Reads that have an answer and wait for confirmations.
  uint64_t sent_cost_ = 0;
  uint64_t confirmation_round_ = 0;
  std::array<MemberLoad, kMaxMemberCount> loads_;
  Duration mean_latency_{};
  Timer dispatch_timer_;
  Timer hedge_timer_;
};

}  // namespace walbd
