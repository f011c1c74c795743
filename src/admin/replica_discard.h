#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "controller/admin.h"

namespace walbd {

// Returns the kept replicas (controller/kept_replicas.h) of a volume on the stores that answer.
// Fails with kNotFound if there is none.
Task<Result<std::vector<KeptReplica>>> ListKeptReplicas(ClusterAccess cluster, std::string name);

// Lets the controller delete `replicas`, a result of ListKeptReplicas, once their volume is
// healthy. Fails with kConflict if one of them is no longer kept.
Task<Status> DiscardKeptReplicas(ClusterAccess cluster, std::vector<KeptReplica> replicas);

}  // namespace walbd
