#include "controller/admin.h"
#include "controller/command_scope.h"
#include "metadata/catalog.h"

namespace walbd {

Status SignVolumeRecord(ClusterAccess cluster, VolumeRecord& record) {
  // A record of release 0.2 may be too large already, and can then only be deleted.
  if (const Status valid = record.layout.ValidateForReplica();
      !valid && record.state != VolumeState::kDeleting) {
    return MakeError(valid.error().code, "cannot change volume {}: {}", record.layout.name,
                     valid.error().message);
  }
  record.layout.signature = ComputeSignature(record.layout, cluster.layout_key);
  return {};
}

Task<Result<VolumeRecord>> CommitVolumeRecord(ClusterAccess cluster, VolumeRecord record) {
  if (const Status valid = SignVolumeRecord(cluster, record); !valid) {
    co_return std::unexpected(valid.error());
  }
  const Status is_awaited = co_await ConfirmRequester(cluster);
  if (!is_awaited) co_return std::unexpected(is_awaited.error());
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.UpdateVolume(std::move(record));
}

}  // namespace walbd
