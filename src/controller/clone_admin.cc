#include "controller/clone_admin.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "controller/assessment.h"
#include "controller/member_requests.h"
#include "controller/record_check.h"
#include "controller/settings_update.h"
#include "controller/snapshot_admin.h"
#include "controller/unrecorded_replicas.h"
#include "metadata/catalog_epoch.h"
#include "metadata/volume_tracker.h"

namespace walbd {
namespace {

constexpr size_t kMaxNamedCloneCount = 10;
constexpr int kMaxConfirmationAttempts = 5;

bool InheritsFrom(const VolumeLayout& layout, std::span<const uint64_t> snapshot_ids) {
  return std::ranges::any_of(layout.settings.clone.ancestors, [&](const Ancestor& ancestor) {
    return std::ranges::count(snapshot_ids, ancestor.snapshot_id) > 0;
  });
}

// Returns the names of the clones that only their replicas know, after a restore of etcd.
Task<Result<std::set<std::string>>> ListUnrecordedClones(ClusterAccess cluster,
                                                         const std::vector<VolumeRecord>& records,
                                                         std::vector<uint64_t> snapshot_ids) {
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  SurveyRequests requests = RequestAllReplicas(*topology);
  const Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  const Result<std::vector<UnrecordedReplica>> replicas =
      co_await FindUnrecordedReplicas(cluster.metadata, records, *topology, survey);
  if (!replicas) co_return std::unexpected(replicas.error());
  std::set<std::string> names;
  for (const UnrecordedReplica& replica : *replicas) {
    const Result<VolumeLayout> layout =
        co_await FetchLayout(cluster.stores, replica.member, replica.volume_id);
    if (!layout && layout.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(layout.error());
    if (layout && InheritsFrom(*layout, snapshot_ids)) names.insert(layout->name);
  }
  co_return names;
}

// A restored record may list a snapshot that was deleted, or be that of the name's former holder.
Task<Result<VolumeRecord>> ReadCurrentParent(ClusterAccess cluster, std::string name) {
  Catalog catalog(cluster.metadata);
  for (int attempt = 0; attempt < kMaxConfirmationAttempts; ++attempt) {
    const Result<VolumeRecord> record = co_await catalog.GetVolume(name);
    if (!record) co_return record;
    const Result<std::optional<CheckedRecord>> result = co_await CheckRecord(cluster, *record);
    if (!result) co_return std::unexpected(result.error());
    const std::optional<CheckedRecord>& checked = *result;
    if (!checked) continue;
    if (checked->is_confirmed) co_return record;
    co_return MakeError(ErrorCode::kUnavailable, "cannot clone volume {}: {}", name,
                        checked->inspection.status.problem);
  }
  co_return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                      name);
}

Task<Status> MarkAsCloned(ClusterAccess cluster, std::string volume_name, SnapshotRecord snapshot) {
  const Status readable = co_await CheckSnapshotIsReadable(cluster, volume_name, snapshot);
  if (!readable) co_return readable;
  const SettingsEditor mark = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    if (!settings.snapshots.HasId(snapshot.id)) {
      return Status(MakeError(ErrorCode::kNotFound, "snapshot {} of volume {} was deleted",
                              snapshot.name, volume_name));
    }
    if (!settings.clone.HasBeenCloned(snapshot.id))
      settings.clone.cloned_snapshot_ids.push_back(snapshot.id);
    return Status();
  };
  const Result<VolumeLayout> marked = co_await UpdateSettingsIfChanged(cluster, volume_name, mark);
  co_return marked ? Status() : std::unexpected(marked.error());
}

}  // namespace

Task<Status> CheckSnapshotIsReadable(ClusterAccess cluster, std::string volume_name,
                                     SnapshotRecord snapshot) {
  const Result<std::vector<SnapshotStatus>> statuses = co_await ListSnapshots(cluster, volume_name);
  if (!statuses) co_return std::unexpected(statuses.error());
  const auto is_readable = [&snapshot](const SnapshotStatus& status) {
    return status.record.id == snapshot.id && status.copy_count > 0;
  };
  if (std::ranges::any_of(*statuses, is_readable)) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable,
                      "no replica of volume {} that answers has its snapshot {}", volume_name,
                      snapshot.name);
}

Task<Result<VolumeSpec>> PrepareClone(ClusterAccess cluster, CloneSource source) {
  if (Status valid = ValidateName("snapshot", source.snapshot_name); !valid)
    co_return std::unexpected(valid.error());
  const Result<VolumeRecord> parent = co_await ReadCurrentParent(cluster, source.volume_name);
  if (!parent) co_return std::unexpected(parent.error());
  const Result<SnapshotRecord> snapshot = FindSnapshot(parent->layout, source.snapshot_name);
  if (!snapshot) co_return std::unexpected(snapshot.error());
  const VolumeLayout& layout = parent->layout;
  VolumeSpec spec{.size_bytes = snapshot->size_bytes};
  spec.settings.device_class = layout.settings.device_class;
  std::vector<Ancestor>& ancestors = spec.settings.clone.ancestors;
  ancestors = layout.settings.clone.ancestors;
  if (ancestors.size() >= kMaxAncestorCount) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "volume {} has {} ancestors, which is the maximum; flatten it first",
                        layout.name, ancestors.size());
  }
  ancestors.insert(ancestors.begin(), {layout.volume_id, layout.name, snapshot->id,
                                       snapshot->size_bytes, layout.members});
  if (!layout.settings.clone.HasBeenCloned(snapshot->id)) {
    const Status marked = co_await MarkAsCloned(cluster, layout.name, *snapshot);
    if (!marked) co_return std::unexpected(marked.error());
  }
  co_return spec;
}

