#include "admin/clone_operations.h"

#include <utility>

#include "admin/audit_batch.h"
#include "controller/volume_rollback.h"

namespace walbd {

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            FlattenVolumeOperation operation) {
  const Status valid = ValidateName("volume", operation.name);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action = "flatten volume " + operation.name;
  co_return co_await RunAudited(cluster, action,
                                FlattenVolume(cluster, operation.name, operation.on_progress));
}

Task<Result<uint64_t>> ExecuteOperation(ClusterAccess cluster, RollBackVolumeOperation operation) {
  Status valid = ValidateName("volume", operation.name);
  if (valid) valid = ValidateName("snapshot", operation.snapshot_name);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action =
      fmt::format("roll volume {} back to snapshot {}", operation.name, operation.snapshot_name);
  co_return co_await RunAudited(cluster, action,
                                RollBackVolume(cluster, operation.name, operation.snapshot_name));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, AbandonRollbackOperation operation) {
  const Status valid = ValidateName("volume", operation.name);
  if (!valid) co_return valid;
  const std::string action = "abandon the rollback of volume " + operation.name;
  co_return co_await RunAudited(cluster, action, AbandonRollback(cluster, operation.name));
}

}  // namespace walbd
