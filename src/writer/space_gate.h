#pragma once

#include <functional>
#include <optional>

#include "io/event_loop.h"
#include "writer/log_window.h"
#include "writer/member_session.h"

namespace walbd {

// Keeps a write out of the log until a quorum has the extents for it, so that a discard never waits
// behind a write that needs its space (journal/full-store-discards.md).
//
// A member that reports Progress::is_low_on_space is asked for each extent first. Any other member
// is assumed to have it. The gate only selects among unnumbered entries, so a wrong assumption can
// block the log but cannot affect what is committed.
class SpaceGate {
 public:
  // `send_entries` runs when refused extents are to be requested again.
  SpaceGate(EventLoop& loop, const VolumeLayout& layout, const MemberSessions& members,
            LogWindow& window, std::move_only_function<void()> send_entries);

  // Returns the index, among the unnumbered entries, of one that may be numbered.
  std::optional<size_t> SelectNextEntry() const;
  // False if any unnumbered entry may be numbered.
  bool IsSelecting() const;
  void OnEntryNumbered(const LogEntry& entry);
  // Asks the members for the extents of the unnumbered writes.
  void RequestSpace();

 private:
  bool IsActive() const;

  EventLoop& loop_;
  const VolumeLayout& layout_;
  const MemberSessions& members_;
  LogWindow& window_;
  Timer retry_timer_;
};

}  // namespace walbd
