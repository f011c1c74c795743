#include "controller/admin.h"
#include "metadata/format_status.h"

namespace walbd {

Task<Status> RemoveGateway(ClusterAccess cluster, std::string name) {
  return RemoveProcessRecord(cluster.metadata, Role::kGateway, std::move(name));
}

}  // namespace walbd
