#include "admin/node_admin.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "admin/node_lookup.h"
#include "controller/assessment.h"
#include "controller/unrecorded_replicas.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"

namespace walbd {
namespace {

Status CheckRemovable(const NodeStatus& node, const std::vector<VolumeStatus>& volumes) {
  const auto volume_count = std::ranges::count_if(volumes, [&](const VolumeStatus& volume) {
    return std::ranges::count(volume.members, node.name, &MemberStatus::node_name) > 0;
  });
  if (volume_count > 0) {
    return MakeError(ErrorCode::kConflict,
                     "node {} holds replicas of {} volumes; run `walbd node drain {} --wait` first",
                     node.name, volume_count, node.name);
  }
  const auto has_answered = [](const StoreStatus& store) { return store.statistics.has_value(); };
  if (!node.is_live && std::ranges::none_of(node.stores, has_answered)) return {};
  return MakeError(ErrorCode::kConflict,
                   "node {} is running, or its lease has not expired yet; stop it first",
                   node.name);
}

// A learner may become a voter between the check and the stop. Returns why that would leave two
// voters stopped, or an empty string.
std::string DescribeEndangeredLearner(const VolumeStatus& volume, const NodeNames& node_names,
                                      const NodeNames& maintained_names) {
  const auto may_stop = [&](const MemberStatus& member) {
    return ContainsNode(node_names, member.node_name) ||
           ContainsNode(maintained_names, member.node_name);
  };
  const MemberStatus* learner = FindMember(volume, [&](const MemberStatus& member) {
    return member.member.role == MemberRole::kLearner && CanVote(member) && may_stop(member);
  });
  if (learner == nullptr) return "";
  const uint64_t moved_id = volume.record.move.value_or(ReplicaMove()).replica_id;
  const MemberStatus* voter = FindMember(volume, [&](const MemberStatus& member) {
    return &member != learner && member.member.replica_id != moved_id && !IsLost(member) &&
           may_stop(member) &&
           (ContainsNode(node_names, member.node_name) ||
            ContainsNode(node_names, learner->node_name));
  });
  if (voter == nullptr) return "";
  return fmt::format("it has a replica on {}, and is getting one on {}", voter->node_name,
                     learner->node_name);
}

// A clone reads an ancestor from one replica, but that may be the one that fails next.
void AddBlockedClones(const ClusterStatus& status, std::vector<StopBlocker>& blockers) {
  std::set<std::string> blocked_names;
  for (const StopBlocker& blocker : blockers) blocked_names.insert(blocker.volume_name);
  for (const VolumeStatus& volume : status.volumes) {
    const VolumeLayout& layout = volume.record.layout;
    const auto& ancestors = layout.settings.clone.ancestors;
    const auto blocked = std::ranges::find_if(ancestors, [&](const Ancestor& ancestor) {
      return blocked_names.contains(ancestor.volume_name);
    });
    if (blocked == ancestors.end() || blocked_names.contains(layout.name)) continue;
    blockers.push_back({layout.name, "it inherits blocks from " + blocked->volume_name});
  }
}

}  // namespace

Task<Result<NodeNames>> SelectNodes(ClusterAccess cluster, NodeNames node_names, std::string rack) {
  const Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, node_names);
  if (!nodes) co_return std::unexpected(nodes.error());
  NodeNames selected_names;
  bool has_rack = rack.empty();
  for (const auto& [record, is_live] : *nodes) {
    const bool is_in_rack = !rack.empty() && record.rack == rack;
    has_rack = has_rack || is_in_rack;
    if (is_in_rack || ContainsNode(node_names, record.name)) selected_names.push_back(record.name);
  }
  if (!has_rack) co_return MakeError(ErrorCode::kNotFound, "no node is in rack {}", rack);
  co_return selected_names;
}

