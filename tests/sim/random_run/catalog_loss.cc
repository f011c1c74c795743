#include "tests/sim/random_run/catalog_loss.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

Task<Status> RepairCatalog(Cluster& cluster) {
  const ClusterAccess access = cluster.GetAdminAccess();
  Catalog catalog(access.metadata);
  const Result<uint64_t> cluster_id = co_await catalog.InitializeCluster(kClusterId);
  if (!cluster_id) co_return std::unexpected(cluster_id.error());
  const RebuildOptions options;
  const auto rebuilt = co_await RebuildCatalog(access, options);
  if (!rebuilt) co_return std::unexpected(rebuilt.error());
  for (const NodeHost& node : cluster.GetNodes()) {
    if (!node.IsRunning()) continue;  // A copy holds its store.
    const NodeNames node_names(1, node.GetName());
    const Status canceled = co_await CancelDrain(access, node_names);
    if (!canceled) co_return canceled;
  }
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  size_t kept_count = 0;
  for (const VolumeRecord& record : *records) {
    const std::string& name = record.layout.name;
    if (std::ranges::count(cluster.GetVolumes(), name, &CheckedVolume::name) > 0) {
      kept_count += record.state == VolumeState::kActive ? 1 : 0;
      continue;
    }
    const DeleteOptions deletion{.ignores_unreachable = true};
    const Status deleted = co_await DeleteVolume(access, name, deletion);
    if (!deleted) co_return deleted;
  }
  if (kept_count == cluster.GetVolumes().size()) co_return Status();
  co_return MakeError(ErrorCode::kNotFound, "{} of {} volumes have an active record", kept_count,
                      cluster.GetVolumes().size());
}

}  // namespace

void RestoreAndRebuildCatalog(Cluster& cluster, const MemoryKeyValueServer::Snapshot& snapshot) {
  Simulation& simulation = cluster.GetSimulation();
  spdlog::info("restoring etcd to revision {}, and rebuilding the catalog", snapshot.revision);
  simulation.CountEvent("fault.etcd_restored");
  cluster.RaiseLoadTo(256);
  cluster.GetMetadataServer().Restore(snapshot);
  cluster.RunFor(GenerateLogUniformDuration(simulation.GetRandom(), 10ms, 60s));
  Status status;
  cluster.PollUntil(
      [&] { return (status = simulation.RunTask(RepairCatalog(cluster))).has_value(); },
      kConvergenceTimeout);
  cluster.GetChecker().Expect(status, "catalog rebuild");
}

}  // namespace walbd::sim
