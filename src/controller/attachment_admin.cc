#include "controller/attachment_admin.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "admin/settings_update.h"
#include "controller/assessment.h"
#include "controller/grant_settlement.h"
#include "controller/read_only_vms.h"
#include "protocol/attachment_text.h"
#include "protocol/format_version.h"
#include "protocol/recovery_epoch.h"
#include "writer/writer.h"

namespace walbd {
namespace {

// Longer than an attach waits for a store that restarted uncleanly.
constexpr Duration kAttachTimeout = 30s;
// How long a gateway may take to end the record of a VM that has just exited.
constexpr Duration kReturningClientTimeout = 15s;  // Twice the longest reservation.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 50ms;
constexpr int kMaxSettlementAttempts = 5;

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

// A member with an earlier record may have missed a later client.
bool HasDisconnectedClient(const VolumeStatus& volume, const std::string& gateway_name) {
  return !volume.owner_name && std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
    return member.replica && member.replica->ownership.epoch == volume.ownership.epoch &&
           member.replica->owner_name == gateway_name;
  });
}

bool HasDestinationOfEndedHandover(const VolumeStatus& volume) {
  return volume.ownership.destination && !volume.record.layout.settings.handover;
}

// `read_only_vms` are those of the gateway `destination_name`. A store of release 0.2 drops
// `has_had_read_only_vm`.
Status CheckHandoverMayStart(const VolumeStatus& volume, const std::string& destination_name,
                             const std::vector<ReadOnlyVm>& read_only_vms) {
  const VolumeLayout& layout = volume.record.layout;
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  if (volume.owner_name == destination_name && !attachment &&
      !volume.ownership.has_had_read_only_vm &&
      std::ranges::count(read_only_vms, layout.volume_id, &ReadOnlyVm::volume_id) == 0) {
    return MakeError(ErrorCode::kConflict, "volume {} is already attached by {}", layout.name,
                     destination_name);
  }
  const std::optional<Handover>& handover = layout.settings.handover;
  if (handover && (handover->destination_name != destination_name ||
                   volume.ownership.HasCompletedHandover(layout.settings))) {
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     layout.name, handover->destination_name);
  }
  // That VM would keep the next destination out, and get the volume when the source exits.
  if (const auto& destination = volume.ownership.destination; destination && !handover) {
    return MakeError(ErrorCode::kConflict,
                     "volume {0} still has {1} as the destination of an ended handover; stop that "
                     "VM or its source, or run `walbd volume detach {0} --from {2} --force`",
                     layout.name, FormatAttachment(destination->attachment),
                     destination->attachment.gateway_name);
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
  Result<std::vector<ReadOnlyVm>> read_only_vms;
  if (!is_takeover) read_only_vms = co_await ListReadOnlyVms(cluster.metadata, destination_name);
  if (!read_only_vms) co_return std::unexpected(read_only_vms.error());
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (settings.is_importing) {
      return MakeError(ErrorCode::kConflict, "volume {} is being imported", name);
    }
    Status allowed =
        is_takeover ? Status() : CheckHandoverMayStart(volume, destination_name, *read_only_vms);
    if (!allowed) return allowed;
    const bool adds_grant =
        *version >= kExtensibleFormatVersion && AddGrant(settings, destination_name);
    if (is_takeover) RemoveOtherGrants(settings, destination_name);
    if (settings.IsHandoverDestination(destination_name)) return {};
    settings.unsettled_handover.reset();
    settings.handover = Handover{destination_name, volume.record.layout.generation + 1, adds_grant};
    return {};
  };
  co_return co_await UpdateSettings(cluster, name, edit);
}

// Without a quorum the record is unknown, and the change of the settings reports that.
bool HasNoPendingMigration(const VolumeStatus& volume) {
  return !volume.record.layout.settings.handover || !volume.ownership.attachment ||
         !volume.ownership.destination || !HasQuorum(volume, CanVote);
}

