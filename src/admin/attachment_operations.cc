#include "admin/attachment_operations.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "admin/audit_batch.h"
#include "admin/visible_status.h"
#include "controller/assessment.h"
#include "controller/command_scope.h"
#include "controller/grant_settlement.h"
#include "controller/settings_update.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

bool IsUsedByOrGrantedTo(const VolumeStatus& volume, const std::string& gateway_name) {
  return IsUsedByGateway(volume, gateway_name) ||
         std::ranges::binary_search(volume.record.layout.settings.granted_gateways, gateway_name);
}

// Anticipates the limit that GrantVolume would meet.
Status CheckHasRoomForGrant(const VolumeStatus& volume, const std::string& gateway_name) {
  VolumeSettings settings = volume.record.layout.settings;
  SettleGrants(volume, settings);
  const size_t grant_count = settings.granted_gateways.size();
  AddGrant(settings, gateway_name);
  return CheckGrantCount(volume.record.layout.name, settings, grant_count);
}

// Removes the attachment of a request whose grant was refused. It stays if `volume`, from before
// the request, had it, or if its gateway has a grant by now: another request may have returned it.
// Returns the request's error, which is final only if the request has left no attachment.
Task<Error> UndoAttachment(ClusterAccess cluster, const VolumeStatus& volume,
                           CreateAttachmentCommand attachment, Error refusal) {
  const VolumeLayout& layout = volume.record.layout;
  if (std::ranges::count(volume.ownership.ListHolders(), attachment.name, &Holder::name) > 0)
    co_return refusal;
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(cluster, layout.name);
  if (!record && record.error().code == ErrorCode::kNotFound) co_return record.error();
  const bool may_be_returned =
      record ? record->state == VolumeState::kActive &&
                   std::ranges::binary_search(record->layout.settings.granted_gateways,
                                              attachment.gateway_name)
             : IsTransient(record.error());
  if (!may_be_returned) {
    const OwnershipCommand command = DeleteAttachmentCommand{attachment.name};
    const Status removed = co_await RunOwnershipCommand(cluster, layout, command);
    if (removed) co_return refusal;
  }
  co_return MakeError(ErrorCode::kUnavailable, "{}; attachment {} may exist", refusal.message,
                      attachment.name)
      .error();
}

}  // namespace

Task<Result<GatewayAccess>> GetGatewayAccess(ClusterAccess cluster, std::string gateway_name) {
  const Status valid = ValidateName("gateway", gateway_name);
  if (!valid) co_return std::unexpected(valid.error());
  const Result<GatewayCertificates> gateways = co_await ReadGatewayCertificates(cluster.metadata);
  if (!gateways) co_return std::unexpected(gateways.error());
  if (gateways->registered_names.contains(gateway_name) ||
      !gateways->list.ListIssued(gateway_name).empty()) {
    co_return gateways->GetAccess(gateway_name);
  }
  co_return MakeError(ErrorCode::kNotFound,
                      "gateway {0} does not exist; `walbd cluster issue gateway {0}` creates it",
                      gateway_name);
}

// A mistyped or revoked destination would lock every real gateway out.
Task<Status> CheckGatewayExists(ClusterAccess cluster, std::string gateway_name) {
  if (Status valid = ValidateName("gateway", gateway_name); !valid) co_return valid;
  const Result<KeyValue> entry = co_await cluster.metadata.Get(keys::kGatewayPrefix + gateway_name);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) {
    co_return MakeError(ErrorCode::kNotFound, "gateway {} does not exist", gateway_name);
  }
  const Result<GatewayCertificates> gateways = co_await ReadGatewayCertificates(cluster.metadata);
  if (!gateways) co_return std::unexpected(gateways.error());
  if (gateways->GetAccess(gateway_name) != GatewayAccess::kRevoked) co_return Status();
  co_return MakeError(ErrorCode::kInvalidArgument, "gateway {} is revoked", gateway_name);
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, GrantVolumeOperation operation) {
  const Result<VolumeStatus> volume = co_await GetVisibleVolumeStatus(cluster, operation.name);
  if (!volume) co_return std::unexpected(volume.error());
  const Result<GatewayAccess> access = co_await GetGatewayAccess(cluster, operation.gateway_name);
  if (!access) co_return std::unexpected(access.error());
  if (*access == GatewayAccess::kRevoked) {
    co_return MakeError(
        ErrorCode::kConflict,
        "gateway {0} is revoked; `walbd cluster reissue {0}` makes a new certificate",
        operation.gateway_name);
  }
  co_return co_await GrantVolume(cluster, operation.name, operation.gateway_name);
}

