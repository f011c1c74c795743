#pragma once

#include <memory>

#include "controller/admin.h"
#include "controller/clone_admin.h"
#include "controller/placement.h"

namespace walbd {

// Creates volumes for a server. The creations of one second share a survey of the stores, and see
// each other's placement (journal/rest-api.md).
class VolumeCreator {
 public:
  // `cluster.metadata` should be a BatchingStore.
  explicit VolumeCreator(ClusterAccess cluster)
      : cluster_(cluster), surveyed_(cluster.stores.GetLoop()) {}

  // Like CreateVolume of controller/admin.h. Only a fresh survey makes it fail for lack of stores.
  // `cluster` has the clients of the constructor's, and the scope of the request.
  Task<Result<VolumeLayout>> CreateVolume(ClusterAccess cluster, VolumeSpec spec);

 private:
  struct SharedSurvey {
    SharedSurvey(ClusterAccess cluster, Topology surveyed_topology, const Survey& survey)
        : topology(std::move(surveyed_topology)), placer(topology, survey), confirmer(cluster) {}

    Topology topology;
    Placer placer;
    ParentConfirmer confirmer;
  };

  Task<> RefreshSurvey();

  ClusterAccess cluster_;
  Result<std::shared_ptr<SharedSurvey>> survey_;  // A creation keeps the one that it began with.
  TimePoint expiry_time_;
  Condition surveyed_;
  TaskGroup refresh_task_;
};

}  // namespace walbd
