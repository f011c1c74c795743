#pragma once

// What the operations of node_admin.h share.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/node_admin.h"

namespace walbd {

using RegisteredNodes = std::vector<Registered<NodeRecord>>;
using NodeKeyGetter = std::string (*)(std::string_view node_name);

inline constexpr std::string_view kUnrecordedReason =
    "etcd has no record of it, or an outdated one; run `walbd catalog rebuild`, with a controller "
    "running";

bool ContainsNode(const NodeNames& node_names, const std::string& node_name);

// Returns all nodes. Fails unless they include `node_names`.
Task<Result<RegisteredNodes>> ListNodesIncluding(ClusterAccess cluster, NodeNames node_names);

// Writes the mode key of each node, or deletes it if `lease_id` is absent.
Task<Status> SetModeKeys(ClusterAccess cluster, NodeNames node_names, NodeKeyGetter get_key,
                         std::optional<LeaseId> lease_id, std::string value = {});

// A node registers a store that it could not open without an id, although its disk may be intact.
bool MayBeUnopenedStore(const StoreRecord& record, const Member& member);

// Returns the cluster's status. Fails unless it includes `node_names`.
Task<Result<ClusterStatus>> GetStatusIncluding(ClusterAccess cluster, NodeNames node_names);

// Fails with kUnavailable if one of `node_names` may have a replica that `status` does not show.
// The records do not prove that a silent node is empty, because etcd may have been restored.
Task<Status> CheckContentIsKnown(KeyValueStore& metadata, const ClusterStatus& status,
                                 const NodeNames& node_names);

NodeNames ListNodesInMaintenance(const ClusterStatus& status);

// Returns why `member` cannot be relied on, or an empty string.
std::string DescribeUnreliableMember(const MemberStatus& member, const NodeNames& maintained_names);

}  // namespace walbd
