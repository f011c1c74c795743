#include "admin/catalog_rebuild.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "admin/audit_batch.h"
#include "controller/assessment.h"
#include "controller/layout_conflict.h"
#include "controller/member_requests.h"
#include "controller/name_reservations.h"
#include "io/concurrency.h"
#include "metadata/batching_store.h"
#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrency = 96;

void RecordFailure(UnrecordedVolume& volume, std::string message) {
  volume.outcome = RebuildOutcome::kFailed;
  volume.error = std::move(message);
}

// A controller may be confirming the catalog too.
Task<Result<ConfirmationReport>> ConfirmDespiteConflicts(ClusterAccess cluster,
                                                         bool ignores_absent_stores) {
  constexpr int kMaxConfirmationAttempts = 5;
  const Status is_confirmed = co_await RequireConfirmedCatalog(cluster.metadata, "");
  std::vector<std::string> actions;
  if (ignores_absent_stores && !is_confirmed) {
    actions.emplace_back("confirm the catalog without its absent stores");
  }
  AuditBatch audit(cluster, actions);
  if (!actions.empty()) co_await audit.RecordStart();
  Result<ConfirmationReport> report;
  for (int attempt = 0; attempt < kMaxConfirmationAttempts; ++attempt) {
    report = co_await ConfirmCatalog(cluster, ignores_absent_stores);
    if (report || report.error().code != ErrorCode::kConflict) break;
  }
  const Status status = report ? Status() : std::unexpected(report.error());
  if (!actions.empty()) co_await audit.RecordResult(status);
  co_return report;
}

class CatalogRebuilder {
 public:
  CatalogRebuilder(ClusterAccess cluster, RebuildOptions options)
      : cluster_(cluster), catalog_(cluster.metadata), options_(std::move(options)) {}

  Task<Result<RebuildReport>> Run() {
    Result<Topology> topology = co_await ReadTopology(cluster_.metadata);
    if (!topology) co_return std::unexpected(topology.error());
    topology_ = std::move(*topology);
    if (topology_.GetStores().empty()) {
      co_return MakeError(ErrorCode::kUnavailable, "no node has registered with etcd yet");
    }
    Result<ConfirmationReport> confirmation;
    if (!options_.is_dry_run) {
      confirmation = co_await ConfirmDespiteConflicts(
          cluster_, options_.ignores_absent_stores && options_.volume_ids.empty());
    }
    if (!confirmation) co_return std::unexpected(confirmation.error());
    const Result<std::vector<NewestReplica>> sources = co_await FindUnrecordedVolumes();
    if (!sources) co_return std::unexpected(sources.error());
    volumes_.resize(sources->size());
    const IndexedTask inspect = [&](size_t index) {
      return Inspect((*sources)[index], volumes_[index]);
    };
    co_await RunConcurrently(cluster_.stores.GetLoop(), volumes_.size(), kMaxConcurrency, inspect);
    std::ranges::stable_sort(
        volumes_, {},
        [](const UnrecordedVolume& volume) -> const std::string& { return volume.layout.name; });
    const Result<bool> has_renames = co_await catalog_.HasFormatVersion(kFeatureFormatVersion);
    if (!has_renames) co_return std::unexpected(has_renames.error());
    options_.volume_ids.empty() ? MarkNameConflicts() : AssignFreeNames(*has_renames);
    if (!options_.is_dry_run) {
      const IndexedTask restore = [&](size_t index) { return Restore(volumes_[index]); };
      // One line, because a line for each volume could displace the log.
      AuditBatch audit(
          cluster_, std::vector<std::string>(
                        volumes_.empty() ? 0 : 1,
                        fmt::format("rebuild the records of up to {} volumes", volumes_.size())));
      co_await audit.RecordStart();
      co_await RunConcurrently(cluster_.stores.GetLoop(), volumes_.size(), kMaxConcurrency,
                               restore);
      co_await audit.RecordResult(Status());
      const bool has_all_stores = ListSilentNodes(topology_, survey_).empty() ||
                                  (options_.ignores_absent_stores && options_.volume_ids.empty());
      const Status released = co_await UpdateNameReservations(
          cluster_, ListStoredVolumes(topology_, survey_), has_all_stores);
      if (!released) co_return std::unexpected(released.error());
    }
    co_return RebuildReport{std::move(volumes_), ListSilentNodes(topology_, survey_),
                            std::move(*confirmation)};
  }

