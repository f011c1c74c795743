#pragma once

// Issues and checks the tickets of protocol/ancestor_ticket.h.

#include <cstdint>

#include "io/peer_identity.h"
#include "protocol/ancestor_ticket.h"
#include "replica/replica_core.h"

namespace walbd {

// `peer` may use the replica of `clone`.
Result<AncestorTicket> IssueAncestorTicket(const PeerIdentity& peer, const ReplicaCore& clone,
                                           uint64_t snapshot_id);

// Whether `ticket` admits `peer` to the snapshot `snapshot_id` of the replica of `ancestor` now.
bool IsTicketValid(const AncestorTicket& ticket, const PeerIdentity& peer,
                   const ReplicaCore& ancestor, uint64_t snapshot_id);

// Whether `request` of a confined gateway needs no grant of `ancestor`.
bool HasValidTicket(const auto& request, const PeerIdentity& peer, const ReplicaCore& ancestor) {
  if constexpr (requires { request.base_snapshot_id; }) {
    if (request.base_snapshot_id != 0) return false;
  }
  if constexpr (requires { request.ticket; }) {
    return peer.is_confined && IsTicketValid(request.ticket, peer, ancestor, request.snapshot_id);
  }
  return false;
}

}  // namespace walbd
