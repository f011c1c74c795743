#include "controller/catalog_confirmation.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/assessment.h"
#include "controller/member_requests.h"
#include "controller/name_reservations.h"
#include "controller/newer_layouts.h"
#include "controller/record_check.h"
#include "controller/tombstone_copies.h"
#include "io/concurrency.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentWitnessReads = 64;
constexpr size_t kMaxConcurrentRewrites = 64;
constexpr int kMaxRewriteRounds = 4;
constexpr size_t kMaxNamedAbsentNodes = 8;

// Returns the epoch with the highest number that a report names. A gateway's report may be false,
// and counts only if `includes_gateways`.
CatalogEpoch FindLatestLostEpoch(const CatalogState& state, bool includes_gateways) {
  CatalogEpoch latest;
  for (const KeyValue& report : state.reports) {
    if (!includes_gateways && report.key.starts_with(keys::kGatewayLossReportPrefix)) continue;
    const CatalogEpoch epoch = DecodeCatalogEpoch(report.value);
    if (epoch.number > latest.number) latest = epoch;
  }
  return latest;
}

// What the catalog and the stores that answer have of one volume id.
struct VolumeEvidence {
  const VolumeRecord* record = nullptr;
  std::vector<const ReplicaStatus*> replicas;
  std::optional<StoredTombstone> tombstone;
};

// Whether the volume may hold a write that was acknowledged after its deletion.
bool WasVolumeUsedAfterDeletion(const VolumeEvidence& volume, const StoredTombstone& tombstone) {
  return (volume.record != nullptr &&
          volume.record->layout.generation > tombstone.max_generation) ||
         std::ranges::any_of(volume.replicas, [&](const ReplicaStatus* replica) {
           return WasUsedAfterDeletion(*replica, tombstone);
         });
}

class CatalogConfirmer {
 public:
  CatalogConfirmer(ClusterAccess cluster, CatalogState state)
      : cluster_(cluster), catalog_(cluster.metadata), state_(std::move(state)) {}

  Task<Result<ConfirmationReport>> Run(bool ignores_absent_stores) {
    Status status = co_await CollectEvidence();
    std::string absent_stores = DescribeAbsentStores(state_, node_names_, topology_, survey_);
    const bool has_every_store = absent_stores.empty();
    if (ignores_absent_stores) absent_stores.clear();
    has_all_evidence_ = absent_stores.empty();
    if (status) status = co_await MergeTombstones();
    if (status && report_.was_unconfirmed && has_every_store) {
      status = co_await DropRecordsWithoutReplicas();
    }
    if (status) status = co_await RewriteOutdatedRecords();
    if (status) status = co_await ActivateUsedVolumes();
    if (!status) co_return std::unexpected(status.error());
    if (!report_.was_unconfirmed) co_return std::move(report_);
    report_.silent_node_names = ListSilentNodes(topology_, survey_);
    report_.absent_stores = std::move(absent_stores);
    if (!has_all_evidence_) co_return std::move(report_);
    status = co_await UpdateNameReservations(cluster_, ListStoredVolumes(topology_, survey_),
                                             /*has_all_stores=*/true);
    if (status) status = co_await DropRecordsWithReusedNames();
    if (status) status = co_await RemoveReports();
    if (!status) co_return std::unexpected(status.error());
    co_return std::move(report_);
  }

 private:
  Task<Status> CollectEvidence() {
    const auto nodes = co_await catalog_.ListNodes();
    if (!nodes) co_return std::unexpected(nodes.error());
    for (const auto& [node, is_live] : *nodes) node_names_.push_back(node.name);
    topology_ = Topology(*nodes);
    Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
    if (!records) co_return std::unexpected(records.error());
    records_ = std::move(*records);
    for (const VolumeRecord& record : records_) volumes_[record.layout.volume_id].record = &record;
    SurveyRequests requests = RequestAllReplicas(topology_);
    survey_ = co_await SurveyStores(cluster_.stores, topology_, std::move(requests));
    std::vector<uint64_t> store_ids;
    for (const auto& [store_id, reply] : survey_.replies) {
      if (!reply) continue;
      if (reply->statistics.format_version >= kFeatureFormatVersion) {
        store_ids.push_back(store_id);
      }
      for (const ReplicaStatus& replica : reply->replicas) {
        volumes_[replica.volume_id].replicas.push_back(&replica);
      }
      for (const uint64_t volume_id : reply->witnessed_volume_ids) {
        volumes_[volume_id].tombstone = StoredTombstone{.volume_id = volume_id};
      }
    }
    std::vector<Status> results(store_ids.size());
    const IndexedTask read_witness = [&](size_t index) {
      return AssignResult(ReadWitness(store_ids[index]), results[index]);
    };
    co_await RunConcurrently(cluster_.stores.GetLoop(), results.size(), kMaxConcurrentWitnessReads,
                             read_witness);
    for (const Status& result : results) {
      if (!result) co_return result;
    }
    co_return Status();
  }

