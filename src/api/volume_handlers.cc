#include <utility>

#include "api/handlers.h"
#include "config/config.h"
#include "controller/command_scope.h"
#include "metadata/catalog_epoch.h"

namespace walbd::api {
namespace {

// A filtered listing reads this many records at a time, which delays other requests by about 2 ms.
constexpr uint32_t kScanRecordCount = 1000;

// Reads the fields of the schema Limits that `limits` has.
void ReadLimits(const nlohmann::json& limits, SettingsChange& change) {
  change.request_limit = {FindField<uint64_t>(limits, "iops"),
                          FindField<uint64_t>(limits, "iops_burst")};
  change.byte_limit = {FindField<uint64_t>(limits, "bandwidth_bytes"),
                       FindField<uint64_t>(limits, "bandwidth_burst_bytes")};
}

SettingsChange ReadSettings(const nlohmann::json& body) {
  SettingsChange change{.is_read_only = FindField<bool>(body, "read_only"),
                        .device_class = FindField<std::string>(body, "device_class")};
  if (body.contains("limits")) ReadLimits(body.at("limits"), change);
  if (!body.contains("labels")) return change;
  for (const auto& [key, value] : body.at("labels").items()) {
    change.labels[key] = value.is_null() ? std::nullopt : std::optional(value.get<std::string>());
  }
  return change;
}

std::optional<CloneSource> ReadSource(const nlohmann::json& body) {
  if (!body.contains("source")) return std::nullopt;
  return CloneSource{body.at("source").at("volume"), body.at("source").at("snapshot")};
}

Json FormatParent(const CloneSettings& clone) {
  if (!clone.HasParent()) return nullptr;
  const Ancestor& parent = clone.ancestors.front();
  return {{"volume", parent.volume_name}, {"snapshot_id", FormatId(parent.snapshot_id)}};
}

std::string_view GetStateName(const VolumeRecord& record) {
  if (record.state != VolumeState::kActive) return GetVolumeStateName(record.state);
  if (record.layout.settings.is_importing) return "importing";
  return record.layout.settings.rollback ? "rolling_back" : "active";
}

Result<std::optional<uint64_t>> ReadVolumeId(const nlohmann::json& object) {
  if (!object.contains("id")) return std::nullopt;
  return ParseClusterId(object.at("id"));
}

Json FormatLimits(const VolumeLayout& layout) {
  const VolumeSettings& settings = layout.settings;
  return {{"iops", settings.request_limit.per_second},
          {"iops_burst", settings.request_limit.burst},
          {"bandwidth_bytes", settings.byte_limit.per_second},
          {"bandwidth_burst_bytes", settings.byte_limit.burst}};
}

Json FormatActiveVolume(const VolumeLayout& layout) {
  return FormatVolume({layout, VolumeState::kActive});
}

Json FormatHealth(const VolumeStatus& volume) {
  const std::optional<std::string> owner = DescribeOwner(volume);
  return {{"health", GetHealthName(volume.health)},
          {"problem", volume.problem},
          {"current_replica_count", volume.current_replica_count},
          {"owner", owner ? Json(*owner) : Json()}};
}

Json FormatVolumePage(Json volumes, Json next_page_token) {
  return {{"volumes", std::move(volumes)}, {"next_page_token", std::move(next_page_token)}};
}

// The token is the last name of the page, so creations and deletions shift no later page.
Task<Result<Json>> ListVolumes(const Call& call) {
  const nlohmann::json& parameters = call.request.parameters;
  LabelFilter filter;
  std::string after_name = parameters.value("page_token", "");
  Status valid = after_name.empty() ? Status() : ValidateName("page_token", after_name);
  if (valid && parameters.contains("label")) valid = filter.AddConditions(call.GetName("label"));
  if (!valid) co_return std::unexpected(valid.error());
  const size_t page_size = call.GetPageSize();
  const std::optional<std::string> snapshot_name =
      FindField<std::string>(parameters, "snapshot_name");
  const uint32_t read_count = filter.IsEmpty() && !snapshot_name ? page_size + 1 : kScanRecordCount;
  Catalog catalog(call.cluster.metadata);
  Json volumes = Json::array();
  while (true) {
    const Result<std::vector<VolumeRecord>> records =
        co_await catalog.ListVolumesAfter(after_name, read_count);
    if (!records) co_return std::unexpected(records.error());
    for (const VolumeRecord& record : *records) {
      if (volumes.size() == page_size) co_return FormatVolumePage(std::move(volumes), after_name);
      after_name = record.layout.name;
      const SnapshotSettings& snapshots = record.layout.settings.snapshots;
      if (snapshot_name && snapshots.FindByName(*snapshot_name) == nullptr) continue;
      if (filter.Matches(record.layout.settings.labels)) volumes.push_back(FormatVolume(record));
    }
    if (records->size() < read_count) co_return FormatVolumePage(std::move(volumes), nullptr);
  }
}

Task<Result<VolumeRecord>> ReadRecord(const Call& call) {
  return ReadVolumeRecord(call.cluster, call.GetName("volume"));
}

Task<Result<Json>> GetVolume(const Call& call) {
  const Result<VolumeRecord> record = co_await ReadRecord(call);
  co_return FormatResult(record, FormatVolume);
}

Task<Result<Json>> GetHealth(const Call& call) {
  const Result<VolumeStatus> volume =
      co_await GetVolumeStatus(call.cluster, call.GetName("volume"));
  co_return FormatResult(volume, FormatHealth);
}

Task<Result<Json>> PutVolume(const Call& call) {
  const CreateVolumeOperation operation{
      .name = call.GetName("volume"),
      .size_bytes = call.request.body.value("size_bytes", uint64_t{0}),
      .settings = ReadSettings(call.request.body),
      .allows_existing = true,
      .creator = &call.creator,
      .source = ReadSource(call.request.body)};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  co_return FormatResult(layout, FormatActiveVolume);
}

Task<Result<Json>> PatchVolume(const Call& call) {
  const ChangeSettingsOperation change{call.GetName("volume"), ReadSettings(call.request.body)};
  const std::optional<uint64_t> size_bytes = FindField<uint64_t>(call.request.body, "size_bytes");
  const bool has_settings = change.settings != SettingsChange();
  if (!size_bytes && !has_settings) co_return co_await GetVolume(call);
  if (const Status valid = change.settings.Validate(); !valid)
    co_return std::unexpected(valid.error());
  Result<VolumeLayout> layout;
  if (size_bytes) {
    const ResizeVolumeOperation resize{change.name, *size_bytes};
    layout = co_await ExecuteOperation(call.cluster, resize);
  }
  if (layout && has_settings) layout = co_await ExecuteOperation(call.cluster, change);
  co_return FormatResult(layout, FormatActiveVolume);
}

Task<Result<Json>> RemoveVolume(const Call& call) {
  const Result<VolumeRecord> record = co_await ReadRecord(call);
  if (!record) {
    const Status failure = std::unexpected(record.error());
    co_return co_await FinishDeletion(call.cluster, failure);
  }
  // The deletion of a volume that is not active begins without a CommitVolumeRecord.
  if (record->state != VolumeState::kActive) {
    const Status is_awaited = co_await ConfirmRequester(call.cluster);
    if (!is_awaited) co_return std::unexpected(is_awaited.error());
  }
  const DeleteVolumesOperation operation{
      .layouts = {record->layout}, .is_forced = call.GetFlag("force"), .allows_missing = true};
  const std::vector<Status> results = co_await ExecuteOperation(call.cluster, operation);
  Status status = results.front();
  if (!status && status.error().code == ErrorCode::kNotFound) {
    const VolumeLayout& layout = record->layout;
    const Error error = co_await ExplainMissingVolume(call.cluster, layout.name, layout.volume_id);
    status = std::unexpected(error);
  }
  co_return co_await FinishDeletion(call.cluster, status);
}

Task<Result<Json>> PostRename(const Call& call) {
  const Result<std::optional<uint64_t>> volume_id = ReadVolumeId(call.request.body);
  if (!volume_id) co_return std::unexpected(volume_id.error());
  const RenameVolumeOperation operation{call.GetName("volume"), call.request.body.at("name"),
                                        *volume_id};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  co_return FormatResult(layout, FormatActiveVolume);
}

Task<Result<Json>> PostFlatten(const Call& call) {
  const FlattenVolumeOperation operation{call.GetName("volume")};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  co_return FormatResult(layout, FormatActiveVolume);
}

Task<Result<Json>> PostRollback(const Call& call) {
  const RollBackVolumeOperation operation{call.GetName("volume"), call.request.body.at("snapshot")};
  const Result<uint64_t> restored_bytes = co_await ExecuteOperation(call.cluster, operation);
  if (!restored_bytes) co_return std::unexpected(restored_bytes.error());
  co_return co_await GetVolume(call);
}

Task<Result<Json>> GetLimits(const Call& call) {
  const Result<VolumeRecord> record = co_await ReadRecord(call);
  if (!record) co_return std::unexpected(record.error());
  co_return FormatLimits(record->layout);
}

Task<Result<Json>> PutLimits(const Call& call) {
  ChangeSettingsOperation operation{call.GetName("volume")};
  ReadLimits(call.request.body, operation.settings);
  for (SettingsChange::Limit* limit :
       {&operation.settings.request_limit, &operation.settings.byte_limit}) {
    *limit = {limit->per_second.value_or(0), limit->burst.value_or(0)};
  }
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  co_return FormatResult(layout, FormatLimits);
}

}  // namespace

Task<Result<Json>> FinishDeletion(ClusterAccess cluster, Status status) {
  if (!status && status.error().code == ErrorCode::kNotFound) {
    status = co_await RequireConfirmedCatalog(cluster.metadata, "tell whether the object exists");
  }
  if (!status) co_return std::unexpected(status.error());
  co_return Json();
}

Json FormatVolume(const VolumeRecord& record) {
  const VolumeLayout& layout = record.layout;
  Json labels = Json::object();
  for (const Label& label : layout.settings.labels) labels[label.key] = label.value;
  Json snapshot_names = Json::array();
  for (const SnapshotRecord& snapshot : layout.settings.snapshots.records)
    snapshot_names.push_back(snapshot.name);
  return {{"name", layout.name},
          {"id", FormatId(layout.volume_id)},
          {"state", GetStateName(record)},
          {"size_bytes", layout.size_bytes},
          {"read_only", layout.settings.is_read_only},
          {"device_class", layout.settings.device_class},
          {"labels", std::move(labels)},
          {"limits", FormatLimits(layout)},
          {"granted_gateways", layout.settings.granted_gateways},
          {"snapshot_names", std::move(snapshot_names)},
          {"parent", FormatParent(layout.settings.clone)}};
}

HandlerTable ListVolumeHandlers() {
  return {{"listVolumes", ListVolumes},   {"getVolume", GetVolume},
          {"createVolume", PutVolume},    {"updateVolume", PatchVolume},
          {"deleteVolume", RemoveVolume}, {"renameVolume", PostRename},
          {"flattenVolume", PostFlatten}, {"rollBackVolume", PostRollback},
          {"getVolumeHealth", GetHealth}, {"getLimits", GetLimits},
          {"setLimits", PutLimits}};
}

}  // namespace walbd::api
