#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "io/event_loop.h"
#include "writer/log_window.h"
#include "writer/member_session.h"

namespace walbd {

// Delays the entries for one member that the quorum does not need, so that several share a packet
// and a reply (journal/third-copy.md). They are sent when the quorum takes half again as long as
// usual, when they fill a batch, with a read's confirmation request, or after kMaxDelay.
//
// It only decides when entries are sent. What commits them does not change.
class ThirdCopyDelay {
 public:
  static constexpr Duration kMaxDelay = 4ms;
  static constexpr uint64_t kBatchBlocks = 16;

  // `send_entries` must call Update, and send the entries of the members that are not deferred.
  ThirdCopyDelay(EventLoop& loop, const VolumeLayout& layout, const MemberSessions& members,
                 LogWindow& window, std::move_only_function<void()> send_entries);

  void Update();
  // Whether the last Update decided that entries for `member` wait.
  bool IsDeferred(const MemberSession& member) const {
    return deadline_ && member.GetIndex() == member_index_;
  }
  // Makes the waiting entries leave in this iteration of the loop. There must be some.
  void Expedite();

 private:
  // Returns when the waiting entries must leave. It is TimePoint::min() if they cannot wait.
  TimePoint ComputeSendTime(TimePoint deadline) const;
  // Chooses the member with the oldest unacknowledged entry for the next deferral.
  void SelectSlowestMember();

  EventLoop& loop_;
  const VolumeLayout& layout_;
  const MemberSessions& members_;
  LogWindow& window_;
  size_t member_index_;
  std::optional<TimePoint> deadline_;  // Set while entries wait.
  uint64_t last_seq_ = 0;              // As of the last Update.
  TimePoint last_entry_time_;
  Timer timer_;
};

}  // namespace walbd
