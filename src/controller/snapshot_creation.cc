// Creates the snapshots of one or several volumes.
//
// Several volumes share an instant if there was one at which all their markers were committed, and
// no later entry was. Their writers hold writes for a short time after the marker, and the command
// then checks the logs. It repeats the attempt with a longer hold if one has advanced, so the
// result does not depend on a clock, and a command that dies blocks no writer.

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "controller/command_scope.h"
#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "controller/settings_update.h"
#include "controller/snapshot_admin.h"
#include "controller/snapshot_lists.h"
#include "io/concurrency.h"
#include "writer/quorum_reader.h"
#include "writer/writer.h"

namespace walbd {
namespace {

constexpr Duration kMarkerCommitTimeout = 30s;
constexpr Duration kMarkerPollInterval = 20ms;
constexpr Duration kMaintenanceAttachTimeout = 1s;
constexpr Duration kMinHoldDuration = 4ms;
constexpr Duration kMaxHoldDuration = 2s;
constexpr int kHoldGrowthFactor = 3;
constexpr int kMaxCreationAttempts = 16;

// The steps of one volume's creation, in order. All but the last two may be repeated from the
// first. Those that return kRetry have lost against another change of the volume.
class SnapshotCreation {
 public:
  enum class Outcome : uint8_t { kDone, kRetry };

  SnapshotCreation(ClusterAccess cluster, std::string volume_name, const SnapshotSpec& spec)
      : cluster_(cluster), volume_name_(std::move(volume_name)), spec_(spec) {}

  const SnapshotRecord& GetSnapshot() const { return snapshot_; }

  // Builds the record that requests a marker, for a new snapshot id.
  Task<Result<Outcome>> PrepareRequest(uint64_t attempt_id, Duration hold_duration);
  Task<Result<Outcome>> RecordRequest();
  Task<Result<Outcome>> CommitMarker();
  // Returns kDone if no entry after the marker is committed.
  Task<Result<Outcome>> CheckMarkerIsLast();
  // In place of the steps above, for the snapshot of an earlier command.
  void TakeOver(const SnapshotRecord& snapshot) {
    snapshot_ = snapshot;
    resumed_id_ = recorded_id_ = snapshot.id;
  }
  Task<Result<Outcome>> Confirm();
  // Removes the snapshots that this object has requested and nobody has confirmed.
  Task<Result<Outcome>> Undo();

 private:
  bool IsOwn(const SnapshotRecord& snapshot) const {
    return snapshot.id == resumed_id_ || std::ranges::count(own_ids_, snapshot.id) > 0;
  }
  std::unexpected<Error> MakeDeletionError() const {
    return MakeError(ErrorCode::kConflict,
                     "snapshot {} of volume {} was deleted during its creation", spec_.name,
                     volume_name_);
  }
  // Checks the members' space, and adopts the snapshots that only they know of, after a restore of
  // etcd and a forced recovery. The request would otherwise delete them.
  Task<Status> CheckMembers();
  // Takes over the request of another command, which may be running or not. The request of a group
  // is replaced instead, because its confirmation would vouch for the other volumes' markers.
  bool TryResume();
  Status AddSnapshot(uint64_t attempt_id);
  void StartWriter(const VolumeLayout& layout);
  Task<> SendRequest();

  ClusterAccess cluster_;
  EventLoop& loop_ = cluster_.stores.GetLoop();
  const std::string volume_name_;
  const SnapshotSpec& spec_;
  VolumeRecord record_;
  std::vector<Member> members_;  // With their current addresses.
  SnapshotRecord snapshot_;
  std::vector<uint64_t> own_ids_;  // Those that an attempt may have recorded.
  uint64_t recorded_id_ = 0;       // The last one that is known to have been.
  uint64_t resumed_id_ = 0;        // Another command has recorded it.
  uint64_t marker_seq_ = 0;
  Condition writer_changed_{loop_};
  std::unique_ptr<Writer> writer_;  // It appends the marker if no client does.
  TaskGroup tasks_;
};

using CreationResult = Result<SnapshotCreation::Outcome>;

Task<CreationResult> SnapshotCreation::PrepareRequest(uint64_t attempt_id, Duration hold_duration) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster_, volume_name_);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeStatus& volume = inspection->status;
  record_ = volume.record;
  const VolumeLayout layout = inspection->topology.ResolveAddresses(record_.layout);
  members_.clear();
  for (size_t index = 0; index < layout.members.size(); ++index) {
    if (CanServe(volume.members[index])) members_.push_back(layout.members[index]);
  }
  if (TryResume()) {
    members_ = layout.members;
    co_return Outcome::kDone;
  }
  Status status = co_await CheckMembers();
  if (status) status = AddSnapshot(attempt_id);
  if (!status) co_return std::unexpected(status.error());
  members_ = layout.members;
  record_.layout.AdvanceSettings();
  SnapshotSettings& settings = record_.layout.settings.snapshots;
  settings.requested_id = snapshot_.id;
  settings.request_generation = record_.layout.generation;
  settings.hold_duration_ms = static_cast<uint32_t>(hold_duration / 1ms);
  if (!writer_ && !volume.owner_name) {
    StartWriter(volume.record.layout);
    // The other volumes must not be held during the attach.
    if (hold_duration > Duration::zero()) co_await writer_changed_.Wait(kMaintenanceAttachTimeout);
  }
  co_return Outcome::kDone;
}

