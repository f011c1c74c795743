#pragma once

#include <cstdint>

#include "base/task.h"
#include "metadata/key_value_store.h"
#include "protocol/store_client.h"

namespace walbd {

// Resumes when the store can be erased without loss: every volume with a member on it has a quorum
// of other replicas that answer and are neither resyncing nor suspect. Such a quorum holds every
// acknowledged write. It never resumes while etcd has no record of the store, because a missing
// volume record then proves nothing.
Task<> WaitUntilStoreIsRedundant(StoreClient& client, KeyValueStore& metadata, uint64_t store_id);

}  // namespace walbd
