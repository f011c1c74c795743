#pragma once

// A rollback writes the blocks that have changed since a snapshot back, as an ordinary client, so
// newer snapshots keep their content. The layout's Rollback keeps every other client out from
// before the first write until after the last, and a controller finishes one that is interrupted.
// The functions have the contract of controller/admin.h.

#include <cstdint>
#include <string>

#include "controller/admin.h"

namespace walbd {

// Gives the volume the content of its snapshot, and a new version, which outdates every saved
// guest. Returns the bytes that it has written or discarded. It may also replace an interrupted
// rollback. Fails with kConflict while the volume is attached, or has an open handover.
Task<Result<uint64_t>> RollBackVolume(ClusterAccess cluster, std::string name,
                                      std::string snapshot_name);

// Finishes the rollback of `layout`. Fails with kConflict while another process is running it.
Task<Status> ResumeRollback(ClusterAccess cluster, VolumeLayout layout);

// Ends a rollback that cannot finish. The volume keeps a mix of its old content and the snapshot's.
Task<Status> AbandonRollback(ClusterAccess cluster, std::string name);

}  // namespace walbd
