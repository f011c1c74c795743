#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "io/event_loop.h"
#include "writer/bulk_window.h"
#include "writer/member_session.h"
#include "writer/send_batcher.h"
#include "writer/third_copy_delay.h"

namespace walbd {

// Serves block reads from one member each, and hedges a slow read to another.
//
// A read completes only after a quorum has confirmed the epoch in replies to messages sent after
// the read arrived. Its own reply is one confirmation; the reads of one loop iteration share the
// others. A fenced writer therefore cannot read old data from a member that missed the fence.
class ReadDispatcher {
 public:
  ReadDispatcher(EventLoop& loop, const VolumeLayout& layout, MemberSessions& members,
                 const LogMarks& marks, ThirdCopyDelay& third_copy_delay, SendBatcher& batcher);

  // The size into which a larger read is split.
  uint32_t GetPieceBlocks() const { return bulk_window_.GetPieceBlocks(kMaxReadBlocks); }
  // `blocks` has at most kMaxReadBlocks blocks. `holes`, unless it is null, gets those that are
  // holes. It is valid until `done` runs.
  void ReadData(BlockRange blocks, Callback<Result<BufferList>>&& done,
                std::vector<BlockRange>* holes = nullptr);
  void ReadAllocation(BlockRange blocks, Callback<BlockList> done);

  // Reads are sent only while enabled. Disabling takes back the reads in flight, to be sent again.
  void SetEnabled(bool is_enabled);
  // Offers the unsent reads to the SendBatcher in this iteration of the loop.
  void ScheduleDispatch();

  void OnReply(MemberSession& member, Message& reply);
  void OnProgress(const MemberSession& member);
  // The member stopped following, and will not answer what it was sent.
  void OnMemberLost(const MemberSession& member);

  size_t CountPendingReads() const { return reads_.size(); }

 private:
  using MemberMask = uint8_t;

  struct Read {
    ReadKind kind = ReadKind::kData;
    BlockRange blocks;
    Callback<Result<BufferList>> on_data;
    Callback<BlockList> on_allocation;
    std::vector<BlockRange>* holes = nullptr;

    struct Attempt {
      uint64_t commit_seq = 0;
      uint64_t confirmation_round = 0;
      TimePoint start_time;
      TimePoint hedge_time;
      std::array<TimePoint, kMaxMemberCount> send_times;
      MemberMask asked = 0;     // Members that have yet to answer.
      MemberMask answered = 0;  // Members whose answer was unusable, in this pass.
      MemberMask confirmed = 0;
      MemberMask damaged = 0;                  // Members that reported damage.
      std::unique_ptr<BlockData> merged_data;  // Of their replies.
      std::optional<TimePoint> damage_time;    // When every voter had first reported damage.
      std::optional<Result<BufferList>> data;
      std::optional<BlockList> allocation;
    } attempt;

    bool HasAnswer() const { return attempt.data || attempt.allocation; }
    // A read that has met damage may wait indefinitely, so it does not count against other reads.
    uint32_t GetCost() const {
      if (attempt.merged_data) return 0;
      return kind == ReadKind::kData ? blocks.count : kAllocationReadCost;
    }
  };

  using ReadMap = absl::btree_map<uint64_t, std::unique_ptr<Read>>;  // By id.

  struct MemberLoad {
    uint32_t unanswered_count = 0;
    uint64_t requested_round = 0;
    TimePoint avoided_until;
  };

  Read& Enqueue(ReadKind kind, BlockRange blocks);
  bool HasRoomFor(const Read& read);
  void Dispatch();
  void Send(uint64_t read_id, Read& read, MemberSession& member);
  void RequestConfirmation(MemberSession& member);
  // Returns the least loaded member outside `excluded` that counts up to `min_seq`, if any.
  MemberSession* SelectMember(uint64_t min_seq, MemberMask excluded);
  void AcceptData(Read& read, const MemberSession& member, BlockData& data);
  bool IsConfirmed(const Read& read) const;
  void Complete(ReadMap::iterator position);
  void RecordServiceTime(const Read::Attempt& attempt, const MemberSession& member);
  // Whether `read` may just be waiting in a queue that is as long as those of the other members.
  bool IsWithinServiceTime(const Read& read) const;
  bool AdmitHedge(const Read& read);
  void Hedge();
  void Retry(uint64_t read_id, Read& read);
  Duration GetHedgeDelay() const;

  EventLoop& loop_;
  const VolumeLayout& layout_;
  MemberSessions& members_;
  const LogMarks& marks_;
  ThirdCopyDelay& third_copy_delay_;
  SendBatcher& batcher_;
  BulkWindow bulk_window_{loop_, members_, [this] { Dispatch(); }};
  bool is_enabled_ = false;
  ReadMap reads_;
  uint64_t first_unsent_id_ = 1;  // The reads from this id to `next_id_` have not been sent.
  uint64_t next_id_ = 1;
  size_t unconfirmed_count_ = 0;  // Reads that have an answer and wait for confirmations.
  uint64_t sent_cost_ = 0;
  uint64_t confirmation_round_ = 0;
  std::array<MemberLoad, kMaxMemberCount> loads_;
  Duration mean_latency_{};
  // A decaying maximum of the time in which the first member to answer a read has answered it.
  Duration service_time_{};
  TimePoint service_time_expiry_;
  TimePoint next_probe_time_;  // Of the next hedge within the service time.
  Timer dispatch_timer_;
  Timer hedge_timer_;
};

}  // namespace walbd
