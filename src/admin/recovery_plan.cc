// Plans a forced recovery, and changes nothing. forced_recovery.cc executes the plan.

#include <absl/strings/str_join.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "admin/survivor_layout.h"
#include "admin/survivor_selection.h"
#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/kept_replicas.h"
#include "controller/layout_conflict.h"
#include "controller/member_requests.h"
#include "controller/newer_layouts.h"
#include "controller/placement.h"
#include "controller/record_check.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

// Returns the record, with the layout of a replica if etcd has lost that one.
Task<Result<VolumeRecord>> UpdateFromReplicas(StoreClient& client, VolumeRecord record,
                                              const Topology& topology, const Survey& survey) {
  const VolumeStatus volume = AssessVolume(record, topology, survey);
  std::vector<MemberStatus> replicas = ListFormerMembers(record.layout, topology, survey);
  replicas.insert(replicas.end(), volume.members.begin(), volume.members.end());
  std::erase_if(replicas, [&](const MemberStatus& member) {
    return !member.replica || !HasNewerLayout(*member.replica, volume);
  });
  if (replicas.empty()) co_return record;
  const auto get_generation = [](const MemberStatus& member) { return member.replica->generation; };
  const Member source =
      topology.ResolveAddress(std::ranges::max(replicas, {}, get_generation).member);
  Result<VolumeLayout> layout = co_await FetchLayout(client, source, record.layout.volume_id);
  if (!layout) co_return std::unexpected(layout.error());
  layout->name = record.layout.name;
  record.layout = std::move(*layout);
  co_return record;
}

// A volume with a quorum is recovered only to choose the other side of a fork.
Status CheckQuorumMayBeDiscarded(const VolumeStatus& volume, const MemberStatus* chosen) {
  const std::string& name = volume.record.layout.name;
  if (chosen == nullptr ||
      !(chosen->replica->is_diverged || IsKeptReplica(*chosen->replica, volume.record))) {
    return MakeError(ErrorCode::kConflict, "volume {} has a quorum and needs no forced recovery",
                     name);
  }
  if (!volume.owner_name) return {};
  return MakeError(ErrorCode::kConflict, "volume {} is attached by {}; stop that client first",
                   name, *volume.owner_name);
}

// Whether a writer has reached one of the new replicas of an interrupted recovery.
bool MayHaveNewWrites(const VolumeStatus& volume) {
  return std::ranges::count_if(volume.members, [](const MemberStatus& member) {
           return member.replica && member.replica->promised_epoch != 0;
         }) > 1;
}

bool IsResyncOutOfSpace(const MemberStatus& member, const Survey& survey) {
  return member.condition == MemberCondition::kResyncing &&
         !survey.FindReply(member.member.store.store_id)->space_shortage.empty();
}

// With a quorum, a writer attaches and resyncs from the highest log, unless that log is itself
// being resynced. A resync from a source with damaged blocks waits for the unreachable members.
bool HasWorkingQuorum(const VolumeStatus& volume, const Survey& survey) {
  const auto is_resync_source = [&](const MemberStatus& member) {
    return member.condition == MemberCondition::kCurrent &&
           (member.replica->damaged_block_count == 0 ||
            std::ranges::all_of(volume.members, CanVote));
  };
  // Only the missing replica may have a block intact. Reads of it wait, and so does a replacement.
  const auto is_undamaged = [](const MemberStatus& member) {
    return CanServe(member) && member.replica->damaged_block_count == 0;
  };
  if (std::ranges::none_of(volume.members, is_undamaged) &&
      !std::ranges::all_of(volume.members, CanVote)) {
    return false;
  }
  const auto may_serve = [&](size_t index) {
    return CanVote(volume.members[index]) && !IsResyncOutOfSpace(volume.members[index], survey);
  };
  return HasVerifiedQuorum(volume, CanStartEpoch) && volume.record.layout.HasQuorum(may_serve) &&
         (HasQuorum(volume, CanServe) || FindMember(volume, is_resync_source) != nullptr);
}

