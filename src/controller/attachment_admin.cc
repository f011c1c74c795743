#include "controller/attachment_admin.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "controller/assessment.h"
#include "controller/command_scope.h"
#include "controller/grant_settlement.h"
#include "controller/settings_update.h"
#include "protocol/attachment_text.h"
#include "protocol/format_version.h"
#include "writer/direct_writer.h"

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
Task<Status> CommitEpoch(ClusterAccess cluster, DirectWriterOptions options) {
  Future<Status> result;
  options.on_attached = [done = result.MakeCallback()] { done(); };
  options.on_stopped = [done = result.MakeCallback()](Error error) {
    done(std::unexpected(std::move(error)));
  };
  const std::unique_ptr<Writer> writer = DirectWriter::Create(cluster.stores, std::move(options));
  Timer timeout_timer(cluster.stores.GetLoop(), [&, done = result.MakeCallback()] {
    done(MakeError(ErrorCode::kTimeout,
                   "the replicas of volume {} did not record the change within {} s: {}",
                   writer->GetLayout().name, kAttachTimeout / 1s, writer->DescribeState()));
  });
  timeout_timer.Start(kAttachTimeout);
  co_return co_await result;
}

// Fails unless the command may take effect under the session's current layout.
using LayoutCheck = std::function<Status(const VolumeLayout&)>;

// With a requester, the command commits only on an ownership record from before the requester's
// last confirmation. So the first session only reads the record.
Task<Status> CommitCommand(ClusterAccess cluster, VolumeLayout layout, OwnershipCommand command,
                           LayoutCheck check_layout) {
  EventLoop& loop = cluster.stores.GetLoop();
  std::optional<uint64_t> confirmed_epoch;
  if (!HasRequesterCheck(cluster)) confirmed_epoch = UINT64_MAX;
  for (const TimePoint deadline = loop.GetTime() + kAttachTimeout;;) {
    std::optional<uint64_t> unconfirmed_epoch;
    // No gateway can have this name.
    DirectWriterOptions options{
        {.layout = layout, .owner_name = "a walbd command", .command = command}};
    options.check_precondition = [&](const VolumeLayout& current, const OwnershipRecord& record) {
      unconfirmed_epoch.reset();
      const Status allowed = check_layout ? check_layout(current) : Status();
      if (!allowed || confirmed_epoch >= record.epoch) return allowed;
      unconfirmed_epoch = record.epoch;
      return Status(MakeError(ErrorCode::kUnavailable,
                              "the ownership record of volume {} keeps changing", current.name));
    };
    const Status committed = co_await CommitEpoch(cluster, std::move(options));
    if (committed || !unconfirmed_epoch || loop.GetTime() >= deadline) co_return committed;
    const Status is_awaited = co_await ConfirmRequester(cluster);
    if (!is_awaited) co_return is_awaited;
    confirmed_epoch = unconfirmed_epoch;
  }
}

// A member with an earlier record may have missed a later client.
bool HasDisconnectedClient(const VolumeStatus& volume, const std::string& gateway_name) {
  return !volume.owner_name && std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
    return member.replica && member.replica->ownership.epoch == volume.ownership.epoch &&
           member.replica->owner_name == gateway_name;
  });
}

enum class HandoverKind : uint8_t { kVerified, kUnverified, kTakeover };

Status CheckHandoverMayStart(const VolumeStatus& volume, const std::string& destination_name) {
  const VolumeLayout& layout = volume.record.layout;
  if (volume.owner_name == destination_name && !volume.ownership.HasHolders() &&
      !volume.ownership.legacy.has_had_read_only_vm) {
    return MakeError(ErrorCode::kConflict, "volume {} is already attached by {}", layout.name,
                     destination_name);
  }
  const std::optional<Handover>& handover = layout.settings.handover;
  if (handover && (handover->destination_name != destination_name ||
                   volume.ownership.HasCompletedHandover(layout.settings))) {
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     layout.name, handover->destination_name);
  }
  return {};
}

