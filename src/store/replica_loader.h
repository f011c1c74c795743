#pragma once

// Rebuilds a replica in memory from its checkpoint records, for a recovery or for a move between
// shards. The input is not trusted.

#include <cstdint>
#include <roaring/roaring.hh>
#include <string_view>
#include <vector>

#include "store/store_core.h"

namespace walbd {

std::unexpected<Error> MakeInconsistencyError(std::string_view what, uint64_t replica_id);

// Applies one record to the base state and the extent map of `replica`.
Status ApplyReplicaCheckpoint(ReplicaCheckpoint& changes, ReplicaRecord& replica);

// The extents to which checkpoints refer.
struct CheckpointedExtents {
  Roaring mapped;  // They have checksum pages.
  Roaring spill;
  Roaring preserved;  // Of snapshots.
};

// Adds those of `replica` to `extents`. Returns false if one is there already, or if the spill has
// too many.
bool ListExtents(const ReplicaRecord& replica, CheckpointedExtents& extents);

struct LoadedSpill {
  std::vector<StoredEntry> entries;
  bool is_unreadable = false;  // A payload block is, and counts as damaged.
};

// Sets the head state of `replica` to its base state, and reads its spill. The caller passes the
// entries to AddLoadedEntry.
Task<Result<LoadedSpill>> LoadSpill(StoreCore& core, ReplicaRecord& replica);

// Validates `stored` and appends it to `replica`.
Status AddLoadedEntry(StoreCore& core, ReplicaRecord& replica, StoredEntry&& stored);

}  // namespace walbd