bool SnapshotCreation::TryResume() {
  const SnapshotSettings& settings = record_.layout.settings.snapshots;
  const SnapshotRecord* existing = settings.FindByName(spec_.name);
  if (!spec_.may_resume || spec_.volume_names.size() > 1 || existing == nullptr ||
      existing->id != settings.requested_id || settings.hold_duration_ms != 0 ||
      existing->source_id != spec_.source_id || IsOwn(*existing)) {
    return false;
  }
  TakeOver(*existing);
  return true;
}

Task<Status> SnapshotCreation::CheckMembers() {
  const ListSnapshotsRequest request{.checks_space = true};
  const std::vector<SnapshotListResult> replies =
      co_await FetchSnapshotLists(cluster_.stores, members_, request);
  if (std::ranges::none_of(replies, &SnapshotListResult::has_value))
    co_return MakeError(ErrorCode::kUnavailable, "no replica of volume {} lists its snapshots",
                        volume_name_);
  VolumeLayout& layout = record_.layout;
  for (size_t index = 0; index < replies.size(); ++index) {
    const SnapshotListResult& reply = replies[index];
    if (!reply) continue;
    if (!reply->has_audited_holes) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the replica of volume {} at {} is still comparing its holes with its "
                          "peers' after an upgrade; run the command again later",
                          volume_name_, members_[index].store.address);
    }
    if (!reply->can_reserve) {
      co_return MakeError(ErrorCode::kNoSpace,
                          "the store at {} cannot reserve space for a snapshot of volume {}, which "
                          "may grow to the bytes that the volume has allocated",
                          members_[index].store.address, volume_name_);
    }
    for (const SnapshotInfo& snapshot : reply->list.snapshots) {
      if (snapshot.marker.generation > layout.settings.snapshots.request_generation &&
          snapshot.marker.generation < layout.generation) {
        layout.settings.snapshots.Adopt({.id = snapshot.id, .size_bytes = layout.size_bytes});
      }
    }
  }
  co_return Status();
}

// It replaces a snapshot of the same name whose creation has not finished.
Status SnapshotCreation::AddSnapshot(uint64_t attempt_id) {
  if (record_.layout.settings.is_importing && spec_.source_id == 0)
    return MakeError(ErrorCode::kConflict, "volume {} is being imported", volume_name_);
  if (record_.layout.settings.rollback.value_or(Rollback()).id != spec_.rollback_id)
    return MakeError(ErrorCode::kConflict, "volume {} is being rolled back", volume_name_);
  if (record_.layout.settings.clone.is_flattening) {
    return MakeError(ErrorCode::kConflict,
                     "volume {0} is being flattened; `walbd volume flatten {0}` finishes that",
                     volume_name_);
  }
  SnapshotSettings& settings = record_.layout.settings.snapshots;
  const SnapshotRecord* existing = settings.FindByName(spec_.name);
  if (existing != nullptr && !existing->IsCreating()) {
    return MakeError(ErrorCode::kAlreadyExists, "volume {} already has a snapshot {}", volume_name_,
                     spec_.name);
  }
  if (recorded_id_ != 0 && (existing == nullptr || !IsOwn(*existing))) return MakeDeletionError();
  if (existing != nullptr) settings.Remove(existing->id);
  snapshot_ = {.id = CombineWithVolumeId(attempt_id, record_.layout),
               .name = spec_.name,
               .unix_time_s = spec_.unix_time_s,
               .source_id = spec_.source_id};
  settings.records.push_back(snapshot_);
  if (settings.records.size() <= kMaxSnapshotCount && settings.FitsInLayout()) return {};
  return MakeError(ErrorCode::kNoSpace, "volume {} has {} snapshots, which is the maximum{}",
                   volume_name_, settings.records.size() - 1,
                   settings.records.size() > kMaxSnapshotCount ? "" : " for names of their length");
}