Task<Result<VolumeLayout>> GrantVolume(ClusterAccess cluster, std::string name,
                                       std::string gateway_name) {
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (volume.ownership.HasCompletedHandover(settings) &&
        !settings.IsHandoverDestination(gateway_name)) {
      return MakeError(
          ErrorCode::kConflict,
          "volume {0} was handed over to {1}; run `walbd volume handover end {0}` first", name,
          settings.handover.value_or(Handover()).destination_name);
    }
    // The grant now outlasts a cancellation of the handover.
    std::optional<Handover>& handover = settings.handover;
    if (handover && handover->destination_name == gateway_name) handover->adds_grant = false;
    AddGrant(settings, gateway_name);
    return {};
  };
  const std::string action = fmt::format("grant volume {} to gateway {}", name, gateway_name);
  co_return co_await RunAudited(cluster, action, UpdateSettings(cluster, name, edit));
}

std::string DetachVolumeOperation::DescribeSubject() const {
  return fmt::format("volume {} from {}", name,
                     options.gateway_name ? "gateway " + *options.gateway_name : "all gateways");
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            DetachVolumeOperation operation) {
  const Result<VolumeStatus> volume = co_await GetVisibleVolumeStatus(cluster, operation.name);
  if (!volume) co_return std::unexpected(volume.error());
  // A gateway that was removed may still have a grant, or a recorded VM.
  const std::optional<std::string> gateway_name = operation.options.gateway_name;
  if (gateway_name && !IsUsedByOrGrantedTo(*volume, *gateway_name)) {
    const Result<GatewayAccess> access = co_await GetGatewayAccess(cluster, *gateway_name);
    if (!access) co_return std::unexpected(access.error());
  }
  const std::string action = fmt::format("detach {}{}", operation.DescribeSubject(),
                                         operation.options.is_forced ? " by force" : "");
  co_return co_await RunAudited(cluster, action,
                                DetachVolume(cluster, operation.name, operation.options));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            StartHandoverOperation operation) {
  const Status exists = co_await CheckGatewayExists(cluster, operation.gateway_name);
  if (!exists) co_return std::unexpected(exists.error());
  const std::string action = fmt::format("start {} handover of volume {} to gateway {}",
                                         operation.is_unverified ? "an unverified" : "a",
                                         operation.name, operation.gateway_name);
  const auto start = operation.is_unverified ? StartUnverifiedHandover : StartHandover;
  co_return co_await RunAudited(cluster, action,
                                start(cluster, operation.name, operation.gateway_name));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            const EndHandoverOperation& operation) {
  return RunAudited(cluster, "end the handover of volume " + operation.name,
                    EndHandover(cluster, operation.name));
}

Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            TakeOverVolumeOperation operation) {
  const Status exists = co_await CheckGatewayExists(cluster, operation.gateway_name);
  if (!exists) co_return std::unexpected(exists.error());
  const std::string action =
      fmt::format("takeover of volume {} for gateway {}", operation.name, operation.gateway_name);
  co_return co_await RunAudited(cluster, action,
                                TakeOverVolume(cluster, operation.name, operation.gateway_name));
}

Task<Result<std::vector<VolumeStatus>>> ListVolumesOfGateway(ClusterAccess cluster,
                                                             std::string gateway_name) {
  Status status = ValidateName("gateway", gateway_name);
  if (!status) co_return std::unexpected(status.error());
  Result<ClusterStatus> visible = co_await GetVisibleClusterStatus(cluster);
  if (!visible) co_return std::unexpected(visible.error());
  std::erase_if(visible->volumes, [&](const VolumeStatus& volume) {
    return !IsUsedByOrGrantedTo(volume, gateway_name) && HasQuorum(volume, CanVote);
  });
  if (visible->volumes.empty()) status = co_await CheckGatewayExists(cluster, gateway_name);
  if (!status) co_return std::unexpected(status.error());
  co_return std::move(visible->volumes);
}

