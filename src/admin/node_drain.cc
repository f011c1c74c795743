// The drains of node_admin.h.

#include <absl/strings/str_join.h>

#include <algorithm>

#include "admin/node_lookup.h"
#include "controller/move_planner.h"
#include "controller/unrecorded_replicas.h"
#include "metadata/node_modes.h"

namespace walbd {
namespace {

// The stores that a drain empties.
struct DrainScope {
  NodeNames node_names;
  std::optional<uint64_t> store_id;  // Only this store of those nodes.

  bool Includes(const std::string& node_name, uint64_t other_store_id) const {
    return ContainsNode(node_names, node_name) &&
           store_id.value_or(other_store_id) == other_store_id;
  }
};

// Gives each unopened store of `node` the id of a member at its address.
void IdentifyUnopenedStores(NodeRecord& node, const std::vector<VolumeRecord>& records) {
  for (StoreRecord& store : node.stores) {
    for (size_t index = 0; index < records.size() && store.store.store_id == 0; ++index) {
      for (const Member& member : records[index].layout.members) {
        if (MayBeUnopenedStore(store, member)) store.store = member.store;
      }
    }
  }
}

// Places a successor for each voter of `layout` that is on a draining node.
Status SimulateDrain(EventLoop& loop, const Topology& topology, Placer& placer,
                     VolumeLayout layout) {
  std::erase_if(layout.members, [](const Member& member) {
    return member.role == MemberRole::kLearner || member.role == MemberRole::kLeaving;
  });
  for (Member& member : layout.members) {
    const StoreLocation* location = topology.FindStore(member.store.store_id);
    if (location == nullptr || !location->node_mode.is_draining) continue;
    const size_t rack_count = topology.CountRacks(layout);
    const Result<std::vector<Member>> successors = placer.PlaceReplicas(
        loop, MakeReplacementRequest(layout, member.replica_id, PlacementPurpose::kCreation));
    if (!successors) {
      return MakeError(successors.error().code,
                       "no store can take the replica of volume {} on {}: {}", layout.name,
                       location->node_name, successors.error().message);
    }
    member = successors->front();
    if (topology.CountRacks(layout) < rack_count) {
      return MakeError(ErrorCode::kConflict,
                       "the replica of volume {} on {} could move only to a rack that has another",
                       layout.name, location->node_name);
    }
  }
  return {};
}

// Checks the drain of `scope` together with the drains in progress.
Task<Status> CheckDrain(ClusterAccess cluster, DrainScope scope) {
  Catalog catalog(cluster.metadata);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, scope.node_names);
  if (!nodes) co_return std::unexpected(nodes.error());
  for (auto& [record, is_live] : *nodes) {
    IdentifyUnopenedStores(record, *records);
    for (StoreRecord& store : record.stores) {
      store.mode.is_draining |= scope.Includes(record.name, store.store.store_id);
    }
  }
  const Topology topology(*nodes);
  SurveyRequests requests = RequestAllReplicas(topology);
  const Survey survey = co_await SurveyStores(cluster.stores, topology, std::move(requests));
  Placer placer(topology, survey);
  for (const VolumeRecord& record : *records) {
    // The space of a replacement in progress is reserved already.
    if (record.state != VolumeState::kActive || record.move) continue;
    const Status fits = SimulateDrain(cluster.stores.GetLoop(), topology, placer, record.layout);
    if (!fits) co_return fits;
  }
  co_return Status{};
}

// Counts the members on `node_names` of the volumes that are being created.
Task<Result<size_t>> CountCreatedReplicas(ClusterAccess cluster, DrainScope scope) {
  Catalog catalog(cluster.metadata);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  size_t replica_count = 0;
  for (const VolumeRecord& record : *records) {
    if (record.state != VolumeState::kCreating) continue;
    for (const Member& member : record.layout.members) {
      const StoreLocation* location = topology->FindStore(member.store.store_id);
      if (location != nullptr && scope.Includes(location->node_name, member.store.store_id))
        ++replica_count;
    }
  }
  co_return replica_count;
}

// Includes former members, which the controller deletes once their volume is healthy.
size_t CountStoredReplicas(const ClusterStatus& status, const DrainScope& scope) {
  size_t replica_count = 0;
  for (const NodeStatus& node : status.nodes) {
    for (const StoreStatus& store : node.stores) {
      if (scope.Includes(node.name, store.record.store.store_id))
        replica_count += store.replica_count;
    }
  }
  return replica_count;
}

Task<Result<DrainProgress>> ComputeDrainProgress(ClusterAccess cluster, DrainScope scope) {
  const NodeNames& node_names = scope.node_names;
  // First, because the status has a volume only once its creation has ended.
  const Result<size_t> created_count = co_await CountCreatedReplicas(cluster, scope);
  if (!created_count) co_return std::unexpected(created_count.error());
  const Result<ClusterStatus> status = co_await GetStatusIncluding(cluster, node_names);
  if (!status) co_return std::unexpected(status.error());
  for (const NodeStatus& node : status->nodes) {
    const auto is_drained_store = [&](const StoreStatus& store) {
      return store.record.store.store_id == scope.store_id && store.record.mode.is_draining;
    };
    if (node.mode.is_draining || !ContainsNode(node_names, node.name) ||
        std::ranges::any_of(node.stores, is_drained_store)) {
      continue;
    }
    co_return MakeError(ErrorCode::kConflict, "{}node {} is not draining",
                        scope.store_id ? "that store of " : "", node.name);
  }
  const NodeNames maintained_names = ListNodesInMaintenance(*status);
  const auto is_drained = [&](const MemberStatus& member) {
    return scope.Includes(member.node_name, member.member.store.store_id);
  };
  DrainProgress progress;
  for (const VolumeStatus& volume : status->volumes) {
    const size_t replica_count = std::ranges::count_if(volume.members, is_drained);
    if (replica_count == 0) continue;
    progress.remaining_replica_count += replica_count;
    if (volume.members.size() > kReplicaCount) {
      ++progress.moving_replica_count;
      progress.remaining_copy_bytes += volume.resync_remaining_blocks * kBlockSize;
      continue;
    }
    for (const MemberStatus& member : volume.members) {
      const std::string reason = DescribeUnreliableMember(member, maintained_names);
      if (reason.empty() ||
          (is_drained(member) && !ContainsNode(maintained_names, member.node_name))) {
        continue;
      }
      progress.blocker = fmt::format("volume {}: {}", volume.record.layout.name, reason);
    }
  }
  // These two are known by node. For one store, they count among its stored replicas.
  const NodeNames whole_node_names = scope.store_id ? NodeNames() : node_names;
  const std::vector<std::string> unrecorded_names =
      co_await ListUnrecordedVolumesOn(cluster.stores, *status, whole_node_names);
  if (!unrecorded_names.empty()) {
    progress.remaining_replica_count += unrecorded_names.size();
    progress.blocker = fmt::format("volume {}: {}", unrecorded_names.front(), kUnrecordedReason);
  }
  for (const KeptReplica& replica : status->kept_replicas) {
    if (!ContainsNode(whole_node_names, replica.node_name)) continue;
    ++progress.remaining_replica_count;
    progress.blocker =
        fmt::format("volume {}: a forced recovery has kept a replica on {}; see `walbd status`",
                    replica.volume_name, replica.node_name);
  }
  progress.remaining_replica_count += *created_count;
  const size_t stored_count = CountStoredReplicas(*status, scope);
  const auto unhealthy = std::ranges::find_if(
      status->volumes, [](const VolumeStatus& volume) { return volume.health != Health::kOk; });
  if (progress.remaining_replica_count == 0 && stored_count > 0 &&
      unhealthy != status->volumes.end()) {
    progress.blocker =
        fmt::format("a replaced replica is kept until its volume is healthy; volume {}: {}",
                    unhealthy->record.layout.name, unhealthy->problem);
  }
  progress.remaining_replica_count = std::max(progress.remaining_replica_count, stored_count);
  if (progress.remaining_replica_count == 0) {
    const Status is_known =
        co_await CheckContentIsKnown(cluster.metadata, *status, whole_node_names);
    if (is_known) co_return progress;
    // Only the operator can resolve it, so the error is not transient.
    co_return MakeError(ErrorCode::kConflict, "no recorded replica is left, but {}",
                        is_known.error().message);
  }
  if (!status->controller_name) {
    progress.blocker = "no controller is running";
  } else if (progress.blocker.empty() && progress.moving_replica_count == 0) {
    const Status is_possible = co_await CheckDrain(cluster, scope);
    if (!is_possible) progress.blocker = is_possible.error().message;
  }
  co_return progress;
}

Task<Result<StoreRecord>> FindStoreOfNode(ClusterAccess cluster, std::string node_name,
                                          std::string store_name) {
  Catalog catalog(cluster.metadata);
  const Status is_supported =
      co_await catalog.RequireFormatVersion(kFeatureFormatVersion, "a drain of one store");
  if (!is_supported) co_return std::unexpected(is_supported.error());
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  for (const auto& [store_id, location] : topology->GetStores()) {
    if (location.node_name == node_name && store_name != node_name && location.HasName(store_name))
      co_return location.record;
  }
  co_return MakeError(ErrorCode::kNotFound, "node {} has no store with the address or id {}",
                      node_name, store_name);
}

Task<Status> SetStoreDrainingKey(ClusterAccess cluster, uint64_t store_id,
                                 std::optional<std::string> value) {
  Transaction transaction;
  transaction.mutations.push_back({GetStoreDrainingKey(store_id), std::move(value)});
  const Result<Revision> revision = co_await cluster.metadata.Commit(std::move(transaction));
  co_return revision ? Status() : std::unexpected(revision.error());
}

}  // namespace

