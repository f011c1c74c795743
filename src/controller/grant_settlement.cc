#include "controller/grant_settlement.h"

#include <algorithm>
#include <utility>

#include "controller/assessment.h"

namespace walbd {
namespace {

// Always false below kExtensibleFormatVersion, which has no grants and no `unsettled_handover`.
bool MayEndGrant(const VolumeStatus& volume, const Handover& handover,
                 const VolumeSettings& settings) {
  const bool is_in_use = volume.ownership.FindHolder() != nullptr || volume.owner_name;
  return std::ranges::any_of(settings.granted_gateways, [&](const std::string& name) {
    return name != handover.destination_name || (handover.adds_grant && is_in_use);
  });
}

bool HasSource(const VolumeStatus& volume, const Handover& handover) {
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  return volume.has_read_only_source ||
         (attachment && attachment->gateway_name != handover.destination_name) ||
         volume.owner_name.value_or(handover.destination_name) != handover.destination_name;
}

// A read-only destination never writes, so it has the volume once it has outlived the source.
bool IsComplete(const VolumeStatus& volume, const Handover& handover) {
  return volume.ownership.HasCompleted(handover) ||
         (volume.has_read_only_destination && !HasSource(volume, handover));
}

void ApplyCancellation(const VolumeStatus& volume, const Handover& handover,
                       VolumeSettings& settings) {
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  const std::optional<std::string> owner_name =
      attachment ? attachment->gateway_name : volume.owner_name;
  // If nobody has the volume, a client of the destination may be about to attach.
  if (handover.adds_grant && owner_name && owner_name != handover.destination_name) {
    std::erase(settings.granted_gateways, handover.destination_name);
  }
}

void SettleHandover(const VolumeStatus& volume, VolumeSettings& settings) {
  if (!settings.unsettled_handover || HasPendingDestination(volume)) return;
  const Handover handover = std::move(*settings.unsettled_handover);
  settings.unsettled_handover.reset();
  if (IsComplete(volume, handover)) {
    RemoveOtherGrants(settings, handover.destination_name);
  } else {
    ApplyCancellation(volume, handover, settings);
  }
}

void SettleDetach(const VolumeStatus& volume, VolumeSettings& settings) {
  const std::optional<GrantRemoval> detach = std::exchange(settings.unsettled_detach, std::nullopt);
  if (!detach) return;
  std::erase_if(settings.granted_gateways, [&](const std::string& name) {
    return detach->Covers(name) && !IsUsedByGateway(volume, name);
  });
}

}  // namespace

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

bool HasPendingDestination(const VolumeStatus& volume) {
  const std::optional<Handover>& handover = volume.record.layout.settings.unsettled_handover;
  return volume.ownership.destination ||
         (handover && volume.has_read_only_destination && !IsComplete(volume, *handover));
}

bool IsUsedByGateway(const VolumeStatus& volume, const std::string& gateway_name) {
  return volume.owner_name == gateway_name || volume.ownership.NamesGateway(gateway_name);
}

void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name) {
  std::erase_if(settings.granted_gateways,
                [&](const std::string& name) { return name != gateway_name; });
}

void CloseHandover(const VolumeStatus& volume, VolumeSettings& settings) {
  std::optional<Handover> handover = std::exchange(settings.handover, std::nullopt);
  if (!handover || !MayEndGrant(volume, *handover, settings)) return;
  if (IsComplete(volume, *handover) && HasStartedPromisedEpoch(volume)) {
    RemoveOtherGrants(settings, handover->destination_name);
  } else {
    // The destination can take the volume until a quorum has these settings.
    settings.unsettled_handover = std::move(handover);
  }
}

bool CanSettleGrants(const VolumeStatus& volume) {
  const VolumeSettings& settings = volume.record.layout.settings;
  return (settings.unsettled_detach ||
          (settings.unsettled_handover && !HasPendingDestination(volume))) &&
         HasStartedPromisedEpoch(volume);
}

void SettleGrants(const VolumeStatus& volume, VolumeSettings& settings) {
  if (!CanSettleGrants(volume)) return;
  SettleHandover(volume, settings);
  SettleDetach(volume, settings);
}

}  // namespace walbd
