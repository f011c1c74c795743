#include "controller/attachment_admin.h"

#include <algorithm>
#include <utility>

#include "controller/assessment.h"
#include "controller/settings_update.h"
#include "protocol/attachment_text.h"
#include "protocol/format_version.h"
#include "writer/writer.h"

namespace walbd {
namespace {

// Longer than an attach waits for a store that restarted uncleanly.
constexpr Duration kAttachTimeout = 30s;
// How long a gateway may take to end the record of a VM that has just exited.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 50ms;

// Runs a session until its first epoch has committed.
Task<Status> CommitEpoch(ClusterAccess cluster, WriterOptions options) {
  Future<Status> result;
  options.on_attached = [done = result.MakeCallback()] { done(); };
  options.on_stopped = [done = result.MakeCallback()](Error error) {
    done(std::unexpected(std::move(error)));
  };
  const std::unique_ptr<Writer> writer = Writer::Create(cluster.stores, std::move(options));
  Timer timeout_timer(cluster.stores.GetLoop(), [&, done = result.MakeCallback()] {
    done(MakeError(ErrorCode::kTimeout,
                   "the replicas of volume {} did not record the change within {} s: {}",
                   writer->GetLayout().name, kAttachTimeout / 1s, writer->DescribeState()));
  });
  timeout_timer.Start(kAttachTimeout);
  co_return co_await result;
}

Task<Status> FenceOwner(ClusterAccess cluster, VolumeLayout layout, std::string owner_name,
                        std::optional<std::string> gateway_name) {
  return CommitEpoch(cluster, {.layout = std::move(layout),
                               .mode = AttachMode::kForced,
                               .owner_name = std::move(owner_name),
                               .purpose = AttachPurpose::kRevoke,
                               .revoked_gateway_name = std::move(gateway_name)});
}

// Whether a quorum has the start of one epoch and has promised no later one. The ownership record
// of that epoch then outranks that of every other replica.
bool HasStartedPromisedEpoch(const VolumeStatus& volume) {
  uint64_t promised_epoch = 0;
  for (const MemberStatus& member : volume.members) {
    if (member.replica) promised_epoch = std::max(promised_epoch, member.replica->promised_epoch);
  }
  return volume.record.layout.HasQuorum([&](size_t index) {
    const MemberStatus& member = volume.members[index];
    return CanVote(member) && member.replica &&
           member.replica->last_position.epoch == promised_epoch;
  });
}

void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name) {
  std::erase_if(settings.granted_gateways,
                [&](const std::string& name) { return name != gateway_name; });
}

Status CheckHandoverMayStart(const VolumeStatus& volume, const std::string& destination_name) {
  const VolumeLayout& layout = volume.record.layout;
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  if (volume.owner_name == destination_name && !attachment) {
    return MakeError(ErrorCode::kConflict, "volume {} is already attached by {}", layout.name,
                     destination_name);
  }
  const std::optional<Handover>& handover = layout.settings.handover;
  if (handover && (handover->destination_name != destination_name ||
                   (attachment && volume.ownership.HasCompletedHandover(layout.settings)))) {
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     layout.name, handover->destination_name);
  }
  return {};
}

Task<Result<VolumeLayout>> OpenHandover(ClusterAccess cluster, std::string name,
                                        std::string destination_name, bool is_takeover) {
  const Status valid = ValidateName("gateway", destination_name);
  if (!valid) co_return std::unexpected(valid.error());
  Catalog catalog(cluster.metadata);
  const Result<uint32_t> version = co_await catalog.GetFormatVersion();
  if (!version) co_return std::unexpected(version.error());
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (settings.is_importing) {
      return MakeError(ErrorCode::kConflict, "volume {} is being imported", name);
    }
    Status allowed = is_takeover ? Status() : CheckHandoverMayStart(volume, destination_name);
    if (!allowed) return allowed;
    const bool adds_grant =
        *version >= kExtensibleFormatVersion && AddGrant(settings, destination_name);
    if (is_takeover) RemoveOtherGrants(settings, destination_name);
    if (settings.IsHandoverDestination(destination_name)) return {};
    settings.handover = Handover{destination_name, volume.record.layout.generation + 1, adds_grant};
    return {};
  };
  co_return co_await UpdateSettings(cluster, name, edit);
}

bool HasSourceAndDestination(const VolumeStatus& volume) {
  return volume.record.layout.settings.handover && volume.ownership.attachment &&
         volume.ownership.destination;
}

// Fails if the ownership record has both a source and a destination, and the source's gateway is
// not connected. Ending the handover would then block a migrated VM until that gateway returns.
Task<Status> WaitForMigrationOutcome(ClusterAccess cluster, std::string name) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kReleaseTimeout;
  for (;; co_await Sleep(loop, kReleasePollInterval)) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    const VolumeStatus& volume = inspection->status;
    if (!HasSourceAndDestination(volume) || !HasQuorum(volume, CanVote)) co_return Status();
    if (loop.GetTime() < deadline) continue;
    const Attachment source = volume.ownership.attachment.value_or(Attachment());
    if (volume.owner_name == source.gateway_name) co_return Status();
    co_return MakeError(
        ErrorCode::kConflict,
        "cannot tell whether the migration of volume {0} has completed: its source {1} is not "
        "connected. If it has, run `walbd volume takeover {0} --to {2}`; otherwise stop the "
        "destination's VM. Then end the handover",
        name, FormatAttachment(source),
        volume.record.layout.settings.handover.value_or(Handover()).destination_name);
  }
}