Task<Status> StartDrain(ClusterAccess cluster, NodeNames node_names, bool is_forced) {
  const Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, node_names);
  if (!nodes) co_return std::unexpected(nodes.error());
  for (const auto& [record, is_live] : *nodes) {
    if (record.mode.is_draining && !is_forced) std::erase(node_names, record.name);
  }
  if (node_names.empty()) co_return Status{};
  if (!is_forced) {
    const DrainScope scope{node_names};
    const Status is_possible = co_await CheckDrain(cluster, scope);
    if (!is_possible) {
      co_return MakeError(is_possible.error().code, "cannot drain {} without --force: {}",
                          absl::StrJoin(node_names, ", "), is_possible.error().message);
    }
  }
  const std::string value(is_forced ? "" : kUnforcedDrainValue);
  co_return co_await SetModeKeys(cluster, std::move(node_names), GetDrainingKey, /*lease_id=*/0,
                                 value);
}

Task<Status> CancelDrain(ClusterAccess cluster, NodeNames node_names) {
  const Result<RegisteredNodes> nodes = co_await ListNodesIncluding(cluster, node_names);
  if (!nodes) co_return std::unexpected(nodes.error());
  for (const Registered<NodeRecord>& node : *nodes) {
    if (!ContainsNode(node_names, node.record.name)) continue;
    for (const StoreRecord& store : node.record.stores) {
      if (!store.mode.is_draining) continue;
      const Status ended =
          co_await SetStoreDrainingKey(cluster, store.store.store_id, std::nullopt);
      if (!ended) co_return ended;
    }
  }
  co_return co_await SetModeKeys(cluster, std::move(node_names), GetDrainingKey, std::nullopt);
}

