// A volume is created in three steps: a kCreating record, the replicas, and a compare-and-swap to
// kActive. Each attempt has its own volume id and replica ids, so an attempt that is abandoned or
// taken over cannot affect the next.

#include "controller/volume_creation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>

#include "controller/assessment.h"
#include "controller/clone_admin.h"
#include "controller/device_class.h"
#include "controller/member_requests.h"
#include "controller/placement.h"
#include "controller/record_check.h"
#include "io/concurrency.h"
#include "metadata/batching_store.h"
#include "metadata/catalog_epoch.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"

namespace walbd {
namespace {

// The best three of this many stores keep a large cluster even, without a connection to each.
constexpr size_t kSampledStoreCount = 24;
constexpr size_t kMaxConcurrentCreations = 4 * kMaxTransactionSize;
constexpr int kMaxAttempts = 4;
// A creation that holds the name for this long is assumed to have been interrupted.
constexpr Duration kTakeoverDelay = 3s;
constexpr Duration kNamePollInterval = 100ms;
// Creations take turns unless three nodes have room for this many volumes of their size.
constexpr uint64_t kUnlockedCreationCount = 16;
constexpr Duration kCreationLockTimeToLive = 3s;
constexpr Duration kCreationLockTimeout = 30s;

PlacementRequest MakePlacementRequest(const VolumeSpec& spec) {
  return {.size_bytes = spec.size_bytes,
          .replica_count = kReplicaCount,
          .device_class = spec.settings.device_class};
}

// Draws stores of live nodes at random, from at least three racks if there are that many.
SurveyRequests SampleStores(EventLoop& loop, const Topology& topology,
                            const std::string& device_class) {
  std::vector<std::pair<uint64_t, uint64_t>> ranked_store_ids;
  for (const auto& [store_id, location] : topology.GetStores()) {
    if (location.is_node_live && location.record.device_class == device_class)
      ranked_store_ids.emplace_back(loop.GenerateRandom(), store_id);
  }
  std::ranges::sort(ranked_store_ids);
  SurveyRequests requests;
  std::set<std::string> racks;
  for (const auto& [rank, store_id] : ranked_store_ids) {
    const bool adds_rack =
        racks.size() < kReplicaCount && racks.insert(topology.FindStore(store_id)->rack).second;
    if (adds_rack || requests.size() < kSampledStoreCount) requests[store_id].replica_ids.emplace();
  }
  return requests;
}

Task<Placer> CreatePlacer(StoreClient& client, const Topology& topology,
                          const std::vector<VolumeSpec>& specs) {
  EventLoop& loop = client.GetLoop();
  if (specs.size() == 1 && topology.GetStores().size() > kSampledStoreCount) {
    SurveyRequests sample = SampleStores(loop, topology, specs.front().settings.device_class);
    const Survey survey = co_await SurveyStores(client, topology, std::move(sample));
    Placer trial_placer(topology, survey);
    if (trial_placer.PlaceReplicas(loop, MakePlacementRequest(specs.front()))) {
      co_return Placer(topology, survey);
    }
  }
  SurveyRequests requests = RequestStatistics(topology);
  const Survey survey = co_await SurveyStores(client, topology, std::move(requests));
  co_return Placer(topology, survey);
}

// The lock only improves placement, so a creation proceeds without it after an error or a timeout.
// Returns the lease to revoke.
Task<std::optional<LeaseId>> AcquireCreationLock(KeyValueStore& metadata) {
  EventLoop& loop = metadata.GetLoop();
  for (const TimePoint deadline = loop.GetTime() + kCreationLockTimeout;
       loop.GetTime() < deadline;) {
    const Result<KeyValue> lock = co_await metadata.Get(keys::kCreationLock);
    if (!lock) break;
    if (lock->revision != 0) {
      co_await Sleep(loop, kNamePollInterval);
      continue;
    }
    const Result<LeaseId> lease_id = co_await metadata.GrantLease(kCreationLockTimeToLive);
    if (!lease_id) break;
    Transaction transaction;
    transaction.comparisons.push_back({keys::kCreationLock, 0});
    transaction.mutations.push_back({keys::kCreationLock, "", *lease_id});
    const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
    if (revision || revision.error().code != ErrorCode::kConflict) co_return *lease_id;
  }
  co_return std::nullopt;
}

Task<Status> WaitUntilNameIsFree(ClusterAccess cluster, std::string name) {
  EventLoop& loop = cluster.stores.GetLoop();
  Catalog catalog(cluster.metadata);
  Revision observed_revision = 0;
  TimePoint takeover_time;
  while (true) {
    const Result<VolumeRecord> record = co_await catalog.GetVolume(name);
    if (!record && record.error().code == ErrorCode::kNotFound) co_return Status{};
    if (!record) co_return std::unexpected(record.error());
    if (record->state != VolumeState::kCreating) {
      co_return MakeError(ErrorCode::kAlreadyExists, "volume {} already exists{}", name,
                          record->state == VolumeState::kDeleting ? " and is being deleted" : "");
    }
    if (std::exchange(observed_revision, record->revision) != record->revision) {
      takeover_time = loop.GetTime() + kTakeoverDelay;
    }
    if (loop.GetTime() < takeover_time) {
      co_await Sleep(loop, kNamePollInterval);
      continue;
    }
    loop.CountEvent("controller.creation_taken_over");
    const Status resolved = co_await ResolveAbandonedCreation(cluster, *record);
    if (!resolved && resolved.error().code != ErrorCode::kConflict) co_return resolved;
  }
}

// The placement may be older than a drain. A drain that starts after this sees the record.
Task<Status> CheckNotDraining(KeyValueStore& metadata, const Topology& topology, Placer& placer,
                              const std::vector<Member>& members) {
  std::vector<std::pair<std::string, std::string>> keys_and_node_names;
  for (const Member& member : members) {
    const std::string& node_name = topology.FindStore(member.store.store_id)->node_name;
    keys_and_node_names.emplace_back(GetDrainingKey(node_name), node_name);
    if (topology.CountStores(node_name) == 1) continue;  // It drains only with its node.
    keys_and_node_names.emplace_back(GetStoreDrainingKey(member.store.store_id), node_name);
  }
  std::vector<Result<KeyValue>> entries(keys_and_node_names.size());
  const IndexedTask read_key = [&](size_t index) {
    return AssignResult(metadata.Get(keys_and_node_names[index].first), entries[index]);
  };
  co_await RunConcurrently(metadata.GetLoop(), entries.size(), entries.size(), read_key);
  Status status;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index]) co_return std::unexpected(entries[index].error());
    if (entries[index]->revision == 0) continue;
    const auto& [key, node_name] = keys_and_node_names[index];
    for (const auto& [store_id, location] : topology.GetStores()) {
      if (key == GetDrainingKey(location.node_name) || key == GetStoreDrainingKey(store_id)) {
        placer.ExcludeStore(store_id);
      }
    }
    status = MakeError(ErrorCode::kUnavailable, "{}node {} has begun to drain",
                       key == GetDrainingKey(node_name) ? "" : "a store of ", node_name);
  }
  co_return status;
}

