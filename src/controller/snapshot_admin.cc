#include "controller/snapshot_admin.h"

#include <algorithm>
#include <utility>

#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "controller/settings_update.h"
#include "protocol/snapshot_messages.h"
#include "writer/writer.h"

namespace walbd {
namespace {

constexpr Duration kSnapshotListTimeout = 3s;
constexpr Duration kMarkerCommitTimeout = 30s;
constexpr Duration kMarkerPollInterval = 20ms;
// Each failed attempt means that a concurrent creation has succeeded.
constexpr int kMaxMarkerAttempts = 8;

using ListResult = Result<ListSnapshotsReply>;
using ListPredicate = std::function<bool(const std::vector<ListResult>& replies)>;

Task<> FetchMemberList(StoreClient& client, Member member, ListSnapshotsRequest request,
                       ListResult& reply, Condition& finished) {
  request.replica_id = member.replica_id;
  reply = co_await CallIdempotent(client, member.store, request, kSnapshotListTimeout);
  finished.NotifyAll();
}

// Returns a result for each member, when all have one or `is_enough` holds.
Task<std::vector<ListResult>> FetchLists(StoreClient& client, std::vector<Member> members,
                                         ListSnapshotsRequest request,
                                         ListPredicate is_enough = nullptr) {
  std::vector<ListResult> replies(members.size(), MakeError(ErrorCode::kTimeout, "no answer"));
  Condition finished(client.GetLoop());
  TaskGroup tasks;
  for (size_t index = 0; index < members.size(); ++index)
    tasks.Spawn(FetchMemberList(client, members[index], request, replies[index], finished));
  while (tasks.GetTaskCount() > 0 && !(is_enough && is_enough(replies))) co_await finished.Wait();
  co_return replies;
}

const SnapshotInfo* FindSnapshotInfo(const ListResult& reply, uint64_t snapshot_id) {
  if (!reply) return nullptr;
  const auto position = std::ranges::find(reply->list.snapshots, snapshot_id, &SnapshotInfo::id);
  return position == reply->list.snapshots.end() ? nullptr : &*position;
}

// Returns the snapshots that only the replicas know of, after a restore of etcd and a forced
// recovery. The next request would otherwise delete them. It also checks the members' space.
Task<Result<std::vector<uint64_t>>> PrepareRequest(ClusterAccess cluster, std::string volume_name) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, volume_name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeStatus& volume = inspection->status;
  const VolumeLayout layout = inspection->topology.ResolveAddresses(volume.record.layout);
  std::vector<Member> members;
  for (size_t index = 0; index < layout.members.size(); ++index) {
    if (CanServe(volume.members[index])) members.push_back(layout.members[index]);
  }
  const ListSnapshotsRequest request{.checks_space = true};
  const std::vector<ListResult> replies = co_await FetchLists(cluster.stores, members, request);
  if (std::ranges::none_of(replies, &ListResult::has_value))
    co_return MakeError(ErrorCode::kUnavailable, "no replica of volume {} lists its snapshots",
                        volume_name);
  std::vector<uint64_t> unknown_ids;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) continue;
    if (!replies[index]->has_audited_holes) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the replica of volume {} at {} is still comparing its holes with its "
                          "peers' after an upgrade; run the command again later",
                          volume_name, members[index].store.address);
    }
    if (!replies[index]->can_reserve) {
      co_return MakeError(ErrorCode::kNoSpace,
                          "the store at {} cannot reserve space for a snapshot of volume {}, which "
                          "may grow to the bytes that the volume has allocated",
                          members[index].store.address, volume_name);
    }
    for (const SnapshotInfo& snapshot : replies[index]->list.snapshots) {
      if (snapshot.marker.generation > layout.settings.snapshots.request_generation &&
          snapshot.marker.generation < layout.generation &&
          std::ranges::count(unknown_ids, snapshot.id) == 0) {
        unknown_ids.push_back(snapshot.id);
      }
    }
  }
  co_return unknown_ids;
}

Status AddSnapshot(VolumeRecord& record, SnapshotRecord& snapshot,
                   const std::vector<uint64_t>& unknown_ids) {
  SnapshotSettings& settings = record.layout.settings.snapshots;
  if (record.layout.settings.is_importing)
    return MakeError(ErrorCode::kConflict, "volume {} is being imported", record.layout.name);
  if (settings.HasId(snapshot.id)) return {};
  for (const uint64_t id : unknown_ids) {
    if (!settings.HasId(id)) settings.ids.push_back(id);
  }
  record.snapshots = ListSnapshotRecords(record);
  if (std::ranges::count(record.snapshots, snapshot.name, &SnapshotRecord::name) > 0) {
    return MakeError(ErrorCode::kAlreadyExists, "volume {} already has a snapshot {}",
                     record.layout.name, snapshot.name);
  }
  if (settings.ids.size() >= kMaxSnapshotCount) {
    return MakeError(ErrorCode::kNoSpace, "volume {} has {} snapshots, which is the maximum",
                     record.layout.name, settings.ids.size());
  }
  snapshot.size_bytes = record.layout.size_bytes;
  record.snapshots.push_back(snapshot);
  settings.ids.push_back(snapshot.id);
  return {};
}

