#pragma once

// Replicas that the records in etcd do not account for, after it has lost data or was restored.

#include <set>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/survey.h"

namespace walbd {

// Returns the replicas that are ahead of their volume's record, or whose volume has neither a
// record nor a tombstone that covers it. `records` were listed before `survey` began.
Task<Result<std::vector<UnrecordedReplica>>> FindUnrecordedReplicas(
    KeyValueStore& metadata, const std::vector<VolumeRecord>& records, const Topology& topology,
    const Survey& survey);

// Returns the names of the volumes of `status.unrecorded_replicas` that have a replica on one of
// `node_names`, or whose layout lists one there. A layout that cannot be read is named by its id.
Task<std::vector<std::string>> ListUnrecordedVolumesOn(StoreClient& client,
                                                       const ClusterStatus& status,
                                                       std::vector<std::string> node_names);
// The same for the stores `store_ids`.
Task<std::vector<std::string>> ListUnrecordedVolumesOnStores(StoreClient& client,
                                                             const ClusterStatus& status,
                                                             std::set<uint64_t> store_ids);

}  // namespace walbd
