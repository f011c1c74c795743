#include "admin/volume_operations.h"

#include <algorithm>
#include <utility>

#include "admin/audit_batch.h"
#include "controller/attachment_admin.h"
#include "controller/device_class.h"
#include "controller/settings_update.h"
#include "controller/volume_rename.h"
#include "io/concurrency.h"
#include "metadata/catalog.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentVolumeCount = 64;
// A gateway releases a volume shortly after its last connection closes.
constexpr Duration kDeletionDetachTimeout = 1s;

Task<Result<VolumeSpec>> MakeVolumeSpec(ClusterAccess cluster,
                                        const CreateVolumeOperation& operation) {
  const bool has_default_size = operation.source && operation.size_bytes == 0;
  Status status =
      VolumeSpec{operation.name, has_default_size ? kBlockSize : operation.size_bytes}.Validate();
  if (status) status = operation.settings.Validate();
  if (!status) co_return std::unexpected(std::move(status.error()));
  Result<VolumeSpec> spec;
  if (operation.source) spec = co_await PrepareClone(cluster, *operation.source);
  if (!spec) co_return spec;
  if (!has_default_size && operation.size_bytes < spec->size_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "size {} is below the snapshot's {} bytes",
                        operation.size_bytes, spec->size_bytes);
  }
  spec->name = operation.name;
  spec->size_bytes = std::max(spec->size_bytes, operation.size_bytes);
  spec->settings.is_importing = operation.is_importing;
  status = operation.settings.ApplyTo(spec->settings);
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return spec;
}

// Returns the end of an audit line.
std::string DescribeSource(const std::optional<CloneSource>& source) {
  if (!source) return "";
  return fmt::format(" from snapshot {} of volume {}", source->snapshot_name, source->volume_name);
}

uint64_t GetParentSnapshotId(const VolumeSettings& settings) {
  return settings.clone.HasParent() ? settings.clone.ancestors.front().snapshot_id : 0;
}

Task<Status> RequireFormatForLabels(ClusterAccess cluster, const SettingsChange& change) {
  if (change.labels.empty()) co_return Status();
  Catalog catalog(cluster.metadata);
  co_return co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "a label");
}

// Replaces the result of a creation of `spec` that found the name taken, if `operation` allows it.
Task<> AcceptExistingVolume(ClusterAccess cluster, const CreateVolumeOperation& operation,
                            const VolumeSpec& spec, Result<VolumeLayout>& result) {
  const std::string& name = spec.name;
  if (result || result.error().code != ErrorCode::kAlreadyExists || !operation.allows_existing)
    co_return;
  Catalog catalog(cluster.metadata);
  result = co_await catalog.LookUpVolume(name);
  if (!result && result.error().code == ErrorCode::kNotFound) {
    result =
        MakeError(ErrorCode::kConflict, "volume {} was deleted by a concurrent operation", name);
  }
  if (!result) co_return;
  VolumeSettings settings = result->settings;
  if (result->size_bytes != spec.size_bytes) {
    result = MakeError(ErrorCode::kAlreadyExists, "volume {} already exists with {} bytes", name,
                       result->size_bytes);
  } else if (GetParentSnapshotId(settings) != GetParentSnapshotId(spec.settings)) {
    result =
        MakeError(ErrorCode::kAlreadyExists, "volume {} already exists with another parent", name);
  } else if (!operation.settings.ApplyTo(settings) || settings != result->settings) {
    result =
        MakeError(ErrorCode::kAlreadyExists, "volume {} already exists with other settings", name);
  }
}

Task<Result<VolumeLayout>> CreateOrAcceptVolume(ClusterAccess cluster,
                                                const CreateVolumeOperation& operation,
                                                VolumeSpec spec) {
  Task<Result<VolumeLayout>> creation = operation.creator != nullptr
                                            ? operation.creator->CreateVolume(cluster, spec)
                                            : CreateVolume(cluster, spec);
  Result<VolumeLayout> layout = co_await std::move(creation);
  co_await AcceptExistingVolume(cluster, operation, spec, layout);
  co_return layout;
}

// Another request, or the controller, may finish the deletion first. Only a tombstone shows that,
// because a rename also frees the name.
Task<Status> DeleteUnlessDeleted(ClusterAccess cluster, std::string name, DeleteOptions options) {
  const Status deleted = co_await DeleteVolume(cluster, name, options);
  if (deleted || IsTransient(deleted.error())) co_return deleted;
  Catalog catalog(cluster.metadata);
  const Result<bool> has_tombstone = co_await catalog.HasTombstone(options.volume_id.value_or(0));
  co_return has_tombstone.value_or(false) ? Status() : deleted;
}

