#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/task.h"
#include "replica/bandwidth_limiter.h"
#include "replica/replica.h"
#include "replica/replica_options.h"

namespace walbd {

using ReplicaMap = absl::btree_map<uint64_t, std::unique_ptr<Replica>>;

// Reads every allocated block of a store at a limited rate, so that damage in cold data is repaired
// while the other copies are still intact.
class Scrubber {
 public:
  Scrubber(EventLoop& loop, const ReplicaMap& replicas, const ReplicaOptions& options);

  // Call it after a replica was removed from the map, before returning to the event loop.
  void OnReplicaDeleted(uint64_t replica_id);

 private:
  Task<> ScrubRepeatedly();
  Task<> ScrubReplica(Replica& replica);

  EventLoop& loop_;
  const ReplicaMap& replicas_;
  const Duration interval_;
  BandwidthLimiter limiter_;
  TimePoint next_pass_time_;
  // Each pass starts at this id and wraps around. It is random because the position is not
  // persisted, and a pass over a large store may take longer than the time between restarts.
  const uint64_t start_replica_id_;
  std::vector<uint64_t> remaining_replica_ids_;  // Of this pass. The last one is being scrubbed.
  TaskGroup tasks_;
};

}  // namespace walbd