Task<Status> StartStoreDrain(ClusterAccess cluster, std::string node_name, std::string store_name,
                             bool is_forced) {
  const Result<StoreRecord> store = co_await FindStoreOfNode(cluster, node_name, store_name);
  if (!store) co_return std::unexpected(store.error());
  if (store->mode.is_draining && !is_forced) co_return Status{};
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  if (topology->CountStores(node_name) < 2) {
    co_return MakeError(ErrorCode::kConflict, "node {} has one store; drain it without --store",
                        node_name);
  }
  if (!is_forced) {
    const DrainScope scope{NodeNames(1, node_name), store->store.store_id};
    const Status is_possible = co_await CheckDrain(cluster, scope);
    if (!is_possible) {
      co_return MakeError(is_possible.error().code, "cannot drain store {} without --force: {}",
                          store_name, is_possible.error().message);
    }
  }
  std::optional<std::string> value(is_forced ? "" : kUnforcedDrainValue);
  co_return co_await SetStoreDrainingKey(cluster, store->store.store_id, std::move(value));
}

Task<Status> CancelStoreDrain(ClusterAccess cluster, std::string node_name,
                              std::string store_name) {
  const Result<StoreRecord> store = co_await FindStoreOfNode(cluster, node_name, store_name);
  if (!store) co_return std::unexpected(store.error());
  co_return co_await SetStoreDrainingKey(cluster, store->store.store_id, std::nullopt);
}

Task<Result<DrainProgress>> GetDrainProgress(ClusterAccess cluster, NodeNames node_names) {
  return ComputeDrainProgress(cluster, {std::move(node_names)});
}

Task<Result<DrainProgress>> GetStoreDrainProgress(ClusterAccess cluster, std::string node_name,
                                                  std::string store_name) {
  const Result<StoreRecord> store = co_await FindStoreOfNode(cluster, node_name, store_name);
  if (!store) co_return std::unexpected(store.error());
  const DrainScope scope{NodeNames(1, node_name), store->store.store_id};
  co_return co_await ComputeDrainProgress(cluster, scope);
}

}  // namespace walbd
