#include "controller/record_check.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/member_requests.h"
#include "metadata/catalog_epoch.h"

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

// Asks the members of `record`, and unless a quorum of them confirms it, every store.
Task<Result<CheckedRecord>> InspectReplicas(ClusterAccess cluster, VolumeRecord record) {
  Result<VolumeInspection> inspection = co_await InspectRecord(cluster, record);
  if (!inspection) co_return std::unexpected(inspection.error());
  const bool is_confirmed = HasQuorum(inspection->status, CanVoteUnderRecord);
  if (!is_confirmed) {
    inspection->survey =
        co_await SurveyVolume(cluster, inspection->topology, record.layout.volume_id);
    inspection->status = AssessVolume(record, inspection->topology, inspection->survey);
  }
  co_return CheckedRecord{std::move(*inspection), is_confirmed};
}

// Returns `record` with the later layout of `source`. It has a `previous_name` if etcd has lost a
// rename. Another name that no later rename explains is replaced with the record's.
Task<Result<VolumeRecord>> FetchNewerRecord(ClusterAccess cluster, VolumeRecord record,
                                            Member source) {
  Result<VolumeLayout> layout =
      co_await FetchLayout(cluster.stores, source, record.layout.volume_id);
  if (!layout) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the record of volume {} is outdated, and its layout cannot be read: {}",
                        record.layout.name, layout.error().message);
  }
  if (layout->generation <= record.layout.generation) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the store at {} returned no newer layout of volume {}",
                        source.store.address, record.layout.name);
  }
  if (layout->name != record.layout.name) {
    if (layout->rename_generation > record.layout.rename_generation) {
      record.previous_name = record.layout.name;
    } else {
      layout->name = record.layout.name;
      layout->AdvanceMembership();
    }
  }
  record.layout = std::move(*layout);
  record.move.reset();
  if (record.state != VolumeState::kRecovering) record.state = VolumeState::kActive;
  co_return record;
}

// Returns the successor of `holder`. Fails with kAlreadyExists unless it has another name.
Task<Result<VolumeRecord>> FetchRenamedRecord(ClusterAccess cluster, VolumeRecord holder) {
  const Result<CheckedRecord> checked = co_await InspectReplicas(cluster, holder);
  if (!checked) co_return std::unexpected(checked.error());
  const std::optional<NewestReplica> source =
      FindReplicaAhead(holder, checked->inspection.topology, checked->inspection.survey);
  if (source && source->status->generation > holder.layout.generation) {
    const Member member{source->status->replica_id, source->store};
    Result<VolumeRecord> successor = co_await FetchNewerRecord(cluster, holder, member);
    if (!successor || !successor->previous_name.empty()) co_return successor;
  }
  co_return MakeError(ErrorCode::kAlreadyExists, "volume id {:016x} has the name {}",
                      holder.layout.volume_id, holder.layout.name);
}

