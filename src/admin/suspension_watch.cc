#include "admin/suspension_watch.h"

#include <algorithm>

namespace walbd {
namespace {

constexpr Duration kActivityInterval = 500ms;

}  // namespace

// The loop's time is outdated until it runs, for example after a prompt.
SuspensionWatch::SuspensionWatch(EventLoop& loop) : loop_(loop) { timer_.Start(Duration::zero()); }

void SuspensionWatch::RecordActivity() {
  const TimePoint now = loop_.GetTime();
  longest_suspension_ = std::max(longest_suspension_, now - activity_time_.value_or(now));
  activity_time_ = now;
  timer_.Start(kActivityInterval);
}

Task<Status> SuspensionWatch::CheckRequester() {
  if (activity_time_) RecordActivity();
  if (longest_suspension_ < kMaxSuspension) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable,
                      "this command was suspended for {} s, and makes no further change; run it "
                      "again if it still applies",
                      longest_suspension_ / 1s);
}

}  // namespace walbd