// Inspects the volume until `predicate` holds or kReleaseTimeout expires. Returns the last status.
Task<Result<VolumeStatus>> WaitForRelease(ClusterAccess cluster, std::string name,
                                          std::function<bool(const VolumeStatus&)> predicate) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kReleaseTimeout;
  for (;; co_await Sleep(loop, kReleasePollInterval)) {
    Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    if (predicate(inspection->status) || loop.GetTime() >= deadline) {
      co_return std::move(inspection->status);
    }
  }
}

// A vhost-user guest may already run while its registration as the destination is uncommitted, for
// example while that waits for a third replica. The end of the handover would refuse it.
Task<Status> WaitForRegistration(ClusterAccess cluster, std::string name) {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeStatus& volume = inspection->status;
  const VolumeSettings& settings = volume.record.layout.settings;
  const auto is_claimed_by_destination = [&](const MemberStatus& member) {
    return member.replica && member.replica->has_client_owner &&
           settings.IsHandoverDestination(member.replica->owner_name);
  };
  if (std::ranges::none_of(volume.members, is_claimed_by_destination) ||
      !HasQuorum(volume, CanVote) || HasStartedPromisedEpoch(volume)) {
    co_return Status();
  }
  co_return co_await CommitOwnershipRecord(cluster, volume.record.layout);
}

// Fails if the ownership record has both a source and a destination, and the source's gateway is
// not connected. Ending the handover would then block a migrated VM until that gateway returns.
Task<Status> WaitForMigrationOutcome(ClusterAccess cluster, std::string name) {
  const Result<VolumeStatus> volume = co_await WaitForRelease(cluster, name, HasNoPendingMigration);
  if (!volume) co_return std::unexpected(volume.error());
  const Attachment source = volume->ownership.attachment.value_or(Attachment());
  if (HasNoPendingMigration(*volume) || volume->owner_name == source.gateway_name)
    co_return Status();
  co_return MakeError(
      ErrorCode::kConflict,
      "cannot tell whether the migration of volume {0} has completed: its source {1} is not "
      "connected. If it has, run `walbd volume takeover {0} --to {2}`; otherwise stop the "
      "destination's VM. Then end the handover",
      name, FormatAttachment(source),
      volume->record.layout.settings.handover.value_or(Handover()).destination_name);
}

// Succeeds without the settlement of a handover while the record has a destination.
Task<Result<VolumeLayout>> CommitSettlement(ClusterAccess cluster, VolumeLayout layout) {
  bool has_destination = false;
  const SettingsEditor observe = [&](const VolumeStatus& volume, VolumeSettings& /*settings*/) {
    has_destination = HasPendingDestination(volume);
    return Status();
  };
  // An attach that starts between the two steps postpones the settlement.
  for (int attempt = 0; attempt < kMaxSettlementAttempts; ++attempt) {
    const Status committed = co_await CommitOwnershipRecord(cluster, layout);
    if (!committed) co_return std::unexpected(committed.error());
    Result<VolumeLayout> settled = co_await UpdateSettingsIfChanged(cluster, layout.name, observe);
    if (!settled || !settled->settings.HasUnsettledGrants()) co_return settled;
    if (has_destination && !settled->settings.unsettled_detach) co_return settled;
    layout = std::move(*settled);
  }
  co_return MakeError(ErrorCode::kConflict, "clients of volume {} keep attaching", layout.name);
}

// A destination's client that has only read has neither a claim nor a record.
Status CheckNoPendingHandover(const VolumeStatus& volume, const GrantRemoval& removal) {
  const VolumeSettings& settings = volume.record.layout.settings;
  if (!settings.handover || volume.ownership.HasCompletedHandover(settings)) return {};
  const std::string& destination = settings.handover->destination_name;
  if (!removal.Covers(destination) ||
      !std::ranges::binary_search(settings.granted_gateways, destination)) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "volume {0} is being handed over to {1}, which may have a client; run `walbd "
                   "volume handover end {0}` first, or pass --force",
                   volume.record.layout.name, destination);
}

