#pragma once

#include "controller/command_scope.h"

namespace walbd {

// The RequesterCheck of a command, which has no connection whose close would show that its operator
// has given up. It assumes so once the process has not run for kMaxSuspension.
class SuspensionWatch {
 public:
  static constexpr Duration kMaxSuspension = 10s;

  explicit SuspensionWatch(EventLoop& loop);

  // The watch outlives the result.
  RequesterCheck MakeCheck() { return std::bind_front(&SuspensionWatch::CheckRequester, this); }

 private:
  void RecordActivity();
  Task<Status> CheckRequester();

  EventLoop& loop_;
  std::optional<TimePoint> activity_time_;
  Duration longest_suspension_{};
  Timer timer_{loop_, [this] { RecordActivity(); }};
};

}  // namespace walbd
