#include "admin/snapshot_operations.h"

#include "admin/audit_batch.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

Status ValidateSnapshotNames(const auto& operation) {
  const Status valid = ValidateName("volume", operation.volume_name);
  return valid ? ValidateName("snapshot", operation.name) : valid;
}

Task<Result<SnapshotRecord>> CreateOrFinishSnapshot(ClusterAccess cluster,
                                                    CreateSnapshotOperation operation) {
  if (operation.allows_existing) {
    // First, because CreateSnapshot needs the space for one more.
    Result<SnapshotRecord> existing =
        co_await FinishSnapshot(cluster, operation.volume_name, operation.name);
    if (existing || existing.error().code != ErrorCode::kNotFound) co_return existing;
  }
  Result<SnapshotRecord> created =
      co_await CreateSnapshot(cluster, operation.volume_name, operation.name);
  if (created || created.error().code != ErrorCode::kAlreadyExists || !operation.allows_existing)
    co_return created;
  co_return co_await FinishSnapshot(cluster, operation.volume_name, operation.name);
}

Task<Status> DeleteSnapshotIfPresent(ClusterAccess cluster, DeleteSnapshotOperation operation) {
  const Status deleted = co_await DeleteSnapshot(cluster, operation.volume_name, operation.name);
  if (deleted || deleted.error().code != ErrorCode::kNotFound || !operation.allows_missing)
    co_return deleted;
  co_return co_await RequireConfirmedCatalog(cluster.metadata, "tell whether a snapshot exists");
}

}  // namespace

Task<Result<SnapshotRecord>> ExecuteOperation(ClusterAccess cluster,
                                              CreateSnapshotOperation operation) {
  const Status valid = ValidateSnapshotNames(operation);
  if (!valid) co_return std::unexpected(valid.error());
  co_return co_await RunAudited(
      cluster,
      fmt::format("create snapshot {} of volume {}", operation.name, operation.volume_name),
      CreateOrFinishSnapshot(cluster, operation));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteSnapshotOperation operation) {
  const Status valid = ValidateSnapshotNames(operation);
  if (!valid) co_return valid;
  co_return co_await RunAudited(
      cluster,
      fmt::format("delete snapshot {} of volume {}", operation.name, operation.volume_name),
      DeleteSnapshotIfPresent(cluster, operation));
}

}  // namespace walbd
