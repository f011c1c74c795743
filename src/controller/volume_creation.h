#pragma once

#include "controller/admin.h"
#include "controller/clone_admin.h"
#include "controller/placement.h"
#include "metadata/records.h"

namespace walbd {

// Whether the volume fits, and concurrent creations that do not see each other's choices could fill
// a store, or leave the free space on fewer than three nodes.
bool IsNearlyFull(const Topology& topology, const Placer& placer, const VolumeSpec& spec);
// CreateVolume with a survey that concurrent creations share. The arguments outlive the task.
Task<Result<VolumeLayout>> CreatePlacedVolume(ClusterAccess cluster, const Topology& topology,
                                              Placer& placer, ParentConfirmer& confirmer,
                                              const VolumeSpec& spec);

// Removes the record of a volume in state kCreating, by compare-and-swap, and then makes one
// attempt to delete its replicas.
Task<Status> AbortCreation(ClusterAccess cluster, VolumeRecord record);

// Ends a creation that has stopped making progress. A record that etcd restored from a backup may
// be in state kCreating although the volume has been used since, so this activates a volume whose
// replicas show any use, and aborts the creation otherwise. Fails with kUnavailable if too few
// stores answer to tell, and with kConflict if the record has changed.
Task<Status> ResolveAbandonedCreation(ClusterAccess cluster, VolumeRecord record);

}  // namespace walbd
