#include "admin/volume_operations.h"

#include <algorithm>
#include <utility>

#include "admin/audit_batch.h"
#include "controller/attachment_admin.h"
#include "controller/device_class.h"
#include "controller/settings_update.h"
#include "io/concurrency.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentVolumeCount = 64;
// A gateway releases a volume shortly after its last connection closes.
constexpr Duration kDeletionDetachTimeout = 1s;

Result<VolumeSpec> MakeVolumeSpec(const CreateVolumeOperation& operation) {
  VolumeSpec spec{operation.name, operation.size_bytes, {.is_importing = operation.is_importing}};
  Status status = spec.Validate();
  if (status) status = operation.settings.Validate();
  if (status) status = operation.settings.ApplyTo(spec.settings);
  if (!status) return std::unexpected(std::move(status.error()));
  return spec;
}

Status CheckCanBecomeReadOnly(const VolumeStatus& volume, const VolumeSettings& settings) {
  const std::string& name = volume.record.layout.name;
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
  const Result<VolumeSpec> spec = MakeVolumeSpec(operation);
  if (!spec) co_return std::unexpected(spec.error());
  const std::string action =
      fmt::format("create volume {} of {} bytes", spec->name, spec->size_bytes);
  co_return co_await RunAudited(cluster.metadata, action, CreateVolume(cluster, *spec));
}

Task<Result<std::vector<Result<VolumeLayout>>>> ExecuteOperation(
    ClusterAccess cluster, CreateVolumeSeriesOperation operation) {
  if (operation.count == 0 || operation.count > CreateVolumeSeriesOperation::kMaxCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "count {} is not between 1 and {}",
                        operation.count, CreateVolumeSeriesOperation::kMaxCount);
  }
  const Result<VolumeSpec> spec = MakeVolumeSpec(operation.volume);
  if (!spec) co_return std::unexpected(spec.error());
  std::vector<VolumeSpec> specs(operation.count, *spec);
  for (size_t index = 0; index < specs.size(); ++index) {
    specs[index].name += fmt::format("-{}", index);
  }
  AuditBatch audit(cluster.metadata,
                   {fmt::format("create volumes {} to {} of {} bytes", specs.front().name,
                                specs.back().name, spec->size_bytes)});
  co_await audit.RecordStart();
  std::vector<Result<VolumeLayout>> layouts = co_await CreateVolumes(cluster, std::move(specs));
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
      cluster.metadata, action,
      ResizeVolumeWithMoves(cluster, spec.name, spec.size_bytes, operation.on_move));
}

Task<Result<Member>> ExecuteOperation(ClusterAccess cluster, MoveReplicaOperation operation) {
  const Status valid = ValidateName("volume", operation.name);
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action =
      fmt::format("move the replica of volume {} on {}", operation.name, operation.options.source);
  co_return co_await RunAudited(cluster.metadata, action,
                                MoveReplica(cluster, operation.name, operation.options));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            ChangeSettingsOperation operation) {
  Status valid = ValidateName("volume", operation.name);
  if (valid) valid = operation.settings.Validate();
  if (!valid) co_return std::unexpected(valid.error());
  const std::string action = "change the settings of volume " + operation.name;
  co_return co_await RunAudited(cluster.metadata, action, ChangeSettings(cluster, operation));
}

Task<Result<std::vector<VolumeLayout>>> FindLayouts(ClusterAccess cluster,
                                                    std::vector<std::string> names) {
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
    if (!record) co_return std::unexpected(record.error());
    layouts.push_back(std::move(record->layout));
  }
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
  AuditBatch audit(cluster.metadata, std::move(actions));
  co_await audit.RecordStart();
  std::vector<Status> results(operation.layouts.size());
  const IndexedTask delete_volume = [&](size_t index) {
    const VolumeLayout& layout = operation.layouts[index];
    const DeleteOptions options{.volume_id = layout.volume_id,
                                .ignores_unreachable = operation.ignores_unreachable,
                                .is_forced = operation.is_forced,
                                .detach_timeout = kDeletionDetachTimeout};
    return AssignResult(DeleteVolume(cluster, layout.name, options), results[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), results.size(), kMaxConcurrentVolumeCount,
                           delete_volume);
  co_await audit.RecordResults(results);
  co_return results;
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            const ForceRecoveryOperation& operation) {
  const RecoveryPlan& plan = operation.plan;
  return RunAudited(cluster.metadata,
                    fmt::format("force-recover volume {} from its replica at {}",
                                plan.record.layout.name, plan.survivor.store.address),
                    ForceRecovery(cluster, plan, operation.options));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DiscardKeptReplicasOperation operation) {
  const std::string action = fmt::format("discard {} kept replicas of volume {}",
                                         operation.replicas.size(), operation.name);
  return RunAudited(cluster.metadata, action,
                    DiscardKeptReplicas(cluster, std::move(operation.replicas)));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, AcceptDoubtfulCopiesOperation operation) {
  const std::vector<DoubtfulCopy>& copies = operation.copies;
  if (copies.empty() || std::ranges::count(copies, copies.front().node_name,
                                           &DoubtfulCopy::node_name) != std::ssize(copies)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "copies is empty, or has several nodes");
  }
  const std::string action = fmt::format("accept {} doubtful blocks of volume {} from {}",
                                         copies.size(), operation.name, copies.front().node_name);
  co_return co_await RunAudited(cluster.metadata, action, AcceptDoubtfulCopies(cluster, copies));
}

}  // namespace walbd