 private:
  // Stores, then records, then tombstones: a volume that is created or deleted meanwhile is in one
  // of the latter two.
  Task<Result<std::vector<NewestReplica>>> FindUnrecordedVolumes() {
    SurveyRequests requests = RequestAllReplicas(topology_);
    survey_ = co_await SurveyStores(cluster_.stores, topology_, std::move(requests));
    const Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
    if (!records) co_return std::unexpected(records.error());
    Result<std::map<uint64_t, Tombstone>> tombstones = co_await catalog_.ListTombstones();
    if (!tombstones) co_return std::unexpected(tombstones.error());
    tombstones_ = std::move(*tombstones);

    std::map<uint64_t, NewestReplica> replicas = FindNewestReplicas(topology_, survey_);
    for (const VolumeRecord& record : *records) {
      if (replicas.erase(record.layout.volume_id) == 0) {
        names_without_replicas_.insert(record.layout.name);
      }
      taken_names_.insert(record.layout.name);
    }
    std::erase_if(replicas, [&](const auto& entry) {
      const auto tombstone = tombstones_.find(entry.first);
      return tombstone != tombstones_.end() &&
             entry.second.status->generation <= tombstone->second.max_generation;
    });
    const Result<std::map<uint64_t, bool>> voided = co_await catalog_.ListVoidedTombstones();
    if (!voided) co_return std::unexpected(voided.error());
    for (const uint64_t volume_id : options_.volume_ids) {
      if (voided->contains(volume_id) && !options_.is_dry_run) {
        const Status accepted = co_await catalog_.AcceptVoidedTombstone(volume_id);
        if (!accepted) co_return std::unexpected(accepted.error());
      }
      if (replicas.contains(volume_id) || voided->contains(volume_id)) continue;
      co_return MakeError(ErrorCode::kNotFound,
                          "volume id {:016x} has a record, a tombstone, or no replica that answers",
                          volume_id);
    }
    std::vector<NewestReplica> sources;
    for (const auto& [volume_id, newest] : replicas) {
      if (options_.volume_ids.empty() || std::ranges::count(options_.volume_ids, volume_id) > 0) {
        sources.push_back(newest);
      }
    }
    co_return sources;
  }

  Task<> Inspect(NewestReplica source, UnrecordedVolume& volume) {
    volume.layout.volume_id = source.status->volume_id;
    const Member holder{source.status->replica_id, source.store};
    Result<VolumeLayout> layout =
        co_await FetchLayout(cluster_.stores, holder, volume.layout.volume_id);
    if (!layout) co_return RecordFailure(volume, layout.error().message);
    volume.layout = std::move(*layout);
    const VolumeRecord record{.layout = volume.layout, .state = VolumeState::kActive};
    const VolumeStatus status = AssessVolume(record, topology_, survey_);
    volume.owner_name = status.owner_name.value_or("");
    // Only an operator can end a VM's record here, and that needs the volume's record. So the VM
    // counts only if the name's holder has no replica, and deleting that loses nothing.
    if (status.owner_name || !volume.layout.settings.clone.cloned_snapshot_ids.empty() ||
        (status.ownership.HasHolders() && (!taken_names_.contains(volume.layout.name) ||
                                           names_without_replicas_.contains(volume.layout.name)))) {
      used_volume_ids_.insert(volume.layout.volume_id);
    }
    bool has_absent_store = false;
    for (const MemberStatus& member : status.members) {
      volume.replica_count += member.replica ? 1 : 0;
      has_absent_store |= survey_.FindReply(member.member.store.store_id) == nullptr;
    }
    // A quorum that knows no newer or conflicting layout proves that none has been committed.
    const bool has_quorum = HasQuorum(status, CanVoteUnderRecord);
    if (has_quorum && has_absent_store) {
      volume.layout.AdvanceMembership(kGenerationGap);
      std::vector<Member>& recipients = layout_recipients_[volume.layout.volume_id];
      for (const MemberStatus& member : status.members) {
        if (CanVote(member)) recipients.push_back(topology_.ResolveAddress(member.member));
      }
    }
    if (!options_.volume_ids.empty()) co_return;
    const bool may_have_quorum = HasQuorum(status, [](const MemberStatus& member) {
      return member.condition != MemberCondition::kMissing &&
             member.condition != MemberCondition::kSuspect &&
             member.condition != MemberCondition::kDiverged;
    });
    if (!may_have_quorum) {
      volume.outcome = RebuildOutcome::kNoQuorum;
    } else if (has_absent_store && !(has_quorum && options_.ignores_absent_stores)) {
      volume.outcome = RebuildOutcome::kStoreAbsent;
    }
  }

