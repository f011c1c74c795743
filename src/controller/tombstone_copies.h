#pragma once

// Copies tombstones to stores, so that a deletion outlasts a loss or a restore of etcd.

#include <vector>

#include "controller/admin.h"
#include "controller/topology.h"

namespace walbd {

// A deletion is pending until stores of this many nodes have its tombstone.
inline constexpr size_t kMinTombstoneCopyCount = 2;

// Whether `replica` may hold a write that was acknowledged while etcd lacked `tombstone`. Its
// commit seq may not cover that write yet.
bool WasUsedAfterDeletion(const ReplicaStatus& replica, const StoredTombstone& tombstone);

// Returns the candidates for a tombstone's copies: one working store of each of a few nodes. Those
// of `members` are first.
std::vector<StoreAddress> ListTombstoneStores(const Topology& topology, uint64_t volume_id,
                                              const std::vector<Member>& members = {});

// Saves `tombstone` on the first kReplicaCount of `candidates` that answer. Ends the pending state
// if kMinTombstoneCopyCount have saved it, and otherwise fails.
Task<Status> CopyTombstone(ClusterAccess cluster, StoredTombstone tombstone,
                           std::vector<StoreAddress> candidates);

}  // namespace walbd
