#pragma once

// What a gateway may ask of one replica. protocol/authorization.h has the rules for message types.

#include <optional>

#include "io/peer_identity.h"
#include "protocol/writer_messages.h"
#include "replica/replica.h"

namespace walbd {

// False for a confined gateway that the replica's layout does not grant the volume.
bool MayUseReplica(const PeerIdentity& peer, const ReplicaCore& core);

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
// gateway's session only as a handover's destination, or as the gateway of the recorded VM.
AttachMode LimitAttachMode(const PeerIdentity& peer, const AttachRequest& request,
                           const ReplicaStatus& status);

// Returns false if `peer` is confined and `record` names a gateway that is not `peer`, has no
// grant, is not in the replica's own record and is no party of a handover.
bool MayWriteRecord(const PeerIdentity& peer, const OwnershipRecord& record,
                    const ReplicaMetadata& metadata);

}  // namespace walbd
