#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "io/event_loop.h"
#include "replica/scrubber.h"

namespace walbd {

struct ReplicaLoad {
  uint64_t replica_id = 0;
  uint64_t request_count = 0;
  bool is_movable = false;
  uint64_t allocated_bytes = 0;
};

// What one shard did during one interval.
struct ShardLoad {
  static constexpr Duration kInterval = 100ms;

  double utilization = 0;             // The busy share of the shard's thread, from 0 to 1.
  std::vector<ReplicaLoad> replicas;  // Those that had requests.
};

// The stores of a volume see the same load, and its client waits if two of them move their replicas
// at once. So the members of `layout` take turns by the clock: each may start a move for half a
// second, and none may in the half second that follows.
bool IsTurnToMove(const VolumeLayout& layout, uint64_t replica_id, Duration unix_time);

// Reports a shard's load once every ShardLoad::kInterval, for as long as the shard has requests.
class ShardLoadMeter {
 public:
  // `replicas` outlives the meter.
  ShardLoadMeter(EventLoop& loop, const ReplicaMap& replicas, Callback<ShardLoad> on_report);

  // Called for each request, so that an idle shard runs no timer.
  void ScheduleReport() {
    if (!report_timer_.IsPending()) StartInterval();
  }

 private:
  void StartInterval();
  void Report();

  EventLoop& loop_;
  const ReplicaMap& replicas_;
  Callback<ShardLoad> on_report_;
  TimePoint start_time_;
  Duration start_busy_time_{};
  absl::btree_map<uint64_t, uint64_t> start_request_counts_;  // By replica id.
  Timer report_timer_;
};

}  // namespace walbd
