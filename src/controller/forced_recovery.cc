// The record stays in state kRecovering until the survivor has the new layout and the new replicas
// exist. Otherwise the controller or a writer could deliver that layout first, and the survivor
// would ignore the request that clears its suspect mark.

#include <tuple>

#include "controller/admin.h"
#include "controller/assessment.h"
#include "controller/layout_conflict.h"
#include "controller/member_requests.h"
#include "controller/placement.h"

namespace walbd {
namespace {

// Returns the complete copy with the highest log, or null.
const MemberStatus* FindSurvivor(const VolumeStatus& volume) {
  const auto get_rank = [](const MemberStatus& member) {
    return std::tuple(member.replica->last_position, CanServe(member));
  };
  const MemberStatus* survivor = nullptr;
  for (const MemberStatus& member : volume.members) {
    if (!CanServe(member) && member.condition != MemberCondition::kSuspect) continue;
    if (survivor == nullptr || get_rank(member) > get_rank(*survivor)) survivor = &member;
  }
  return survivor;
}

// With a quorum, a writer attaches and resyncs from the highest log, unless that log is itself
// being resynced.
bool RecoversByItself(const VolumeStatus& volume) {
  return volume.record.state == VolumeState::kActive && HasQuorum(volume, CanVote) &&
         (HasQuorum(volume, CanServe) || volume.current_replica_count > 0);
}

std::string DescribePlan(const VolumeStatus& volume, const MemberStatus& survivor) {
  const LogPosition position = survivor.replica->last_position;
  std::string text = fmt::format(
      "Volume {} will have the content of its replica on {}, whose log ends at epoch {}, seq {}.\n"
      "Every later write is lost, even if it was acknowledged.\n",
      volume.record.layout.name, survivor.node_name, position.epoch, position.seq);
  if (survivor.condition == MemberCondition::kSuspect) {
    text +=
        "That replica is suspect: its disk was rolled back or damaged, so it may be far behind.\n";
  }
  text += "These replicas are discarded, even if they return with newer data:\n";
  for (const MemberStatus& member : volume.members) {
    if (&member != &survivor) text += fmt::format("  {}\n", DescribeMember(member));
  }
  if (HasMemberOnFailedStore(volume)) {
    text.insert(0, "Restart the node of the failed store first: that may restore every write.\n");
  }
  return text + "Stop the volume's client first, and check its file system afterwards.\n";
}

}  // namespace

Task<Result<RecoveryPlan>> PlanForcedRecovery(ClusterAccess cluster, std::string name) {
  const Result<VolumeInspection> inspection = co_await InspectVolume(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  const VolumeStatus& volume = inspection->status;
  const VolumeState state = volume.record.state;
  if (state == VolumeState::kCreating || state == VolumeState::kDeleting) {
    co_return MakeError(ErrorCode::kConflict, "cannot recover volume {} in state \"{}\"", name,
                        GetVolumeStateName(state));
  }
  VolumeLayout resolved_layout = inspection->topology.ResolveAddresses(volume.record.layout);
  const Result<VolumeLayout> resolution =
      co_await FetchConflictResolution(cluster.stores, volume, std::move(resolved_layout));
  const bool is_blocked_by_conflict = !HasQuorum(volume, CanVoteUnderRecord) && !resolution &&
                                      resolution.error().code == ErrorCode::kUnavailable;
  if (RecoversByItself(volume) && !is_blocked_by_conflict) {
    co_return MakeError(ErrorCode::kConflict, "volume {} has a quorum and needs no forced recovery",
                        name);
  }
  const MemberStatus* survivor = FindSurvivor(volume);
  if (survivor == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "no complete copy of volume {} answers: {}", name,
                        volume.problem);
  }
  const Topology& topology = inspection->topology;
  SurveyRequests requests = RequestStatistics(topology);
  const Survey survey = co_await SurveyStores(cluster.stores, topology, std::move(requests));
  const uint64_t survivor_store_id = survivor->member.store.store_id;
  const Result<std::vector<Member>> new_members =
      Placer(topology, survey)
          .PlaceReplicas(cluster.stores.GetLoop(), {.size_bytes = volume.record.layout.size_bytes,
                                                    .replica_count = kReplicaCount - 1,
                                                    .peer_store_ids = {survivor_store_id},
                                                    .purpose = PlacementPurpose::kRepair});
  if (!new_members) {
    co_return MakeError(new_members.error().code, "cannot place new replicas of volume {}: {}",
                        name, new_members.error().message);
  }
  RecoveryPlan plan{.record = volume.record,
                    .survivor = {survivor->member.replica_id,
                                 topology.FindStore(survivor_store_id)->record.store},
                    .survivor_position = survivor->replica->last_position,
                    .description = DescribePlan(volume, *survivor)};
  for (const Member& member : *new_members) plan.new_stores.push_back(member.store);
  co_return plan;
}

Task<Result<VolumeLayout>> ForceRecovery(ClusterAccess cluster, RecoveryPlan plan) {
  // The operator may have taken minutes to confirm, and the quorum may have returned meanwhile.
  const Result<RecoveryPlan> fresh_plan =
      co_await PlanForcedRecovery(cluster, plan.record.layout.name);
  if (!fresh_plan) co_return std::unexpected(fresh_plan.error());
  if (fresh_plan->survivor != plan.survivor) {
    co_return MakeError(ErrorCode::kConflict, "the best replica of volume {} has changed",
                        plan.record.layout.name);
  }
  EventLoop& loop = cluster.stores.GetLoop();
  std::vector<Member> new_members;
  new_members.reserve(plan.new_stores.size());
  for (StoreAddress& store : plan.new_stores) {
    new_members.push_back({GenerateId(loop), std::move(store)});
  }
  VolumeLayout& layout = plan.record.layout;
  layout.members = new_members;
  layout.members.insert(layout.members.begin(), plan.survivor);
  layout.AdvanceMembership();
  plan.record.state = VolumeState::kRecovering;
  plan.record.move.reset();
  Result<VolumeRecord> record = co_await CommitVolumeRecord(cluster, plan.record);
  if (!record) co_return std::unexpected(record.error());
  layout = record->layout;
  loop.CountEvent("controller.forced_recovery");

  const MemberResults results =
      co_await CreateReplicas(cluster.stores, new_members, layout, /*needs_resync=*/true);
  if (Status created = GetFirstError(results); !created) co_return std::unexpected(created.error());
  const SetLayoutRequest request{plan.survivor.replica_id, layout, /*clear_suspect=*/true};
  const Result<DoneReply> reply =
      co_await cluster.stores.Call(plan.survivor.store, request, kMutationTimeout);
  if (!reply) co_return std::unexpected(reply.error());

  record->state = VolumeState::kActive;
  const Result<VolumeRecord> active_record = co_await CommitVolumeRecord(cluster, *record);
  if (!active_record) co_return std::unexpected(active_record.error());
  co_return layout;
}

}  // namespace walbd
