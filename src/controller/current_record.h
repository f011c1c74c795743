#pragma once

#include <string>

#include "controller/assessment.h"

namespace walbd {

// InspectVolume for a change of the layout. It waits until a quorum has accepted the record's
// layout and no member has one that etcd lacks (see controller/repair_plan.h). It fails with
// kUnavailable without that quorum, and with kConflict if the volume is not active or no controller
// has updated the record in time.
Task<Result<VolumeInspection>> WaitForCurrentRecord(ClusterAccess cluster, std::string name);

}  // namespace walbd