Status CheckCanBecomeReadOnly(const VolumeStatus& volume, const VolumeSettings& settings) {
  const std::string& name = volume.record.layout.name;
  if (settings.rollback)
    return MakeError(ErrorCode::kConflict, "volume {} is being rolled back", name);
  if (const std::optional<std::string> owner = DescribeOwner(volume)) {
    return MakeError(ErrorCode::kConflict,
                     "volume {} is attached by {}, whose writes would fail; detach it first", name,
                     *owner);
  }
  // A destination's client that has only read has neither a claim nor a record.
  if (!settings.handover || volume.ownership.HasCompletedHandover(settings)) return {};
  return MakeError(ErrorCode::kConflict,
                   "volume {0} is being handed over to {1}, which may have a client; run `walbd "
                   "volume handover end {0}` first",
                   name, settings.handover->destination_name);
}

Task<Result<VolumeLayout>> ChangeSettings(ClusterAccess cluster,
                                          ChangeSettingsOperation operation) {
  const bool sets_read_only = operation.settings.is_read_only.value_or(false);
  if (sets_read_only) {
    const Status waited = co_await WaitForReturningClient(cluster, operation.name);
    if (!waited) co_return std::unexpected(waited.error());
  }
  if (const std::string name = operation.settings.device_class.value_or(""); !name.empty()) {
    const Status is_usable = co_await CheckDeviceClass(cluster.metadata, name);
    if (!is_usable) co_return std::unexpected(is_usable.error());
  }
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    const Status allowed = sets_read_only && !settings.is_read_only
                               ? CheckCanBecomeReadOnly(volume, settings)
                               : Status();
    return allowed ? operation.settings.ApplyTo(settings) : allowed;
  };
  co_return co_await UpdateSettings(cluster, operation.name, edit);
}

}  // namespace

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            CreateVolumeOperation operation) {
  const Result<VolumeSpec> spec = co_await MakeVolumeSpec(cluster, operation);
  if (!spec) co_return std::unexpected(spec.error());
  const Status supported = co_await RequireFormatForLabels(cluster, operation.settings);
  if (!supported) co_return std::unexpected(supported.error());
  const std::string action = fmt::format("create volume {} of {} bytes{}", spec->name,
                                         spec->size_bytes, DescribeSource(operation.source));
  co_return co_await RunAudited(cluster, action, CreateOrAcceptVolume(cluster, operation, *spec));
}

Task<Result<std::vector<Result<VolumeLayout>>>> ExecuteOperation(
    ClusterAccess cluster, CreateVolumeSeriesOperation operation) {
  if (operation.count == 0 || operation.count > CreateVolumeSeriesOperation::kMaxCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "count {} is not between 1 and {}",
                        operation.count, CreateVolumeSeriesOperation::kMaxCount);
  }
  const Result<VolumeSpec> spec = co_await MakeVolumeSpec(cluster, operation.volume);
  if (!spec) co_return std::unexpected(spec.error());
  const Status supported = co_await RequireFormatForLabels(cluster, operation.volume.settings);
  if (!supported) co_return std::unexpected(supported.error());
  std::vector<VolumeSpec> specs(operation.count, *spec);
  for (size_t index = 0; index < specs.size(); ++index) {
    specs[index].name += fmt::format("-{}", index);
  }
  AuditBatch audit(cluster, {fmt::format("create volumes {} to {} of {} bytes{}",
                                         specs.front().name, specs.back().name, spec->size_bytes,
                                         DescribeSource(operation.volume.source))});
  co_await audit.RecordStart();
  std::vector<Result<VolumeLayout>> layouts = co_await CreateVolumes(cluster, specs);
  const IndexedTask accept_existing = [&](size_t index) {
    return AcceptExistingVolume(cluster, operation.volume, specs[index], layouts[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), specs.size(), kMaxConcurrentVolumeCount,
                           accept_existing);
  const auto failure = std::ranges::find_if_not(layouts, &Result<VolumeLayout>::has_value);
  const Status status = failure == layouts.end() ? Status() : std::unexpected(failure->error());
  co_await audit.RecordResult(status);
  co_return layouts;
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            ResizeVolumeOperation operation) {
  const VolumeSpec spec{operation.name, operation.size_bytes};
  if (const Status valid = spec.Validate(); !valid) co_return std::unexpected(valid.error());
  const std::string action =
      fmt::format("resize volume {} to {} bytes", spec.name, spec.size_bytes);
  co_return co_await RunAudited(
      cluster, action,
      ResizeVolumeWithMoves(cluster, spec.name, spec.size_bytes, operation.on_move));
}

