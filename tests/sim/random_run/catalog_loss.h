#pragma once

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Restores etcd from `snapshot` under load, however old that is. It then acts as the operator, who
// runs `catalog rebuild`, and repeats the ends of drains and the deletions that no store knows.
// The cluster has converged before, and must have a record of each of its volumes afterwards.
void RestoreAndRebuildCatalog(Cluster& cluster, const MemoryKeyValueServer::Snapshot& snapshot);

}  // namespace walbd::sim