void RemoveSnapshot(VolumeRecord& record, uint64_t snapshot_id) {
  SnapshotSettings& settings = record.layout.settings.snapshots;
  std::erase(settings.ids, snapshot_id);
  if (settings.requested_id == snapshot_id) settings.requested_id = 0;
  record.snapshots = ListSnapshotRecords(record);
}

// Returns true when a member has the snapshot, and false when one has a later marker in its place.
Task<Result<bool>> WaitForMarker(ClusterAccess cluster, std::string volume_name,
                                 uint64_t snapshot_id, uint64_t generation) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kMarkerCommitTimeout;
  const auto has_snapshot = [snapshot_id](const ListResult& reply) {
    return FindSnapshotInfo(reply, snapshot_id) != nullptr;
  };
  const auto is_superseded = [generation](const ListResult& reply) {
    return reply && (reply->list.last_marker.generation >= generation ||
                     reply->settings.request_generation > generation);
  };
  const ListPredicate is_enough = [&](const std::vector<ListResult>& replies) {
    return std::ranges::any_of(replies, has_snapshot);
  };
  const ListSnapshotsRequest request{.awaited_generation = generation};
  std::unique_ptr<Writer> writer;
  for (bool is_first = true; loop.GetTime() < deadline; is_first = false) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, volume_name);
    if (!inspection) co_return std::unexpected(inspection.error());
    const VolumeLayout layout =
        inspection->topology.ResolveAddresses(inspection->status.record.layout);
    if (writer) {
      writer->UpdateLayout(inspection->status.record.layout);
    } else if (!is_first || !inspection->status.owner_name) {
      writer = Writer::Create(cluster.stores,
                              {.layout = inspection->status.record.layout,
                               .mode = AttachMode::kMaintenance,
                               .on_attached = [] {},
                               .on_stopped = [&writer](const Error&) { writer.reset(); }});
    }
    const std::vector<ListResult> replies =
        co_await FetchLists(cluster.stores, layout.members, request, is_enough);
    if (is_enough(replies)) co_return true;
    if (std::ranges::any_of(replies, is_superseded) ||
        layout.settings.snapshots.requested_id != snapshot_id)
      co_return false;
    co_await Sleep(loop, kMarkerPollInterval);
  }
  co_return MakeError(ErrorCode::kTimeout, "volume {} did not commit the snapshot within {} s",
                      volume_name, kMarkerCommitTimeout / 1s);
}

Task<Status> CommitMarker(ClusterAccess cluster, std::string volume_name, SnapshotRecord& snapshot,
                          const std::vector<uint64_t>& unknown_ids) {
  for (int attempt = 0; attempt < kMaxMarkerAttempts; ++attempt) {
    uint64_t generation = 0;
    const RecordEditor request_marker = [&](const VolumeStatus& /*volume*/, VolumeRecord& record) {
      SnapshotSettings& settings = record.layout.settings.snapshots;
      if (attempt > 0 && !settings.HasId(snapshot.id))
        return Status(MakeError(ErrorCode::kConflict, "snapshot {} was deleted during its creation",
                                snapshot.name));
      if (Status added = AddSnapshot(record, snapshot, unknown_ids); !added) return added;
      settings.requested_id = snapshot.id;
      settings.request_generation = generation = record.layout.generation + 1;
      return Status();
    };
    const Result<VolumeLayout> layout = co_await UpdateRecord(cluster, volume_name, request_marker);
    if (!layout) co_return std::unexpected(layout.error());
    const Result<bool> has_marker =
        co_await WaitForMarker(cluster, volume_name, snapshot.id, generation);
    if (!has_marker) co_return std::unexpected(has_marker.error());
    if (*has_marker) co_return Status();
  }
  co_return MakeError(ErrorCode::kConflict, "volume {} was changed by concurrent operations",
                      volume_name);
}

// `status` is the outcome of the marker. The snapshot is deleted if that is an error.
Task<Result<SnapshotRecord>> EndRequest(ClusterAccess cluster, std::string volume_name,
                                        SnapshotRecord snapshot, Status status) {
  const RecordEditor end_request = [&](const VolumeStatus& /*volume*/, VolumeRecord& record) {
    SnapshotSettings& settings = record.layout.settings.snapshots;
    if (status && !settings.HasId(snapshot.id))
      status = MakeError(ErrorCode::kConflict, "snapshot {} was deleted during its creation",
                         snapshot.name);
    if (!status) RemoveSnapshot(record, snapshot.id);
    if (settings.requested_id == snapshot.id) settings.requested_id = 0;
    // The volume may have grown before the marker.
    for (SnapshotRecord& recorded : record.snapshots) {
      if (recorded.id == snapshot.id)
        recorded.size_bytes = snapshot.size_bytes = record.layout.size_bytes;
    }
    return Status();
  };
  const Result<VolumeLayout> ended = co_await UpdateRecord(cluster, volume_name, end_request);
  if (!status) co_return std::unexpected(status.error());
  if (!ended) co_return std::unexpected(ended.error());
  co_return snapshot;
}

}  // namespace

