#pragma once

// Changes the grants after a detach without force, or after a handover has ended.
//
// Which grant ends depends on the ownership record, which the gateways change without etcd. So the
// command first records its intent in the settings, under which no VM can come to depend on a grant
// that the settlement removes:
//
// - `unsettled_detach`: the grants that it covers admit no new client.
// - `unsettled_handover`: once the destination has the volume, the replicas refuse every other
//   confined gateway. Until then, a grant that the handover added admits no VM but the registered
//   destination.
//
// The outcome is final when the record outranks that of every unfinished attach and, for a
// handover, has no destination. The next change of the settings then settles the grants, or else
// the controller does. A detach ends only the grants that are not in use at that point.

#include "controller/cluster_status.h"

namespace walbd {

// Whether a quorum has the start of one epoch and has promised no later one. The ownership record
// of that epoch then outranks that of every other replica.
bool HasStartedPromisedEpoch(const VolumeStatus& volume);

// Whether a destination's VM, recorded or read-only, still runs beside its source.
bool HasPendingDestination(const VolumeStatus& volume);

// Whether a client of the gateway is connected to the volume, or one of its VMs is recorded.
bool IsUsedByGateway(const VolumeStatus& volume, const std::string& gateway_name);

// The following require that a quorum in `volume` has accepted the record's layout.

// Removes the open handover from `settings`, if it has one.
void CloseHandover(const VolumeStatus& volume, VolumeSettings& settings);

// Whether the record has an unsettled handover or detach whose outcome is final.
bool CanSettleGrants(const VolumeStatus& volume);
// Does nothing unless CanSettleGrants. `settings` is a copy of the record's.
void SettleGrants(const VolumeStatus& volume, VolumeSettings& settings);

// Ends every grant but that of `gateway_name`.
void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name);

}  // namespace walbd
