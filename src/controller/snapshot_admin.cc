#include "controller/snapshot_admin.h"

#include <algorithm>

#include "controller/assessment.h"
#include "controller/command_scope.h"
#include "controller/settings_update.h"
#include "controller/snapshot_lists.h"

namespace walbd {

// The new revision also defeats a request or a confirmation that is still on its way to etcd.
Task<Status> RemoveUnconfirmedSnapshots(ClusterAccess cluster, std::string volume_name,
                                        std::vector<uint64_t> snapshot_ids) {
  const SettingsEditor remove = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    for (const uint64_t id : snapshot_ids) {
      const SnapshotRecord* snapshot = settings.snapshots.FindById(id);
      if (snapshot != nullptr && snapshot->IsCreating()) settings.snapshots.Remove(id);
    }
    return Status();
  };
  const Result<VolumeLayout> layout =
      co_await UpdateSettings(SkipRequesterCheck(cluster), volume_name, remove);
  co_return layout ? Status() : std::unexpected(layout.error());
}

Task<Status> DeleteSnapshot(ClusterAccess cluster, std::string volume_name,
                            std::string snapshot_name) {
  const Result<VolumeRecord> first_record = co_await ReadVolumeRecord(cluster, volume_name);
  if (!first_record) co_return std::unexpected(first_record.error());
  // A later snapshot of that name stays. The first record lacks one that a restore of etcd has
  // lost.
  const SnapshotRecord* listed = first_record->layout.settings.snapshots.FindByName(snapshot_name);
  uint64_t snapshot_id = listed != nullptr && !listed->IsCreating() ? listed->id : 0;
  const RecordEditor remove = [&](const VolumeStatus& /*volume*/, VolumeRecord& record) -> Status {
    SnapshotSettings& settings = record.layout.settings.snapshots;
    if (snapshot_id == 0) {
      const SnapshotRecord* snapshot = settings.FindByName(snapshot_name);
      if (snapshot == nullptr)
        return std::unexpected(FindSnapshot(record.layout, snapshot_name).error());
      snapshot_id = snapshot->id;
    }
    settings.Remove(snapshot_id);
    record.deleted_snapshot_id = snapshot_id;
    return {};
  };
  const Result<VolumeLayout> layout = co_await UpdateRecord(cluster, volume_name, remove);
  if (!layout) co_return std::unexpected(layout.error());
  co_return Status();
}

Task<Status> RecordSnapshotIdentity(ClusterAccess cluster, std::string volume_name,
                                    uint64_t snapshot_id, uint64_t source_id,
                                    uint64_t content_digest) {
  const SettingsEditor edit = [&](const VolumeStatus& /*volume*/,
                                  VolumeSettings& settings) -> Status {
    std::vector<SnapshotRecord>& records = settings.snapshots.records;
    const auto snapshot = std::ranges::find(records, snapshot_id, &SnapshotRecord::id);
    if (snapshot == records.end())
      return MakeError(ErrorCode::kNotFound, "snapshot {:016x} was deleted", snapshot_id);
    if (source_id != 0) snapshot->source_id = source_id;
    if (content_digest != 0) snapshot->content_digest = content_digest;
    if (settings.snapshots.FitsInLayout()) return {};
    return MakeError(ErrorCode::kNoSpace, "volume {} has too many snapshots", volume_name);
  };
  const Result<VolumeLayout> layout = co_await UpdateSettingsIfChanged(cluster, volume_name, edit);
  co_return layout ? Status() : std::unexpected(layout.error());
}

Task<Result<std::vector<SnapshotStatus>>> ListSnapshots(ClusterAccess cluster,
                                                        std::string volume_name) {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, volume_name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeRecord& record = inspection->status.record;
  std::vector<SnapshotStatus> statuses;
  if (record.layout.settings.snapshots.records.empty()) co_return statuses;
  const VolumeLayout layout = inspection->topology.ResolveAddresses(record.layout);
  const ListSnapshotsRequest request{};
  const std::vector<SnapshotListResult> replies =
      co_await FetchSnapshotLists(cluster.stores, layout.members, request);
  for (const SnapshotRecord& snapshot : layout.settings.snapshots.records) {
    SnapshotStatus& status = statuses.emplace_back(snapshot);
    for (const SnapshotListResult& reply : replies) {
      const SnapshotInfo* info = FindSnapshotInfo(reply, snapshot.id);
      if (info == nullptr || !reply->list.IsReadable(snapshot.id)) continue;
      ++status.copy_count;
      status.allocated_bytes = std::max(status.allocated_bytes, info->allocated_bytes);
    }
  }
  co_return statuses;
}

}  // namespace walbd
