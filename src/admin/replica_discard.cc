#include "admin/replica_discard.h"

#include <algorithm>

#include "admin/audit_batch.h"
#include "controller/kept_replicas.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

Task<Result<std::vector<KeptReplica>>> SurveyKeptReplicas(ClusterAccess cluster,
                                                          VolumeRecord record) {
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  SurveyRequests requests = RequestAllReplicas(*topology);
  for (auto& [store_id, request] : requests) request.volume_id = record.layout.volume_id;
  const Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  co_return FindKeptReplicas({record}, *topology, survey);
}

Task<Status> RecordDiscardedReplicas(ClusterAccess cluster, std::vector<KeptReplica> replicas) {
  const std::string& name = replicas.front().volume_name;
  const Status is_confirmed =
      co_await RequireConfirmedCatalog(cluster.metadata, "discard replicas of volume " + name);
  if (!is_confirmed) co_return is_confirmed;
  Catalog catalog(cluster.metadata);
  Result<VolumeRecord> record = co_await catalog.GetVolume(name);
  if (!record) co_return std::unexpected(record.error());
  const Result<std::vector<KeptReplica>> kept = co_await SurveyKeptReplicas(cluster, *record);
  if (!kept) co_return std::unexpected(kept.error());
  for (const KeptReplica& replica : replicas) {
    if (std::ranges::count(*kept, replica.replica_id, &KeptReplica::replica_id) == 0) {
      co_return MakeError(ErrorCode::kConflict,
                          "replica {:016x} of volume {} is no longer kept, or does not answer",
                          replica.replica_id, name);
    }
    MarkReplicaDiscarded(replica.replica_id, *record);
  }
  record = co_await CommitVolumeRecord(cluster, *record);
  if (!record) co_return std::unexpected(record.error());
  co_return Status();
}

}  // namespace

Task<Result<std::vector<KeptReplica>>> ListKeptReplicas(ClusterAccess cluster, std::string name) {
  Catalog catalog(cluster.metadata);
  const Result<VolumeRecord> record = co_await catalog.GetVolume(name);
  if (!record) co_return std::unexpected(record.error());
  Result<std::vector<KeptReplica>> replicas = co_await SurveyKeptReplicas(cluster, *record);
  if (!replicas || !replicas->empty()) co_return replicas;
  co_return MakeError(ErrorCode::kNotFound, "no store that answers has a kept replica of volume {}",
                      name);
}

Task<Status> DiscardKeptReplicas(ClusterAccess cluster, std::vector<KeptReplica> replicas) {
  if (replicas.empty()) co_return Status();
  std::vector<std::string> actions;
  actions.reserve(replicas.size());
  for (const KeptReplica& replica : replicas) {
    actions.push_back(fmt::format("discard replica {:016x} of volume {} on {}", replica.replica_id,
                                  replica.volume_name, replica.node_name));
  }
  AuditBatch audit(cluster, std::move(actions));
  co_await audit.RecordStart();
  const Status status = co_await RecordDiscardedReplicas(cluster, std::move(replicas));
  co_await audit.RecordResult(status);
  co_return status;
}

}  // namespace walbd