void SnapshotCreation::StartWriter(const VolumeLayout& layout) {
  const auto on_stopped = [this](const Error& /*error*/) {
    writer_changed_.NotifyAll();
    writer_.reset();
  };
  writer_ = Writer::Create(cluster_.stores, {.layout = layout,
                                             .mode = AttachMode::kMaintenance,
                                             .on_attached = [this] { writer_changed_.NotifyAll(); },
                                             .on_stopped = on_stopped});
}

Task<CreationResult> SnapshotCreation::RecordRequest() {
  if (recorded_id_ == snapshot_.id) co_return Outcome::kDone;
  own_ids_.push_back(snapshot_.id);
  Result<VolumeRecord> recorded = co_await CommitVolumeRecord(cluster_, record_);
  if (!recorded && recorded.error().code == ErrorCode::kConflict) co_return Outcome::kRetry;
  if (!recorded) co_return std::unexpected(recorded.error());
  record_ = std::move(*recorded);
  recorded_id_ = snapshot_.id;
  co_return Outcome::kDone;
}

Task<> SnapshotCreation::SendRequest() {
  std::ignore = co_await SendLayout(cluster_.stores, members_, record_.layout);
}

Task<CreationResult> SnapshotCreation::CommitMarker() {
  if (recorded_id_ != snapshot_.id) co_return Outcome::kRetry;
  const TimePoint deadline = loop_.GetTime() + kMarkerCommitTimeout;
  const uint64_t generation = record_.layout.settings.snapshots.request_generation;
  const auto is_superseded = [generation](const SnapshotListResult& reply) {
    return reply && (reply->list.last_marker.generation >= generation ||
                     reply->settings.request_generation > generation);
  };
  const SnapshotListPredicate has_marker = [this](const std::vector<SnapshotListResult>& replies) {
    for (const SnapshotListResult& reply : replies) {
      if (const SnapshotInfo* info = FindSnapshotInfo(reply, snapshot_.id))
        marker_seq_ = info->marker.seq;
    }
    return marker_seq_ != 0;
  };
  marker_seq_ = 0;
  const ListSnapshotsRequest request{.awaited_generation = generation};
  while (loop_.GetTime() < deadline) {
    tasks_.CancelAll();
    tasks_.Spawn(SendRequest());
    if (writer_) writer_->UpdateLayout(record_.layout);
    const std::vector<SnapshotListResult> replies =
        co_await FetchSnapshotLists(cluster_.stores, members_, request, has_marker);
    if (has_marker(replies)) co_return Outcome::kDone;
    if (std::ranges::any_of(replies, is_superseded)) co_return Outcome::kRetry;
    co_await Sleep(loop_, kMarkerPollInterval);
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster_, volume_name_);
    if (!inspection) co_return std::unexpected(inspection.error());
    record_ = inspection->status.record;
    if (record_.layout.settings.snapshots.requested_id != snapshot_.id) co_return Outcome::kRetry;
    members_ = inspection->topology.ResolveAddresses(record_.layout).members;
    if (!writer_) StartWriter(record_.layout);
  }
  co_return MakeError(ErrorCode::kTimeout, "volume {} did not commit the snapshot within {} s",
                      volume_name_, kMarkerCommitTimeout / 1s);
}

Task<CreationResult> SnapshotCreation::CheckMarkerIsLast() {
  const QuorumSample sample = co_await SampleQuorum(cluster_.stores, record_.layout);
  co_return sample.barrier_seq == marker_seq_ ? Outcome::kDone : Outcome::kRetry;
}

Task<CreationResult> SnapshotCreation::Confirm() {
  const RecordEditor confirm = [&](const VolumeStatus& /*volume*/, VolumeRecord& record) -> Status {
    SnapshotSettings& settings = record.layout.settings.snapshots;
    const auto recorded = std::ranges::find(settings.records, snapshot_.id, &SnapshotRecord::id);
    if (recorded == settings.records.end()) return MakeDeletionError();
    settings.EndRequest(snapshot_.id);
    // Another command that has resumed the creation may have confirmed it.
    if (recorded->IsCreating()) {
      recorded->size_bytes = record.layout.size_bytes;  // It may have grown before the marker.
      if (std::optional<Rollback>& rollback = record.layout.settings.rollback;
          spec_.rollback_id != 0) {
        if (rollback.value_or(Rollback()).id != spec_.rollback_id) {
          return MakeError(ErrorCode::kConflict, "the import into volume {} was rolled back",
                           volume_name_);
        }
        // The new id keeps out a session that restores the earlier target.
        rollback = Rollback{loop_.GenerateRandom() | 1, snapshot_.id, record.layout.generation + 1};
      }
    }
    snapshot_ = *recorded;
    return {};
  };
  const Result<VolumeLayout> confirmed = co_await UpdateRecord(cluster_, volume_name_, confirm);
  if (!confirmed) co_return std::unexpected(confirmed.error());
  co_return Outcome::kDone;
}

