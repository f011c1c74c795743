#include "controller/admin.h"
#include "metadata/catalog.h"

namespace walbd {

Task<Result<VolumeRecord>> CommitVolumeRecord(ClusterAccess cluster, VolumeRecord record) {
  record.layout.signature = ComputeSignature(record.layout, cluster.layout_key);
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.UpdateVolume(std::move(record));
}

}  // namespace walbd
