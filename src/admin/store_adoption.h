#pragma once

// Makes a node the holder of a store id whose last holder did not stop cleanly
// (metadata/store_holder.h). The comments at the top of admin.h apply.
//
// The old holder may only be cut off, and may have acknowledged writes that the adopted disk lacks.
// So it is fenced first: each of its volumes gets a layout with the new address, and commits an
// entry under it while nothing answers there. The other voters then refuse every writer that knows
// the old address, and a quorum of them has every acknowledged write.

#include <cstdint>
#include <string>

#include "controller/admin.h"

namespace walbd {

struct StoreAdoption {
  std::string node_name;
  StoreAddress store;
  // Also if the old holder cannot be fenced, as when a volume has no quorum without the store. The
  // replicas then start unverified (ReplicaStatus).
  bool is_forced = false;
};

// Fails with kConflict while the holder runs, and with kUnavailable if it cannot be fenced. The
// published progress is kept, so the node detects an old copy when it starts.
Task<Status> AdoptStore(ClusterAccess cluster, StoreAdoption adoption);

}  // namespace walbd
