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

// Counts the requests of one export, and reports them once every VolumeActivity::kInterval. A
// report waits briefly for a request whose packets it can share. An idle export runs no timer.
class ActivityMeter {
 public:
  // `report` sets the activity's outstanding_count and sends it. It must not destroy the meter.
  ActivityMeter(EventLoop& loop, std::move_only_function<void(VolumeActivity&)> report);

  void OnRequestStarted() {
    if (is_report_due_) EndInterval();
    if (!interval_timer_.IsPending()) StartInterval();
    ++outstanding_count_;
  }
  void OnRequestsEnded(size_t count) { outstanding_count_ -= count; }
  // Returns the totals in which a completed request is recorded.
  ClientTotals& GetIntervalTotals() { return interval_totals_; }
  ClientTotals GetTotals() const { return ClientTotals(earlier_totals_) += interval_totals_; }

 private:
  void StartInterval();
  void OnIntervalTimer();
  void EndInterval();

  EventLoop& loop_;
  Timer interval_timer_;
  size_t outstanding_count_ = 0;
  bool is_report_due_ = false;
  ClientTotals interval_totals_;
  ClientTotals earlier_totals_;
  TimePoint interval_start_time_;
  std::move_only_function<void(VolumeActivity&)> report_;
};

}  // namespace walbd
