#pragma once

// Only the leading controller times outages. It publishes how long each will still be tolerated, so
// that `walbd status` can say it. No decision depends on that value. It also publishes the ages of
// the outages, from which its successor continues their timeouts.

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

// By store id, for how long a store's voter timeout has run, or kExpiredOutageAge.
using OutageAges = std::map<uint64_t, std::chrono::seconds>;
inline constexpr auto kExpiredOutageAge = std::chrono::seconds::max();

struct OutageReport {
  ReplacementDelays delays;
  OutageAges ages;

  bool operator==(const OutageReport&) const = default;
};

// Fails with kConflict unless `leadership` holds. The delays end with the lease.
Task<Status> PublishOutageReport(KeyValueStore& metadata, OutageReport report,
                                 Comparison leadership, LeaseId lease_id);
// Both skip the lines that they cannot parse.
Task<Result<ReplacementDelays>> ReadReplacementDelays(KeyValueStore& metadata);
Task<Result<OutageAges>> ReadOutageAges(KeyValueStore& metadata);

}  // namespace walbd