Task<bool> RecoversByItself(StoreClient& client, const VolumeStatus& volume,
                            const Topology& topology, const Survey& survey) {
  if (!HasWorkingQuorum(volume, survey)) co_return false;
  if (HasQuorum(volume, CanVoteUnderRecord)) co_return true;
  VolumeLayout resolved_layout = topology.ResolveAddresses(volume.record.layout);
  const Result<VolumeLayout> resolution =
      co_await FetchConflictResolution(client, volume, std::move(resolved_layout));
  co_return resolution || resolution.error().code != ErrorCode::kUnavailable;
}

// Nothing can fence a quorum that does not answer. Even if its nodes are stopped, they may return
// before the client's gateway reads the new record. Returns an empty string without such a quorum.
std::string DescribeUnfencedQuorum(const VolumeStatus& volume) {
  if (!HasQuorum(volume, MayReturn)) return "";
  std::vector<std::string> names;
  for (const MemberStatus& member : volume.members) {
    if (!MayReturn(member)) continue;
    names.push_back(member.is_unregistered ? member.member.store.address
                                           : "node " + member.node_name);
  }
  return fmt::format("those on {} cannot be fenced, and may be running or return",
                     absl::StrJoin(names, ", "));
}

std::string DescribeLog(const MemberStatus& member) {
  if (!member.replica || !HasCompleteBlocks(*member.replica)) return "";
  const LogPosition position = GetContentPosition(*member.replica);
  return fmt::format(" (its log ends at epoch {}, seq {})", position.epoch, position.seq);
}

std::string DescribeSurvivor(const VolumeStatus& volume, const MemberStatus& survivor) {
  const VolumeLayout& layout = volume.record.layout;
  const LogPosition position = HasMixedBlocks(*survivor.replica)
                                   ? survivor.replica->last_position
                                   : GetContentPosition(*survivor.replica);
  std::string text = fmt::format(
      "Volume {} will have the content of its replica on {}, whose log ends at epoch {}, seq {}.\n"
      "Every later write is lost, even if it was acknowledged.\n",
      layout.name, survivor.node_name, position.epoch, position.seq);
  if (HasMixedBlocks(*survivor.replica)) {
    text +=
        "That replica was in the middle of a resync, so some of its blocks are newer. The volume "
        "never had this content as a whole, and its file system may need a repair.\n";
  }
  if (layout.FindMember(survivor.member.replica_id) == nullptr) {
    text += "That replica is no longer a member, so it may be far behind.\n";
  }
  if (survivor.condition == MemberCondition::kSuspect) {
    text +=
        "That replica is suspect: its disk was rolled back or damaged, so it may be far behind.\n";
  }
  if (const uint64_t count = survivor.replica->damaged_block_count; count > 0) {
    text += fmt::format(
        "That replica has {} damaged blocks. They are lost too: reading one fails until it is "
        "overwritten, even if a discarded replica has it intact.\n",
        count);
  }
  if (survivor.has_unavailable_entry) {
    text +=
        "That replica has a damaged write, which may have been acknowledged. Reading its damaged "
        "blocks fails until they are overwritten. To lose that write and all later ones instead, "
        "stop that replica's node first.\n";
  }
  if (const uint64_t count = survivor.replica->damaged_snapshot_count; count > 0) {
    text += fmt::format(
        "That replica has {} incomplete or damaged snapshots. Their damaged blocks are lost.\n",
        count);
  }
  if (HasMemberOnFailedStore(volume)) {
    text.insert(0, "Restart the node of the failed store first: that may restore every write.\n");
  }
  return text;
}

// A replica that does not answer may have any snapshot.
bool MayHaveLostSnapshot(const std::optional<ReplicaStatus>& replica, const RecoveryPlan& plan) {
  return std::ranges::any_of(plan.lost_snapshot_ids, [&replica](uint64_t snapshot_id) {
    return !replica || (HasCompleteBlocks(*replica) && !replica->LacksSnapshot(snapshot_id));
  });
}

