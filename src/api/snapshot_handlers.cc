#include <algorithm>

#include "api/handlers.h"
#include "config/config.h"

namespace walbd::api {
namespace {

Json FormatSnapshot(const SnapshotStatus& snapshot) {
  const SnapshotRecord& record = snapshot.record;
  return {{"name", record.name},
          {"id", FormatId(record.id)},
          {"size_bytes", record.size_bytes},
          {"unix_time_s", record.unix_time_s},
          {"ready", !record.IsCreating() && snapshot.copy_count > 0},
          {"allocated_bytes", snapshot.allocated_bytes}};
}

Json FormatSnapshotList(const std::vector<SnapshotStatus>& snapshots) {
  Json list = {{"snapshots", Json::array()}};
  for (const SnapshotStatus& snapshot : snapshots)
    list["snapshots"].push_back(FormatSnapshot(snapshot));
  return list;
}

Task<Result<Json>> GetSnapshots(const Call& call) {
  const Result<std::vector<SnapshotStatus>> snapshots =
      co_await ListSnapshots(call.cluster, call.GetName("volume"));
  co_return FormatResult(snapshots, FormatSnapshotList);
}

Task<Result<Json>> GetSnapshot(const Call& call) {
  const Result<std::vector<SnapshotStatus>> snapshots =
      co_await ListSnapshots(call.cluster, call.GetName("volume"));
  if (!snapshots) co_return std::unexpected(snapshots.error());
  for (const SnapshotStatus& snapshot : *snapshots) {
    if (snapshot.record.name == call.GetName("snapshot")) co_return FormatSnapshot(snapshot);
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {} has no snapshot {}", call.GetName("volume"),
                      call.GetName("snapshot"));
}

Task<Result<Json>> PutSnapshot(const Call& call) {
  const CreateSnapshotOperation operation{.volume_names = {call.GetName("volume")},
                                          .name = call.GetName("snapshot"),
                                          .allows_existing = true};
  const auto snapshot = co_await ExecuteOperation(call.cluster, operation);
  if (!snapshot) co_return std::unexpected(snapshot.error());
  co_return co_await GetSnapshot(call);
}

Task<Result<Json>> RemoveSnapshot(const Call& call) {
  const DeleteSnapshotOperation operation{.volume_name = call.GetName("volume"),
                                          .name = call.GetName("snapshot"),
                                          .allows_missing = true};
  const Status deleted = co_await ExecuteOperation(call.cluster, operation);
  co_return co_await FinishDeletion(call.cluster, deleted);
}

}  // namespace

HandlerTable ListSnapshotHandlers() {
  return {{"listSnapshots", GetSnapshots},
          {"getSnapshot", GetSnapshot},
          {"createSnapshot", PutSnapshot},
          {"deleteSnapshot", RemoveSnapshot}};
}

}  // namespace walbd::api