std::vector<SnapshotRecord> ListSnapshotRecords(const VolumeRecord& record) {
  std::vector<SnapshotRecord> snapshots;
  for (const uint64_t id : record.layout.settings.snapshots.ids) {
    const auto known = std::ranges::find(record.snapshots, id, &SnapshotRecord::id);
    snapshots.push_back(
        known != record.snapshots.end()
            ? *known
            : SnapshotRecord{id, fmt::format("{:016x}", id), record.layout.size_bytes});
  }
  return snapshots;
}

Result<SnapshotRecord> FindSnapshotRecord(const VolumeRecord& record, std::string_view name) {
  for (const SnapshotRecord& snapshot : ListSnapshotRecords(record)) {
    if (snapshot.name == name) return snapshot;
  }
  return MakeError(ErrorCode::kNotFound, "volume {} has no snapshot {}", record.layout.name, name);
}

Task<Result<SnapshotRecord>> CreateSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name) {
  Catalog catalog(cluster.metadata);
  Status status = ValidateName("snapshot", snapshot_name);
  if (status)
    status = co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "snapshot create");
  if (!status) co_return std::unexpected(status.error());
  const Result<std::vector<uint64_t>> unknown_ids = co_await PrepareRequest(cluster, volume_name);
  if (!unknown_ids) co_return std::unexpected(unknown_ids.error());
  SnapshotRecord snapshot{
      .id = cluster.stores.GetLoop().GenerateRandom() | 1,
      .name = std::move(snapshot_name),
      .unix_time_s = static_cast<uint64_t>(cluster.stores.GetLoop().GetUnixTime() / 1s)};
  status = co_await CommitMarker(cluster, volume_name, snapshot, *unknown_ids);
  if (snapshot.size_bytes == 0) co_return std::unexpected(status.error());  // Nothing is recorded.
  co_return co_await EndRequest(cluster, volume_name, snapshot, status);
}

Task<Result<SnapshotRecord>> FinishSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name) {
  Catalog catalog(cluster.metadata);
  const Result<VolumeRecord> record = co_await catalog.GetVolume(volume_name);
  if (!record) co_return std::unexpected(record.error());
  Result<SnapshotRecord> snapshot = FindSnapshotRecord(*record, snapshot_name);
  if (!snapshot) co_return snapshot;
  const SnapshotSettings& settings = record->layout.settings.snapshots;
  // The replicas may lack the layout with the request.
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, volume_name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const Result<bool> has_marker =
      co_await WaitForMarker(cluster, volume_name, snapshot->id, settings.request_generation);
  if (!has_marker) co_return std::unexpected(has_marker.error());
  if (!*has_marker) {
    co_return MakeError(ErrorCode::kConflict,
                        "no replica of volume {} that answers has snapshot {}; repeat the request, "
                        "or delete the snapshot if all answer",
                        volume_name, snapshot_name);
  }
  if (settings.requested_id != snapshot->id) co_return snapshot;
  co_return co_await EndRequest(cluster, volume_name, *snapshot, Status());
}

Task<Status> DeleteSnapshot(ClusterAccess cluster, std::string volume_name,
                            std::string snapshot_name) {
  uint64_t snapshot_id = 0;
  const RecordEditor remove = [&](const VolumeStatus& /*volume*/, VolumeRecord& record) -> Status {
    if (snapshot_id == 0) {
      const Result<SnapshotRecord> snapshot = FindSnapshotRecord(record, snapshot_name);
      if (!snapshot) return std::unexpected(snapshot.error());
      snapshot_id = snapshot->id;
    }
    RemoveSnapshot(record, snapshot_id);
    return {};
  };
  const Result<VolumeLayout> layout = co_await UpdateRecord(cluster, volume_name, remove);
  if (!layout) co_return std::unexpected(layout.error());
  co_return Status();
}

Task<Result<std::vector<SnapshotStatus>>> ListSnapshots(ClusterAccess cluster,
                                                        std::string volume_name) {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, volume_name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeRecord& record = inspection->status.record;
  std::vector<SnapshotStatus> statuses;
  if (record.layout.settings.snapshots.ids.empty()) co_return statuses;
  const VolumeLayout layout = inspection->topology.ResolveAddresses(record.layout);
  const ListSnapshotsRequest request{};
  const std::vector<ListResult> replies =
      co_await FetchLists(cluster.stores, layout.members, request);
  for (const SnapshotRecord& snapshot : ListSnapshotRecords(record)) {
    SnapshotStatus& status = statuses.emplace_back(
        snapshot, /*is_creating=*/snapshot.id == layout.settings.snapshots.requested_id);
    for (const ListResult& reply : replies) {
      const SnapshotInfo* info = FindSnapshotInfo(reply, snapshot.id);
      if (info == nullptr || !reply->list.IsReadable(snapshot.id)) continue;
      ++status.copy_count;
      status.allocated_bytes = std::max(status.allocated_bytes, info->allocated_bytes);
    }
  }
  co_return statuses;
}

}  // namespace walbd
