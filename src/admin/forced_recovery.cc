// The record stays in state kRecovering until the survivor has the new layout and the new replicas
// exist. Otherwise the controller or a writer could deliver that layout first, and the survivor
// would ignore the request that clears its suspect mark.

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <map>
#include <tuple>

#include "admin/damage_scan.h"
#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/attachment_admin.h"
#include "controller/kept_replicas.h"
#include "controller/layout_conflict.h"
#include "controller/member_requests.h"
#include "controller/newer_layouts.h"
#include "controller/placement.h"
#include "controller/record_check.h"
#include "metadata/catalog_epoch.h"
#include "metadata/keys.h"
#include "protocol/recovery_epoch.h"

namespace walbd {
namespace {

// Returns the replicas of the volume that the stores have and its layout does not list.
std::vector<MemberStatus> ListFormerMembers(const VolumeLayout& layout, const Topology& topology,
                                            const Survey& survey) {
  std::vector<MemberStatus> former_members;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.volume_id != layout.volume_id || layout.FindMember(replica.replica_id)) continue;
      former_members.push_back(
          ObserveMember({replica.replica_id, location.record.store}, topology, survey));
    }
  }
  return former_members;
}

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

// Returns the complete copy with the highest log, or null. A deferred block has no content, whereas
// another damaged block may become readable again.
const MemberStatus* FindBestCopy(const std::vector<MemberStatus>& candidates) {
  const auto get_rank = [](const MemberStatus& member) {
    return std::tuple(member.replica->last_position, CanServe(member),
                      UINT64_MAX - member.replica->deferred_block_count,
                      UINT64_MAX - member.replica->damaged_block_count);
  };
  const MemberStatus* best = nullptr;
  for (const MemberStatus& member : candidates) {
    if (!member.replica || !HasCompleteCopy(*member.replica)) continue;
    if (best == nullptr || get_rank(member) > get_rank(*best)) best = &member;
  }
  return best;
}

// A former member competes with the members until they have committed under a later layout than its
// own. From then on the logs need not be comparable: a recovery by release 0.1 reuses epochs.
const MemberStatus* FindSurvivor(const VolumeStatus& volume,
                                 const std::vector<MemberStatus>& former_members) {
  const MemberStatus* member = FindBestCopy(volume.members);
  const MemberStatus* former = FindBestCopy(former_members);
  if (member == nullptr || former == nullptr) return member != nullptr ? member : former;
  const bool is_former_better =
      former->replica->last_position > member->replica->last_position &&
      former->replica->generation >= member->replica->committed_generation;
  return is_former_better ? former : member;
}

// Returns the replica with the id `source`, or the one on the node of that name.
Result<const MemberStatus*> FindChosenSurvivor(const VolumeStatus& volume,
                                               const std::vector<MemberStatus>& former_members,
                                               const std::string& source) {
  std::vector<const MemberStatus*> matches;
  std::vector<std::string> choices;
  for (const std::vector<MemberStatus>* replicas : {&volume.members, &former_members}) {
    for (const MemberStatus& member : *replicas) {
      if (!member.replica || !HasCompleteCopy(*member.replica)) continue;
      const std::string id = fmt::format("{:016x}", member.member.replica_id);
      if (source == id || source == member.node_name) matches.push_back(&member);
      choices.push_back(fmt::format("{} on {}", id, member.node_name));
    }
  }
  if (matches.size() == 1) return matches.front();
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' names {} complete replicas of volume {} that answer; the choices are: {}",
                   source, matches.size(), volume.record.layout.name,
                   choices.empty() ? "none" : absl::StrJoin(choices, ", "));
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

// Returns the other members that can serve.
std::vector<MemberStatus> ListAlternatives(const VolumeStatus& volume, const Topology& topology,
                                           const MemberStatus& survivor) {
  std::vector<MemberStatus> alternatives;
  if (!CanServe(survivor) || !volume.record.layout.FindMember(survivor.member.replica_id)) {
    return alternatives;
  }
  for (MemberStatus member : volume.members) {
    if (!CanServe(member) || member.member.replica_id == survivor.member.replica_id) continue;
    member.member = topology.ResolveAddress(member.member);
    alternatives.push_back(std::move(member));
  }
  return alternatives;
}