// Returns the active record's layout. Sets `may_retry` if the attempt has left nothing behind.
Task<Result<VolumeLayout>> AttemptCreation(ClusterAccess cluster, const Topology& topology,
                                           Placer& placer, ParentConfirmer& confirmer,
                                           VolumeRecord proposal, bool& may_retry) {
  Result<VolumeRecord> record = co_await CommitVolumeRecord(cluster, std::move(proposal));
  may_retry = !record && record.error().code == ErrorCode::kConflict;
  if (!record) co_return std::unexpected(record.error());
  const Status has_parent = co_await confirmer.ConfirmParent(record->layout, record->revision);
  if (!has_parent) {
    std::ignore = co_await AbortCreation(cluster, *record);
    co_return std::unexpected(has_parent.error());
  }
  const std::vector<Member>& members = record->layout.members;
  const Status is_placed = co_await CheckNotDraining(cluster.metadata, topology, placer, members);
  if (!is_placed) {
    const Status aborted = co_await AbortCreation(cluster, *record);
    may_retry = aborted.has_value();
    co_return std::unexpected(is_placed.error());
  }
  const MemberResults results =
      co_await CreateReplicas(cluster.stores, members, record->layout, /*needs_resync=*/false);
  if (const Status created = GetFirstError(results); !created) {
    cluster.stores.GetLoop().CountEvent("controller.creation_failed_on_store");
    for (size_t index = 0; index < members.size(); ++index) {
      if (!results[index]) placer.ExcludeStore(members[index].store.store_id);
    }
    const Status aborted = co_await AbortCreation(cluster, *record);
    may_retry = aborted.has_value();
    co_return std::unexpected(created.error());
  }
  record->state = VolumeState::kActive;
  Result<VolumeRecord> active_record = co_await CommitVolumeRecord(cluster, *record);
  if (!active_record) co_return std::unexpected(active_record.error());
  co_return std::move(active_record->layout);
}

}  // namespace

bool IsNearlyFull(const Topology& topology, const Placer& placer, const VolumeSpec& spec) {
  const auto has_room_for = [&](uint64_t volume_count) {
    std::set<size_t> node_indexes;
    for (const auto& [store_id, location] : topology.GetStores()) {
      if (location.MatchesClass(spec.settings.device_class) &&
          placer.GetFreeBytes(store_id).value_or(0) / volume_count >= spec.size_bytes) {
        node_indexes.insert(location.node_index);
      }
    }
    return node_indexes.size() >= kReplicaCount;
  };
  return has_room_for(1) && !has_room_for(kUnlockedCreationCount);
}

