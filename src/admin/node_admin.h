#pragma once

// Administrative operations on nodes. The comments at the top of admin.h apply, and an unknown node
// is kNotFound. They only declare what should happen; the controller moves the replicas.

#include <cstdint>
#include <string>
#include <vector>

#include "controller/admin.h"

namespace walbd {

using NodeNames = std::vector<std::string>;

inline constexpr Duration kMaxMaintenanceDuration = std::chrono::hours(24);

// Returns `node_names` and the nodes of `rack`, if that is not empty, sorted and without repeats.
Task<Result<NodeNames>> SelectNodes(ClusterAccess cluster, NodeNames node_names, std::string rack);

// Marks nodes as draining. Unless `is_forced`, it fails if the other nodes cannot take every
// replica of every draining node, or only by putting more of a volume's replicas in one rack.
Task<Status> StartDrain(ClusterAccess cluster, NodeNames node_names, bool is_forced);
// Also ends the drains of the nodes' stores.
// Moves that are still copying are abandoned. Replicas return only through rebalancing.
Task<Status> CancelDrain(ClusterAccess cluster, NodeNames node_names);

// These concern one of a node's several stores, by its address or its id, and need
// kFeatureFormatVersion. Its replicas may move to the node's other stores. The drain belongs to the
// store's id, so it does not apply to a disk that replaces the store.
Task<Status> StartStoreDrain(ClusterAccess cluster, std::string node_name, std::string store_name,
                             bool is_forced);
Task<Status> CancelStoreDrain(ClusterAccess cluster, std::string node_name, std::string store_name);

struct DrainProgress {
  size_t remaining_replica_count = 0;  // That the nodes hold, or layouts list on them.
  size_t moving_replica_count = 0;     // Those of them whose volume has a fourth member.
  uint64_t remaining_copy_bytes = 0;   // Of the latter.
  std::string blocker;  // Why one of the others cannot move now. Empty if none is known.
};

// Fails with kConflict if one of the nodes is not draining, or if it is silent and only the records
// say that it is empty (CheckContentIsKnown).
Task<Result<DrainProgress>> GetDrainProgress(ClusterAccess cluster, NodeNames node_names);
Task<Result<DrainProgress>> GetStoreDrainProgress(ClusterAccess cluster, std::string node_name,
                                                  std::string store_name);

// Deletes the records of nodes. Fails with kConflict while a layout, in etcd or on a store, lists
// one of their stores, or while one of them runs. A node that is started again joins as a new one.
// Unless `ignores_absent_stores`, it also fails while the catalog is unconfirmed, and while the
// nodes that do not answer could hold every replica of a volume whose record etcd has lost.
Task<Status> RemoveNodes(ClusterAccess cluster, NodeNames node_names,
                         bool ignores_absent_stores = false);

// The maintenance ends after `duration`, a whole number of seconds. Starting it again extends it.
Task<Status> StartMaintenance(ClusterAccess cluster, NodeNames node_names, Duration duration);
Task<Status> EndMaintenance(ClusterAccess cluster, NodeNames node_names);

struct StopBlocker {
  std::string volume_name;
  std::string reason;
};

// Returns the volumes with a voter on one of the nodes that would be left without a quorum of
// current, undamaged replicas if all of the nodes stopped. Nodes in maintenance count as stopped.
// It also returns their volumes that lack a current record, and the clones of all these.
Task<Result<std::vector<StopBlocker>>> FindStopBlockers(ClusterAccess cluster,
                                                        NodeNames node_names);

}  // namespace walbd
