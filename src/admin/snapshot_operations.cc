#include "admin/snapshot_operations.h"

#include "admin/audit_batch.h"

namespace walbd {
namespace {

Status ValidateSnapshotNames(const auto& operation) {
  const Status valid = ValidateName("volume", operation.volume_name);
  return valid ? ValidateName("snapshot", operation.name) : valid;
}

}  // namespace

Task<Result<SnapshotRecord>> ExecuteOperation(ClusterAccess cluster,
                                              CreateSnapshotOperation operation) {
  const Status valid = ValidateSnapshotNames(operation);
  if (!valid) co_return std::unexpected(valid.error());
  co_return co_await RunAudited(
      cluster.metadata,
      fmt::format("create snapshot {} of volume {}", operation.name, operation.volume_name),
      CreateSnapshot(cluster, operation.volume_name, operation.name));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteSnapshotOperation operation) {
  const Status valid = ValidateSnapshotNames(operation);
  if (!valid) co_return valid;
  co_return co_await RunAudited(
      cluster.metadata,
      fmt::format("delete snapshot {} of volume {}", operation.name, operation.volume_name),
      DeleteSnapshot(cluster, operation.volume_name, operation.name));
}

}  // namespace walbd