Task<Result<VolumeLayout>> OpenHandover(ClusterAccess cluster, std::string name,
                                        std::string destination_name, HandoverKind kind) {
  const bool is_takeover = kind == HandoverKind::kTakeover;
  const bool is_unverified = kind == HandoverKind::kUnverified;
  const Status valid = ValidateName("gateway", destination_name);
  if (!valid) co_return std::unexpected(valid.error());
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (settings.is_importing) {
      return MakeError(ErrorCode::kConflict, "volume {} is being imported", name);
    }
    Status allowed = is_takeover ? Status() : CheckHandoverMayStart(volume, destination_name);
    if (!allowed) return allowed;
    const bool adds_grant = AddGrant(settings, destination_name);
    if (is_takeover) RemoveOtherGrants(settings, destination_name);
    if (settings.handover && settings.handover->destination_name == destination_name) {
      settings.handover->is_unverified = is_unverified;
      return {};
    }
    settings.unsettled_handover.reset();
    settings.handover =
        Handover{destination_name, volume.record.layout.generation + 1, adds_grant, is_unverified};
    return {};
  };
  co_return co_await UpdateSettings(cluster, name, edit);
}

// Fails if the handover's destination and another gateway both have a holder.
Status CheckNoPendingMigration(const VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  const auto is_at_destination = [&layout](const Holder& holder) {
    return layout.settings.IsHandoverDestination(holder.gateway_name);
  };
  const auto destination = std::ranges::find_if(holders, is_at_destination);
  const auto source = std::ranges::find_if_not(holders, is_at_destination);
  // Readers of different guests share the volume, and neither gateway loses its grant.
  const auto is_same_guest = [&](const Holder& holder) {
    return !is_at_destination(holder) && holder.attachment_id == destination->attachment_id;
  };
  if (destination == holders.end() || source == holders.end() ||
      (destination->is_read_only && source->is_read_only &&
       std::ranges::none_of(holders, is_same_guest))) {
    return {};
  }
  return MakeError(
      ErrorCode::kConflict,
      "cannot tell whether the migration of volume {0} has completed: {1} and {2} both "
      "hold it. Stop one of them. If the source's host has failed, run `walbd volume "
      "takeover {0} --to {3}`. Then end the handover",
      layout.name, FormatHolder(*source), FormatHolder(*destination), destination->gateway_name);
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

Task<Result<VolumeLayout>> CommitSettlement(ClusterAccess cluster, VolumeLayout layout) {
  const SettingsEditor keep = [](const VolumeStatus&, VolumeSettings&) { return Status(); };
  // An attach that starts between the two steps postpones the settlement.
  for (int attempt = 0; attempt < kMaxSettlementAttempts; ++attempt) {
    const Status committed = co_await CommitOwnershipRecord(cluster, layout);
    if (!committed) co_return std::unexpected(committed.error());
    Result<VolumeLayout> settled = co_await UpdateSettingsIfChanged(cluster, layout.name, keep);
    if (!settled || !settled->settings.HasUnsettledGrants()) co_return settled;
    layout = std::move(*settled);
  }
  co_return MakeError(ErrorCode::kConflict, "clients of volume {} keep attaching", layout.name);
}

// Waits briefly for a VM that has just exited, and for an attach that is in progress.
Task<Result<VolumeLayout>> TryCloseHandover(ClusterAccess cluster, std::string name) {
  const auto is_decided = [](const VolumeStatus& volume) {
    return !HasQuorum(volume, CanVote) || CheckNoPendingMigration(volume);
  };
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeStatus> volume = co_await WaitForRelease(cluster, name, is_decided);
    if (!volume) co_return std::unexpected(volume.error());
    const VolumeLayout& layout = volume->record.layout;
    if (volume->ownership.HasCompletedHandover(layout.settings) && HasQuorum(*volume, CanVote) &&
        !HasStartedPromisedEpoch(*volume)) {
      const Status committed = co_await CommitOwnershipRecord(cluster, layout);
      if (!committed) co_return std::unexpected(committed.error());
    }
    Status closed;  // It fails if another attach has begun since the inspection.
    const SettingsEditor close = [&closed](const VolumeStatus& current, VolumeSettings& settings) {
      const Status decided = CheckNoPendingMigration(current);
      if (decided) closed = CloseHandover(current, settings);
      return decided ? closed : decided;
    };
    Result<VolumeLayout> updated = co_await UpdateSettings(cluster, name, close);
    if (closed || attempt == kMaxSettlementAttempts) co_return updated;
  }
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
  if (volume && MayHaveReturningClient(*volume)) {
    // The first wait may have missed the reservation of a node that had just restarted.
    const Status has_expired = co_await WaitForReturningClient(cluster, name);
    if (!has_expired) co_return std::unexpected(has_expired.error());
    volume = co_await WaitUntilDetachable(cluster, name, removal);
  }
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
  if (layout) layout = co_await CommitSettlement(SkipRequesterCheck(cluster), *layout);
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
  return OpenHandover(cluster, std::move(name), std::move(destination_name),
                      HandoverKind::kVerified);
}