Task<Status> ExecuteOperation(ClusterAccess cluster, EvacuateVolumeOperation operation) {
  const VolumeLayout& layout = operation.volume.record.layout;
  if (!HasQuorum(operation.volume, CanVote)) {
    co_return MakeError(ErrorCode::kUnavailable, "its clients are unknown: {}",
                        operation.volume.problem);
  }
  const bool has_destination = !operation.gateway_name.empty();
  Status valid = ValidateName("gateway", operation.source_name);
  if (valid && has_destination) {
    valid = co_await CheckGatewayExists(cluster, operation.gateway_name);
  }
  if (!valid) co_return valid;
  const std::string action =
      fmt::format("takeover of volume {} from gateway {}", layout.name, operation.source_name);
  const DetachOptions options{.gateway_name = operation.source_name, .is_forced = true};
  Result<VolumeLayout> changed =
      co_await RunAudited(cluster, action, DetachVolume(cluster, layout.name, options));
  if (changed && layout.settings.IsHandoverDestination(operation.source_name)) {
    const EndHandoverOperation end_handover{layout.name};
    changed = co_await ExecuteOperation(cluster, end_handover);
  }
  if (changed && has_destination) {
    changed = co_await GrantVolume(cluster, layout.name, operation.gateway_name);
  }
  co_return changed ? Status() : std::unexpected(changed.error());
}

// The grant follows the record, so that a refused attachment adds none.
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            CreateAttachmentOperation operation) {
  const CreateAttachmentCommand& attachment = operation.attachment;
  Status status = ValidateName("attachment", attachment.name);
  if (status && !attachment.predecessor_name.empty()) {
    status = ValidateName("attachment", attachment.predecessor_name);
  }
  if (status) status = co_await CheckGatewayExists(cluster, attachment.gateway_name);
  if (!status) co_return std::unexpected(status.error());
  const Result<VolumeStatus> volume =
      co_await GetVisibleVolumeStatus(cluster, operation.volume_name);
  if (!volume) co_return std::unexpected(volume.error());
  const VolumeLayout& layout = volume->record.layout;
  if (layout.settings.is_importing) {
    co_return MakeError(ErrorCode::kConflict, "volume {} is being imported", layout.name);
  }
  status = CheckHasRoomForGrant(*volume, attachment.gateway_name);
  if (!status) co_return std::unexpected(status.error());
  const std::string action = fmt::format("create attachment {} of volume {} at gateway {}",
                                         attachment.name, layout.name, attachment.gateway_name);
  const OwnershipCommand command = attachment;
  status = co_await RunAudited(cluster, action, RunOwnershipCommand(cluster, layout, command));
  if (!status) co_return std::unexpected(status.error());
  const Result<VolumeLayout> granted =
      co_await GrantVolume(cluster, layout.name, attachment.gateway_name);
  if (granted) co_return layout;
  if (IsTransient(granted.error())) co_return granted;
  const Error error = co_await UndoAttachment(cluster, *volume, attachment, granted.error());
  co_return std::unexpected(error);
}

Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteAttachmentOperation operation) {
  if (Status valid = ValidateName("attachment", operation.name); !valid) co_return valid;
  const Result<VolumeStatus> volume =
      co_await GetVisibleVolumeStatus(cluster, operation.volume_name);
  if (!volume) co_return std::unexpected(volume.error());
  const std::string action =
      fmt::format("delete attachment {} of volume {}", operation.name, operation.volume_name);
  const OwnershipCommand command = DeleteAttachmentCommand{operation.name};
  co_return co_await RunAudited(cluster, action,
                                RunOwnershipCommand(cluster, volume->record.layout, command));
}

}  // namespace walbd
