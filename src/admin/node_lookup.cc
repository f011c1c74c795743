#include "admin/node_lookup.h"

#include <algorithm>

#include "controller/assessment.h"

namespace walbd {
namespace {

// Sets the node name of each lost member that may be on an unopened store.
void LocateLostMembers(ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    for (const StoreStatus& store : node.stores) {
      if (store.record.store.store_id != 0) continue;
      for (VolumeStatus& volume : status.volumes) {
        for (MemberStatus& member : volume.members) {
          if (member.node_name.empty() && MayBeUnopenedStore(store.record, member.member))
            member.node_name = node.name;
        }
      }
    }
  }
}

}  // namespace

bool ContainsNode(const NodeNames& node_names, const std::string& node_name) {
  return std::ranges::find(node_names, node_name) != node_names.end();
}

Task<Result<RegisteredNodes>> ListNodesIncluding(ClusterAccess cluster, NodeNames node_names) {
  for (const std::string& name : node_names) {
    if (Status valid = ValidateName("node", name); !valid) co_return std::unexpected(valid.error());
  }
  Catalog catalog(cluster.metadata);
  Result<RegisteredNodes> nodes = co_await catalog.ListNodes();
  if (!nodes) co_return nodes;
  for (const auto& [record, is_live] : *nodes) std::erase(node_names, record.name);
  if (node_names.empty()) co_return nodes;
  co_return MakeError(ErrorCode::kNotFound, "node {} is not registered", node_names.front());
}

Task<Status> SetModeKeys(ClusterAccess cluster, NodeNames node_names, NodeKeyGetter get_key,
                         std::optional<LeaseId> lease_id, std::string value) {
  const Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, node_names);
  if (!nodes) co_return std::unexpected(nodes.error());
  for (const std::string& name : node_names) {
    Transaction transaction;
    Mutation& mutation = transaction.mutations.emplace_back(get_key(name));
    if (lease_id) mutation.value = value;
    mutation.lease_id = lease_id.value_or(0);
    const Result<Revision> revision = co_await cluster.metadata.Commit(std::move(transaction));
    if (!revision) co_return std::unexpected(revision.error());
  }
  co_return Status{};
}

bool MayBeUnopenedStore(const StoreRecord& record, const Member& member) {
  return record.store.store_id == 0 && record.store.address == member.store.address;
}

Task<Result<ClusterStatus>> GetStatusIncluding(ClusterAccess cluster, NodeNames node_names) {
  const Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, std::move(node_names));
  if (!nodes) co_return std::unexpected(nodes.error());
  Result<ClusterStatus> status = co_await GetClusterStatus(cluster);
  if (status) LocateLostMembers(*status);
  co_return status;
}

NodeNames ListNodesInMaintenance(const ClusterStatus& status) {
  NodeNames names;
  for (const NodeStatus& node : status.nodes) {
    if (node.mode.is_in_maintenance) names.push_back(node.name);
  }
  return names;
}

std::string DescribeUnreliableMember(const MemberStatus& member,
                                     const NodeNames& maintained_names) {
  if (!IsIntact(member)) {
    return DescribeMember(member);
  }
  if (!ContainsNode(maintained_names, member.node_name)) return "";
  return fmt::format("{} is in maintenance", member.node_name);
}

}  // namespace walbd