Status CheckDetachable(const VolumeStatus& volume, const GrantRemoval& removal) {
  const std::optional<std::string> owner = DescribeOwner(volume);
  if (!MayHaveReturningClient(volume) &&
      (removal.gateway_name.empty() ? !owner : !IsUsedByGateway(volume, removal.gateway_name))) {
    return CheckNoPendingHandover(volume, removal);
  }
  return MakeError(ErrorCode::kConflict,
                   "volume {} is attached by {}; stop that client, or pass --force to take the "
                   "volume from it",
                   volume.record.layout.name, owner.value_or(""));
}

Task<Result<VolumeStatus>> WaitUntilDetachable(ClusterAccess cluster, std::string name,
                                               GrantRemoval removal) {
  return WaitForRelease(cluster, std::move(name),
                        [removal = std::move(removal)](const VolumeStatus& volume) {
                          return CheckDetachable(volume, removal).has_value();
                        });
}

bool HasCoveredGrant(const VolumeSettings& settings, const GrantRemoval& removal) {
  return std::ranges::any_of(settings.granted_gateways,
                             [&](const std::string& name) { return removal.Covers(name); });
}

Task<Result<VolumeLayout>> DetachWithoutForce(ClusterAccess cluster, std::string name,
                                              GrantRemoval removal) {
  const Status waited = co_await WaitForReturningClient(cluster, name);
  if (!waited) co_return std::unexpected(waited.error());
  Result<VolumeStatus> volume = co_await WaitUntilDetachable(cluster, name, removal);
  if (!volume) co_return std::unexpected(volume.error());
  // An interrupted detach is settled even if this one is refused.
  if (!volume->record.layout.settings.unsettled_detach) {
    const Status is_detachable = CheckDetachable(*volume, removal);
    if (!is_detachable) co_return std::unexpected(is_detachable.error());
  }
  const SettingsEditor edit = [&](const VolumeStatus& current, VolumeSettings& settings) {
    if (HasCoveredGrant(settings, removal) && CheckDetachable(current, removal)) {
      settings.unsettled_detach = removal;
    }
    return Status();
  };
  Result<VolumeLayout> layout = co_await UpdateSettings(cluster, name, edit);
  if (layout) layout = co_await CommitSettlement(cluster, *layout);
  if (!layout) co_return layout;
  volume = co_await WaitUntilDetachable(cluster, name, removal);
  if (!volume) co_return std::unexpected(volume.error());
  const Status is_detached = CheckDetachable(*volume, removal);
  if (!is_detached) co_return std::unexpected(is_detached.error());
  if (!HasCoveredGrant(layout->settings, removal)) co_return layout;
  co_return MakeError(ErrorCode::kConflict,
                      "volume {} keeps a grant, because a client or another command used it "
                      "during the detach; run the command again",
                      name);
}

// The grant ends first, so that a confined gateway cannot attach again in between.
Task<Result<VolumeLayout>> DetachByForce(ClusterAccess cluster, std::string name,
                                         std::optional<std::string> gateway_name) {
  const SettingsEditor edit = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    std::erase_if(settings.granted_gateways, [&](const std::string& granted_name) {
      return gateway_name.value_or(granted_name) == granted_name;
    });
    return Status();
  };
  Result<VolumeLayout> layout = co_await UpdateSettings(cluster, name, edit);
  if (!layout) co_return layout;
  const Status revoked = co_await RevokeAttachment(cluster, name, gateway_name);
  if (!revoked) co_return std::unexpected(revoked.error());
  co_return layout;
}

}  // namespace

