#pragma once

#include <vector>

#include "cli/status/diagnosis.h"

namespace walbd {

// Describes `cluster.catalog` and `cluster.kept_replicas`.
std::vector<Problem> ListCatalogProblems(const ClusterStatus& cluster);

// Returns "ID of VOLUME on NODE", and the end of the replica's log.
std::string DescribeKeptReplica(const KeptReplica& replica);

}  // namespace walbd
