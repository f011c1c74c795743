#pragma once

// Ends the access of certificates. A gateway's are known to etcd. Those of other roles are found in
// the cluster directory, which is that of the client's configuration.

#include <string>

#include "base/result.h"
#include "cli/cluster_client.h"

namespace walbd {

// Revokes every certificate of `name`, and waits until the processes that it could reach confirm.
// It fails with a list of the access that remains. Repeating it checks again.
Status RevokeCertificate(ClusterClient& client, const std::string& name);

// RemoveGateway, and a revocation that is not waited for. It works at any format version.
Status RemoveAndRevokeGateway(ClusterClient& client, const std::string& name);

}  // namespace walbd
