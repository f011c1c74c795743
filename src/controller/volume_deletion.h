#pragma once

#include "controller/admin.h"
#include "controller/topology.h"
#include "metadata/records.h"

namespace walbd {

// Deletes the replicas of a volume in state kDeleting, and removes its record once those that may
// remain cannot form a quorum. If a client attached it first, the volume becomes active again and
// the result is kConflict. `topology` is read only until the task first suspends.
// `request` supplies `force` and `ownership_epoch`.
Task<Status> FinishDeletion(ClusterAccess cluster, const Topology& topology, VolumeRecord record,
                            bool ignore_unreachable, DeleteReplicaRequest request = {});

}  // namespace walbd
