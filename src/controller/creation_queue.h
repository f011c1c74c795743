#pragma once

#include <vector>

#include "controller/admin.h"

namespace walbd {

// Merges concurrent creations into calls of CreateVolumes, so that they share one survey of the
// stores and see each other's placement. A creation that finds the queue idle starts at once.
class CreationQueue {
 public:
  explicit CreationQueue(ClusterAccess cluster) : cluster_(cluster) {}

  // Like CreateVolume of controller/admin.h. The caller bounds the number of concurrent calls.
  Task<Result<VolumeLayout>> CreateVolume(VolumeSpec spec);

 private:
  Task<> RunBatches();

  ClusterAccess cluster_;
  // One element in each for every creation that waits for a batch.
  std::vector<VolumeSpec> specs_;
  std::vector<Callback<Result<VolumeLayout>>> callbacks_;
  TaskGroup runners_;
};

}  // namespace walbd
