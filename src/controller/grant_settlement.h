#pragma once

// Changes the grants after a detach without force, or after a cancelled handover.
//
// Whether a grant is in use depends on the ownership record, which the gateways change without
// etcd. So the command first records its intent in the settings, as `unsettled_detach`. The grants
// that it covers then admit no new client.
//
// The outcome is final when the record outranks that of every unfinished attach. The next change of
// the settings then ends the covered grants that are not in use, or else the controller does.

#include "controller/cluster_status.h"

namespace walbd {

// Whether a quorum has the start of one epoch and has promised no later one. The ownership record
// of that epoch then outranks that of every other replica.
bool HasStartedPromisedEpoch(const VolumeStatus& volume);

// Whether a client of the gateway is connected to the volume, or the gateway has a holder.
bool IsUsedByGateway(const VolumeStatus& volume, const std::string& gateway_name);

// The following require that a quorum in `volume` has accepted the record's layout.

// Removes the open handover from `settings`, if it has one. Fails with kUnavailable, and changes
// nothing, while it is unknown whether the record that completes the handover has committed.
Status CloseHandover(const VolumeStatus& volume, VolumeSettings& settings);

// Whether the record has an unsettled detach whose outcome is final. Release 0.3 may also have left
// an `unsettled_handover`.
bool CanSettleGrants(const VolumeStatus& volume);
// Does nothing unless CanSettleGrants. `settings` is a copy of the record's.
void SettleGrants(const VolumeStatus& volume, VolumeSettings& settings);

// Ends every grant but that of `gateway_name`.
void RemoveOtherGrants(VolumeSettings& settings, const std::string& gateway_name);

}  // namespace walbd
