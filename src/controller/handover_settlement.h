#pragma once

// Changes the grants after a handover has ended.
//
// Which grant ends depends on the ownership record, which the gateways change without etcd. So the
// layout that ends a handover keeps it as `unsettled_handover`, under which no VM can come to
// depend on a grant that the settlement removes:
//
// - Once the destination has the volume, the replicas refuse every other confined gateway.
// - Until then, a grant that the handover added admits no VM but the registered destination.
//
// The outcome is final when the record has no destination and outranks that of every unfinished
// attach. The next change of the settings then settles the handover, or else the controller does.

#include "controller/cluster_status.h"

namespace walbd {

// Whether a quorum has the start of one epoch and has promised no later one. The ownership record
// of that epoch then outranks that of every other replica.
bool HasStartedPromisedEpoch(const VolumeStatus& volume);

// The following require that a quorum in `volume` has accepted the record's layout.

// Removes the open handover from `settings`, if it has one.
void CloseHandover(const VolumeStatus& volume, VolumeSettings& settings);

// Whether the record has an unsettled handover whose outcome is final.
bool CanSettleHandover(const VolumeStatus& volume);
// Does nothing unless CanSettleHandover. `settings` is a copy of the record's.
void SettleHandover(const VolumeStatus& volume, VolumeSettings& settings);

// Ends every grant but that of `gateway_name`.
void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name);

}  // namespace walbd