// Commits `renamed`, and before it the lost renames of the records that hold the new names.
Task<Result<VolumeRecord>> RepeatRenames(ClusterAccess cluster, VolumeRecord renamed) {
  Catalog catalog(cluster.metadata);
  std::vector<VolumeRecord> chain(1, renamed);  // Each takes the previous name of the next.
  auto cycle = chain.end();
  while (true) {
    const std::string name = chain.back().layout.name;
    cycle = std::ranges::find(chain, name, &VolumeRecord::previous_name);
    if (cycle != chain.end()) break;
    const Result<std::optional<VolumeRecord>> holder = co_await catalog.FindRecord(name);
    if (!holder) co_return std::unexpected(holder.error());
    if (!*holder) break;
    if ((*holder)->layout.volume_id == chain.back().layout.volume_id) {
      co_return MakeError(ErrorCode::kConflict, "volume {} was renamed concurrently", name);
    }
    const Result<VolumeRecord> successor = co_await FetchRenamedRecord(cluster, **holder);
    // A holder whose own new name is taken is dropped by its own adoption.
    if (!successor && successor.error().code == ErrorCode::kAlreadyExists && chain.size() > 1) {
      co_return MakeError(ErrorCode::kConflict, "volume {} has yet to give up its name",
                          renamed.layout.name);
    }
    if (!successor) co_return successor;
    chain.push_back(*successor);
  }
  if (cycle == chain.end()) {
    Result<VolumeRecord> committed;
    for (; committed && !chain.empty(); chain.pop_back()) {
      committed = co_await CommitVolumeRecord(cluster, chain.back());
    }
    co_return committed;
  }
  if (cycle != chain.begin()) {
    co_return MakeError(ErrorCode::kAlreadyExists, "volume id {:016x} has the name {}",
                        chain[1].layout.volume_id, renamed.layout.name);
  }
  for (VolumeRecord& record : chain) {
    if (Status valid = SignVolumeRecord(cluster, record); !valid) {
      co_return std::unexpected(valid.error());
    }
  }
  const Status exchanged = co_await catalog.ExchangeNames(chain);
  if (!exchanged) co_return std::unexpected(exchanged.error());
  Result<VolumeRecord> committed = co_await catalog.GetVolume(renamed.layout.name);
  if (!committed || committed->layout.volume_id == renamed.layout.volume_id) co_return committed;
  co_return MakeError(ErrorCode::kConflict, "volume {} was renamed concurrently",
                      renamed.layout.name);
}

// Succeeds too if the record has changed, which is the usual reason for a replica to be ahead.
Task<Status> RewriteRecord(ClusterAccess cluster, VolumeRecord record, NewestReplica source) {
  Result<VolumeRecord> rewritten = record;
  if (source.status->generation > record.layout.generation) {
    const Member member{source.status->replica_id, source.store};
    rewritten = co_await AdoptNewerLayout(cluster, record, member);
  } else {
    rewritten->state = VolumeState::kActive;
    rewritten = co_await CommitVolumeRecord(cluster, *rewritten);
  }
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

Task<Result<VolumeRecord>> AdoptNewerLayout(ClusterAccess cluster, VolumeRecord record,
                                            Member source, bool has_all_evidence) {
  const Result<VolumeRecord> newer = co_await FetchNewerRecord(cluster, record, source);
  if (!newer) co_return newer;
  if (newer->previous_name.empty()) co_return co_await CommitVolumeRecord(cluster, *newer);
  const Result<VolumeRecord> renamed = co_await RepeatRenames(cluster, *newer);
  if (renamed || renamed.error().code != ErrorCode::kAlreadyExists) co_return renamed;
  const std::string problem =
      fmt::format("volume id {:016x} was renamed from {} to {}, but {}", record.layout.volume_id,
                  record.layout.name, newer->layout.name, renamed.error().message);
  Status status;
  if (!has_all_evidence)
    status = co_await RequireConfirmedCatalog(cluster.metadata, "resolve that");
  if (!status)
    co_return MakeError(ErrorCode::kAlreadyExists, "{}; {}", problem, status.error().message);
  Catalog catalog(cluster.metadata);
  status = co_await catalog.DropRecord(record);
  if (!status) co_return std::unexpected(status.error());
  cluster.stores.GetLoop().CountEvent("controller.renamed_record_dropped");
  spdlog::warn("{}; it has no record until `walbd catalog rebuild` restores one", problem);
  co_return MakeError(ErrorCode::kConflict, "{}", problem);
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
  Result<CheckedRecord> checked = co_await InspectReplicas(cluster, record);
  if (!checked) co_return std::unexpected(checked.error());
  const VolumeInspection& inspection = checked->inspection;
  if (const auto source = FindReplicaAhead(record, inspection.topology, inspection.survey)) {
    const Status rewritten = co_await RewriteRecord(cluster, std::move(record), *source);
    if (!rewritten) co_return std::unexpected(rewritten.error());
    co_return std::nullopt;
  }
  checked->uncertainty =
      DescribeSilentQuorum(inspection.status, inspection.topology, inspection.survey);
  co_return std::move(*checked);
}

}  // namespace walbd
