#include "gateway/activity_meter.h"

#include <utility>

namespace walbd {
namespace {

// A store ignores a report that is older than one and a half intervals.
constexpr Duration kMaxReportDelay = VolumeActivity::kInterval * 2 / 5;

}  // namespace

ActivityMeter::ActivityMeter(EventLoop& loop, std::move_only_function<void(VolumeActivity&)> report)
    : loop_(loop),
      interval_timer_(loop, [this] { OnIntervalTimer(); }),
      report_(std::move(report)) {}

void ActivityMeter::StartInterval() {
  interval_start_time_ = loop_.GetTime();
  interval_timer_.Start(VolumeActivity::kInterval);
}

void ActivityMeter::OnIntervalTimer() {
  if (outstanding_count_ > 0 || std::exchange(is_report_due_, true)) return EndInterval();
  interval_timer_.Start(kMaxReportDelay);
}

void ActivityMeter::EndInterval() {
  is_report_due_ = false;
  interval_timer_.Stop();
  const Duration interval = loop_.GetTime() - interval_start_time_;
  VolumeActivity activity{.interval_ns = static_cast<uint64_t>(interval.count()),
                          .reads = interval_totals_.reads,
                          .writes = interval_totals_.writes};
  earlier_totals_ += std::exchange(interval_totals_, {});
  report_(activity);
  if (activity.outstanding_count > 0) StartInterval();
}

}  // namespace walbd
