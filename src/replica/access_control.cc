#include "replica/access_control.h"

#include "base/codec.h"
#include "protocol/layout_signature.h"

namespace walbd {
namespace {

// A confined gateway gets 2^32 epochs for each generation, so it cannot use up those of the next.
constexpr int kEpochBitsPerGeneration = 32;

struct OwnershipStatement {
  // A signed layout or progress receipt starts with a nonzero id, so no signature fits two of them.
  uint64_t domain_separator = 0;
  uint64_t volume_id = 0;
  uint64_t epoch = 0;
  std::vector<std::string> gateway_names;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.domain_separator, self.volume_id, self.epoch, self.gateway_names);
  }
};

LayoutSignature SignGatewayNames(const std::vector<std::string>& gateway_names,
                                 const ReplicaCore& core) {
  const OwnershipStatement statement{.volume_id = core.metadata.layout.volume_id,
                                     .epoch = core.metadata.promised_epoch,
                                     .gateway_names = gateway_names};
  return SignBytes(Encode(statement), core.context.GetLayoutKey());
}

}  // namespace

bool MayUseReplica(const PeerIdentity& peer, const ReplicaMetadata& metadata) {
  return !peer.is_confined ||
         IsGatewayGranted(metadata.layout.settings, metadata.ownership, peer.name);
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
  // A suspect replica may have lost the grant, so its refusal must not stop the writer.
  const RejectionReason denial =
      core.log.IsSuspect() ? RejectionReason::kSuspect : RejectionReason::kNotGranted;
  if (request.layout.volume_id != own.volume_id || request.layout.generation <= own.generation) {
    return is_granted_by_own ? std::nullopt : std::optional(denial);
  }
  if (!IsGatewayGranted(request.layout.settings, core.metadata.ownership, peer.name)) {
    return denial;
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
                         status.ownership.HasHolders() ||
                         status.ownership.legacy.has_had_read_only_vm ||
                         status.ownership.NamesGateway(peer.name) || status.owner_name == peer.name;
  return may_force ? AttachMode::kForced : AttachMode::kClient;
}

bool MayWriteRecord(const PeerIdentity& peer, const FollowRequest& request,
                    const ReplicaCore& core) {
  if (!peer.is_confined) return true;
  const OwnershipProof& proof = request.ownership_proof;
  std::span<const std::string> proven_names;
  if (!proof.gateway_names.empty() &&
      AreSignaturesEqual(proof.signature, SignGatewayNames(proof.gateway_names, core))) {
    proven_names = proof.gateway_names;
  }
  return MayGatewayWriteRecord(core.metadata.layout.settings, core.metadata.ownership, peer.name,
                               request.ownership, proven_names);
}

OwnershipProof CreateOwnershipProof(const PeerIdentity& peer, const ReplicaCore& core) {
  const OwnershipRecord& record = core.metadata.ownership;
  if (!peer.is_confined || MayGatewayWriteRecord(core.metadata.layout.settings, /*saved_record=*/{},
                                                 peer.name, record)) {
    return {};
  }
  OwnershipProof proof{.gateway_names = record.ListGatewayNames()};
  proof.signature = SignGatewayNames(proof.gateway_names, core);
  return proof;
}

}  // namespace walbd
