#pragma once

// A read-only VM is not in the ownership record, and has no claim while it is a handover's
// destination. Only its gateway's record shows it, also while that gateway is down.

#include "base/task.h"
#include "controller/cluster_status.h"

namespace walbd {

// Returns an empty list if `gateway_name` has no record.
Task<Result<std::vector<ReadOnlyVm>>> ListReadOnlyVms(KeyValueStore& metadata,
                                                      std::string gateway_name);

// Sets `has_read_only_destination` and `has_read_only_source`, from the records of the granted
// gateways. It reads nothing unless the volume has an open or unsettled handover.
Task<Status> ReadReadOnlyVms(KeyValueStore& metadata, VolumeStatus& volume);

}  // namespace walbd