Task<CreationResult> SnapshotCreation::Undo() {
  if (own_ids_.empty()) co_return Outcome::kDone;
  const Status removed = co_await RemoveUnconfirmedSnapshots(cluster_, volume_name_, own_ids_);
  if (!removed) co_return std::unexpected(removed.error());
  co_return Outcome::kDone;
}

// A snapshot counts only if a replica has its marker, whatever the records of its group say.
Task<Status> CheckHasMarker(ClusterAccess cluster, std::string volume_name, uint64_t snapshot_id) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, volume_name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeLayout layout =
      inspection->topology.ResolveAddresses(inspection->status.record.layout);
  const SnapshotListPredicate has_marker = [=](const std::vector<SnapshotListResult>& replies) {
    return std::ranges::any_of(replies, [=](const SnapshotListResult& reply) {
      return FindSnapshotInfo(reply, snapshot_id) != nullptr;
    });
  };
  const ListSnapshotsRequest request{};
  const std::vector<SnapshotListResult> replies =
      co_await FetchSnapshotLists(cluster.stores, layout.members, request, has_marker);
  if (has_marker(replies)) co_return Status();
  const bool is_known = layout.HasQuorum([&](size_t index) { return replies[index].has_value(); });
  co_return MakeError(is_known ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "no replica of volume {} lists snapshot {:016x}", volume_name, snapshot_id);
}

using CreationStep = std::function<Task<CreationResult>(SnapshotCreation&)>;

// Runs `step` for all volumes at once. Returns the first error, or else kRetry if any does.
Task<CreationResult> RunStep(EventLoop& loop, std::deque<SnapshotCreation>& creations,
                             CreationStep step) {
  std::vector<CreationResult> results(creations.size());
  const IndexedTask run = [&](size_t index) {
    return AssignResult(step(creations[index]), results[index]);
  };
  co_await RunConcurrently(loop, creations.size(), creations.size(), run);
  const auto failed = std::ranges::find_if_not(results, &CreationResult::has_value);
  if (failed != results.end()) co_return *failed;
  co_return std::ranges::max(results, {}, [](const CreationResult& result) { return *result; });
}

Task<Status> CommitMarkers(EventLoop& loop, std::deque<SnapshotCreation>& creations) {
  using enum SnapshotCreation::Outcome;
  const bool is_group = creations.size() > 1;
  Duration hold_duration = is_group ? kMinHoldDuration : Duration::zero();
  for (int attempt = 0; attempt < kMaxCreationAttempts; ++attempt) {
    const CreationStep prepare = [id = loop.GenerateRandom(),
                                  hold_duration](SnapshotCreation& creation) {
      return creation.PrepareRequest(id, hold_duration);
    };
    CreationResult result = co_await RunStep(loop, creations, prepare);
    if (result) result = co_await RunStep(loop, creations, &SnapshotCreation::RecordRequest);
    // It also runs after kRetry: the next inspection waits until a recorded layout is accepted.
    if (result) result = co_await RunStep(loop, creations, &SnapshotCreation::CommitMarker);
    if (result == kDone && is_group) {
      result = co_await RunStep(loop, creations, &SnapshotCreation::CheckMarkerIsLast);
      hold_duration = std::min(kHoldGrowthFactor * hold_duration, kMaxHoldDuration);
    }
    if (!result) co_return std::unexpected(result.error());
    if (result == kDone) co_return Status();
    loop.CountEvent("controller.snapshot_attempt_repeated");
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "concurrent changes or a slow volume have outdated {} attempts",
                      kMaxCreationAttempts);
}

}  // namespace

uint64_t CombineWithVolumeId(uint64_t id, const VolumeLayout& layout) {
  return (id ^ layout.volume_id) | 1;
}

