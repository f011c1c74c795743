#pragma once

// The read side of SnapshotSet. The contracts are in snapshot_set.h.

#include <cstdint>
#include <vector>

#include "store/snapshot_access.h"

namespace walbd {

// Returns the deltas that a read of the snapshot searches, with their indexes loaded. It omits
// those from the first later snapshot on whose seq is at least `end_seq`.
Task<Result<DeltaList>> LoadReadDeltas(SnapshotAccess& access, uint64_t snapshot_id,
                                       uint64_t end_seq = UINT64_MAX);

Task<Result<BlockData>> ReadSnapshotBlocks(SnapshotAccess& access, uint64_t snapshot_id,
                                           std::vector<BlockRange> ranges);

Task<Result<BlockList>> ListSnapshotAllocation(SnapshotAccess& access, uint64_t snapshot_id,
                                               uint64_t first_block, uint64_t end_block);
Task<Result<BlockList>> ListSnapshotChanges(SnapshotAccess& access, uint64_t snapshot_id,
                                            uint64_t end_seq, uint64_t first_block,
                                            uint64_t end_block);

}  // namespace walbd
