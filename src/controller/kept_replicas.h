#pragma once

// A forced recovery discards only the replicas that its plan has listed. Any other complete replica
// from before it is *kept*: it may hold writes that the survivor lacks.

#include <vector>

#include "controller/cluster_status.h"
#include "controller/survey.h"

namespace walbd {

// `replica` belongs to the volume of `record`.
bool IsKeptReplica(const ReplicaStatus& replica, const VolumeRecord& record);

// Returns the kept replicas of `records` that `survey` shows.
std::vector<KeptReplica> FindKeptReplicas(const std::vector<VolumeRecord>& records,
                                          const Topology& topology, const Survey& survey);

// Adds `replica_id` to VolumeRecord::discarded_replica_ids. A full list forgets its oldest entry.
void MarkReplicaDiscarded(uint64_t replica_id, VolumeRecord& record);

}  // namespace walbd
