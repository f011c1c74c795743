#include "cli/status/visible_status.h"

#include <algorithm>

namespace walbd {
namespace {

bool IsHidden(const VolumeStatus& volume) {
  const PeerIdentity& identity = tls::GetProcessCredentials()->GetIdentity();
  const VolumeSettings& settings = volume.record.layout.settings;
  // The replicas know before etcd does that a handover has ended the source's grant.
  const bool is_handed_over =
      settings.handover && !settings.IsHandoverDestination(identity.name) &&
      std::ranges::count(volume.members, MemberCondition::kMissing, &MemberStatus::condition) > 1;
  return identity.is_confined &&
         (is_handed_over || !IsGatewayGranted(settings, volume.ownership, identity.name));
}

}  // namespace

Result<ClusterStatus> GetVisibleClusterStatus(ClusterClient& client) {
  Result<ClusterStatus> cluster = client.Run(GetClusterStatus);
  if (!cluster || std::erase_if(cluster->volumes, IsHidden) == 0) return cluster;
  cluster->health = GetServiceHealth(*cluster);
  return cluster;
}

Result<VolumeStatus> GetVisibleVolumeStatus(ClusterClient& client, const std::string& name) {
  Result<VolumeStatus> volume = client.Run(GetVolumeStatus, name);
  if (!volume || !IsHidden(*volume)) return volume;
  return MakeError(ErrorCode::kPermissionDenied, "volume {} is not granted to gateway {}", name,
                   tls::GetProcessCredentials()->GetIdentity().name);
}

}  // namespace walbd
