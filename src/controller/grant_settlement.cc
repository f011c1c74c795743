#include "controller/grant_settlement.h"

#include <algorithm>
#include <utility>

#include "controller/assessment.h"

namespace walbd {
namespace {

void SettleHandover(const VolumeStatus& volume, VolumeSettings& settings) {
  const std::optional<Handover> handover = std::exchange(settings.unsettled_handover, std::nullopt);
  if (handover && volume.ownership.HasCompleted(*handover)) {
    RemoveOtherGrants(settings, handover->destination_name);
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

bool IsUsedByGateway(const VolumeStatus& volume, const std::string& gateway_name) {
  return volume.owner_name == gateway_name || volume.ownership.NamesGateway(gateway_name);
}

void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name) {
  std::erase_if(settings.granted_gateways,
                [&](const std::string& name) { return name != gateway_name; });
}

Status CloseHandover(const VolumeStatus& volume, VolumeSettings& settings) {
  if (!settings.handover) return {};
  const Handover handover = *settings.handover;
  if (volume.ownership.HasCompleted(handover)) {
    const auto is_other = [&](const std::string& name) {
      return name != handover.destination_name;
    };
    if (std::ranges::any_of(settings.granted_gateways, is_other) &&
        !HasStartedPromisedEpoch(volume)) {
      return MakeError(ErrorCode::kUnavailable,
                       "a client of volume {} is attaching; run the command again",
                       volume.record.layout.name);
    }
    // The replicas have refused the other gateways since the handover completed.
    RemoveOtherGrants(settings, handover.destination_name);
  } else if (handover.adds_grant && !settings.unsettled_detach &&
             (volume.ownership.HasHolders() || volume.owner_name)) {
    // If nobody has the volume, a client of the destination may be about to attach.
    settings.unsettled_detach = GrantRemoval{handover.destination_name};
  }
  settings.handover.reset();
  return {};
}

bool CanSettleGrants(const VolumeStatus& volume) {
  return volume.record.layout.settings.HasUnsettledGrants() && HasStartedPromisedEpoch(volume);
}

void SettleGrants(const VolumeStatus& volume, VolumeSettings& settings) {
  if (!CanSettleGrants(volume)) return;
  SettleHandover(volume, settings);
  SettleDetach(volume, settings);
}

}  // namespace walbd
