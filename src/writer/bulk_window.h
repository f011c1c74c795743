#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "io/event_loop.h"
#include "protocol/writer_messages.h"
#include "writer/member_session.h"

namespace walbd {

// Bounds the time for which one volume's bulk reads, or its bulk writes, queue ahead of other
// volumes' small requests (journal/bulk-fairness.md). Sockets, links, journals and devices are all
// first in, first out, and a request's latency shows the sum of their queues.
//
// It applies only while a member's store serves small requests. Large requests are then split into
// pieces of kBulkBlocks, and the window of pieces in flight keeps their latency near the *base
// latency*: that of a piece without a queue. A window below one piece is a gap after each piece, so
// that many volumes take turns on a slow path. The base is measured at multiples of kLoadPeriod on
// the wall clock, so that all volumes empty the queues together.
class BulkWindow {
 public:
  // `on_gap_ended` runs when GetFreeBlocks, having returned zero, may allow more without a
  // completion.
  BulkWindow(EventLoop& loop, const MemberSessions& members,
             std::move_only_function<void()> on_gap_ended)
      : loop_(loop), members_(members), gap_timer_(loop, std::move(on_gap_ended)) {}

  // Returns the size into which a request is split, given the protocol's limit.
  uint32_t GetPieceBlocks(uint32_t max_blocks) const {
    return HasSmallNeighbors() ? kBulkBlocks : max_blocks;
  }
  // Returns how many blocks may be sent beyond `in_flight_blocks`, starting with a request of
  // `cost_blocks`. The request may exceed a result that is not zero.
  uint64_t GetFreeBlocks(uint64_t cost_blocks, uint64_t in_flight_blocks) {
    return cost_blocks < kBulkBlocks ? UINT64_MAX : GetFreeBulkBlocks(in_flight_blocks);
  }
  // Whether the store of a member serves small requests, of any volume.
  bool HasSmallNeighbors() const;
  // False if RecordCompletion has no effect.
  bool IsActive() const { return is_active_; }
  void RecordCompletion(uint64_t cost_blocks, TimePoint send_time) {
    if (cost_blocks == kBulkBlocks && is_active_) RecordPieceCompletion(send_time);
  }

 private:
  // The pieces that were sent after `start_time` and have completed.
  struct Round {
    TimePoint start_time;
    int64_t piece_count = 0;
    Duration total_latency{};
    bool was_window_full = false;
  };

  double GetCurrentWindowBlocks() const;
  uint64_t GetFreeBulkBlocks(uint64_t in_flight_blocks);
  void RecordPieceCompletion(TimePoint send_time);
  void AddToRound(Duration piece_latency, TimePoint now);

  EventLoop& loop_;
  const MemberSessions& members_;
  bool is_active_ = false;
  bool is_calibrating_ = false;
  TimePoint next_calibration_time_;
  Duration last_calibration_latency_{};
  Duration base_latency_{};  // The lower of the last two calibrations.
  double window_blocks_ = kBulkBlocks;
  Round round_;
  TimePoint gap_end_time_;
  Timer gap_timer_;
};

}  // namespace walbd