void ListDiscardedReplicas(const VolumeStatus& volume,
                           const std::vector<MemberStatus>& former_members, RecoveryPlan& plan) {
  std::string discarded_text;
  std::string kept_text;
  for (const std::vector<MemberStatus>* replicas : {&volume.members, &former_members}) {
    for (const MemberStatus& member : *replicas) {
      const bool is_survivor = member.member.replica_id == plan.survivor.replica_id;
      const bool is_kept = !is_survivor && MayHaveLostSnapshot(member.replica, plan);
      if (!is_kept) plan.listed_replica_ids.push_back(member.member.replica_id);
      if (is_survivor) continue;
      (is_kept ? kept_text : discarded_text) +=
          fmt::format("  {}{}\n",
                      replicas == &former_members ? "the former member on " + member.node_name
                                                  : DescribeMember(member),
                      DescribeLog(member));
    }
  }
  if (!discarded_text.empty()) {
    plan.description +=
        "These replicas are discarded, even if they return with newer data:\n" + discarded_text;
  }
  if (!kept_text.empty()) {
    plan.description +=
        "These replicas may have a lost snapshot, so they are kept until "
        "`walbd volume discard-kept`:\n" +
        kept_text;
  }
  plan.description +=
      "Any other complete replica that returns is kept, and `walbd status` reports it.\n"
      "Stop the volume's client first, and check its file system afterwards.\n";
}

Error DescribeMissingSurvivor(const VolumeStatus& volume, std::vector<MemberStatus> replicas) {
  replicas.insert(replicas.end(), volume.members.begin(), volume.members.end());
  Error error{ErrorCode::kUnavailable, fmt::format("no complete copy of volume {} answers: {}",
                                                   volume.record.layout.name, volume.problem)};
  for (const MemberStatus& member : replicas) {
    if (!member.replica || !HasMixedBlocks(*member.replica)) continue;
    error.message += fmt::format(
        ". If no other disk can return, `--from {:016x}` keeps the partly resynced replica on {}, "
        "whose blocks are from different times",
        member.member.replica_id, member.node_name);
  }
  return error;
}

// Half-copied replicas are deleted first, so `survey` is changed to count their space as free.
// `deletes_suspect_copies` requires a survivor that is not suspect.
Status PlaceNewReplicas(EventLoop& loop, const Topology& topology, Survey survey,
                        bool deletes_suspect_copies, RecoveryPlan& plan) {
  plan.incomplete_replicas.clear();
  const VolumeLayout& layout = plan.record.layout;
  const auto is_incomplete = [&](const ReplicaStatus& replica) {
    const bool is_deleted_suspect =
        deletes_suspect_copies && replica.state == ReplicaState::kSuspect && !replica.is_diverged;
    return replica.volume_id == layout.volume_id &&
           replica.replica_id != plan.survivor.replica_id &&
           (!HasCompleteCopy(replica) || is_deleted_suspect) &&
           !MayHaveLostSnapshot(replica, plan) &&
           (!replica.has_logged_blocks || GetContentPosition(replica) <= plan.survivor_position);
  };
  for (auto& [store_id, reply] : survey.replies) {
    if (!reply) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (!is_incomplete(replica)) continue;
      plan.incomplete_replicas.push_back(
          {replica.replica_id, topology.FindStore(store_id)->record.store});
      // A suspect replica reserves only what it holds.
      const bool is_suspect = replica.state == ReplicaState::kSuspect;
      StoreStatistics& statistics = reply->statistics;
      const uint64_t reserved_bytes =
          GetReservationBytes(statistics,
                              is_suspect ? replica.allocated_bytes : layout.size_bytes) +
          (is_suspect ? 0 : replica.snapshot_reserved_bytes);
      statistics.reserved_bytes -= std::min(statistics.reserved_bytes, reserved_bytes);
      statistics.allocated_bytes -= std::min(statistics.allocated_bytes, replica.allocated_bytes);
      if (statistics.replica_count > 0) --statistics.replica_count;
    }
    std::erase_if(reply->replicas, is_incomplete);
  }
  PlacementRequest request{.size_bytes = layout.size_bytes,
                           .replica_count = kReplicaCount - 1,
                           .peer_store_ids = {plan.survivor.store.store_id},
                           .purpose = PlacementPurpose::kRepair,
                           .volume_id = layout.volume_id,
                           .device_class = layout.settings.device_class};
  Placer placer(topology, survey);
  Result<std::vector<Member>> new_members = placer.PlaceReplicas(loop, request);
  // The class cannot be changed without a quorum.
  if (!new_members && !std::exchange(request.device_class, "").empty()) {
    new_members = placer.PlaceReplicas(loop, request);
    if (new_members) {
      plan.description += fmt::format(
          "Class {} has no room for two new replicas, so they may use other stores until it has.\n",
          layout.settings.device_class);
    }
  }
  if (!new_members) {
    return MakeError(new_members.error().code, "cannot place new replicas of volume {}: {}",
                     layout.name, new_members.error().message);
  }
  for (const Member& member : *new_members) plan.new_stores.push_back(member.store);
  return {};
}

