#pragma once

#include <string>
#include <vector>

#include "controller/assessment.h"

namespace walbd {

// InspectVolume for a change of the layout. It waits until a quorum has accepted the record's
// layout and no member has one that etcd lacks (see controller/repair_plan.h). It fails with
// kUnavailable without that quorum, and with kConflict if the volume is not active or no controller
// has updated the record in time.
Task<Result<VolumeInspection>> WaitForCurrentRecord(ClusterAccess cluster, std::string name);

// Returns those of `members` that may be sent the layout of `volume`. Without a quorum, a member
// that stopped during a rollback cannot replay the rest of it. It keeps its layout, from which a
// forced recovery learns that its content is mixed.
Task<std::vector<Member>> SelectLayoutRecipients(StoreClient& client, const VolumeStatus& volume,
                                                 std::vector<Member> members);

// Whether `current`, which may be a later layout, still has the change that made `changed`.
using ChangePredicate = bool (*)(const VolumeLayout& current, const VolumeLayout& changed);

// Sends the recorded `layout` to `members`, which are its own with their current addresses. Returns
// false if a restore of etcd or a concurrent operation has undone the change. Fails with
// kUnavailable unless a quorum confirms the layout; the controller then sends it later.
Task<Result<bool>> ConfirmLayout(ClusterAccess cluster, std::vector<Member> members,
                                 VolumeLayout layout, ChangePredicate has_change);

}  // namespace walbd