Task<Result<VolumeLayout>> StartUnverifiedHandover(ClusterAccess cluster, std::string name,
                                                   std::string destination_name) {
  Catalog catalog(cluster.metadata);
  const Status supported = co_await catalog.RequireFormatVersion(
      kFeatureFormatVersion, "`walbd volume handover start --unverified`");
  if (!supported) co_return std::unexpected(supported.error());
  co_return co_await OpenHandover(cluster, name, destination_name, HandoverKind::kUnverified);
}

Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name) {
  Result<VolumeLayout> layout = co_await TryCloseHandover(cluster, name);
  if (!layout || !layout->settings.HasUnsettledGrants()) co_return layout;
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
      co_await OpenHandover(cluster, name, destination_name, HandoverKind::kTakeover);
  if (!layout) co_return layout;
  // Without its handover, the command would fence the destination's client too.
  const LayoutCheck check_handover = [&](const VolumeLayout& current) -> Status {
    const auto get_generation = [](const VolumeLayout& of) {
      return of.settings.handover.value_or(Handover()).generation;
    };
    if (get_generation(current) == get_generation(*layout)) return {};
    return MakeError(ErrorCode::kConflict, "the handover of volume {} to {} has ended meanwhile",
                     name, destination_name);
  };
  const OwnershipCommand command = TakeoverCommand();
  const Status fenced = co_await CommitCommand(cluster, *layout, command, check_handover);
  if (!fenced) co_return std::unexpected(fenced.error());
  co_return layout;
}

Task<Status> CommitOwnershipRecord(ClusterAccess cluster, VolumeLayout layout) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kAttachTimeout;
  for (; loop.GetTime() < deadline; co_await Sleep(loop, kReleasePollInterval)) {
    DirectWriterOptions options{{.layout = layout, .mode = AttachMode::kMaintenance}};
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

Task<Result<VolumeStatus>> GetCommittedVolumeStatus(ClusterAccess cluster, std::string name) {
  for (int attempt = 0; attempt < kMaxSettlementAttempts; ++attempt) {
    Result<VolumeStatus> volume = co_await GetVolumeStatus(cluster, name);
    if (!volume || HasStartedPromisedEpoch(*volume)) co_return volume;
    if (!HasQuorum(*volume, CanVote)) {
      co_return MakeError(ErrorCode::kUnavailable, "the attachments of volume {} are unknown: {}",
                          name, volume->problem);
    }
    const Status committed = co_await CommitOwnershipRecord(cluster, volume->record.layout);
    if (!committed) co_return std::unexpected(committed.error());
  }
  co_return MakeError(ErrorCode::kUnavailable, "clients of volume {} keep attaching", name);
}

Task<Status> RunOwnershipCommand(ClusterAccess cluster, VolumeLayout layout,
                                 OwnershipCommand command) {
  return CommitCommand(cluster, std::move(layout), std::move(command), nullptr);
}

Task<Status> RevokeAttachment(ClusterAccess cluster, std::string name,
                              std::optional<std::string> gateway_name) {
  for (bool has_new_epoch = false;; has_new_epoch = true) {
    const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    const VolumeStatus& volume = inspection->status;
    if (!HasQuorum(volume, CanVote)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot detach volume {}: {}", name,
                          volume.problem);
    }
    if (!gateway_name || !volume.ownership.ListGatewayNames().empty() ||
        volume.owner_name == gateway_name ||
        (has_new_epoch && HasDisconnectedClient(volume, *gateway_name))) {
      const OwnershipCommand command = ForcedDetachCommand{std::move(gateway_name)};
      co_return co_await RunOwnershipCommand(cluster, volume.record.layout, command);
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
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  if (holders.size() == 1) return FormatHolder(holders.front());
  if (!holders.empty()) {
    return fmt::format("{} and {} more", FormatHolder(holders.front()), holders.size() - 1);
  }
  if (MayHaveReturningClient(volume)) return "a client that may be reconnecting";
  return volume.owner_name;
}

}  // namespace walbd