Task<Status> RemoveNodes(ClusterAccess cluster, NodeNames node_names, bool ignores_absent_stores) {
  const Result<ClusterStatus> status = co_await GetStatusIncluding(cluster, node_names);
  if (!status) co_return std::unexpected(status.error());
  for (const NodeStatus& node : status->nodes) {
    if (!ContainsNode(node_names, node.name)) continue;
    if (Status removable = CheckRemovable(node, status->volumes); !removable) co_return removable;
  }
  const std::vector<std::string> unrecorded_names =
      co_await ListUnrecordedVolumesOn(cluster.stores, *status, node_names);
  if (!unrecorded_names.empty()) {
    co_return MakeError(ErrorCode::kConflict, "cannot remove {} with a replica of volume {}: {}",
                        absl::StrJoin(node_names, ", "), unrecorded_names.front(),
                        kUnrecordedReason);
  }
  if (!ignores_absent_stores) {
    const Status is_known = co_await CheckContentIsKnown(cluster.metadata, *status, node_names);
    if (!is_known) co_return is_known;
  }
  for (const NodeStatus& node : status->nodes) {
    const std::string& name = node.name;
    if (!ContainsNode(node_names, name)) continue;
    Transaction transaction;
    transaction.comparisons.push_back({keys::kLiveNodePrefix + name, 0});
    for (const StoreStatus& store : node.stores) {
      if (!store.record.mode.is_draining) continue;
      transaction.mutations.push_back(
          {GetStoreDrainingKey(store.record.store.store_id), std::nullopt});
    }
    transaction.mutations.push_back({keys::kNodePrefix + name, std::nullopt});
    transaction.mutations.push_back({GetDrainingKey(name), std::nullopt});
    transaction.mutations.push_back({GetMaintenanceKey(name), std::nullopt});
    const Result<Revision> revision = co_await cluster.metadata.Commit(std::move(transaction));
    if (!revision) {
      co_return MakeError(revision.error().code, "cannot remove node {}: {}", name,
                          revision.error().message);
    }
  }
  co_return Status{};
}

Task<Status> StartMaintenance(ClusterAccess cluster, NodeNames node_names, Duration duration) {
  if (duration < 1s || duration > kMaxMaintenanceDuration) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a maintenance lasts from 1 to {} seconds, not {}",
                        kMaxMaintenanceDuration / 1s, duration / 1s);
  }
  const Result<LeaseId> lease_id = co_await cluster.metadata.GrantLease(duration);
  if (!lease_id) co_return std::unexpected(lease_id.error());
  co_return co_await SetModeKeys(cluster, std::move(node_names), GetMaintenanceKey, *lease_id,
                                 std::to_string(duration / 1s));
}

Task<Status> EndMaintenance(ClusterAccess cluster, NodeNames node_names) {
  return SetModeKeys(cluster, std::move(node_names), GetMaintenanceKey, std::nullopt);
}

Task<Result<std::vector<StopBlocker>>> FindStopBlockers(ClusterAccess cluster,
                                                        NodeNames node_names) {
  const Result<ClusterStatus> status = co_await GetStatusIncluding(cluster, node_names);
  if (!status) co_return std::unexpected(status.error());
  const NodeNames maintained_names = ListNodesInMaintenance(*status);
  const std::vector<std::string> unrecorded_names =
      co_await ListUnrecordedVolumesOn(cluster.stores, *status, node_names);
  std::vector<StopBlocker> blockers;
  blockers.reserve(unrecorded_names.size());
  for (const std::string& name : unrecorded_names) {
    blockers.push_back({name, std::string(kUnrecordedReason)});
  }
  for (const VolumeStatus& volume : status->volumes) {
    NodeNames stopped_names;
    std::vector<std::string> reasons;
    std::vector<bool> is_reliable(volume.members.size());
    for (size_t index = 0; index < volume.members.size(); ++index) {
      const MemberStatus& member = volume.members[index];
      if (member.member.role == MemberRole::kLearner) continue;
      if (ContainsNode(node_names, member.node_name)) {
        stopped_names.push_back(member.node_name);
        continue;
      }
      std::string reason = DescribeUnreliableMember(member, maintained_names);
      if (reason.empty() && member.is_out_of_space) {
        reason = fmt::format("writes to its store on {} wait for space", member.node_name);
      }
      is_reliable[index] = reason.empty();
      if (!reason.empty()) reasons.push_back(std::move(reason));
    }
    const auto includes_member = [&](size_t index) -> bool { return is_reliable[index]; };
    if (stopped_names.empty() || volume.record.layout.HasQuorum(includes_member)) {
      std::string reason = DescribeEndangeredLearner(volume, node_names, maintained_names);
      if (!reason.empty()) blockers.push_back({volume.record.layout.name, std::move(reason)});
      continue;
    }
    if (stopped_names.size() > 1) {
      reasons.push_back("it has replicas on " + absl::StrJoin(stopped_names, " and "));
    }
    blockers.push_back({volume.record.layout.name, absl::StrJoin(reasons, "; ")});
  }
  AddBlockedClones(*status, blockers);
  co_return blockers;
}

}  // namespace walbd
