#pragma once

#include <cstddef>
#include <functional>

#include "io/event_loop.h"
#include "writer/log_window.h"
#include "writer/member_session.h"

namespace walbd {

// Commits discards before writes that wait for free extents, which the discards may provide.
//
// A seq is never reassigned within an epoch, so the writer attaches again and leaves the waiting
// writes unnumbered. For a limited time after that epoch has started, it numbers only discards.
class DiscardPrioritizer {
 public:
  DiscardPrioritizer(EventLoop& loop, const VolumeLayout& layout, const MemberSessions& members,
                     LogWindow& window, std::move_only_function<void()> send_entries);

  // Returns true if the writer must attach again now. Requires a started epoch.
  bool TryRequestEpoch();
  // True from a successful TryRequestEpoch until OnEpochStarted.
  bool IsEpochRequested() const { return is_epoch_requested_; }
  void OnEpochStarted();
  // Orders the unnumbered entries, and returns how many of them may be numbered now.
  size_t SelectEntries();

 private:
  // Whether the first pending entry waits for an extent, and a new epoch can omit it.
  bool CanWithdrawBlockedEntry() const;

  EventLoop& loop_;
  const VolumeLayout& layout_;
  const MemberSessions& members_;
  LogWindow& window_;
  bool is_epoch_requested_ = false;
  TimePoint priority_end_time_ = TimePoint::min();
  Timer timer_;
};

}  // namespace walbd
