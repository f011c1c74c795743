#pragma once

// Splits a store that has one shard, in place (docs/disk-format.md#the-split).

#include <cstdint>
#include <vector>

#include "store/store_core.h"

namespace walbd {

// The records with which a store's shards start.
struct StoreSplit {
  struct Shard {
    uint64_t log_position = 0;  // A multiple of the size of its checkpoint log.
    BufferList full_checkpoint;
  };

  Superblock superblock;
  std::vector<Shard> shards;
};

// Encodes the state of `core` for the shards of `superblock`. The last checkpoint of `core` is
// full, compacted and covers its whole journal, and its flusher has stopped for good. `state` is
// the journal's state, as the next recovery is to find it.
Task<StoreSplit> EncodeSplit(StoreCore& core, Superblock superblock, JournalState state);

// The store is not open. After a crash or an error it has either one shard or all of them.
Task<Status> WriteSplit(Device& device, const StoreSplit& split);

}  // namespace walbd
