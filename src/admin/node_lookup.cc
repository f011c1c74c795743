#include "admin/node_lookup.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "controller/assessment.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"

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

// Returns the nodes with a store that answers at no node, and that have not run since their drain
// began. A node that has was given no volume afterwards, and has shown all its replicas.
Task<Result<NodeNames>> ListUnexaminedNodes(KeyValueStore& metadata, const ClusterStatus& status) {
  std::set<uint64_t> answering_ids;
  for (const NodeStatus& node : status.nodes) {
    for (const StoreStatus& store : node.stores) {
      if (store.statistics) answering_ids.insert(store.record.store.store_id);
    }
  }
  const auto has_answered = [&](const StoreStatus& store) {
    return answering_ids.contains(store.record.store.store_id);
  };
  NodeNames names;
  for (const NodeStatus& node : status.nodes) {
    if (std::ranges::all_of(node.stores, has_answered)) continue;
    std::vector<std::string> read_keys{GetDrainingKey(node.name),
                                       keys::kProgressPrefix + node.name};
    const Result<std::vector<KeyValue>> entries = co_await metadata.ReadKeys(std::move(read_keys));
    if (!entries) co_return std::unexpected(entries.error());
    const Revision drain_revision = entries->front().revision;
    if (drain_revision == 0 || entries->back().revision < drain_revision)
      names.push_back(node.name);
  }
  co_return names;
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

Task<Status> CheckContentIsKnown(KeyValueStore& metadata, const ClusterStatus& status,
                                 const NodeNames& node_names) {
  const Result<NodeNames> unexamined = co_await ListUnexaminedNodes(metadata, status);
  if (!unexamined) co_return std::unexpected(unexamined.error());
  const auto removed = std::ranges::find_first_of(node_names, *unexamined);
  if (removed == node_names.end() ||
      (status.catalog.is_confirmed && unexamined->size() < kReplicaCount)) {
    co_return Status();
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "cannot tell whether node {} is empty: stores of {} do not answer, and may "
                      "hold a volume whose record a restore of etcd has lost; start them, or pass "
                      "--ignore-absent-stores to `walbd node remove` if they are gone",
                      *removed, absl::StrJoin(*unexamined, ", "));
}

}  // namespace walbd
