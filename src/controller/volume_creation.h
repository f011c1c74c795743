#pragma once

#include "controller/admin.h"
#include "metadata/records.h"

namespace walbd {

// Removes the record of a volume in state kCreating, by compare-and-swap, and then makes one
// attempt to delete its replicas.
Task<Status> AbortCreation(ClusterAccess cluster, VolumeRecord record);

}  // namespace walbd
