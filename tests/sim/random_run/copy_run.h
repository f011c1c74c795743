#pragma once

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Under load, copies the machines of nodes, and starts, stops, cuts off and adopts originals and
// copies at random, among pauses, partitions, disk errors, and outages and restores of etcd. It
// then checks that the cluster converges on whichever machines hold the stores.
void RunWithDiskCopies(Cluster& cluster);

}  // namespace walbd::sim
