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

// A session takes its own claim over, and rejections disclose its id.
bool IsSessionOfAnotherGateway(const PeerIdentity& peer, const AttachRequest& request,
                               const ReplicaStatus& status);
// Returns the mode in which the replica handles `request`. A gateway displaces another
// gateway's session only as a handover's destination, or as the gateway of the recorded VM.
AttachMode LimitAttachMode(const PeerIdentity& peer, const AttachRequest& request,
                           const ReplicaStatus& status);

// A confined gateway's `record` names only itself, gateways that have a grant or that the replica's
// own record names, and the parties of a handover.
bool MayWriteRecord(const PeerIdentity& peer, const OwnershipRecord& record,
                    const ReplicaMetadata& metadata);

}  // namespace walbd
