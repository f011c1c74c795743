#pragma once

#include <cstdint>

#include "controller/admin.h"
#include "controller/topology.h"

namespace walbd {

struct VolumeInspection;

// Whether the store of `member`, which has answered `inspection`, can reserve `size_bytes` for it.
bool HasSpaceToGrow(const VolumeInspection& inspection, const MemberStatus& member,
                    uint64_t size_bytes);

// Reserves `size_bytes` for the record's next layout, on each member that can vote and is smaller.
// After a failure it ends those reservations. `topology` is read only until the task first
// suspends.
Task<Status> ReserveSize(ClusterAccess cluster, const Topology& topology, VolumeStatus volume,
                         uint64_t size_bytes);

}  // namespace walbd