  // Nothing tells which of two volumes with one name is the later, so neither is chosen.
  void MarkNameConflicts() {
    std::multiset<std::string> names(taken_names_.begin(), taken_names_.end());
    for (const UnrecordedVolume& volume : volumes_) {
      if (volume.outcome != RebuildOutcome::kNoQuorum) names.insert(volume.layout.name);
    }
    for (UnrecordedVolume& volume : volumes_) {
      if (volume.outcome == RebuildOutcome::kRestored && names.count(volume.layout.name) > 1) {
        volume.outcome = RebuildOutcome::kNameConflict;
      }
    }
  }

  // Clients and clones have recorded the name of a volume that is in use, so it is never renamed.
  void AssignFreeNames(bool has_renames) {
    for (UnrecordedVolume& volume : volumes_) {
      if (used_volume_ids_.contains(volume.layout.volume_id) &&
          !taken_names_.insert(volume.layout.name).second) {
        volume.outcome = RebuildOutcome::kNameConflict;
      }
    }
    for (UnrecordedVolume& volume : volumes_) {
      VolumeLayout& layout = volume.layout;
      if (volume.outcome != RebuildOutcome::kRestored ||
          used_volume_ids_.contains(layout.volume_id) || taken_names_.insert(layout.name).second) {
        continue;
      }
      const std::string suffix = fmt::format(".{:016x}", layout.volume_id);
      layout.name = layout.name.substr(0, kMaxNameLength - suffix.size()) + suffix;
      layout.AdvanceMembership();
      if (has_renames) layout.rename_generation = layout.generation;
    }
  }

  Task<> Restore(UnrecordedVolume& volume) {
    if (volume.outcome != RebuildOutcome::kRestored) co_return;
    const uint64_t volume_id = volume.layout.volume_id;
    if (tombstones_.contains(volume_id)) {
      const Status removed =
          co_await catalog_.VoidTombstone(volume_id, tombstones_.at(volume_id).revision);
      if (!removed) co_return RecordFailure(volume, removed.error().message);
    }
    VolumeRecord record{.layout = volume.layout, .state = VolumeState::kActive};
    const Result<VolumeRecord> created = co_await CommitVolumeRecord(cluster_, std::move(record));
    if (!created) co_return RecordFailure(volume, created.error().message);
    cluster_.stores.GetLoop().CountEvent("controller.record_rebuilt");
    if (!layout_recipients_.contains(volume_id)) co_return;
    // Until the quorum has it, a layout from the absent store could still take effect.
    const MemberResults results =
        co_await SendLayout(cluster_.stores, layout_recipients_.at(volume_id), created->layout);
    if (const Status sent = GetFirstError(results); !sent) {
      RecordFailure(volume,
                    "it has a record now, but a controller must still deliver its layout: " +
                        sent.error().message);
    }
  }

  ClusterAccess cluster_;
  Catalog catalog_;
  const RebuildOptions options_;
  Topology topology_;
  Survey survey_;
  std::map<uint64_t, Tombstone> tombstones_;
  // By volume id: the members that answer, if the record skips generations.
  std::map<uint64_t, std::vector<Member>> layout_recipients_;
  std::set<std::string> taken_names_;
  std::set<std::string> names_without_replicas_;  // Of records, among the stores that answered.
  std::set<uint64_t> used_volume_ids_;
  std::vector<UnrecordedVolume> volumes_;
};

}  // namespace

std::string_view GetRebuildOutcomeName(RebuildOutcome outcome) {
  constexpr std::array<std::string_view, 5> kNames{"restored", "store_absent", "no_quorum",
                                                   "name_conflict", "failed"};
  return kNames.at(std::to_underlying(outcome));
}

Task<Result<RebuildReport>> RebuildCatalog(ClusterAccess cluster, RebuildOptions options) {
  BatchingStore batching_store(cluster.metadata);
  CatalogRebuilder rebuilder({batching_store, cluster.stores, cluster.layout_key},
                             std::move(options));
  Result<RebuildReport> report = co_await rebuilder.Run();
  // `batching_store` must not be destroyed inside its own callback.
  co_await Sleep(cluster.stores.GetLoop(), Duration::zero());
  co_return report;
}

}  // namespace walbd