Task<Status> ParentConfirmer::ConfirmParent(const VolumeLayout& layout, Revision clone_revision) {
  if (!layout.settings.clone.HasParent()) co_return Status();
  const Ancestor& parent = layout.settings.clone.ancestors.front();
  Revision& confirmed_revision = confirmed_revisions_[parent.snapshot_id];
  while (is_busy_ && confirmed_revision <= clone_revision) co_await finished_.Wait();
  if (confirmed_revision > clone_revision) co_return Status();
  is_busy_ = true;
  const absl::Cleanup release = [this] {
    is_busy_ = false;
    finished_.NotifyAll();
  };
  const Result<Revision> revision = co_await AdvanceRevision(parent, clone_revision);
  if (!revision) co_return std::unexpected(revision.error());
  confirmed_revision = *revision;
  co_return Status();
}

Task<Result<Revision>> ParentConfirmer::AdvanceRevision(Ancestor parent, Revision clone_revision) {
  Catalog catalog(cluster_.metadata);
  // A conflict means that another write has advanced the revision.
  for (int attempt = 1;; ++attempt) {
    Result<VolumeRecord> record = co_await catalog.GetVolume(parent.volume_name);
    if (!record && record.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(record.error());
    if (!record || record->layout.volume_id != parent.volume_id ||
        record->state == VolumeState::kDeleting ||
        !record->layout.settings.clone.HasBeenCloned(parent.snapshot_id)) {
      co_return MakeError(ErrorCode::kConflict,
                          "volume {} or its snapshot was deleted or renamed during the cloning",
                          parent.volume_name);
    }
    if (record->revision <= clone_revision) record = co_await catalog.UpdateVolume(*record);
    if (record) co_return record->revision;
    if (record.error().code != ErrorCode::kConflict || attempt == kMaxConfirmationAttempts)
      co_return std::unexpected(record.error());
  }
}

std::vector<uint64_t> ListPossiblyClonedSnapshots(const VolumeLayout& layout, bool has_quorum) {
  if (has_quorum && layout.recovery_generation == 0)
    return layout.settings.clone.cloned_snapshot_ids;
  std::vector<uint64_t> snapshot_ids;
  snapshot_ids.reserve(layout.settings.snapshots.records.size());
  for (const SnapshotRecord& snapshot : layout.settings.snapshots.records) {
    snapshot_ids.push_back(snapshot.id);
  }
  return snapshot_ids;
}

Task<Status> CheckHasNoClones(ClusterAccess cluster, std::vector<uint64_t> snapshot_ids,
                              std::string action) {
  if (snapshot_ids.empty()) co_return Status();
  const Status is_confirmed = co_await RequireConfirmedCatalog(cluster.metadata, action);
  if (!is_confirmed) co_return is_confirmed;
  Catalog catalog(cluster.metadata);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  Result<std::set<std::string>> names;
  for (const VolumeRecord& record : *records) {
    if (InheritsFrom(record.layout, snapshot_ids)) names->insert(record.layout.name);
  }
  if (names->empty()) names = co_await ListUnrecordedClones(cluster, *records, snapshot_ids);
  if (!names) co_return std::unexpected(names.error());
  if (names->empty()) co_return Status();
  const size_t named_count = std::min(names->size(), kMaxNamedCloneCount);
  co_return MakeError(
      ErrorCode::kConflict, "cannot {}: it has {} clone{}: {}{}; delete or flatten {} first",
      action, names->size(), names->size() == 1 ? "" : "s",
      fmt::join(names->begin(), std::next(names->begin(), named_count), ", "),
      named_count < names->size() ? ", ..." : "", names->size() == 1 ? "that" : "those");
}

Task<Status> CheckSnapshotRemoval(ClusterAccess cluster, const VolumeRecord& previous,
                                  VolumeRecord& record) {
  VolumeSettings& settings = record.layout.settings;
  const std::string& name = record.layout.name;
  if (settings.rollback && settings.rollback->IsConfirmed() &&
      !settings.snapshots.HasId(settings.rollback->snapshot_id))
    co_return MakeError(ErrorCode::kConflict, "volume {} is being rolled back to that snapshot",
                        name);
  const std::vector<uint64_t> cloned_ids =
      ListPossiblyClonedSnapshots(previous.layout, /*has_quorum=*/true);
  std::vector<uint64_t> removed_ids;
  std::vector<std::string> removed_names;
  for (const SnapshotRecord& snapshot : previous.layout.settings.snapshots.records) {
    if (settings.snapshots.HasId(snapshot.id)) continue;
    std::erase(settings.clone.cloned_snapshot_ids, snapshot.id);
    if (std::ranges::count(cloned_ids, snapshot.id) == 0) continue;
    removed_ids.push_back(snapshot.id);
    removed_names.push_back(snapshot.name);
  }
  if (removed_ids.empty()) co_return Status();
  const std::string action =
      fmt::format("delete snapshot {} of volume {}", fmt::join(removed_names, ", "), name);
  co_return co_await CheckHasNoClones(cluster, std::move(removed_ids), action);
}

LayoutLookup MakeLayoutLookup(KeyValueStore& metadata) {
  return [tracker = std::make_shared<VolumeTracker>(metadata)](
             const Ancestor& ancestor, std::weak_ptr<const void> subscriber,
             VolumeTracker::MemberHandler on_members) {
    tracker->WatchMembers(ancestor.volume_id, ancestor.volume_name, std::move(subscriber),
                          std::move(on_members));
  };
}

}  // namespace walbd
