#pragma once

// The operations of admin/operations.h on snapshots. controller/snapshot_admin.h has the contracts.

#include <string>
#include <vector>

#include "controller/snapshot_admin.h"

namespace walbd {

struct CreateSnapshotOperation {
  std::vector<std::string> volume_names;
  std::string name;
  bool allows_existing = false;  // The snapshots are returned if all exist.
};
Task<Result<std::vector<SnapshotRecord>>> ExecuteOperation(ClusterAccess cluster,
                                                           CreateSnapshotOperation operation);

struct DeleteSnapshotOperation {
  std::string volume_name;
  std::string name;
  bool allows_missing = false;  // Succeeds if the snapshot or its volume does not exist.
};
Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteSnapshotOperation operation);

}  // namespace walbd
