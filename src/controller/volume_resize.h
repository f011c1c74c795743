#pragma once

#include <cstdint>

#include "controller/admin.h"
#include "controller/topology.h"

namespace walbd {

// Reserves `size_bytes` for the record's next layout, on each member that can vote and is smaller.
// After a failure it ends those reservations. `topology` is read only until the task first
// suspends.
Task<Status> ReserveSize(ClusterAccess cluster, const Topology& topology, VolumeStatus volume,
                         uint64_t size_bytes);

}  // namespace walbd
