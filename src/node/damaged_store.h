#pragma once

#include <cstdint>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "protocol/store_client.h"

namespace walbd {

// Succeeds if the store can be erased without loss: every volume with a member on it has a quorum
// of other replicas that are current and know of no damaged block. Such a quorum holds every
// acknowledged write.
//
// etcd may be from a backup, so the other stores must confirm that it records every volume. A
// volume has two replicas on them, so one store may be silent.
Task<Status> CheckStoreIsRedundant(StoreClient& client, KeyValueStore& metadata, uint64_t store_id);

}  // namespace walbd
