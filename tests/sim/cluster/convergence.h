#pragma once

// What a cluster must reach by itself once its faults have stopped. Each function runs the
// simulation, and reports a failure to the cluster's checker.

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// The simulated time that each of the following may take.
inline constexpr Duration kConvergenceTimeout = 180s;

// Stops the workloads. Every session attaches or is refused, and every request completes.
void CheckRequestsComplete(Cluster& cluster);

// Every volume has a session, which can write and can read the whole volume.
void CheckVolumesServe(Cluster& cluster);

// Every volume has three current replicas.
void CheckHealthBecomesOk(Cluster& cluster);

// All of the above. In addition, the replicas of each volume are byte-identical and agree with the
// client history (P4), the journals drain, and no store keeps a replica that no volume lists.
void CheckConvergence(Cluster& cluster);

}  // namespace walbd::sim
