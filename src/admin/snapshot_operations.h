#pragma once

// The operations of admin/operations.h on snapshots. controller/snapshot_admin.h has the contracts.

#include <string>

#include "controller/snapshot_admin.h"

namespace walbd {

struct CreateSnapshotOperation {
  std::string volume_name;
  std::string name;
};
Task<Result<SnapshotRecord>> ExecuteOperation(ClusterAccess cluster,
                                              CreateSnapshotOperation operation);

struct DeleteSnapshotOperation {
  std::string volume_name;
  std::string name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteSnapshotOperation operation);

}  // namespace walbd
