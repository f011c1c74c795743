#pragma once

// An operator's commands that change grants. Each tells the P8 checker what it may have changed.

#include <optional>
#include <string>

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Like `volume attach`. It does nothing for a gateway that is not confined.
Task<Status> GrantVolume(Cluster& cluster, CheckedVolume& volume, GatewayHost& gateway);

// Ends the grant of `gateway_name`, or all grants, and fences no client.
Task<Status> EndGrants(Cluster& cluster, CheckedVolume& volume,
                       std::optional<std::string> gateway_name);

// Like `volume detach`.
Task<Status> DetachIdleVolume(Cluster& cluster, CheckedVolume& volume,
                              std::optional<std::string> gateway_name);

// Like `volume detach --force`.
Task<Status> DetachVolumeByForce(Cluster& cluster, CheckedVolume& volume,
                                 std::optional<std::string> gateway_name);

// Like `volume handover start`, or `volume takeover`.
Task<Status> OpenHandover(Cluster& cluster, CheckedVolume& volume, std::string destination_name,
                          bool is_takeover);

}  // namespace walbd::sim
