#include "admin/fencing_check.h"

#include <algorithm>

#include "admin/visible_status.h"
#include "controller/assessment.h"
#include "metadata/catalog.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

// The volume may have been renamed after the attachment ended.
Task<Result<std::string>> FindCurrentVolumeName(Catalog& catalog, const ExportName& export_name) {
  const Result<VolumeRecord> named = co_await catalog.GetVolume(export_name.volume_name);
  if (named && named->layout.volume_id == export_name.volume_id) co_return export_name.volume_name;
  if (!named && named.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(named.error());
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  for (const VolumeRecord& record : *records) {
    if (record.layout.volume_id == export_name.volume_id) co_return record.layout.name;
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {} has neither a record nor a tombstone",
                      export_name.volume_name);
}

}  // namespace

bool HasNamedAttachment(const VolumeStatus& volume, const ExportName& export_name) {
  return std::ranges::any_of(volume.ownership.ListHolders(), [&](const Holder& holder) {
    return holder.name == export_name.attachment_name &&
           (export_name.attachment_id == 0 || holder.attachment_id == export_name.attachment_id);
  });
}

Task<Result<bool>> IsAttachmentFenced(ClusterAccess cluster, ExportName export_name) {
  Catalog catalog(cluster.metadata);
  const Result<bool> is_deleted = co_await catalog.HasTombstone(export_name.volume_id);
  if (!is_deleted || *is_deleted) co_return is_deleted;
  const Status confirmed = co_await RequireConfirmedCatalog(
      cluster.metadata, "tell whether attachment " + export_name.attachment_name + " has ended");
  if (!confirmed) co_return std::unexpected(confirmed.error());
  const Result<std::string> name = co_await FindCurrentVolumeName(catalog, export_name);
  if (!name) co_return std::unexpected(name.error());
  const Result<VolumeStatus> volume = co_await GetVolumeStatus(cluster, *name);
  if (!volume) co_return std::unexpected(volume.error());
  if (volume->record.layout.volume_id != export_name.volume_id) co_return false;
  if (HasQuorum(*volume, CanServe)) co_return !HasNamedAttachment(*volume, export_name);
  // A store answers a gateway without a grant as if it had no such replica.
  co_return IsHiddenFromProcess(*volume) && HasQuorum(*volume, [](const MemberStatus& member) {
    return member.condition == MemberCondition::kMissing;
  });
}

}  // namespace walbd
