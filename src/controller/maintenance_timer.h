#pragma once

#include "metadata/key_value_store.h"

namespace walbd {

// Ends maintenances on time, although etcd resets their leases when it restarts or elects a leader.
// A maintenance key has the seconds that were left when it was written. The leader counts them
// down, and rewrites the key periodically, so that its successor loses at most one period.
class MaintenanceTimer {
 public:
  explicit MaintenanceTimer(KeyValueStore& metadata) : metadata_(metadata) {}

  // Runs until no node is in maintenance. Does nothing if it is running.
  void Start();

 private:
  Task<> Run();
  Task<> UpdateKey(KeyValue entry, Duration remaining_time);

  KeyValueStore& metadata_;
  TaskGroup tasks_;
};

}  // namespace walbd
