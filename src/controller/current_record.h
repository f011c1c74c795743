#pragma once

#include <string>

#include "controller/assessment.h"

namespace walbd {

// InspectVolume for a change of the layout. After etcd was restored from a backup, a change of the
// record would reuse a generation that the replicas already hold. So this waits until a quorum has
// answered and no member is ahead of the record. It fails with kUnavailable without a quorum, and
// with kConflict if the volume is not active or no controller has adopted the newer layout in time.
Task<Result<VolumeInspection>> WaitForCurrentRecord(ClusterAccess cluster, std::string name);

}  // namespace walbd
