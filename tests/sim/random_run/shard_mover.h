#pragma once

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Moves random replicas to random shards of their stores, at random times and until it is
// destroyed. A simulated load is too light to make the nodes' own balancers act.
Task<> MoveReplicasBetweenShards(Cluster& cluster);

}  // namespace walbd::sim
