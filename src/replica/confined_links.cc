#include "replica/confined_links.h"

#include <algorithm>

#include "replica/access_control.h"

namespace walbd {

Status ConfinedLinks::Add(ClientLink& link) {
  std::shared_ptr<GatewayLinks>& gateway_links = links_[link.peer.name];
  if (!gateway_links) gateway_links = std::make_shared<GatewayLinks>();
  link.gateway_links = gateway_links;
  std::vector<ClientLink*>& links = gateway_links->links;
  links.push_back(&link);
  if (links.size() <= kMaxConnectionCount) return {};
  return MakeError(ErrorCode::kPermissionDenied, "gateway {} has more than {} connections",
                   link.peer.name, kMaxConnectionCount);
}

void ConfinedLinks::Remove(ClientLink& link) {
  std::vector<ClientLink*>& links = link.gateway_links->links;
  std::erase(links, &link);
  if (links.empty()) links_.erase(link.peer.name);
}

Status ConfinedLinks::CheckUnreadBytes(const ClientLink& link) {
  if (link.gateway_links->CountUnreadBytes() <= kMaxUnreadBytes) return {};
  return MakeError(ErrorCode::kPermissionDenied, "gateway {} leaves more than {} MiB unread",
                   link.peer.name, kMaxUnreadBytes / kMiB);
}

Status ConfinedLinks::AdmitEpoch(const ReplicaCore& core) {
  if (loop_.GetTime() - count_start_time_ >= 1s) {
    count_start_time_ = loop_.GetTime();
    recent_epoch_counts_.clear();
  }
  const size_t recent_count = ++recent_epoch_counts_[core.GetReplicaId()];
  if (std::max(recent_count, core.log.GetEpochs().size()) <= kMaxEpochCount) return {};
  return MakeError(ErrorCode::kPermissionDenied, "a gateway starts too many epochs of volume {}",
                   core.metadata.layout.name);
}

void ConfinedLinks::ReleaseUngrantedClaim(Replica& replica) {
  const auto links = links_.find(replica.GetStatus().owner_name);
  if (links == links_.end()) return;
  const auto is_claim = [&replica](const auto& claim) { return claim.second == &replica; };
  for (const ClientLink* link : links->second->links) {
    if (std::ranges::any_of(link->claimed_replicas, is_claim) &&
        !MayUseReplica(link->peer, replica.GetCore())) {
      replica.ReleaseClaim();
    }
  }
}

}  // namespace walbd
