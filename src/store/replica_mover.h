#pragma once

// Moves a replica between two shards of a store without copying its blocks
// (docs/disk-format.md#moves).

#include <cstdint>
#include <memory>
#include <vector>

#include "store/flusher.h"
#include "store/store_core.h"

namespace walbd {

struct ReplicaTransfer {
  uint64_t replica_id = 0;
  std::vector<std::vector<uint8_t>> records;  // The ReplicaCheckpoints of a full checkpoint.
  std::vector<HomePageVersion> home_pages;    // They have all checksums of the mapped extents.
};

// `replica` is departing. Checkpoints it, and stops using its checksum pages.
Task<std::shared_ptr<const ReplicaTransfer>> ExportReplica(StoreCore& core, Flusher& flusher,
                                                           ReplicaRecord& replica);
// Undoes ExportReplica. No other shard has imported the replica.
void CancelExport(StoreCore& core, ReplicaRecord& replica);
// Adds the replica to `core`, durably. It fails as Store::AdoptReplica does.
Task<Result<ReplicaRecord*>> ImportReplica(StoreCore& core, Flusher& flusher,
                                           const ReplicaTransfer& transfer);
// Another shard has imported `replica`, so its deletion must leave its extents untouched.
void DisownExtents(StoreCore& core, ReplicaRecord& replica);

}  // namespace walbd
