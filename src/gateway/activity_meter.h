#pragma once

#include <cstdint>
#include <functional>

#include "io/event_loop.h"
#include "protocol/activity_messages.h"

namespace walbd {

// Completed reads and writes of clients, from their arrival to their reply.
struct ClientTotals {
  RequestTotals reads;
  RequestTotals writes;

  ClientTotals& operator+=(const ClientTotals& other) {
    reads += other.reads;
    writes += other.writes;
    return *this;
  }
};

// Counts the requests of one export, and reports them once every VolumeActivity::kInterval. It runs
// no timer while the export is idle.
class ActivityMeter {
 public:
  // `report` sets the activity's outstanding_count and sends it. It must not destroy the meter.
  ActivityMeter(EventLoop& loop, std::move_only_function<void(VolumeActivity&)> report);

  void OnRequestStarted() {
    if (!interval_timer_.IsPending()) StartInterval();
  }
  // Returns the totals in which a completed request is recorded.
  ClientTotals& GetIntervalTotals() { return interval_totals_; }
  ClientTotals GetTotals() const { return ClientTotals(earlier_totals_) += interval_totals_; }

 private:
  void StartInterval();
  void EndInterval();

  EventLoop& loop_;
  Timer interval_timer_;
  ClientTotals interval_totals_;
  ClientTotals earlier_totals_;
  TimePoint interval_start_time_;
  std::move_only_function<void(VolumeActivity&)> report_;
};

}  // namespace walbd
