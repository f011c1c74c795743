#pragma once

#include "controller/admin.h"
#include "metadata/records.h"

namespace walbd {

// Removes the record of a volume in state kCreating, by compare-and-swap, and then makes one
// attempt to delete its replicas.
Task<Status> AbortCreation(ClusterAccess cluster, VolumeRecord record);

// Ends a creation that has stopped making progress. A record that etcd restored from a backup may
// be in state kCreating although the volume has been used since, so this activates a volume whose
// replicas show any use, and aborts the creation otherwise. Fails with kUnavailable if too few
// stores answer to tell, and with kConflict if the record has changed.
Task<Status> ResolveAbandonedCreation(ClusterAccess cluster, VolumeRecord record);

}  // namespace walbd