Task<Result<VolumeLayout>> CreatePlacedVolume(ClusterAccess cluster, const Topology& topology,
                                              Placer& placer, ParentConfirmer& confirmer,
                                              const VolumeSpec& spec) {
  if (Status valid = spec.Validate(); !valid) co_return std::unexpected(valid.error());
  EventLoop& loop = cluster.stores.GetLoop();
  Result<VolumeLayout> layout;
  bool may_retry = true;
  for (int attempt = 0; attempt < kMaxAttempts && may_retry; ++attempt) {
    const Status is_free = co_await WaitUntilNameIsFree(cluster, spec.name);
    if (!is_free) co_return std::unexpected(is_free.error());
    const auto members = placer.PlaceReplicas(loop, MakePlacementRequest(spec));
    // The failure of a store explains better why too few are left.
    if (!members && !layout && layout.error().code != ErrorCode::kConflict) break;
    if (!members) co_return std::unexpected(members.error());
    VolumeRecord proposal;
    const uint64_t volume_id = placer.ChooseVolumeId(loop, *members);
    proposal.layout = {volume_id, 1, spec.name, spec.size_bytes, *members, spec.settings};
    layout = co_await AttemptCreation(cluster, topology, placer, confirmer, std::move(proposal),
                                      may_retry);
    if (!layout) placer.ReleaseReplicas(*members, spec.size_bytes);
  }
  co_return layout;
}

Status VolumeSpec::Validate() const {
  if (Status valid = ValidateName("volume", name); !valid) return valid;
  VolumeLayout layout{.size_bytes = size_bytes};
  for (uint64_t id = 1; id <= kReplicaCount; ++id) layout.members.push_back({.replica_id = id});
  return layout.Validate();
}

Task<Status> AbortCreation(ClusterAccess cluster, VolumeRecord record) {
  WALBD_CHECK(record.state == VolumeState::kCreating);
  Catalog catalog(cluster.metadata);
  const Status removed = co_await catalog.RemoveVolume(record);
  if (removed) {
    const DeleteReplicaRequest request{.generation = record.layout.generation, .force = true};
    co_await DeleteReplicas(cluster.stores, record.layout.members, request);
  }
  co_return removed;
}

Task<Status> ResolveAbandonedCreation(ClusterAccess cluster, VolumeRecord record) {
  const Status is_confirmed = co_await RequireConfirmedCatalog(
      cluster.metadata, "remove the incomplete volume " + record.layout.name);
  if (!is_confirmed) co_return is_confirmed;
  const Result<std::optional<CheckedRecord>> result = co_await CheckRecord(cluster, record);
  if (!result) co_return std::unexpected(result.error());
  const std::optional<CheckedRecord>& checked = *result;
  if (!checked) co_return Status{};
  const VolumeStatus& volume = checked->inspection.status;
  if (HasQuorum(volume, IsUnreachable) || !checked->uncertainty.empty()) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "cannot tell whether an earlier creation of volume {0} completed: {1}; if it "
        "did not, run `walbd volume delete {0} --ignore-unreachable`",
        record.layout.name, checked->uncertainty.empty() ? volume.problem : checked->uncertainty);
  }
  co_return co_await AbortCreation(cluster, std::move(record));
}

Task<std::vector<Result<VolumeLayout>>> CreateVolumes(ClusterAccess cluster,
                                                      std::vector<VolumeSpec> specs) {
  std::vector<Result<VolumeLayout>> results(specs.size());
  Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  std::set<std::string> device_classes;
  for (const VolumeSpec& spec : specs) device_classes.insert(spec.settings.device_class);
  for (const std::string& name : device_classes) {
    if (name.empty() || !topology) continue;
    const Status is_usable = co_await CheckDeviceClass(cluster.metadata, name);
    if (!is_usable) topology = std::unexpected(is_usable.error());
  }
  if (!topology) {
    std::ranges::fill(results, std::unexpected(topology.error()));
    co_return results;
  }
  Placer placer = co_await CreatePlacer(cluster.stores, *topology, specs);
  std::optional<LeaseId> lock_lease_id;
  if (specs.size() == 1 && IsNearlyFull(*topology, placer, specs.front())) {
    lock_lease_id = co_await AcquireCreationLock(cluster.metadata);
    placer = co_await CreatePlacer(cluster.stores, *topology, specs);
  }
  BatchingStore batching_store(cluster.metadata);
  const ClusterAccess batching_cluster{batching_store,    cluster.stores, cluster.layout_key,
                                       cluster.requester, cluster.scope,  cluster.checks_requester};
  ParentConfirmer confirmer(cluster);
  const IndexedTask create_volume = [&](size_t index) {
    return AssignResult(
        CreatePlacedVolume(batching_cluster, *topology, placer, confirmer, specs[index]),
        results[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), specs.size(), kMaxConcurrentCreations,
                           create_volume);
  if (lock_lease_id) co_await cluster.metadata.RevokeLease(*lock_lease_id);
  co_return results;
}

Task<Result<VolumeLayout>> CreateVolume(ClusterAccess cluster, VolumeSpec spec) {
  if (Status valid = spec.Validate(); !valid) co_return std::unexpected(valid.error());
  std::vector<VolumeSpec> specs(1, spec);
  std::vector<Result<VolumeLayout>> results = co_await CreateVolumes(cluster, std::move(specs));
  co_return std::move(results.front());
}

}  // namespace walbd