// The result of ScanForExclusiveDamage, by replica id.
using ScanResults = std::map<uint64_t, bool>;

// A store counts only the damaged blocks that it has read since its start. Scans each of
// `candidates`, with the others as its peers, and adds the results to `scans`.
Task<Result<ScanResults>> ScanCandidates(StoreClient& client, const VolumeLayout& layout,
                                         std::vector<MemberStatus> candidates, ScanResults scans) {
  for (const MemberStatus& member : candidates) {
    std::vector<MemberStatus> peers = candidates;
    std::erase_if(peers, [&](const MemberStatus& peer) { return peer.member == member.member; });
    spdlog::info("reading the replica of volume {} on {} to find its damaged blocks", layout.name,
                 member.node_name);
    const Result<bool> scan = co_await ScanForExclusiveDamage(client, member, std::move(peers));
    if (!scan) {
      co_return MakeError(scan.error().code,
                          "{}. Run force-recover again, or stop that node to discard its replica",
                          scan.error().message);
    }
    scans[member.member.replica_id] = *scan;
  }
  co_return scans;
}

// The survivor may lack a block that one of `alternatives` has, also if it has fewer deferred or
// damaged ones. Only the operator can know whether its disk will read that block again.
Status CheckSurvivorIsLeastDamaged(const VolumeStatus& volume, const MemberStatus& survivor,
                                   std::vector<MemberStatus> alternatives,
                                   const ScanResults& scans) {
  // A block may be outdated on a member that lacks the log of `survivor` and would not get it.
  std::erase_if(alternatives, [&](const MemberStatus& member) {
    return member.replica->last_position != survivor.replica->last_position &&
           !HasVerifiedQuorum(volume, CanStartEpoch);
  });
  if (alternatives.empty()) return {};
  const auto get_count = [](const MemberStatus& member) {
    return member.replica->damaged_block_count;
  };
  const auto other = std::ranges::min_element(alternatives, {}, get_count);
  if (get_count(*other) >= get_count(survivor) && !scans.at(survivor.member.replica_id)) return {};
  return MakeError(
      ErrorCode::kConflict,
      "each of two replicas of volume {} may have blocks that the other lacks: {} has {} damaged "
      "or unreadable blocks, and {} has {}, of which it could not copy {}. Wait until the first "
      "disk is readable again, or stop the node whose replica is to be discarded",
      volume.record.layout.name, survivor.node_name, survivor.replica->damaged_block_count,
      other->node_name, other->replica->damaged_block_count, other->replica->deferred_block_count);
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

// A suspect replica reserves only what it holds, and as the survivor it needs its full size again.
Status CheckSurvivorReservation(const MemberStatus& survivor, const Topology& topology,
                                const Survey& survey) {
  if (survivor.replica->state != ReplicaState::kSuspect) return {};
  const uint64_t store_id = survivor.member.store.store_id;
  const uint64_t required_bytes =
      survey.FindReply(store_id)->statistics.reserved_bytes + survivor.replica->size_bytes;
  const uint64_t available_bytes =
      topology.FindStore(store_id)->record.reservable_bytes + survivor.replica->allocated_bytes;
  if (required_bytes <= available_bytes) return {};
  return MakeError(
      ErrorCode::kNoSpace,
      "the best replica is suspect, and its store on {} lacks {} MiB to reserve its full size "
      "again; delete another volume there, or raise that node's overcommit_ratio",
      survivor.node_name, DivideRoundingUp(required_bytes - available_bytes, kMiB));
}

std::string DescribeLog(const MemberStatus& member) {
  if (!member.replica || !HasCompleteCopy(*member.replica)) return "";
  const LogPosition position = member.replica->last_position;
  return fmt::format(" (its log ends at epoch {}, seq {})", position.epoch, position.seq);
}

std::string DescribePlan(const VolumeStatus& volume,
                         const std::vector<MemberStatus>& former_members,
                         const MemberStatus& survivor) {
  const VolumeLayout& layout = volume.record.layout;
  const LogPosition position = survivor.replica->last_position;
  std::string text = fmt::format(
      "Volume {} will have the content of its replica on {}, whose log ends at epoch {}, seq {}.\n"
      "Every later write is lost, even if it was acknowledged.\n",
      layout.name, survivor.node_name, position.epoch, position.seq);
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
  text += "These replicas are discarded, even if they return with newer data:\n";
  for (const MemberStatus& member : volume.members) {
    if (&member != &survivor) {
      text += fmt::format("  {}{}\n", DescribeMember(member), DescribeLog(member));
    }
  }
  for (const MemberStatus& member : former_members) {
    if (&member == &survivor) continue;
    text += fmt::format("  the former member on {}{}\n", member.node_name, DescribeLog(member));
  }
  text += "Any other complete replica that returns is kept, and `walbd status` reports it.\n";
  if (HasMemberOnFailedStore(volume)) {
    text.insert(0, "Restart the node of the failed store first: that may restore every write.\n");
  }
  return text + "Stop the volume's client first, and check its file system afterwards.\n";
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
           (!HasCompleteCopy(replica) || is_deleted_suspect);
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
          GetReservationBytes(statistics, is_suspect ? replica.allocated_bytes : layout.size_bytes);
      statistics.reserved_bytes -= std::min(statistics.reserved_bytes, reserved_bytes);
      statistics.allocated_bytes -= std::min(statistics.allocated_bytes, replica.allocated_bytes);
      if (statistics.replica_count > 0) --statistics.replica_count;
    }
    std::erase_if(reply->replicas, is_incomplete);
  }
  const Result<std::vector<Member>> new_members =
      Placer(topology, survey)
          .PlaceReplicas(loop, {.size_bytes = layout.size_bytes,
                                .replica_count = kReplicaCount - 1,
                                .peer_store_ids = {plan.survivor.store.store_id},
                                .purpose = PlacementPurpose::kRepair,
                                .device_class = layout.settings.device_class});
  if (!new_members) {
    return MakeError(new_members.error().code, "cannot place new replicas of volume {}: {}",
                     layout.name, new_members.error().message);
  }
  for (const Member& member : *new_members) plan.new_stores.push_back(member.store);
  return {};
}

