#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "protocol/activity_messages.h"
#include "replica/scrubber.h"
#include "replica/store_context.h"

namespace walbd {

// Samples a store and its replicas, and logs what slow requests are waiting for.
//
// It keeps no state per request. A check notes how far each replica has received writes and started
// reads, and whatever the next check finds incomplete has waited for at least kCheckInterval.
class ActivityMonitor {
 public:
  static constexpr Duration kCheckInterval = 1s;
  static constexpr Duration kLogInterval = 10s;

  // Both arguments outlive the monitor.
  ActivityMonitor(StoreContext& context, const ReplicaMap& replicas);

  // Called for each request, so that an idle store runs no timer.
  void ScheduleCheck() {
    if (!check_timer_.IsPending()) check_timer_.Start(kCheckInterval);
  }
  StoreActivity GetActivity(const GetActivityRequest& request) const;

 private:
  struct PendingWork {
    LogPosition received_position;
    uint64_t started_read_count = 0;
  };

  void CheckReplicas();
  // Describes what `replica` has not completed of `work`. The text is empty if it completed all.
  std::string DescribeWait(Replica& replica, const PendingWork& work) const;

  StoreContext& context_;
  const ReplicaMap& replicas_;
  absl::btree_map<uint64_t, PendingWork> pending_work_;  // By replica id, as of the last check.
  TimePoint next_log_time_ = TimePoint::min();
  Timer check_timer_;
};

}  // namespace walbd
