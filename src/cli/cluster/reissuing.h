#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "cli/cluster/issuing.h"

namespace walbd {

// Writes a new key and certificate over those of each gateway in `names`, and creates its etcd
// user. A confined one is granted the volumes that it has attached. The old certificate is revoked
// when the gateway starts with the new one. It needs a running cluster.
Status ReissueGateways(const ClusterDirectoryOptions& options, const Result<Config>& config,
                       const std::vector<std::string>& names, bool reaches_all_volumes);

}  // namespace walbd