// The discarded replicas may have skipped generations too, in a `catalog rebuild` or a recovery
// that etcd has lost, and only the clock is known to be ahead of those.
uint64_t GetGenerationStep(uint64_t generation, std::chrono::milliseconds unix_time) {
  const auto clock_generation =
      static_cast<uint64_t>(std::clamp<int64_t>(unix_time.count(), 0, kMaxClockGeneration));
  return std::max(generation + kGenerationGap, clock_generation) - generation;
}

// Returns the record in state kRecovering, once its members have its layout.
Task<Result<VolumeRecord>> ReplaceMembers(ClusterAccess cluster, RecoveryPlan plan,
                                          std::chrono::milliseconds unix_time) {
  Catalog catalog(cluster.metadata);
  const uint64_t generation_step = GetGenerationStep(plan.record.layout.generation, unix_time);
  EventLoop& loop = cluster.stores.GetLoop();
  std::vector<Member> new_members;
  new_members.reserve(plan.new_stores.size());
  for (StoreAddress& store : plan.new_stores) {
    new_members.push_back({GenerateId(loop), std::move(store)});
  }
  const DeleteReplicaRequest deletion{.generation = plan.record.layout.generation, .force = true};
  plan.record.layout.members = new_members;
  plan.record.layout.members.insert(plan.record.layout.members.begin(), plan.survivor);
  plan.record.layout.AdvanceMembership(generation_step);
  const Result<bool> keeps_replicas = co_await catalog.HasFormatVersion(kFeatureFormatVersion);
  if (!keeps_replicas) co_return std::unexpected(keeps_replicas.error());
  if (*keeps_replicas) {
    plan.record.layout.recovery_generation = plan.record.layout.generation;
    for (const uint64_t id : plan.listed_replica_ids) MarkReplicaDiscarded(id, plan.record);
  }
  plan.record.state = VolumeState::kRecovering;
  Result<VolumeRecord> record = co_await CommitVolumeRecord(cluster, plan.record);
  if (!record) co_return record;
  loop.CountEvent("controller.forced_recovery");

  // The survivor goes first, because it refuses if it has begun a resync since the plan.
  const SetLayoutRequest request{plan.survivor.replica_id, record->layout, /*clear_suspect=*/true};
  const Result<DoneReply> reply =
      co_await CallIdempotent(cluster.stores, plan.survivor.store, request, kMutationTimeout);
  if (!reply) co_return std::unexpected(reply.error());
  co_await DeleteReplicas(cluster.stores, plan.incomplete_replicas, deletion);
  const MemberResults results =
      co_await CreateReplicas(cluster.stores, new_members, record->layout, /*needs_resync=*/true);
  if (Status created = GetFirstError(results); !created) co_return std::unexpected(created.error());
  co_return record;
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
  if (survivor == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "no complete copy of volume {} answers: {}", name,
                        volume.problem);
  }
  plan.survivor = {survivor->member.replica_id, topology->ResolveAddress(survivor->member).store};
  std::vector<MemberStatus> alternatives;
  if (source.empty()) alternatives = ListAlternatives(volume, *topology, *survivor);
  std::vector<MemberStatus> candidates = alternatives;
  candidates.emplace_back(*survivor).member = plan.survivor;
  const auto is_scanned = [&scans](const MemberStatus& member) {
    return scans.contains(member.member.replica_id);
  };
  if (!alternatives.empty() && !std::ranges::all_of(candidates, is_scanned)) {
    const Result<ScanResults> new_scans =
        co_await ScanCandidates(cluster.stores, record->layout, std::move(candidates), scans);
    if (!new_scans) co_return std::unexpected(new_scans.error());
    co_return co_await MakePlan(cluster, name, source, *new_scans);  // With the stores' new counts.
  }
  const Status is_least_damaged =
      CheckSurvivorIsLeastDamaged(volume, *survivor, alternatives, scans);
  if (!is_least_damaged) co_return std::unexpected(is_least_damaged.error());
  plan.survivor_position = survivor->replica->last_position;
  plan.description = DescribePlan(volume, former_members, *survivor);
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
  for (const auto& replicas : {volume.members, former_members}) {
    for (const MemberStatus& member : replicas) {
      plan.listed_replica_ids.push_back(member.member.replica_id);
    }
  }
  const Status is_reservable = CheckSurvivorReservation(*survivor, *topology, survey);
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

