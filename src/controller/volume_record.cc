#include "controller/admin.h"
#include "metadata/catalog.h"

namespace walbd {

Task<Result<VolumeRecord>> CommitVolumeRecord(ClusterAccess cluster, VolumeRecord record) {
  // A record of release 0.2 may be too large already, and can then only be deleted.
  if (const Status valid = record.layout.ValidateForReplica();
      !valid && record.state != VolumeState::kDeleting) {
    co_return MakeError(valid.error().code, "cannot change volume {}: {}", record.layout.name,
                        valid.error().message);
  }
  record.layout.signature = ComputeSignature(record.layout, cluster.layout_key);
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.UpdateVolume(std::move(record));
}

}  // namespace walbd
