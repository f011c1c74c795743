#pragma once

// Only the leading controller times outages. It publishes how long each will still be tolerated, so
// that `walbd status` can say it. No decision depends on the published value.

#include <chrono>
#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"

namespace walbd {

// By the name of a node that does not answer and is not in maintenance: the time until its replicas
// are replaced, rounded up. Zero if the timeout has passed. Whole minutes keep etcd's writes rare.
using ReplacementDelays = std::map<std::string, std::chrono::minutes, std::less<>>;

// Fails with kConflict unless `leadership` holds. The value ends with the lease.
Task<Status> PublishReplacementDelays(KeyValueStore& metadata, ReplacementDelays delays,
                                      Comparison leadership, LeaseId lease_id);
// Skips the lines that it cannot parse.
Task<Result<ReplacementDelays>> ReadReplacementDelays(KeyValueStore& metadata);

}  // namespace walbd
