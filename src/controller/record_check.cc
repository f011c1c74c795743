#include "controller/record_check.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "controller/member_requests.h"

namespace walbd {
namespace {

constexpr size_t kQuorumSize = kReplicaCount / 2 + 1;

Task<Survey> SurveyVolume(ClusterAccess cluster, const Topology& topology, uint64_t volume_id) {
  SurveyRequests requests = RequestAllReplicas(topology);
  for (auto& [store_id, request] : requests) request.volume_id = volume_id;
  co_return co_await SurveyStores(cluster.stores, topology, std::move(requests));
}

// Returns the replica with the highest generation among those that are ahead of `record`.
std::optional<NewestReplica> FindReplicaAhead(const VolumeRecord& record, const Topology& topology,
                                              const Survey& survey) {
  std::optional<NewestReplica> newest;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.volume_id == record.layout.volume_id && IsAheadOfRecord(replica, record) &&
          (!newest || replica.generation > newest->status->generation)) {
        newest = NewestReplica{location.record.store, &replica};
      }
    }
  }
  return newest;
}

// Succeeds too if the record has changed, which is the usual reason for a replica to be ahead.
Task<Status> RewriteRecord(ClusterAccess cluster, VolumeRecord record, NewestReplica source) {
  Result<VolumeRecord> rewritten = record;
  if (source.status->generation > record.layout.generation) {
    const Member member{source.status->replica_id, source.store};
    rewritten = co_await FetchNewerRecord(cluster, record, member);
  }
  if (!rewritten) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the record of volume {} is outdated, and its layout cannot be read: {}",
                        record.layout.name, rewritten.error().message);
  }
  if (record.state != VolumeState::kRecovering) rewritten->state = VolumeState::kActive;
  rewritten = co_await CommitVolumeRecord(cluster, *rewritten);
  if (!rewritten && rewritten.error().code == ErrorCode::kConflict) co_return Status{};
  if (!rewritten) co_return std::unexpected(rewritten.error());
  cluster.stores.GetLoop().CountEvent("controller.outdated_record_rewritten");
  spdlog::warn("volume {}: etcd had an outdated record in state \"{}\"; restored generation {}",
               record.layout.name, GetVolumeStateName(record.state), rewritten->layout.generation);
  co_return Status{};
}

}  // namespace

bool IsAheadOfRecord(const ReplicaStatus& replica, const VolumeRecord& record) {
  return replica.generation > record.layout.generation ||
         (record.state == VolumeState::kCreating && replica.promised_epoch > 0);
}

Task<Result<VolumeRecord>> FetchNewerRecord(ClusterAccess cluster, VolumeRecord record,
                                            Member source) {
  Result<VolumeLayout> layout =
      co_await FetchLayout(cluster.stores, source, record.layout.volume_id);
  if (!layout) co_return std::unexpected(layout.error());
  if (layout->generation <= record.layout.generation) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the store at {} returned no newer layout of volume {}",
                        source.store.address, record.layout.name);
  }
  if (layout->name != record.layout.name) {
    Catalog catalog(cluster.metadata);
    const Result<VolumeRecord> holder = co_await catalog.GetVolume(layout->name);
    if (!holder && holder.error().code != ErrorCode::kNotFound) co_return holder;
    if (holder || layout->rename_generation <= record.layout.rename_generation) {
      layout->name = record.layout.name;
      layout->AdvanceMembership();
    } else {
      record.previous_name = record.layout.name;
    }
  }
  record.layout = std::move(*layout);
  record.move.reset();
  co_return record;
}

std::string DescribeSilentQuorum(const VolumeStatus& volume, const Topology& topology,
                                 const Survey& survey) {
  if (HasQuorum(volume, CanVoteUnderRecord)) return "";
  std::vector<std::string> names = ListSilentNodes(topology, survey);
  for (const MemberStatus& member : volume.members) {
    const std::string& address = member.member.store.address;
    if (member.is_unregistered && !topology.GetUnopenedStores().contains(address)) {
      names.push_back(address);
    }
  }
  if (names.size() < kQuorumSize) return "";
  return fmt::format("stores of {} do not answer, and may hold its current replicas",
                     absl::StrJoin(names, ", "));
}

Task<Result<std::optional<CheckedRecord>>> CheckRecord(ClusterAccess cluster, VolumeRecord record) {
  Result<VolumeInspection> inspection = co_await InspectRecord(cluster, record);
  if (!inspection) co_return std::unexpected(inspection.error());
  const Topology& topology = inspection->topology;
  const bool is_confirmed = HasQuorum(inspection->status, CanVoteUnderRecord);
  if (!is_confirmed) {
    inspection->survey = co_await SurveyVolume(cluster, topology, record.layout.volume_id);
    inspection->status = AssessVolume(record, topology, inspection->survey);
  }
  if (const auto source = FindReplicaAhead(record, topology, inspection->survey)) {
    const Status rewritten = co_await RewriteRecord(cluster, std::move(record), *source);
    if (!rewritten) co_return std::unexpected(rewritten.error());
    co_return std::nullopt;
  }
  std::string uncertainty = DescribeSilentQuorum(inspection->status, topology, inspection->survey);
  co_return CheckedRecord{std::move(*inspection), is_confirmed, std::move(uncertainty)};
}

}  // namespace walbd
