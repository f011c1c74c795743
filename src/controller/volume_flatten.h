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
// Fails with kConflict if the clone has a snapshot, which would still inherit. `on_progress` is
// optional.
Task<Result<VolumeLayout>> FlattenVolume(ClusterAccess cluster, std::string name,
                                         ProgressHandler on_progress = nullptr);

}  // namespace walbd