  // Most tombstones are of volumes of which nothing is left, and are skipped.
  Task<Status> ReadWitness(uint64_t store_id) {
    const GetWitnessRequest request;
    const Result<GetWitnessReply> reply = co_await CallIdempotent(
        cluster_.stores, topology_.FindStore(store_id)->record.store, request, kMutationTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    // The store may have yet to write its report.
    const CatalogEpoch& epoch = reply->history.epoch;
    if (epoch.number > std::max(state_.epoch.number, FindLatestLostEpoch(state_, false).number)) {
      state_.reports.push_back({keys::GetLostEpochKey(epoch.id), EncodeCatalogEpoch(epoch)});
    }
    for (const StoredTombstone& stored : reply->tombstones) {
      const auto volume = volumes_.find(stored.volume_id);
      if (volume == volumes_.end()) continue;
      const StoredTombstone known = volume->second.tombstone.value_or(stored);
      volume->second.tombstone = {stored.volume_id,
                                  std::max(known.max_generation, stored.max_generation),
                                  std::max(known.last_seq, stored.last_seq)};
    }
    co_return Status();
  }

  // Whether the members that do not answer could have acknowledged a write by themselves.
  bool HasSilentQuorum(const VolumeLayout& layout) const {
    return layout.HasQuorum([&](size_t index) {
      return survey_.FindReply(layout.members[index].store.store_id) == nullptr;
    });
  }

  Task<Status> MergeTombstones() {
    const Result<std::map<uint64_t, Tombstone>> recorded = co_await catalog_.ListTombstones();
    if (!recorded) co_return std::unexpected(recorded.error());
    const Result<std::map<uint64_t, bool>> voided = co_await catalog_.ListVoidedTombstones();
    if (!voided) co_return std::unexpected(voided.error());
    for (auto& [volume_id, volume] : volumes_) {
      if (!volume.tombstone || recorded->contains(volume_id) || voided->contains(volume_id)) {
        continue;
      }
      if (!has_all_evidence_ && volume.record != nullptr &&
          HasSilentQuorum(volume.record->layout)) {
        continue;
      }
      const Status merged = co_await MergeTombstone(volume, *volume.tombstone);
      if (!merged) co_return merged;
    }
    co_return Status();
  }

  Task<Status> MergeTombstone(VolumeEvidence& volume, StoredTombstone tombstone) {
    EventLoop& loop = cluster_.stores.GetLoop();
    if (WasVolumeUsedAfterDeletion(volume, tombstone)) {
      loop.CountEvent("controller.tombstone_voided");
      spdlog::warn("volume id {:016x} is kept, because it may have been written after its deletion",
                   tombstone.volume_id);
      co_return co_await catalog_.VoidTombstone(tombstone.volume_id, /*revision=*/0);
    }
    const Status restored = co_await catalog_.RestoreTombstone(tombstone, volume.record);
    if (!restored) co_return restored;
    if (std::exchange(volume.record, nullptr) == nullptr && volume.replicas.empty()) {
      co_return Status();
    }
    loop.CountEvent("controller.deletion_repeated");
    spdlog::warn("volume id {:016x} is deleted again: etcd had lost its tombstone",
                 tombstone.volume_id);
    report_.deleted_volume_ids.push_back(tombstone.volume_id);
    co_return Status();
  }

  // Stores keep only their latest tombstones. An earlier deletion shows as a record of which no
  // store has a replica, although the stores of a quorum of its members are intact.
  Task<Status> DropRecordsWithoutReplicas() {
    for (auto& [volume_id, volume] : volumes_) {
      const VolumeRecord* record = volume.record;
      if (record == nullptr || record->state == VolumeState::kCreating ||
          !volume.replicas.empty() || !record->layout.HasQuorum([&](size_t index) {
            return survey_.FindReply(record->layout.members[index].store.store_id) != nullptr;
          })) {
        continue;
      }
      const Status dropped = co_await DropRecord(volume);
      if (!dropped) co_return dropped;
    }
    co_return Status();
  }

  // If stores are gone, one member without its replica suffices together with a later volume of
  // that name. Requires current name reservations.
  Task<Status> DropRecordsWithReusedNames() {
    const auto has_answered = [this](const Member& member) {
      return survey_.FindReply(member.store.store_id) != nullptr;
    };
    for (auto& [volume_id, volume] : volumes_) {
      const VolumeRecord* record = volume.record;
      if (record == nullptr || record->state == VolumeState::kCreating ||
          !volume.replicas.empty() || std::ranges::none_of(record->layout.members, has_answered)) {
        continue;
      }
      const Result<KeyValue> reservation =
          co_await cluster_.metadata.Get(keys::kReservedNamePrefix + record->layout.name);
      if (!reservation) co_return std::unexpected(reservation.error());
      if (reservation->revision == 0) continue;
      const Status dropped = co_await DropRecord(volume);
      if (!dropped) co_return dropped;
    }
    co_return Status();
  }

  Task<Status> DropRecord(VolumeEvidence& volume) {
    const Status dropped = co_await catalog_.DropRecord(*volume.record);
    if (!dropped) co_return dropped;
    const VolumeLayout& layout = std::exchange(volume.record, nullptr)->layout;
    cluster_.stores.GetLoop().CountEvent("controller.deletion_repeated");
    spdlog::warn("volume {} (id {:016x}) is deleted again: no store has a replica of it",
                 layout.name, layout.volume_id);
    report_.deleted_volume_ids.push_back(layout.volume_id);
    co_return Status();
  }

  uint64_t GetGeneration(const Member& source) const {
    return survey_.FindReplica(source.store.store_id, source.replica_id)->generation;
  }

  // Returns, by volume id, the replica with the newest layout among those ahead of their record.
  std::map<uint64_t, Member> FindNewerSources() const {
    std::map<uint64_t, Member> sources;
    const auto add_source = [&](uint64_t volume_id, const Member& source) {
      Member& newest = sources.try_emplace(volume_id, source).first->second;
      if (GetGeneration(source) > GetGeneration(newest)) newest = source;
    };
    std::vector<const VolumeRecord*> records;
    std::vector<const VolumeRecord*> unavailable_records;
    for (const auto& [volume_id, volume] : volumes_) {
      if (volume.record == nullptr) continue;
      const VolumeLayout& layout = volume.record->layout;
      records.push_back(volume.record);
      if (AssessVolume(*volume.record, topology_, survey_).health == Health::kUnavailable) {
        unavailable_records.push_back(volume.record);
      }
      for (const Member& member : layout.members) {
        const ReplicaStatus* replica =
            survey_.FindReplica(member.store.store_id, member.replica_id);
        if (replica != nullptr && replica->generation > layout.generation) {
          add_source(volume_id, topology_.ResolveAddress(member));
        }
      }
    }
    for (const NewerLayout& newer :
         FindNewerLayouts(records, unavailable_records, topology_, survey_)) {
      add_source(newer.record->layout.volume_id, newer.source);
    }
    return sources;
  }

  // A controller rewrites records too, and a replica is also ahead of a record that has changed
  // since it was listed. So each round lists the records again.
  Task<Status> RewriteOutdatedRecords() {
    std::map<uint64_t, Member> sources = FindNewerSources();
    Status status;
    for (int round = 0; !sources.empty(); ++round) {
      Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
      if (!records) co_return std::unexpected(records.error());
      std::erase_if(*records, [&](const VolumeRecord& record) {
        const auto source = sources.find(record.layout.volume_id);
        return source == sources.end() || record.layout.generation >= GetGeneration(source->second);
      });
      if (records->empty()) break;
      // The holder of a name may turn out to be outdated when the absent stores answer.
      if (round == kMaxRewriteRounds) co_return has_all_evidence_ ? status : Status();
      std::vector<Result<VolumeRecord>> results(records->size());
      const IndexedTask rewrite = [&](size_t index) {
        const VolumeRecord& record = (*records)[index];
        const Member& source = sources.at(record.layout.volume_id);
        return AssignResult(AdoptNewerLayout(cluster_, record, source, has_all_evidence_),
                            results[index]);
      };
      EventLoop& loop = cluster_.stores.GetLoop();
      co_await RunConcurrently(loop, results.size(), kMaxConcurrentRewrites, rewrite);
      for (const Result<VolumeRecord>& adopted : results) {
        if (adopted) loop.CountEvent("controller.layout_adopted");
        if (!adopted) status = std::unexpected(adopted.error());
      }
    }
    co_return Status();
  }

  // A record may be from the middle of the creation of a volume that has been attached since.
  Task<Status> ActivateUsedVolumes() {
    for (const auto& [volume_id, volume] : volumes_) {
      const VolumeRecord* record = volume.record;
      const auto is_ahead = [record](const ReplicaStatus* replica) {
        return IsAheadOfRecord(*replica, *record);
      };
      if (record == nullptr || record->state != VolumeState::kCreating ||
          std::ranges::none_of(volume.replicas, is_ahead)) {
        continue;
      }
      const Result<std::optional<CheckedRecord>> checked = co_await CheckRecord(cluster_, *record);
      if (!checked && has_all_evidence_) co_return std::unexpected(checked.error());
    }
    co_return Status();
  }

  // Each transaction fails if a report was written after `state_` was read. The one that removes
  // keys::kUnconfirmed, the first key, also opens the epoch that tells the witnesses.
  Task<Status> RemoveReports() {
    CatalogEpoch epoch = ReplaceEpochNodes(state_.epoch, node_names_);
    epoch.number =
        std::max(epoch.number, FindLatestLostEpoch(state_, /*includes_gateways=*/false).number) + 1;
    epoch.confirmation_number = epoch.number;
    Transaction transaction;
    transaction.comparisons.push_back({keys::kCurrentEpoch, state_.epoch_revision});
    AddEpochMutations(cluster_.stores.GetLoop(), epoch, transaction);
    std::erase_if(state_.reports, [](const KeyValue& report) { return report.revision == 0; });
    std::set<std::string> epoch_keys;
    for (const KeyValue& report : state_.reports) {
      transaction.mutations.push_back({report.key, std::nullopt});
      // A gateway's epoch joins the history, because its number is not trusted.
      if (report.key.starts_with(keys::kGatewayLossReportPrefix)) {
        const std::string key = keys::GetEpochKey(DecodeCatalogEpoch(report.value).id);
        if (epoch_keys.insert(key).second) transaction.mutations.push_back({key, ""});
      }
      if (transaction.mutations.size() + 1 < kMaxTransactionSize &&
          &report != &state_.reports.back()) {
        continue;
      }
      transaction.comparisons.push_back({keys::kUnconfirmed, state_.revision, /*is_prefix=*/true});
      const Result<Revision> revision =
          co_await cluster_.metadata.Commit(std::exchange(transaction, {}));
      if (!revision) co_return std::unexpected(revision.error());
    }
    cluster_.stores.GetLoop().CountEvent("controller.catalog_confirmed");
    spdlog::info("the catalog is confirmed, in epoch {}", epoch.number);
    co_return Status();
  }

  ClusterAccess cluster_;
  Catalog catalog_;
  CatalogState state_;
  std::vector<std::string> node_names_;
  Topology topology_;
  Survey survey_;
  std::vector<VolumeRecord> records_;
  std::map<uint64_t, VolumeEvidence> volumes_;  // By id. It points into the two above.
  bool has_all_evidence_ = false;  // Every store has answered, or the operator gives the others up.
  ConfirmationReport report_{.was_unconfirmed = !state_.IsConfirmed()};
};

}  // namespace

