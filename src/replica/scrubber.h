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

// Reads every allocated block of a store once per interval, so that damage in cold data is repaired
// while the other copies are still intact. It spreads a pass over half of the interval, which
// leaves time for growth and for the delays of the node's budget.
class Scrubber {
 public:
  Scrubber(StoreContext& context, const ReplicaMap& replicas, const ReplicaOptions& options);

  // Call it after a replica was removed from the map, before returning to the event loop.
  void OnReplicaDeleted(uint64_t replica_id);
  // Returns the time since the end of the last complete pass, if there was one.
  std::optional<uint64_t> GetLastPassAgeSeconds() const;

 private:
  struct Position {
    uint64_t replica_id = 0;
    uint64_t block = 0;
    std::optional<int64_t> last_pass_unix_seconds;  // Needs kFeatureFormatVersion.

    static void VisitFields(auto& self, auto& visit) { visit(self.replica_id, self.block); }
    static void VisitExtensions(auto& self, auto& visit) { visit(75, self.last_pass_unix_seconds); }
  };

  Task<> ScrubRepeatedly();
  Task<> ScrubReplica(Replica& replica, Position position);
  void SetPassRate();
  Task<> WaitForBatch(uint64_t size_bytes);
  void SavePositionIfDue(Position position);
  void SavePosition(Position position);
  void RecordPassEnd();

  EventLoop& loop_;
  Store& store_;
  const ReplicaMap& replicas_;
  const Duration interval_;
  const std::optional<uint64_t> fixed_bytes_per_second_;
  BackgroundScheduler& background_;
  uint64_t bytes_per_second_ = 0;  // Of this pass.
  TimePoint paced_time_;           // When the next batch is due at that rate.
  TimePoint next_pass_time_;
  const TimePoint start_time_ = loop_.GetTime();
  TimePoint save_time_;  // Of the last saved position, or of the start of the pass.
  // Each pass starts at this replica and wraps around, and the first one at this block. The replica
  // is random if the store has no saved position.
  Position start_position_;
  std::optional<int64_t> last_pass_unix_seconds_;
  std::vector<uint64_t> remaining_replica_ids_;  // Of this pass. The last one is being scrubbed.
  TaskGroup tasks_;
};

}  // namespace walbd
