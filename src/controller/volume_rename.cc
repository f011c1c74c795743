#include "controller/volume_rename.h"

#include <utility>

#include "controller/attachment_admin.h"
#include "controller/command_scope.h"
#include "controller/current_record.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

constexpr int kMaxRenameAttempts = 5;  // The controller changes the record during a replacement.

Status CheckRenamable(const VolumeStatus& volume, std::optional<uint64_t> volume_id) {
  const VolumeLayout& layout = volume.record.layout;
  std::string obstacle;
  if (volume_id.value_or(layout.volume_id) != layout.volume_id) {
    obstacle = fmt::format("has the id {:016x}", layout.volume_id);
  } else if (const std::optional<std::string> owner = DescribeOwner(volume)) {
    obstacle = fmt::format("is attached by {}, which finds it by its name", *owner);
  } else if (layout.settings.handover) {
    obstacle = "has an open handover to " + layout.settings.handover->destination_name;
  } else if (!layout.settings.clone.cloned_snapshot_ids.empty()) {
    obstacle = "has a snapshot that was cloned, and a clone records the name of its parent";
  } else if (layout.settings.rollback) {
    obstacle = "is being rolled back";
  } else if (layout.settings.is_importing) {
    obstacle = "is being imported";
  } else {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "cannot rename volume {}: it {}", layout.name, obstacle);
}

bool HasNameOf(const VolumeLayout& current, const VolumeLayout& changed) {
  return current.name == changed.name;
}

Task<Result<VolumeRecord>> RecordNewName(ClusterAccess cluster, std::string name,
                                         std::string new_name, std::optional<uint64_t> volume_id) {
  Catalog catalog(cluster.metadata);
  for (int attempt = 1;; ++attempt) {
    Result<VolumeRecord> holder = co_await catalog.GetVolume(new_name);
    if (holder && holder->layout.volume_id == volume_id) co_return holder;
    if (holder)
      co_return MakeError(ErrorCode::kAlreadyExists, "volume {} already exists", new_name);
    if (holder.error().code != ErrorCode::kNotFound) co_return holder;
    Status status = co_await WaitForReturningClient(cluster, name);
    if (!status) co_return std::unexpected(status.error());
    const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    status = CheckRenamable(inspection->status, volume_id);
    if (!status) co_return std::unexpected(status.error());
    VolumeRecord record = inspection->status.record;
    volume_id = record.layout.volume_id;
    record.previous_name = std::exchange(record.layout.name, new_name);
    record.layout.AdvanceMembership();
    record.layout.rename_generation = record.layout.generation;
    status = SignVolumeRecord(cluster, record);
    if (status) status = co_await ConfirmRequester(cluster);
    if (!status) co_return std::unexpected(status.error());
    Result<VolumeRecord> renamed = co_await catalog.RenameVolume(record);
    if (renamed || renamed.error().code != ErrorCode::kConflict || attempt == kMaxRenameAttempts) {
      co_return renamed;
    }
  }
}

}  // namespace

Task<Result<VolumeLayout>> RenameVolume(ClusterAccess cluster, std::string name,
                                        std::string new_name, std::optional<uint64_t> volume_id) {
  Catalog catalog(cluster.metadata);
  Status status = co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "volume rename");
  // The new name may be that of a volume whose record is lost.
  if (status) status = co_await RequireConfirmedCatalog(cluster.metadata, "rename volume " + name);
  if (!status) co_return std::unexpected(status.error());
  const Result<VolumeRecord> record = co_await RecordNewName(cluster, name, new_name, volume_id);
  if (!record) co_return std::unexpected(record.error());
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  const VolumeLayout resolved = topology->ResolveAddresses(record->layout);
  const Result<bool> is_in_effect =
      co_await ConfirmLayout(cluster, resolved.members, record->layout, HasNameOf);
  if (!is_in_effect) co_return std::unexpected(is_in_effect.error());
  if (*is_in_effect) co_return record->layout;
  co_return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                      new_name);
}

}  // namespace walbd