Status CheckClientIsStopped(const RecoveryPlan& plan, const RecoveryOptions& options) {
  if (plan.unfenced_client_reason.empty() || options.is_client_stopped) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "a client could keep writing to the discarded replicas of volume {}, because {}. "
      "Stop the volume's client or power off its host, then pass --client-stopped",
      plan.record.layout.name, plan.unfenced_client_reason);
}

Task<Result<VolumeLayout>> ForceRecovery(ClusterAccess cluster, RecoveryPlan plan,
                                         RecoveryOptions options) {
  // The operator may have taken minutes to confirm, and the quorum may have returned meanwhile.
  Result<RecoveryPlan> fresh_plan =
      co_await PlanForcedRecoveryFrom(cluster, plan.record.layout.name, plan.source);
  if (!fresh_plan) co_return std::unexpected(fresh_plan.error());
  if (fresh_plan->record != plan.record || fresh_plan->survivor != plan.survivor ||
      fresh_plan->survivor_position < plan.survivor_position ||
      fresh_plan->incomplete_replicas.size() > plan.incomplete_replicas.size()) {
    co_return MakeError(ErrorCode::kConflict,
                        "the replicas of volume {} have changed; run force-recover again",
                        plan.record.layout.name);
  }
  const Status is_stopped = CheckClientIsStopped(*fresh_plan, options);
  if (!is_stopped) co_return std::unexpected(is_stopped.error());
  Result<VolumeRecord> record = plan.record;
  if (!plan.new_stores.empty()) {
    fresh_plan->listed_replica_ids = plan.listed_replica_ids;  // Those that the operator has seen.
    record = co_await ReplaceMembers(cluster, std::move(*fresh_plan), options.unix_time);
  }
  if (!record) co_return std::unexpected(record.error());
  // A backup that lacks this epoch has the earlier record, or one that permits no attach.
  const Status advanced = co_await AdvanceCatalogEpoch(cluster.metadata);
  if (!advanced) co_return std::unexpected(advanced.error());
  record->state = VolumeState::kActive;
  record = co_await CommitVolumeRecord(cluster, *record);
  if (!record) co_return std::unexpected(record.error());
  co_return record->layout;
}

}  // namespace walbd
