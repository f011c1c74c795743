#include "admin/snapshot_operations.h"

#include <absl/strings/str_join.h>

#include <utility>

#include "admin/audit_batch.h"
#include "metadata/catalog_epoch.h"

namespace walbd {

namespace {

constexpr int kMaxIdempotentCreationAttempts = 4;

using SnapshotRecords = std::vector<SnapshotRecord>;

Task<Result<SnapshotRecords>> CreateSnapshotsIfAbsent(ClusterAccess cluster, SnapshotSpec spec) {
  for (int attempt = 1;; ++attempt) {
    Result<SnapshotRecords> snapshots = co_await CompleteSnapshots(cluster, spec);
    if (!snapshots && snapshots.error().code == ErrorCode::kNotFound)
      snapshots = co_await CreateSnapshots(cluster, spec);
    if (snapshots || attempt == kMaxIdempotentCreationAttempts ||
        (snapshots.error().code != ErrorCode::kAlreadyExists &&
         snapshots.error().code != ErrorCode::kConflict)) {
      co_return snapshots;
    }
  }
}

Task<Status> DeleteSnapshotIfPresent(ClusterAccess cluster, DeleteSnapshotOperation operation) {
  const Status deleted = co_await DeleteSnapshot(cluster, operation.volume_name, operation.name);
  if (deleted || deleted.error().code != ErrorCode::kNotFound || !operation.allows_missing)
    co_return deleted;
  co_return co_await RequireConfirmedCatalog(cluster.metadata, "tell whether a snapshot exists");
}

}  // namespace

Task<Result<std::vector<SnapshotRecord>>> ExecuteOperation(ClusterAccess cluster,
                                                           CreateSnapshotOperation operation) {
  SnapshotSpec spec{operation.volume_names, operation.name, operation.allows_existing};
  const Status valid = ValidateSnapshotSpec(spec);
  if (!valid) co_return std::unexpected(valid.error());
  const auto create = operation.allows_existing ? CreateSnapshotsIfAbsent : CreateSnapshots;
  co_return co_await RunAudited(cluster,
                                fmt::format("create snapshot {} of volume {}", operation.name,
                                            absl::StrJoin(operation.volume_names, ", ")),
                                create(cluster, std::move(spec)));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteSnapshotOperation operation) {
  const Status valid = ValidateSnapshotSpec({{operation.volume_name}, operation.name});
  if (!valid) co_return valid;
  co_return co_await RunAudited(
      cluster,
      fmt::format("delete snapshot {} of volume {}", operation.name, operation.volume_name),
      DeleteSnapshotIfPresent(cluster, operation));
}

}  // namespace walbd
