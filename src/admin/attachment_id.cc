#include "admin/attachment_id.h"

#include "metadata/catalog.h"
#include "protocol/format_version.h"

namespace walbd {

Task<Result<bool>> MayExportAttachmentIds(ClusterAccess cluster) {
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.HasFormatVersion(kIdentityFormatVersion);
}

Task<Result<uint64_t>> FindExportedAttachmentId(ClusterAccess cluster, std::string volume_name,
                                                std::string attachment_name) {
  if (attachment_name.empty()) co_return 0;
  const Result<bool> may_export = co_await MayExportAttachmentIds(cluster);
  if (!may_export) co_return std::unexpected(may_export.error());
  if (!*may_export) co_return 0;
  const Result<VolumeStatus> volume = co_await GetVolumeStatus(cluster, std::move(volume_name));
  if (!volume) co_return std::unexpected(volume.error());
  for (const Holder& holder : volume->ownership.ListHolders()) {
    if (holder.name == attachment_name) co_return holder.attachment_id;
  }
  co_return 0;
}

}  // namespace walbd