std::string DescribeAbsentStores(const CatalogState& state,
                                 const std::vector<std::string>& node_names,
                                 const Topology& topology, const Survey& survey) {
  if (node_names.empty()) return "no node has registered";
  std::vector<std::string> causes;
  std::vector<std::string> silent_names = ListSilentNodes(topology, survey);
  if (const size_t count = silent_names.size(); count > 0) {
    silent_names.resize(std::min(count, kMaxNamedAbsentNodes));
    causes.push_back(fmt::format("stores of {}{} do not answer", absl::StrJoin(silent_names, ", "),
                                 count > silent_names.size() ? " and more nodes" : ""));
  }
  for (const bool includes_gateways : {false, true}) {
    const CatalogEpoch lost = FindLatestLostEpoch(state, includes_gateways);
    if (lost.node_count == 0 || ReplaceEpochNodes(lost, node_names) == lost) continue;
    causes.push_back(fmt::format("the {} registered nodes differ from the {} that the cluster had",
                                 node_names.size(), lost.node_count));
    break;
  }
  return absl::StrJoin(causes, ", and ");
}

Task<Result<ConfirmationReport>> ConfirmCatalog(ClusterAccess cluster, bool ignores_absent_stores) {
  Result<CatalogState> state = co_await ReadCatalogState(cluster.metadata);
  if (!state) co_return std::unexpected(state.error());
  CatalogConfirmer confirmer(cluster, std::move(*state));
  co_return co_await confirmer.Run(ignores_absent_stores);
}

}  // namespace walbd
