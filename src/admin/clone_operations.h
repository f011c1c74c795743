#pragma once

// The operations of admin/operations.h that flatten and roll back. CreateVolumeOperation makes
// clones. controller/volume_flatten.h and controller/volume_rollback.h have the contracts. Each may
// be repeated, and then finishes an interrupted one.

#include <cstdint>
#include <string>

#include "controller/volume_flatten.h"

namespace walbd {

struct FlattenVolumeOperation {
  std::string name;
  ProgressHandler on_progress;  // Optional.
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            FlattenVolumeOperation operation);

// The result is the number of bytes that it has restored.
struct RollBackVolumeOperation {
  std::string name;
  std::string snapshot_name;
};
Task<Result<uint64_t>> ExecuteOperation(ClusterAccess cluster, RollBackVolumeOperation operation);

struct AbandonRollbackOperation {
  std::string name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, AbandonRollbackOperation operation);

}  // namespace walbd
