#pragma once

// The stores hide other volumes from a confined gateway's certificate, which would make them look
// lost. These functions leave such volumes out.

#include <string>

#include "base/result.h"
#include "controller/admin.h"

namespace walbd {

bool IsHiddenFromProcess(const VolumeStatus& volume);
Task<Result<ClusterStatus>> GetVisibleClusterStatus(ClusterAccess cluster);
// Fails with kPermissionDenied for a hidden volume.
Task<Result<VolumeStatus>> GetVisibleVolumeStatus(ClusterAccess cluster, std::string name);

}  // namespace walbd
