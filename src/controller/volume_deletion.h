#pragma once

#include "controller/admin.h"
#include "metadata/records.h"

namespace walbd {

// Ends the deletion of a volume in state kDeleting that has stopped making progress. If a client
// has the volume, or the stores show that the record is outdated, the volume becomes active again
// and the result is kConflict. Fails with kUnavailable if too few stores answer.
Task<Status> ResolveAbandonedDeletion(ClusterAccess cluster, VolumeRecord record);

}  // namespace walbd
