// The functions of assessment.h that read etcd and ask the stores.

#include "controller/assessment.h"
#include "controller/command_scope.h"

namespace walbd {
namespace {

Task<Result<VolumeInspection>> InspectMembers(ClusterAccess cluster, VolumeRecord record,
                                              Result<Topology> topology) {
  if (!topology) co_return std::unexpected(topology.error());
  SurveyRequests requests = RequestMembers(record.layout);
  Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  co_await ConfirmFollowers(cluster.stores, *topology, survey);
  VolumeStatus status = AssessVolume(record, *topology, survey);
  co_return VolumeInspection{std::move(*topology), std::move(survey), std::move(status)};
}

}  // namespace

Task<Result<VolumeInspection>> InspectRecord(ClusterAccess cluster, VolumeRecord record) {
  Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  co_return co_await InspectMembers(cluster, std::move(record), std::move(topology));
}

Task<Result<VolumeInspection>> InspectVolume(ClusterAccess cluster, std::string name) {
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(cluster, std::move(name));
  if (!record) co_return std::unexpected(record.error());
  Result<Topology> topology = co_await ReadMemberTopology(cluster.metadata, record->layout);
  co_return co_await InspectMembers(cluster, *record, std::move(topology));
}

}  // namespace walbd
