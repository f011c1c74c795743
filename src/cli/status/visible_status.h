#pragma once

// The stores hide other volumes from a confined gateway's certificate, which would make them look
// lost. These functions leave such volumes out.

#include <string>

#include "base/result.h"
#include "cli/cluster_client.h"

namespace walbd {

Result<ClusterStatus> GetVisibleClusterStatus(ClusterClient& client);
// Fails with kPermissionDenied for a hidden volume.
Result<VolumeStatus> GetVisibleVolumeStatus(ClusterClient& client, const std::string& name);

}  // namespace walbd
