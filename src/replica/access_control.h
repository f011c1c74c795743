#pragma once

// What a gateway may ask of one replica. protocol/authorization.h has the rules for message types.

#include <optional>

#include "io/peer_identity.h"
#include "protocol/writer_messages.h"
#include "replica/replica.h"

namespace walbd {

// False for a confined gateway that the replica's layout does not grant the volume.
bool MayUseReplica(const PeerIdentity& peer, const ReplicaMetadata& metadata);
inline bool MayUseReplica(const PeerIdentity& peer, const ReplicaCore& core) {
  return MayUseReplica(peer, core.metadata);
}

// Fails for a request that no gateway of this release sends under the certificate `peer`.
Status ValidateAttachSender(const PeerIdentity& peer, const AttachRequest& request);

// Returns why `peer` may not attach, which is all that it may learn about the replica. A newer
// layout in `request` counts if it is signed.
std::optional<RejectionReason> FindAccessRefusal(const PeerIdentity& peer,
                                                 const AttachRequest& request,
                                                 const ReplicaCore& core);

// The following apply to a named gateway. `status` is the replica's.

// Whether `request` has the session id of another gateway's claim. The replica would accept it as
// that session's reconnect, and session ids are not secret: rejections disclose them.
bool IsSessionOfAnotherGateway(const PeerIdentity& peer, const AttachRequest& request,
                               const ReplicaStatus& status);
// Returns the mode in which the replica handles `request`. A gateway displaces another
// gateway's session only as a handover's destination, or to join or leave the volume's holders.
AttachMode LimitAttachMode(const PeerIdentity& peer, const AttachRequest& request,
                           const ReplicaStatus& status);

// Returns false if `peer` is confined and the record in `request` names a gateway that is not
// `peer`, has no grant, is no party of a handover, and is neither in the replica's own record nor
// in a valid proof of the request.
bool MayWriteRecord(const PeerIdentity& peer, const FollowRequest& request,
                    const ReplicaCore& core);
// See AttachReply::ownership_proof.
OwnershipProof CreateOwnershipProof(const PeerIdentity& peer, const ReplicaCore& core);

}  // namespace walbd