Task<Result<Member>> ExecuteOperation(ClusterAccess cluster, MoveReplicaOperation operation) {
  const Status valid = ValidateName("volume", operation.name);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action =
      fmt::format("move the replica of volume {} on {}", operation.name, operation.options.source);
  co_return co_await RunAudited(cluster, action,
                                MoveReplica(cluster, operation.name, operation.options));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            ChangeSettingsOperation operation) {
  Status valid = ValidateName("volume", operation.name);
  if (valid) valid = operation.settings.Validate();
  if (valid) valid = co_await RequireFormatForLabels(cluster, operation.settings);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action = "change the settings of volume " + operation.name;
  co_return co_await RunAudited(cluster, action, ChangeSettings(cluster, operation));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            RenameVolumeOperation operation) {
  Status valid = ValidateName("volume", operation.name);
  if (valid) valid = ValidateName("volume", operation.new_name);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action =
      fmt::format("rename volume {} to {}", operation.name, operation.new_name);
  co_return co_await RunAudited(
      cluster, action,
      RenameVolume(cluster, operation.name, operation.new_name, operation.volume_id));
}

Task<Result<std::vector<VolumeLayout>>> FindLayouts(ClusterAccess cluster,
                                                    std::vector<std::string> names,
                                                    bool allows_missing) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  Catalog catalog(cluster.metadata);
  std::vector<Result<VolumeRecord>> records(names.size());
  const IndexedTask read_record = [&](size_t index) {
    return AssignResult(catalog.GetVolume(names[index]), records[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), names.size(), kMaxConcurrentVolumeCount,
                           read_record);
  std::vector<VolumeLayout> layouts;
  for (Result<VolumeRecord>& record : records) {
    if (record) {
      layouts.push_back(std::move(record->layout));
    } else if (!allows_missing || record.error().code != ErrorCode::kNotFound) {
      co_return std::unexpected(record.error());
    }
  }
  if (layouts.size() == names.size()) co_return layouts;
  const Status is_confirmed =
      co_await RequireConfirmedCatalog(cluster.metadata, "tell whether a volume exists");
  if (!is_confirmed) co_return std::unexpected(is_confirmed.error());
  co_return layouts;
}

Task<std::vector<Status>> ExecuteOperation(ClusterAccess cluster,
                                           DeleteVolumesOperation operation) {
  std::vector<std::string> actions;
  actions.reserve(operation.layouts.size());
  for (const VolumeLayout& layout : operation.layouts) {
    actions.push_back(fmt::format("delete volume {} (id {:016x}){}", layout.name, layout.volume_id,
                                  operation.is_forced ? " by force" : ""));
  }
  AuditBatch audit(cluster, std::move(actions));
  co_await audit.RecordStart();
  std::vector<Status> results(operation.layouts.size());
  const IndexedTask delete_volume = [&](size_t index) {
    const VolumeLayout& layout = operation.layouts[index];
    const DeleteOptions options{.volume_id = layout.volume_id,
                                .ignores_unreachable = operation.ignores_unreachable,
                                .is_forced = operation.is_forced,
                                .detach_timeout = kDeletionDetachTimeout};
    const auto remove = operation.allows_missing ? DeleteUnlessDeleted : DeleteVolume;
    return AssignResult(remove(cluster, layout.name, options), results[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), results.size(), kMaxConcurrentVolumeCount,
                           delete_volume);
  co_await audit.RecordResults(results);
  co_return results;
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            const ForceRecoveryOperation& operation) {
  const RecoveryPlan& plan = operation.plan;
  return RunAudited(cluster,
                    fmt::format("force-recover volume {} from its replica at {}",
                                plan.record.layout.name, plan.survivor.store.address),
                    ForceRecovery(cluster, plan, operation.options));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DiscardKeptReplicasOperation operation) {
  const std::string action = fmt::format("discard {} kept replicas of volume {}",
                                         operation.replicas.size(), operation.name);
  return RunAudited(cluster, action, DiscardKeptReplicas(cluster, std::move(operation.replicas)));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, AcceptDoubtfulCopiesOperation operation) {
  const std::vector<DoubtfulCopy>& copies = operation.copies;
  if (copies.empty() || std::ranges::count(copies, copies.front().node_name,
                                           &DoubtfulCopy::node_name) != std::ssize(copies)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "copies is empty, or has several nodes");
  }
  const std::string action = fmt::format("accept {} doubtful blocks of volume {} from {}",
                                         copies.size(), operation.name, copies.front().node_name);
  co_return co_await RunAudited(cluster, action, AcceptDoubtfulCopies(cluster, copies));
}

}  // namespace walbd
