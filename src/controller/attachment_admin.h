#pragma once

// Administrative operations that move or end an attachment, with the contract of
// controller/admin.h.

#include <optional>
#include <string>

#include "controller/admin.h"
#include "writer/ownership_request.h"

namespace walbd {

// Grants the volume to the gateway `destination_name`, and permits a plain client there to take the
// volume with its first write. Fails with kConflict if another or a completed handover is open, or
// if a plain client of that gateway owns the volume.
Task<Result<VolumeLayout>> StartHandover(ClusterAccess cluster, std::string name,
                                         std::string destination_name);
// Like StartHandover, and also admits one incoming VM there without a check of its guest's version.
// Requires format version 4.
Task<Result<VolumeLayout>> StartUnverifiedHandover(ClusterAccess cluster, std::string name,
                                                   std::string destination_name);

// If the destination has the volume, only its grant remains. Otherwise it loses a grant that the
// handover added. Fails with kConflict while the destination and another gateway both have a
// holder. Succeeds if no handover is open.
Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name);

// Opens a handover, in place of any to another gateway, and completes it at once: it fences the
// owner, also at the same gateway, and leaves only the destination's grant. Until EndHandover, only
// the destination can attach.
Task<Result<VolumeLayout>> TakeOverVolume(ClusterAccess cluster, std::string name,
                                          std::string destination_name);

// Like GetVolumeStatus, with an ownership record that no replica can outrank. It commits an epoch
// if an interrupted command or attach has left the record undecided. Fails with kUnavailable
// without a quorum.
Task<Result<VolumeStatus>> GetCommittedVolumeStatus(ClusterAccess cluster, std::string name);

// A replica outside the quorum may have the ownership record of an unfinished attach. Commits an
// epoch, which adopts or replaces that record, or waits until a connected client has done so.
Task<Status> CommitOwnershipRecord(ClusterAccess cluster, VolumeLayout layout);

// Commits `command` to the volume's ownership record, by the rules of controller/command_scope.h.
Task<Status> RunOwnershipCommand(ClusterAccess cluster, VolumeLayout layout,
                                 OwnershipCommand command);

// Fences the holders or a connected plain client. With `gateway_name`,
// it affects only clients of that gateway. Succeeds if there is none.
Task<Status> RevokeAttachment(ClusterAccess cluster, std::string name,
                              std::optional<std::string> gateway_name);

struct DetachOptions {
  std::optional<std::string> gateway_name;  // Absent for all gateways.
  bool is_forced = false;                   // RevokeAttachment follows the end of the grants.
};

// Ends grants. Unless `options.is_forced`, it fails with kConflict if an affected gateway uses the
// volume, and that gateway keeps its grant (controller/grant_settlement.h).
Task<Result<VolumeLayout>> DetachVolume(ClusterAccess cluster, std::string name,
                                        DetachOptions options);

// Waits while MayHaveReturningClient holds, for a limited time.
Task<Status> WaitForReturningClient(ClusterAccess cluster, std::string name);

// Returns who has the volume, connected or not, such as "host1 (VM process 4242)".
std::optional<std::string> DescribeOwner(const VolumeStatus& volume);

}  // namespace walbd
