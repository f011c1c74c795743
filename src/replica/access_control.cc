#include "replica/access_control.h"

#include "protocol/layout_signature.h"

namespace walbd {
namespace {

// A confined gateway gets 2^32 epochs for each generation, so it cannot use up those of the next.
constexpr int kEpochBitsPerGeneration = 32;

}  // namespace

bool MayUseReplica(const PeerIdentity& peer, const ReplicaCore& core) {
  return !peer.is_confined ||
         IsGatewayGranted(core.metadata.layout.settings, core.metadata.ownership, peer.name);
}

Status ValidateAttachSender(const PeerIdentity& peer, const AttachRequest& request) {
  if (peer.IsNamedGateway() && request.owner_name != peer.name) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "gateway {} may not attach a volume under another name", peer.name);
  }
  if (peer.is_confined && request.epoch >> kEpochBitsPerGeneration >= request.layout.generation) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "gateway {} may not use epoch {} under layout generation {}", peer.name,
                     request.epoch, request.layout.generation);
  }
  return {};
}

std::optional<RejectionReason> FindAccessRefusal(const PeerIdentity& peer,
                                                 const AttachRequest& request,
                                                 const ReplicaCore& core) {
  if (!peer.is_confined) return std::nullopt;
  const VolumeLayout& own = core.metadata.layout;
  const bool is_granted_by_own = MayUseReplica(peer, core);
  if (request.layout.volume_id != own.volume_id || request.layout.generation <= own.generation) {
    return is_granted_by_own ? std::nullopt : std::optional(RejectionReason::kNotGranted);
  }
  if (!IsGatewayGranted(request.layout.settings, core.metadata.ownership, peer.name)) {
    return RejectionReason::kNotGranted;
  }
  if (is_granted_by_own || HasValidSignature(request.layout, core.context.GetLayoutKey())) {
    return std::nullopt;
  }
  return RejectionReason::kInvalidSignature;
}

bool IsSessionOfAnotherGateway(const PeerIdentity& peer, const AttachRequest& request,
                               const ReplicaStatus& status) {
  return status.has_client_owner && status.owner_session_id == request.session_id &&
         status.owner_name != peer.name;
}

// The replica goes on to reject a request whose layout is neither its own nor signed.
AttachMode LimitAttachMode(const PeerIdentity& peer, const AttachRequest& request,
                           const ReplicaStatus& status) {
  if (request.mode != AttachMode::kForced) return request.mode;
  const bool may_force = request.layout.settings.IsHandoverDestination(peer.name) ||
                         status.ownership.NamesGateway(peer.name) || status.owner_name == peer.name;
  return may_force ? AttachMode::kForced : AttachMode::kClient;
}

bool MayWriteRecord(const PeerIdentity& peer, const OwnershipRecord& record,
                    const ReplicaMetadata& metadata) {
  return !peer.is_confined ||
         MayGatewayWriteRecord(metadata.layout.settings, metadata.ownership, peer.name, record);
}

}  // namespace walbd