// Returns false if the destination of `handover` has not taken the volume.
bool ApplyCompletion(const VolumeStatus& volume, const Handover& handover,
                     VolumeSettings& settings) {
  if (volume.ownership.completed_handover_generation != handover.generation) return false;
  // Once the handover is closed, a VM of another gateway can succeed the destination's.
  std::erase_if(settings.granted_gateways, [&](const std::string& name) {
    return name != handover.destination_name && !volume.ownership.NamesGateway(name);
  });
  return true;
}

void ApplyCancellation(const VolumeStatus& volume, const Handover& handover,
                       VolumeSettings& settings) {
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  const std::optional<std::string> owner_name =
      attachment ? attachment->gateway_name : volume.owner_name;
  // If nobody has the volume, a plain client of the destination may be about to attach.
  if (handover.adds_grant && !volume.ownership.destination && owner_name &&
      owner_name != handover.destination_name) {
    std::erase(settings.granted_gateways, handover.destination_name);
  }
}

}  // namespace

Task<Result<VolumeLayout>> StartHandover(ClusterAccess cluster, std::string name,
                                         std::string destination_name) {
  return OpenHandover(cluster, std::move(name), std::move(destination_name), /*is_takeover=*/false);
}

Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name) {
  const Status decided = co_await WaitForMigrationOutcome(cluster, name);
  if (!decided) co_return std::unexpected(decided.error());
  std::optional<Handover> unsettled;
  const SettingsEditor close = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    if (settings.handover) unsettled = std::exchange(settings.handover, std::nullopt);
    if (unsettled && ApplyCompletion(volume, *unsettled, settings)) unsettled.reset();
    return Status();
  };
  Result<VolumeLayout> layout = co_await UpdateSettings(cluster, name, close);
  if (!layout || !unsettled || layout->settings.granted_gateways.empty()) co_return layout;

  // The destination could take the volume until now, so only the next epoch shows the outcome. If a
  // client refuses this session, that client starts the epoch.
  WriterOptions options{.layout = *layout, .mode = AttachMode::kMaintenance};
  co_await CommitEpoch(cluster, std::move(options));
  const SettingsEditor settle = [&](const VolumeStatus& volume, VolumeSettings& settings) {
    if (!settings.handover && !ApplyCompletion(volume, *unsettled, settings)) {
      ApplyCancellation(volume, *unsettled, settings);
    }
    return Status();
  };
  layout = co_await UpdateSettings(cluster, name, settle, /*writes_if_unchanged=*/false);
  if (layout) co_return layout;
  co_return MakeError(layout.error().code,
                      "the handover has ended, but both gateways may still have a grant; end one "
                      "with `walbd volume detach`: {}",
                      layout.error().message);
}

Task<Result<VolumeLayout>> TakeOverVolume(ClusterAccess cluster, std::string name,
                                          std::string destination_name) {
  Result<VolumeLayout> layout =
      co_await OpenHandover(cluster, name, destination_name, /*is_takeover=*/true);
  if (!layout) co_return layout;
  const Status fenced = co_await FenceOwner(cluster, *layout, destination_name, std::nullopt);
  if (!fenced) co_return std::unexpected(fenced.error());
  co_return layout;
}

Task<Status> CommitOwnershipRecord(ClusterAccess cluster, VolumeLayout layout) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kAttachTimeout;
  for (; loop.GetTime() < deadline; co_await Sleep(loop, kReleasePollInterval)) {
    WriterOptions options{.layout = layout, .mode = AttachMode::kMaintenance};
    const Status committed = co_await CommitEpoch(cluster, std::move(options));
    if (committed || committed.error().code != ErrorCode::kConflict) co_return committed;
    // Another session holds the replicas, but may stop before it has started its epoch.
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, layout.name);
    if (!inspection) co_return std::unexpected(inspection.error());
    if (HasStartedPromisedEpoch(inspection->status)) co_return Status();
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "a client of volume {} did not finish attaching within {} s; run the command "
                      "again",
                      layout.name, kAttachTimeout / 1s);
}

Task<Status> RevokeAttachment(ClusterAccess cluster, std::string name,
                              std::optional<std::string> gateway_name) {
  Catalog catalog(cluster.metadata);
  const Status supported =
      co_await catalog.RequireFormatVersion(kExtensibleFormatVersion, "volume detach --force");
  if (!supported) co_return supported;
  for (bool has_new_epoch = false;; has_new_epoch = true) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    const VolumeStatus& volume = inspection->status;
    if (!HasQuorum(volume, CanVote)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot detach volume {}: {}", name,
                          volume.problem);
    }
    if (!gateway_name || volume.ownership.FindHolder() != nullptr ||
        volume.owner_name == gateway_name) {
      // No gateway can have this name, so the session does not count as a handover's destination.
      co_return co_await FenceOwner(cluster, volume.record.layout, "volume detach --force",
                                    std::move(gateway_name));
    }
    if (has_new_epoch) co_return Status();
    const Status committed = co_await CommitOwnershipRecord(cluster, volume.record.layout);
    if (!committed) co_return committed;
  }
}

std::optional<std::string> DescribeOwner(const VolumeStatus& volume) {
  const Attachment* holder = volume.ownership.FindHolder();
  return holder != nullptr ? FormatAttachment(*holder) : volume.owner_name;
}

}  // namespace walbd
