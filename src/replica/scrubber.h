#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/task.h"
#include "replica/replica.h"
#include "replica/replica_options.h"
#include "store/store.h"

namespace walbd {

using ReplicaMap = absl::btree_map<uint64_t, std::unique_ptr<Replica>>;

// Reads every allocated block of a shard once per interval, so that damage in cold data is repaired
// while the other copies are still intact. It spreads a pass over half of the interval, which
// leaves time for growth and for the delays of the node's budget.
class Scrubber {
 public:
  Scrubber(StoreContext& context, const ReplicaMap& replicas, const ReplicaOptions& options);

  // Call it after a replica was removed from the map, before returning to the event loop.
  void OnReplicaDeleted(uint64_t replica_id);

 private:
  Task<> ScrubRepeatedly();
  Task<> ScrubReplica(Replica& replica, ScrubPosition position);
  void SetPassRate();
  Task<> WaitForBatch(uint64_t size_bytes);
  Task<> SaveRepeatedly();

  EventLoop& loop_;
  Store& store_;
  const ReplicaMap& replicas_;
  const Duration interval_;
  const std::optional<uint64_t> fixed_bytes_per_second_;
  BackgroundScheduler& background_;
  ScrubProgress& progress_;
  uint64_t bytes_per_second_ = 0;  // Of this pass.
  TimePoint next_pass_time_;
  // Each pass starts at this replica and wraps around, and the first one at this block. The replica
  // is random if the shard has no saved position.
  ScrubPosition start_position_;
  std::vector<uint64_t> remaining_replica_ids_;  // Of this pass. The last one is being scrubbed.
  TaskGroup tasks_;
  TaskGroup save_task_;
};

}  // namespace walbd
