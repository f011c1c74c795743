#pragma once

#include <cstdint>

#include "base/task.h"
#include "metadata/key_value_store.h"
#include "protocol/store_client.h"

namespace walbd {

// Resumes when a serving store may close and open again to get its shards. All stores of a cluster
// become ready together, at the switch of the format version. Each therefore waits for a random
// time that grows with the number of nodes, and until its volumes have a quorum without it.
Task<> WaitUntilStoreMayRestart(StoreClient& client, KeyValueStore& metadata, uint64_t store_id);

}  // namespace walbd