Task<Result<VolumeLayout>> StartHandover(ClusterAccess cluster, std::string name,
                                         std::string destination_name) {
  Result<VolumeLayout> layout =
      co_await OpenHandover(cluster, name, destination_name, /*is_takeover=*/false);
  if (layout || layout.error().code != ErrorCode::kConflict) co_return layout;
  // One VM of an ended handover may just have exited.
  const Result<VolumeStatus> volume =
      co_await WaitForRelease(cluster, name, std::not_fn(HasDestinationOfEndedHandover));
  if (!volume) co_return layout;
  co_return co_await OpenHandover(cluster, name, destination_name, /*is_takeover=*/false);
}

Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name) {
  const Status registered = co_await WaitForRegistration(cluster, name);
  if (!registered) co_return std::unexpected(registered.error());
  const Status decided = co_await WaitForMigrationOutcome(cluster, name);
  if (!decided) co_return std::unexpected(decided.error());
  const SettingsEditor close = [](const VolumeStatus& volume, VolumeSettings& settings) {
    CloseHandover(volume, settings);
    return Status();
  };
  Result<VolumeLayout> layout = co_await UpdateSettings(cluster, name, close);
  if (!layout || !layout->settings.unsettled_handover) co_return layout;
  layout = co_await CommitSettlement(cluster, *layout);
  if (layout) co_return layout;
  co_return MakeError(layout.error().code,
                      "the handover has ended, but both gateways may still have a grant; run the "
                      "command again: {}",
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

// The epoch would commit only after a resync. Until then the survivor is in every quorum that can
// start an epoch, so its record is adopted.
Task<Status> RecordForcedRecovery(ClusterAccess cluster, VolumeLayout layout) {
  const auto has_updated_record = [](const MemberStatus& member) {
    const auto& replica = member.replica;
    return replica && HasCompleteCopy(*replica) &&
           !HasForcedRecoveryBetween(replica->last_position.epoch, replica->promised_epoch);
  };
  bool needs_writer = true;
  std::unique_ptr<Writer> writer;
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kAttachTimeout;
  for (; loop.GetTime() < deadline; co_await Sleep(loop, kReleasePollInterval)) {
    // A client's session displaces the writer, and may stop before it has started its own epoch.
    if (std::exchange(needs_writer, false)) {
      WriterOptions options{.layout = layout, .mode = AttachMode::kMaintenance};
      options.on_stopped = [&needs_writer](const Error& /*error*/) { needs_writer = true; };
      writer = Writer::Create(cluster.stores, std::move(options));
    }
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, layout.name);
    if (!inspection) co_return std::unexpected(inspection.error());
    if (std::ranges::any_of(inspection->status.members, has_updated_record)) co_return Status();
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "the survivor of volume {} did not record the recovery within {} s; run "
                      "force-recover again",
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
        volume.owner_name == gateway_name ||
        (has_new_epoch && HasDisconnectedClient(volume, *gateway_name))) {
      // No gateway can have this name, so the session does not count as a handover's destination.
      co_return co_await FenceOwner(cluster, volume.record.layout, "volume detach --force",
                                    std::move(gateway_name));
    }
    if (has_new_epoch) co_return Status();
    const Status committed = co_await CommitOwnershipRecord(cluster, volume.record.layout);
    if (!committed) co_return committed;
  }
}

Task<Result<VolumeLayout>> DetachVolume(ClusterAccess cluster, std::string name,
                                        DetachOptions options) {
  if (options.is_forced)
    return DetachByForce(cluster, std::move(name), std::move(options.gateway_name));
  return DetachWithoutForce(cluster, std::move(name), {options.gateway_name.value_or("")});
}

Task<Status> WaitForReturningClient(ClusterAccess cluster, std::string name) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kReturningClientTimeout;
  for (;; co_await Sleep(loop, kReleasePollInterval)) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    if (!MayHaveReturningClient(inspection->status) || loop.GetTime() >= deadline)
      co_return Status();
  }
}

std::optional<std::string> DescribeOwner(const VolumeStatus& volume) {
  const Attachment* holder = volume.ownership.FindHolder();
  if (holder != nullptr) return FormatAttachment(*holder);
  if (MayHaveReturningClient(volume)) return "a client that may be reconnecting";
  return volume.owner_name;
}

}  // namespace walbd