Task<Status> FetchAndMergeLayout(ClusterAccess cluster, const ReplicaStatus& survivor,
                                 RecoveryPlan& plan) {
  const Result<VolumeLayout> own_layout =
      co_await FetchLayout(cluster.stores, plan.survivor, survivor.volume_id);
  if (!own_layout) co_return std::unexpected(own_layout.error());
  Result<std::vector<VolumeRecord>> records;
  const VolumeSettings& settings = plan.record.layout.settings;
  if (!settings.snapshots.records.empty() || !own_layout->settings.ended_operations.empty() ||
      own_layout->settings.clone.HasParent() != settings.clone.HasParent()) {
    Catalog catalog(cluster.metadata);
    records = co_await catalog.ListVolumes();
  }
  if (!records) co_return std::unexpected(records.error());
  MergeSurvivorLayout(survivor, *own_layout, *records, plan);
  co_return Status();
}

Task<Result<RecoveryPlan>> MakePlan(ClusterAccess cluster, std::string name, std::string source,
                                    ScanResults scans) {
  const Status is_confirmed =
      co_await RequireConfirmedCatalog(cluster.metadata, "recover volume " + name);
  if (!is_confirmed) co_return std::unexpected(is_confirmed.error());
  Catalog catalog(cluster.metadata);
  Result<VolumeRecord> record = co_await catalog.GetVolume(name);
  if (!record) co_return std::unexpected(record.error());
  if (record->state == VolumeState::kCreating || record->state == VolumeState::kDeleting) {
    co_return MakeError(ErrorCode::kConflict, "cannot recover volume {} in state \"{}\"", name,
                        GetVolumeStateName(record->state));
  }
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  SurveyRequests requests = RequestAllReplicas(*topology);
  Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  // A write-only replica is no survivor, and may have entries that no peer can fetch from it.
  survey.write_only_replies.clear();
  record = co_await UpdateFromReplicas(cluster.stores, *record, *topology, survey);
  if (!record) co_return std::unexpected(record.error());
  record->move.reset();
  const VolumeStatus volume = AssessVolume(*record, *topology, survey);

  const bool recovers_by_itself =
      co_await RecoversByItself(cluster.stores, volume, *topology, survey);
  const std::vector<MemberStatus> former_members =
      ListFormerMembers(record->layout, *topology, survey);
  Result<const MemberStatus*> chosen = nullptr;
  if (!source.empty()) chosen = FindChosenSurvivor(volume, former_members, source);
  if (!chosen) co_return std::unexpected(chosen.error());
  if (recovers_by_itself && record->state == VolumeState::kActive) {
    const Status is_discardable = CheckQuorumMayBeDiscarded(volume, *chosen);
    if (!is_discardable) co_return std::unexpected(is_discardable.error());
  }
  RecoveryPlan plan{.record = *record, .source = source};
  const MemberStatus* survivor =
      *chosen != nullptr ? *chosen : FindSurvivor(volume, former_members);
  // Clients may have written since the interruption, so another choice of a survivor could lose
  // more.
  if (recovers_by_itself && record->state == VolumeState::kRecovering &&
      (MayHaveNewWrites(volume) || survivor == FindBestCopy(volume.members))) {
    plan.description = fmt::format(
        "The interrupted recovery of volume {} has a quorum. Finishing it loses nothing more.\n",
        name);
    co_return plan;
  }
  if (survivor == nullptr)
    co_return std::unexpected(DescribeMissingSurvivor(volume, former_members));
  plan.survivor = {survivor->member.replica_id, topology->ResolveAddress(survivor->member).store};
  // The scan also makes a chosen survivor repair its blocks from the replicas that are discarded.
  std::vector<MemberStatus> alternatives = ListAlternatives(volume, *topology, *survivor);
  std::vector<MemberStatus> candidates = alternatives;
  candidates.emplace_back(*survivor).member = plan.survivor;
  std::ranges::copy(ListSuspectSources(volume, *topology, *survivor),
                    std::back_inserter(candidates));
  const auto is_scanned = [&scans](const MemberStatus& member) {
    return !CanServe(member) || scans.contains(member.member.replica_id);
  };
  if (candidates.size() > 1 && !std::ranges::all_of(candidates, is_scanned)) {
    const Result<ScanResults> new_scans =
        co_await ScanCandidates(cluster.stores, record->layout, std::move(candidates), scans);
    if (!new_scans) co_return std::unexpected(new_scans.error());
    co_return co_await MakePlan(cluster, name, source, *new_scans);  // With the stores' new counts.
  }
  if (!source.empty()) alternatives.clear();
  const Status is_least_damaged =
      CheckSurvivorIsLeastDamaged(volume, *survivor, alternatives, scans);
  if (!is_least_damaged) co_return std::unexpected(is_least_damaged.error());
  plan.survivor_position = GetContentPosition(*survivor->replica);
  plan.has_mixed_blocks = HasMixedBlocks(*survivor->replica);
  plan.description = DescribeSurvivor(volume, *survivor);
  const Status merged = co_await FetchAndMergeLayout(cluster, *survivor->replica, plan);
  if (!merged) co_return std::unexpected(merged.error());
  ListDiscardedReplicas(volume, former_members, plan);
  plan.unfenced_client_reason = DescribeUnfencedQuorum(volume);
  if (const std::string silent_quorum = DescribeSilentQuorum(volume, *topology, survey);
      !silent_quorum.empty() && plan.unfenced_client_reason.empty()) {
    plan.unfenced_client_reason = silent_quorum + " if etcd was restored from a backup";
    plan.description += fmt::format(
        "If etcd was restored from a backup, start the nodes first: {}, which are discarded too.\n",
        silent_quorum);
  }
  if (recovers_by_itself && plan.unfenced_client_reason.empty() && !source.empty()) {
    plan.unfenced_client_reason = "they have a quorum";
  }
  const Status is_reservable =
      CheckSurvivorReservation(*survivor, plan.record.layout.size_bytes, *topology, survey);
  if (!is_reservable) co_return std::unexpected(is_reservable.error());
  EventLoop& loop = cluster.stores.GetLoop();
  Status placed = PlaceNewReplicas(loop, *topology, survey, /*deletes_suspect_copies=*/false, plan);
  if (!placed && IsIntact(*survivor)) {
    placed = PlaceNewReplicas(loop, *topology, survey, /*deletes_suspect_copies=*/true, plan);
    plan.description +=
        "The stores have no room beside the suspect replicas, so those are deleted before the "
        "copy.\n";
  }
  if (!placed) co_return std::unexpected(placed.error());
  co_return plan;
}

}  // namespace

Task<Result<RecoveryPlan>> PlanForcedRecovery(ClusterAccess cluster, std::string name) {
  return PlanForcedRecoveryFrom(cluster, std::move(name), "");
}

Task<Result<RecoveryPlan>> PlanForcedRecoveryFrom(ClusterAccess cluster, std::string name,
                                                  std::string source) {
  return MakePlan(cluster, std::move(name), std::move(source), {});
}

}  // namespace walbd
