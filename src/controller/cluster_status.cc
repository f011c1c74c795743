#include "controller/cluster_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <set>
#include <span>

#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/catalog_confirmation.h"
#include "controller/clone_health.h"
#include "controller/device_class.h"
#include "controller/kept_replicas.h"
#include "controller/unrecorded_replicas.h"
#include "io/concurrency.h"
#include "metadata/gateway_name.h"

namespace walbd {
namespace {

constexpr size_t kMinVolumesPerThread = 4096;
constexpr size_t kMaxAssessmentThreadCount = 8;
constexpr size_t kMaxRereadRecords = 64;
constexpr size_t kMaxReassessedVolumes = 256;
constexpr int kMaxReassessmentRounds = 5;
constexpr Duration kReassessmentBackoff = 25ms;
// From the start of the probe. It leaves time to print the status within 1 s.
constexpr Duration kStoreTimeout = 700ms;

StoreStatus GetStoreStatus(const StoreRecord& record, const std::string& node_name,
                           const Topology& topology, const Survey& survey) {
  StoreStatus store{.record = record, .error = record.failure};
  const StoreLocation* location = topology.FindStore(record.store.store_id);
  if (location != nullptr && location->node_name != node_name) {
    store.error = "it has moved to " + location->node_name;
    return store;
  }
  const auto reply = survey.replies.find(record.store.store_id);
  if (reply == survey.replies.end() || !record.failure.empty()) return store;
  if (reply->second) {
    store.statistics = reply->second->statistics;
    store.replica_count = reply->second->replicas.size();
    store.scrub_age_seconds = reply->second->scrub_age_seconds;
  } else {
    store.error = reply->second.error().message;
  }
  return store;
}

void AddNodes(const std::vector<Registered<NodeRecord>>& nodes, const Topology& topology,
              const Survey& survey, ClusterStatus& status) {
  for (const auto& [record, is_live] : nodes) {
    NodeStatus& node = status.nodes.emplace_back(record.name, record.rack, is_live);
    node.mode = record.mode;
    for (const StoreRecord& store_record : record.stores) {
      const StoreStatus& store =
          node.stores.emplace_back(GetStoreStatus(store_record, record.name, topology, survey));
      if (store.statistics) {
        const std::string& cause = survey.FindReply(store_record.store.store_id)->space_shortage;
        if (cause.empty()) continue;
        status.health = Health::kDegraded;
        status.warnings.push_back(fmt::format("writes to the store of {} at {} wait for space: {}",
                                              record.name, store_record.store.address, cause));
        continue;
      }
      if (store_record.is_refused) {
        status.health = Health::kDegraded;
        status.warnings.push_back(store_record.failure);
        continue;
      }
      status.warnings.push_back(
          fmt::format("a store of {} {}: {}", record.name,
                      store_record.failure.empty() ? "is unreachable" : "has failed", store.error));
    }
  }
}

// `volumes` are in ascending order of name.
void AddGatewayReports(const std::vector<Registered<GatewayRecord>>& gateways,
                       std::span<VolumeStatus> volumes) {
  const auto get_name = [](const VolumeStatus& volume) -> const std::string& {
    return volume.record.layout.name;
  };
  for (const auto& [gateway, is_live] : gateways) {
    if (!is_live) continue;
    for (const WaitingVm& vm : gateway.waiting_vms) {
      for (VolumeStatus& volume : std::ranges::equal_range(volumes, vm.volume_name, {}, get_name)) {
        if (volume.record.layout.volume_id == vm.volume_id) volume.waiting_vms.push_back(vm);
      }
    }
    for (const auto& [name, cause] : gateway.stalled_volumes) {
      for (VolumeStatus& volume : std::ranges::equal_range(volumes, name, {}, get_name)) {
        volume.stall_causes[gateway.name] = cause;
      }
    }
  }
}

void WarnOfSharedRacks(const Topology& topology, ClusterStatus& status) {
  std::set<size_t> rack_indexes;
  for (const auto& [store_id, location] : topology.GetStores())
    rack_indexes.insert(location.rack_index);
  if (rack_indexes.size() < kReplicaCount) return;
  const auto volume_count = std::ranges::count_if(status.volumes, [&](const VolumeStatus& volume) {
    return volume.health == Health::kOk &&
           topology.CountRacks(volume.record.layout) < kReplicaCount;
  });
  if (volume_count == 0) return;
  status.warnings.push_back(fmt::format(
      "{} volumes have two replicas in one rack, whose loss would stop them", volume_count));
}

void WarnOfLostSnapshots(ClusterStatus& status) {
  for (const VolumeStatus& volume : status.volumes) {
    const VolumeLayout& layout = volume.record.layout;
    std::vector<std::string_view> names;
    for (const SnapshotRecord& snapshot : layout.settings.snapshots.records) {
      const auto lacks_snapshot = [&snapshot](const MemberStatus& member) {
        return member.replica && member.replica->LacksSnapshot(snapshot.id);
      };
      if (!snapshot.IsCreating() && std::ranges::all_of(volume.members, lacks_snapshot))
        names.push_back(snapshot.name);
    }
    if (names.empty()) continue;
    status.health = std::max(status.health, Health::kDegraded);
    status.warnings.push_back(fmt::format(
        "no replica of volume {0} has these snapshots: {1}; delete them with `walbd snapshot "
        "delete {0} NAME`",
        layout.name, fmt::join(names, ", ")));
  }
}

void WarnOfOtherClasses(const Topology& topology, ClusterStatus& status) {
  const auto is_misplaced = [&](const VolumeStatus& volume) {
    return FindMemberOfOtherClass(topology, volume.record.layout).has_value();
  };
  const auto first = std::ranges::find_if(status.volumes, is_misplaced);
  if (first == status.volumes.end()) return;
  status.warnings.push_back(fmt::format(
      "{} volumes, such as {}, have a replica outside their device class; it moves when a store "
      "of that class has room",
      std::ranges::count_if(status.volumes, is_misplaced), first->record.layout.name));
}

bool IsListed(const VolumeRecord& record) {
  return record.state == VolumeState::kActive || record.state == VolumeState::kRecovering;
}

// The result does not depend on the threads, which only read the arguments.
std::vector<VolumeStatus> AssessListedVolumes(const std::vector<VolumeRecord>& records,
                                              const Topology& topology, const Survey& survey) {
  std::vector<VolumeStatus> volumes(records.size());
  const size_t chunk_size =
      std::max(kMinVolumesPerThread, DivideRoundingUp(records.size(), kMaxAssessmentThreadCount));
  const auto assess_chunk = [&](size_t first) {
    for (size_t index = first; index < std::min(first + chunk_size, records.size()); ++index)
      volumes[index] = AssessVolume(records[index], topology, survey);
  };
  std::vector<std::future<void>> chunks;
  for (size_t first = chunk_size; first < records.size(); first += chunk_size)
    chunks.push_back(std::async(assess_chunk, first));
  assess_chunk(0);
  for (std::future<void>& chunk : chunks) chunk.get();
  std::erase_if(volumes, [](const VolumeStatus& volume) { return !IsListed(volume.record); });
  return volumes;
}

// A volume that was deleted between the listing and the survey appears to have lost its replicas.
Task<> DropDeletedVolumes(Catalog& catalog, std::vector<VolumeStatus>& volumes) {
  size_t reread_count = 0;
  for (VolumeStatus& volume : volumes) {
    if (std::ranges::count(volume.members, MemberCondition::kMissing, &MemberStatus::condition) ==
            0 &&
        !IsDeletionPrepared(volume)) {
      continue;
    }
    if (++reread_count > kMaxRereadRecords) break;
    const Result<VolumeRecord> record = co_await catalog.GetVolume(volume.record.layout.name);
    if (record ? !IsListed(*record) : record.error().code == ErrorCode::kNotFound) {
      volume.record.state = VolumeState::kDeleting;
    }
  }
  std::erase_if(volumes, [](const VolumeStatus& volume) { return !IsListed(volume.record); });
}

// Whether the volume may look unhealthy only because its record and replicas were sampled during a
// layout change, at different times. Asking an unreachable member again would cost a timeout.
bool MayBeChangingLayout(const VolumeStatus& volume) {
  const VolumeRecord& record = volume.record;
  if (volume.health == Health::kOk || record.state != VolumeState::kActive ||
      std::ranges::any_of(volume.members, IsUnreachable)) {
    return false;
  }
  if (volume.members.size() > kReplicaCount) return record.move.has_value();
  const uint64_t generation = record.layout.GetMembershipGeneration();
  return std::ranges::any_of(volume.members, [&](const MemberStatus& member) {
    if (!CanServe(member)) return member.condition == MemberCondition::kMissing;
    return member.replica->generation != record.layout.generation ||
           (generation > 1 && member.replica->committed_generation < generation);
  });
}

// Samples the volume again while it may be changing its layout. A fault that lasts stays visible.
Task<> ReassessVolume(ClusterAccess cluster, const Topology& topology, VolumeStatus& volume) {
  Catalog catalog(cluster.metadata);
  for (int round = 0; round < kMaxReassessmentRounds && MayBeChangingLayout(volume); ++round) {
    co_await Sleep(cluster.stores.GetLoop(), round * kReassessmentBackoff);
    const Result<VolumeRecord> record = co_await catalog.GetVolume(volume.record.layout.name);
    if (!record || record->layout.volume_id != volume.record.layout.volume_id) co_return;
    SurveyRequests requests = RequestMembers(record->layout);
    Survey survey = co_await SurveyStores(cluster.stores, topology, std::move(requests));
    co_await ConfirmFollowers(cluster.stores, topology, survey);
    volume = AssessVolume(*record, topology, survey);
  }
}

Task<> ReassessVolumes(ClusterAccess cluster, const Topology& topology,
                       std::vector<VolumeStatus>& volumes) {
  std::vector<VolumeStatus*> changing_volumes;
  for (VolumeStatus& volume : volumes) {
    if (changing_volumes.size() == kMaxReassessedVolumes) break;
    if (MayBeChangingLayout(volume)) changing_volumes.push_back(&volume);
  }
  const IndexedTask reassess_volume = [&](size_t index) {
    return ReassessVolume(cluster, topology, *changing_volumes[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), changing_volumes.size(), kMaxReassessedVolumes,
                           reassess_volume);
}

Task<Result<CatalogStatus>> ReadCatalogStatus(KeyValueStore& metadata, const ClusterStatus& cluster,
                                              const Topology& topology, const Survey& survey) {
  const Result<CatalogState> state = co_await ReadCatalogState(metadata);
  if (!state) co_return std::unexpected(state.error());
  Catalog catalog(metadata);
  Result<std::vector<PendingDeletion>> deletions = co_await catalog.ListPendingDeletions();
  if (!deletions) co_return std::unexpected(deletions.error());
  const Result<std::map<uint64_t, bool>> voided = co_await catalog.ListVoidedTombstones();
  if (!voided) co_return std::unexpected(voided.error());
  CatalogStatus status{.is_confirmed = state->IsConfirmed(),
                       .epoch_number = state->epoch.number,
                       .pending_deletions = std::move(*deletions)};
  if (!status.is_confirmed) {
    std::vector<std::string> node_names;
    node_names.reserve(cluster.nodes.size());
    for (const NodeStatus& node : cluster.nodes) node_names.push_back(node.name);
    status.absent_stores = DescribeAbsentStores(*state, node_names, topology, survey);
  }
  for (const VolumeStatus& volume : cluster.volumes) {
    const auto entry = voided->find(volume.record.layout.volume_id);
    if (entry != voided->end() && !entry->second) {
      status.undeleted_volumes.push_back(volume.record.layout);
    }
  }
  co_return status;
}

}  // namespace

Health GetServiceHealth(const ClusterStatus& cluster) {
  Health health =
      cluster.etcd_alarms.empty() && cluster.catalog.is_confirmed ? Health::kOk : Health::kDegraded;
  for (const VolumeStatus& volume : cluster.volumes) {
    health = std::max(
        {health, volume.health, volume.stall_causes.empty() ? Health::kOk : Health::kDegraded});
  }
  return health;
}

Task<Result<VolumeStatus>> GetVolumeStatus(ClusterAccess cluster, std::string name) {
  Result<VolumeInspection> inspection = co_await InspectVolume(cluster, std::move(name));
  if (!inspection) co_return std::unexpected(inspection.error());
  if (MayBeChangingLayout(inspection->status)) {
    const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
    if (!topology) co_return std::unexpected(topology.error());
    co_await ReassessVolume(cluster, *topology, inspection->status);
  }
  const Status assessed = co_await FetchDependentHealth(cluster, inspection->status);
  if (!assessed) co_return std::unexpected(assessed.error());
  Catalog catalog(cluster.metadata);
  const auto gateways = co_await catalog.ListGateways();
  if (!gateways) co_return std::unexpected(gateways.error());
  AddGatewayReports(*gateways, {&inspection->status, 1});
  co_return std::move(inspection->status);
}

Task<Result<ClusterStatus>> GetClusterStatus(ClusterAccess cluster) {
  Catalog catalog(cluster.metadata);
  auto controller_name = co_await catalog.GetLeaderName();
  if (!controller_name) co_return std::unexpected(controller_name.error());
  auto replacement_delays = co_await ReadReplacementDelays(cluster.metadata);
  if (!replacement_delays) co_return std::unexpected(replacement_delays.error());
  auto gateways = co_await catalog.ListGateways();
  if (!gateways) co_return std::unexpected(gateways.error());
  auto name_conflicts = co_await ListGatewayNameConflicts(cluster.metadata);
  if (!name_conflicts) co_return std::unexpected(name_conflicts.error());
  auto alarms = co_await cluster.metadata.ListAlarms();
  // Some releases of etcd answer only its root role.
  if (!alarms && IsTransient(alarms.error())) co_return std::unexpected(alarms.error());
  const Result<Topology> probed_topology = co_await ReadTopology(cluster.metadata);
  if (!probed_topology) co_return std::unexpected(probed_topology.error());
  StoreProbe probe(cluster.stores, *probed_topology, kStoreTimeout);
  // Volumes, then nodes, then stores: each refers only to what the next already has.
  const auto records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  const auto nodes = co_await catalog.ListNodes();
  if (!nodes) co_return std::unexpected(nodes.error());
  const Topology topology(*nodes);
  Survey survey = co_await probe.SurveyAllReplicas(topology);
  co_await ConfirmFollowers(cluster.stores, topology, survey);

  ClusterStatus status{.controller_name = std::move(*controller_name),
                       .gateways = std::move(*gateways),
                       .replacement_delays = std::move(*replacement_delays)};
  status.warnings = std::move(*name_conflicts);
  if (alarms) status.etcd_alarms = std::move(*alarms);
  if (!status.controller_name) {
    status.warnings.emplace_back("no controller is running, so no replica will be replaced");
  }
  AddNodes(*nodes, topology, survey, status);
  auto unrecorded = co_await FindUnrecordedReplicas(cluster.metadata, *records, topology, survey);
  if (!unrecorded) co_return std::unexpected(unrecorded.error());
  status.unrecorded_replicas = std::move(*unrecorded);
  if (!status.unrecorded_replicas.empty()) status.health = Health::kDegraded;
  status.volumes = AssessListedVolumes(*records, topology, survey);
  co_await ReassessVolumes(cluster, topology, status.volumes);
  co_await DropDeletedVolumes(catalog, status.volumes);
  WarnOfSharedRacks(topology, status);
  AddDependentHealth(status.volumes);
  WarnOfOtherClasses(topology, status);
  WarnOfLostSnapshots(status);
  AddGatewayReports(status.gateways, status.volumes);
  Result<CatalogStatus> catalog_status =
      co_await ReadCatalogStatus(cluster.metadata, status, topology, survey);
  if (!catalog_status) co_return std::unexpected(catalog_status.error());
  status.catalog = std::move(*catalog_status);
  status.kept_replicas = FindKeptReplicas(*records, topology, survey);
  if (!status.kept_replicas.empty()) status.health = std::max(status.health, Health::kDegraded);
  if (status.nodes.empty()) {
    status.health = Health::kUnavailable;
    status.warnings.emplace_back("no node is registered; start three, which a volume needs");
  }
  status.health = std::max(status.health, GetServiceHealth(status));
  co_return status;
}

std::string_view GetNodeStateName(const NodeStatus& node) {
  // The lease outlasts a crash, so it decides only when no store could answer.
  const bool has_answered = std::ranges::any_of(
      node.stores, [](const StoreStatus& store) { return store.statistics.has_value(); });
  const bool has_only_failed_stores = std::ranges::none_of(
      node.stores, [](const StoreStatus& store) { return store.record.failure.empty(); });
  return has_answered || (has_only_failed_stores && node.is_live) ? "up" : "down";
}

std::string_view GetStoreStateName(const StoreStatus& store) {
  if (!store.record.failure.empty()) return "failed";
  return store.statistics ? "up" : "unreachable";
}

}  // namespace walbd
