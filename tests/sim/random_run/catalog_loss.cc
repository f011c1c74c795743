#include "tests/sim/random_run/catalog_loss.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

// Fails if one of `deleted_ids` has a record again, and is not reported as kept.
Task<Status> RepairCatalog(Cluster& cluster, std::set<uint64_t> deleted_ids) {
  const ClusterAccess access = cluster.GetAdminAccess();
  Catalog catalog(access.metadata);
  const Result<uint64_t> cluster_id = co_await catalog.InitializeCluster(kClusterId);
  if (!cluster_id) co_return std::unexpected(cluster_id.error());
  for (const NodeHost& node : cluster.GetNodes()) {
    if (!node.IsRunning()) continue;  // A copy holds its store.
    const NodeNames node_names(1, node.GetName());
    const Status canceled = co_await CancelDrain(access, node_names);
    if (!canceled) co_return canceled;
  }
  // Every running node has registered by now.
  const RebuildOptions options{.ignores_absent_stores =
                                   !std::ranges::all_of(cluster.GetNodes(), &NodeHost::IsRunning)};
  const auto rebuilt = co_await RebuildCatalog(access, options);
  if (!rebuilt) co_return std::unexpected(rebuilt.error());
  const Status is_confirmed = co_await RequireConfirmedCatalog(access.metadata, "end the repair");
  if (!is_confirmed) co_return is_confirmed;
  const auto voided = co_await catalog.ListVoidedTombstones();
  if (!voided) co_return std::unexpected(voided.error());
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  size_t kept_count = 0;
  for (const VolumeRecord& record : *records) {
    const std::string& name = record.layout.name;
    if (std::ranges::count(cluster.GetVolumes(), name, &CheckedVolume::name) > 0) {
      kept_count += record.state == VolumeState::kActive ? 1 : 0;
      continue;
    }
    const uint64_t volume_id = record.layout.volume_id;
    if (deleted_ids.contains(volume_id) && !voided->contains(volume_id)) {
      co_return MakeError(ErrorCode::kConflict, "the deleted volume {} has returned", name);
    }
    const DeleteOptions deletion{.ignores_unreachable = true};
    const Status deleted = co_await DeleteVolume(access, name, deletion);
    if (!deleted) co_return deleted;
  }
  if (kept_count == cluster.GetVolumes().size()) co_return Status();
  co_return MakeError(ErrorCode::kNotFound, "{} of {} volumes have an active record", kept_count,
                      cluster.GetVolumes().size());
}

// Returns the volume ids of the tombstones that the stores have.
std::set<uint64_t> FetchDeletedVolumeIds(Cluster& cluster) {
  std::set<uint64_t> volume_ids;
  for (const NodeHost& node : cluster.GetNodes()) {
    if (!node.IsRunning()) continue;
    const auto reply = cluster.CallStore(node.GetReport().record.store, GetWitnessRequest());
    if (!reply) continue;
    for (const StoredTombstone& tombstone : reply->tombstones) {
      volume_ids.insert(tombstone.volume_id);
    }
  }
  return volume_ids;
}

}  // namespace

void RestoreAndRebuildCatalog(Cluster& cluster, const MemoryKeyValueServer::Snapshot& snapshot) {
  Simulation& simulation = cluster.GetSimulation();
  spdlog::info("restoring etcd to revision {}, and rebuilding the catalog", snapshot.revision);
  simulation.CountEvent("fault.etcd_restored");
  const std::set<uint64_t> deleted_ids = FetchDeletedVolumeIds(cluster);
  cluster.RaiseLoadTo(256);
  cluster.GetMetadataServer().Restore(snapshot);
  cluster.RunFor(GenerateLogUniformDuration(simulation.GetRandom(), 10ms, 60s));
  Status status;
  cluster.PollUntil(
      [&] {
        return (status = simulation.RunTask(RepairCatalog(cluster, deleted_ids))).has_value();
      },
      kConvergenceTimeout);
  cluster.GetChecker().Expect(status, "catalog rebuild");
}

}  // namespace walbd::sim