Status ValidateSnapshotSpec(const SnapshotSpec& spec) {
  if (spec.volume_names.empty() || spec.volume_names.size() > kMaxSnapshotGroupSize) {
    return MakeError(ErrorCode::kInvalidArgument, "a snapshot needs 1 to {} volumes, not {}",
                     kMaxSnapshotGroupSize, spec.volume_names.size());
  }
  for (const std::string& name : spec.volume_names) {
    if (Status valid = ValidateName("volume", name); !valid) return valid;
    if (std::ranges::count(spec.volume_names, name) > 1)
      return MakeError(ErrorCode::kInvalidArgument, "volume {} is named twice", name);
  }
  return ValidateName("snapshot", spec.name);
}

Task<Result<std::vector<SnapshotRecord>>> CreateSnapshots(ClusterAccess cluster,
                                                          SnapshotSpec spec) {
  Catalog catalog(cluster.metadata);
  Status status = ValidateSnapshotSpec(spec);
  if (status)
    status = co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "snapshot create");
  if (!status) co_return std::unexpected(status.error());
  EventLoop& loop = cluster.stores.GetLoop();
  if (spec.unix_time_s == 0) spec.unix_time_s = static_cast<uint32_t>(loop.GetUnixTime() / 1s);
  std::deque<SnapshotCreation> creations;
  for (const std::string& name : spec.volume_names) creations.emplace_back(cluster, name, spec);
  status = co_await CommitMarkers(loop, creations);
  if (status && spec.check_content) status = co_await spec.check_content();
  if (status) {
    const CreationResult confirmed = co_await RunStep(loop, creations, &SnapshotCreation::Confirm);
    // A part of the group may be confirmed, and a repetition or a controller confirms the rest.
    if (!confirmed && creations.size() > 1) co_return std::unexpected(confirmed.error());
    if (!confirmed) status = std::unexpected(confirmed.error());
  }
  if (!status) {
    std::ignore = co_await RunStep(loop, creations, &SnapshotCreation::Undo);
    co_return std::unexpected(status.error());
  }
  std::vector<SnapshotRecord> snapshots;
  snapshots.reserve(creations.size());
  for (const SnapshotCreation& creation : creations) snapshots.push_back(creation.GetSnapshot());
  co_return snapshots;
}

// One confirmed snapshot proves that the markers of its attempt were committed at one instant.
Task<Result<std::vector<SnapshotRecord>>> CompleteSnapshots(ClusterAccess cluster,
                                                            SnapshotSpec spec) {
  std::vector<SnapshotRecord> snapshots;
  std::set<uint64_t> attempt_ids;
  for (const std::string& volume_name : spec.volume_names) {
    const Result<VolumeRecord> record = co_await ReadVolumeRecord(cluster, volume_name);
    if (!record) co_return std::unexpected(record.error());
    const SnapshotRecord* snapshot = record->layout.settings.snapshots.FindByName(spec.name);
    if (snapshot == nullptr) break;
    snapshots.push_back(*snapshot);
    attempt_ids.insert(CombineWithVolumeId(snapshot->id, record->layout));
  }
  if (snapshots.size() < spec.volume_names.size() || attempt_ids.size() > 1 ||
      std::ranges::all_of(snapshots, &SnapshotRecord::IsCreating)) {
    co_return MakeError(ErrorCode::kNotFound, "the volumes have no snapshot {} of one instant",
                        spec.name);
  }
  for (size_t index = 0; index < snapshots.size(); ++index) {
    if (!snapshots[index].IsCreating()) continue;
    const Status has_marker =
        co_await CheckHasMarker(cluster, spec.volume_names[index], snapshots[index].id);
    if (!has_marker) co_return std::unexpected(has_marker.error());
    SnapshotCreation creation(cluster, spec.volume_names[index], spec);
    creation.TakeOver(snapshots[index]);
    const CreationResult confirmed = co_await creation.Confirm();
    if (!confirmed) co_return std::unexpected(confirmed.error());
    snapshots[index] = creation.GetSnapshot();
  }
  co_return snapshots;
}

Task<Result<SnapshotRecord>> CreateSnapshot(ClusterAccess cluster, std::string volume_name,
                                            std::string snapshot_name) {
  SnapshotSpec spec{{std::move(volume_name)}, std::move(snapshot_name)};
  Result<std::vector<SnapshotRecord>> snapshots =
      co_await CreateSnapshots(cluster, std::move(spec));
  if (!snapshots) co_return std::unexpected(snapshots.error());
  co_return std::move(snapshots->front());
}

}  // namespace walbd
