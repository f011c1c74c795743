#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "controller/admin.h"

namespace walbd {

using ProgressHandler = std::function<void(uint64_t done_block_count, uint64_t block_count)>;

// Ends a clone's dependence on its ancestors, with the contract of controller/admin.h. The clone's
// writer copies the inherited blocks (writer/flattener.h), and this function is that writer while
// there is no client. It removes the ancestors when every voter has the blocks. A later call
// continues an interrupted one, and a volume without a parent is no error.
//
// Fails with kConflict if the clone has a snapshot, which would still inherit, and with
// kUnavailable if a voter does not answer. A flatten that stalls is canceled, so that the clone can
// have snapshots again, and the copied blocks remain. `on_progress` is optional.
Task<Result<VolumeLayout>> FlattenVolume(ClusterAccess cluster, std::string name,
                                         ProgressHandler on_progress = nullptr);

// Finishes or cancels the flatten of `layout`, whether its command still runs or not.
Task<Status> ResumeFlatten(ClusterAccess cluster, VolumeLayout layout);

}  // namespace walbd
