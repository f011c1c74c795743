#include "admin/visible_status.h"

#include <algorithm>

#include "io/tls/credentials.h"

namespace walbd {

bool IsHiddenFromProcess(const VolumeStatus& volume) {
  const std::shared_ptr<tls::Credentials> credentials = tls::GetProcessCredentials();
  if (!credentials) return false;
  const PeerIdentity& identity = credentials->GetIdentity();
  const VolumeSettings& settings = volume.record.layout.settings;
  // The replicas know before etcd does that a handover has ended the source's grant.
  const bool is_handed_over =
      settings.handover && !settings.IsHandoverDestination(identity.name) &&
      std::ranges::count(volume.members, MemberCondition::kMissing, &MemberStatus::condition) > 1;
  return identity.is_confined &&
         (is_handed_over || !IsGatewayGranted(settings, volume.ownership, identity.name));
}

Task<Result<ClusterStatus>> GetVisibleClusterStatus(ClusterAccess cluster) {
  Result<ClusterStatus> status = co_await GetClusterStatus(cluster);
  if (status && std::erase_if(status->volumes, IsHiddenFromProcess) > 0) {
    status->health = GetServiceHealth(*status);
  }
  co_return status;
}

Task<Result<VolumeStatus>> GetVisibleVolumeStatus(ClusterAccess cluster, std::string name) {
  Result<VolumeStatus> volume = co_await GetVolumeStatus(cluster, name);
  if (!volume || !IsHiddenFromProcess(*volume)) co_return volume;
  co_return MakeError(ErrorCode::kPermissionDenied, "volume {} is not granted to gateway {}", name,
                      tls::GetProcessCredentials()->GetIdentity().name);
}

}  // namespace walbd
