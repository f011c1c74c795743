#include "controller/repair_plan.h"

#include <algorithm>

#include "controller/assessment.h"
#include "controller/grant_settlement.h"

namespace walbd {
namespace {

const MemberStatus* FindRole(const VolumeStatus& volume, MemberRole role) {
  return FindMember(volume,
                    [role](const MemberStatus& member) { return member.member.role == role; });
}

// Gives two members new roles. A member without one is removed.
RepairPlan ChangeRoles(RepairAction action, const VolumeStatus& volume, const MemberStatus& first,
                       std::optional<MemberRole> first_role, const MemberStatus* second = nullptr,
                       MemberRole second_role = MemberRole::kVoter) {
  RepairPlan plan{.action = action};
  for (const MemberStatus& status : volume.members) {
    if (&status == &first && !first_role) continue;
    Member& member = plan.members.emplace_back(status.member);
    if (&status == &first) member.role = *first_role;
    if (&status == second) member.role = second_role;
  }
  return plan;
}

// The state of the cluster that a volume's membership depends on.
struct ClusterState {
  const Topology& topology;
  const OutageTracker& outages;
  const SlowNodeTracker& slow_nodes;
  bool is_rebuilding = false;

  NodeMode GetNodeMode(const MemberStatus& member) const {
    const StoreLocation* location = topology.FindStore(member.member.store.store_id);
    return location == nullptr ? NodeMode() : location->node_mode;
  }
  bool IsUnreliable(const MemberStatus& member) const {
    return outages.GetFlaps().IsUnreliable(member.member.replica_id);
  }
};

// A learner is cheap to replace, so it is given up sooner than a voter. There is no reason to wait
// for a draining node. A diverged voter has the only copy of some writes, so only a drain gives it
// up.
bool NeedsReplacement(const MemberStatus& member, const ClusterState& cluster) {
  if (member.condition == MemberCondition::kDiverged && member.member.role == MemberRole::kVoter) {
    return cluster.GetNodeMode(member).is_draining;
  }
  if (IsLost(member)) return true;
  if (!IsUnreachable(member) && !member.is_write_only) return false;
  if (cluster.IsUnreliable(member)) return true;
  const uint64_t store_id = member.member.store.store_id;
  if (member.member.role == MemberRole::kLearner)
    return cluster.outages.HasLearnerTimedOut(store_id);
  const NodeMode mode = cluster.GetNodeMode(member);
  return mode.is_draining && !mode.is_in_maintenance ? cluster.outages.IsDown(store_id)
                                                     : cluster.outages.HasTimedOut(store_id);
}

// A write-only voter comes last, because the replacement of any other needs its vote.
const MemberStatus* FindVoterToReplace(const VolumeStatus& volume, const ClusterState& cluster) {
  const MemberStatus* write_only_voter = nullptr;
  for (const MemberStatus& member : volume.members) {
    if (member.member.role == MemberRole::kLearner || !NeedsReplacement(member, cluster)) continue;
    if (!member.is_write_only) return &member;
    write_only_voter = &member;
  }
  return write_only_voter;
}

// Whether `member` is too slow, its copy is not needed, and another node may do better.
bool NeedsFasterNode(const VolumeStatus& volume, const MemberStatus& member,
                     const ClusterState& cluster) {
  // A move needs three current replicas, and this one cannot catch up.
  const bool blocks_drain = member.is_out_of_space && CanVote(member) &&
                            member.condition != MemberCondition::kCurrent &&
                            cluster.GetNodeMode(member).is_draining;
  if ((!IsFallingBehind(member) && !blocks_drain) ||
      volume.current_replica_count < kReplicaCount - 1) {
    return false;
  }
  const SlowNodeTracker& slow_nodes = cluster.slow_nodes;
  const NodeMode mode = cluster.GetNodeMode(member);
  if (mode.is_in_maintenance || !slow_nodes.HasSpareNode(volume)) return false;
  return mode.is_draining ||
         (slow_nodes.HasTimedOut(*member.replica) && !slow_nodes.IsClusterOverloaded());
}

// The roles do not tell which set has the newest entries, since they may have been swapped. Only a
// commit under the joint layout shows that both have them.
RepairPlan PlanJointStep(const VolumeStatus& volume, const MemberStatus& leaving,
                         const MemberStatus& joining) {
  if ((!CanServe(joining) && joining.condition > leaving.condition) ||
      (joining.is_write_only && CanServe(leaving) && !leaving.is_write_only)) {
    return ChangeRoles(RepairAction::kReverseJoint, volume, joining, MemberRole::kLeaving, &leaving,
                       MemberRole::kJoining);
  }
  if (IsLayoutCommitted(volume) &&
      (joining.condition == MemberCondition::kCurrent || !CanServe(leaving))) {
    return ChangeRoles(RepairAction::kLeaveJoint, volume, leaving, std::nullopt, &joining);
  }
  return {.is_replacing = true};
}

// Returns the voter that the record's move removes, or null if that move should not be finished.
const MemberStatus* FindMovedVoter(const VolumeStatus& volume, const ReplicaMove& move,
                                   const MemberStatus& learner, const ClusterState& cluster) {
  const MemberStatus* voter = FindMember(volume, [&](const MemberStatus& member) {
    return member.member.replica_id == move.replica_id && &member != &learner;
  });
  if (voter == nullptr || !CanVote(*voter)) return voter;
  const bool is_abandoned =
      cluster.GetNodeMode(learner).is_draining ||
      (move.reason == MoveReason::kDrain && !cluster.GetNodeMode(*voter).is_draining) ||
      ((move.reason == MoveReason::kBalance || move.reason == MoveReason::kClass) &&
       cluster.is_rebuilding && !CanServe(learner));
  return is_abandoned ? nullptr : voter;
}

// Returns the voter whose role the learner should take, or null if none needs it. A voter that
// needs replacement takes precedence over a move. Without a move, one that is merely unreachable
// qualifies, because a new leader has not yet timed its outage. One that is too slow, or
// unreliable and back at the moment, comes last.
const MemberStatus* FindReplacedVoter(const VolumeStatus& volume, const MemberStatus& learner,
                                      const ClusterState& cluster) {
  const auto find_voter = [&](auto predicate) {
    return FindMember(volume, [&](const MemberStatus& member) {
      return &member != &learner && predicate(member);
    });
  };
  const MemberStatus* neighbor =
      find_voter([&](const MemberStatus& member) { return member.node_name == learner.node_name; });
  if (neighbor != nullptr && !CanVote(*neighbor)) return neighbor;
  const MemberStatus* voter = find_voter(IsLost);
  if (voter == nullptr) voter = FindVoterToReplace(volume, cluster);
  if (voter == nullptr) {
    voter = volume.record.move
                ? FindMovedVoter(volume, *volume.record.move, learner, cluster)
                : find_voter([](const MemberStatus& member) { return !CanVote(member); });
  }
  if (voter == nullptr && !volume.record.move) {
    voter = find_voter([&](const MemberStatus& member) {
      return cluster.IsUnreliable(member) ||
             (IsTooSlow(member) && cluster.slow_nodes.HasTimedOut(*member.replica));
    });
  }
  return neighbor == nullptr || neighbor == voter ? voter : nullptr;
}

RepairPlan PlanLearnerStep(const VolumeStatus& volume, const MemberStatus& learner,
                           const ClusterState& cluster) {
  const MemberStatus* voter = FindReplacedVoter(volume, learner, cluster);
  if (voter == nullptr || NeedsReplacement(learner, cluster) ||
      NeedsFasterNode(volume, learner, cluster)) {
    return ChangeRoles(RepairAction::kDropLearner, volume, learner, std::nullopt);
  }
  if (!CanVote(learner)) return {};
  if (learner.condition != MemberCondition::kCurrent || !IsLayoutCommitted(volume)) {
    return {.is_replacing = true};
  }
  // With one voter down, the joint layout would need all three other members.
  if (CanServe(*voter) && !AreVotersServing(volume)) return {};
  // An operator may have been told that the present voters allow stopping such a node.
  const auto is_in_maintenance = [&](const MemberStatus& member) {
    return &member != voter && cluster.GetNodeMode(member).is_in_maintenance;
  };
  if (CanServe(*voter) && FindMember(volume, is_in_maintenance) != nullptr) return {};
  return ChangeRoles(RepairAction::kEnterJoint, volume, learner, MemberRole::kJoining, voter,
                     MemberRole::kLeaving);
}

RepairPlan PlanSlowVoterReplacement(const VolumeStatus& volume, const ClusterState& cluster) {
  const MemberStatus* slow = FindMember(
      volume, [&](const MemberStatus& member) { return NeedsFasterNode(volume, member, cluster); });
  if (slow == nullptr) return {};
  return {.action = RepairAction::kAddLearner,
          .member = slow->member,
          .purpose = PlacementPurpose::kAutomaticMove};
}

RepairPlan PlanMembershipStep(const VolumeStatus& volume, const ClusterState& cluster) {
  if (const MemberStatus* joining = FindRole(volume, MemberRole::kJoining)) {
    return PlanJointStep(volume, *FindRole(volume, MemberRole::kLeaving), *joining);
  }
  if (const MemberStatus* learner = FindRole(volume, MemberRole::kLearner)) {
    return PlanLearnerStep(volume, *learner, cluster);
  }
  const MemberStatus* lost = FindVoterToReplace(volume, cluster);
  if (lost == nullptr) return PlanSlowVoterReplacement(volume, cluster);
  return {.action = RepairAction::kAddLearner, .member = lost->member};
}

// An address changes only once the store has answered there. A node without a lease may have lost
// the store to an adoption that it has not heard of. A writer needs the address of a missing
// replica too: see VolumeLayout::HasVerifiedQuorum. A voter first gets the layout with the address
// that it loses, which exposes a former holder of the store (LayoutKeeper::ShowsOtherHolder).
RepairPlan PlanAddressUpdate(const VolumeStatus& volume, const Topology& topology) {
  const auto get_address = [&](const MemberStatus& member) -> const StoreAddress& {
    const StoreLocation* location = topology.FindStore(member.member.store.store_id);
    const bool has_answered = CanVote(member)
                                  ? member.replica->generation == volume.record.layout.generation &&
                                        member.replica->is_layout_durable
                                  : member.replica || member.condition == MemberCondition::kMissing;
    return has_answered && location->is_node_live ? location->record.store : member.member.store;
  };
  const auto has_moved = [&](const MemberStatus& member) {
    return get_address(member) != member.member.store;
  };
  if (FindMember(volume, has_moved) == nullptr) return {};
  RepairPlan plan{.action = RepairAction::kUpdateAddresses};
  for (const MemberStatus& member : volume.members) {
    plan.members.push_back({member.member.replica_id, get_address(member), member.member.role});
  }
  return plan;
}

RepairPlan PlanLayoutChange(const VolumeStatus& volume, const ClusterState& cluster) {
  if (!IsRecordAccepted(volume)) {
    return {.is_replacing = volume.members.size() > kReplicaCount && HasQuorum(volume, CanVote)};
  }
  if (IsDeletionPrepared(volume)) {
    return {.action = RepairAction::kUndoDeletion, .members = volume.record.layout.members};
  }
  if (CanSettleGrants(volume)) return {.action = RepairAction::kSettleGrants};
  RepairPlan plan = PlanAddressUpdate(volume, cluster.topology);
  if (plan.action == RepairAction::kNone) plan = PlanMembershipStep(volume, cluster);
  return plan;
}

RepairPlan PlanAction(const VolumeStatus& volume, const ClusterState& cluster) {
  if (const MemberStatus* source = FindMemberWithUnrecordedLayout(volume)) {
    return {.action = source->has_conflicting_layout ? RepairAction::kResolveConflict
                                                     : RepairAction::kAdoptLayout,
            .member = source->member};
  }
  // The successor has the same members, so it need not wait until a quorum has accepted the record.
  const MemberStatus* larger = FindMember(volume, [&](const MemberStatus& member) {
    return CanVote(member) && member.replica->size_bytes > volume.record.layout.size_bytes;
  });
  if (larger != nullptr && HasQuorum(volume, CanVote)) {
    return {.action = RepairAction::kAdoptSize, .member = larger->member};
  }
  RepairPlan plan = PlanLayoutChange(volume, cluster);
  // A lost voter may wait long for a store, and must not hold back a layout meanwhile.
  if (plan.action != RepairAction::kNone && plan.action != RepairAction::kAddLearner) return plan;
  plan.members = ListMembersWithOlderLayout(volume, cluster.topology);
  if (!plan.members.empty()) plan.action = RepairAction::kSendLayout;
  return plan;
}

bool NeedsWriter(const VolumeStatus& volume) {
  if (volume.owner_name || !HasQuorum(volume, CanVote)) return false;
  if (volume.record.layout.settings.HasUnsettledGrants() && !HasStartedPromisedEpoch(volume)) {
    return true;
  }
  const LogPosition position = FindMember(volume, CanVote)->replica->last_position;
  const auto is_unfinished = [&](const MemberStatus& member) {
    return CanVote(member) &&
           (member.condition != MemberCondition::kCurrent ||
            member.replica->last_position != position || member.replica->commit_seq < position.seq);
  };
  return !IsLayoutCommitted(volume) || FindMember(volume, is_unfinished) != nullptr;
}

}  // namespace

RepairPlan PlanRepair(const VolumeStatus& volume, const Topology& topology,
                      const OutageTracker& outages, const SlowNodeTracker& slow_nodes,
                      bool is_cluster_rebuilding) {
  WALBD_CHECK(volume.record.state == VolumeState::kActive);
  RepairPlan plan = PlanAction(volume, {topology, outages, slow_nodes, is_cluster_rebuilding});
  plan.needs_writer = NeedsWriter(volume);
  return plan;
}

bool IsRebuild(const VolumeStatus& volume, const RepairPlan& plan) {
  return plan.action == RepairAction::kAddLearner ||
         (plan.is_replacing && !volume.record.move && !AreVotersServing(volume));
}

bool IsLayoutUpdate(const RepairPlan& plan) {
  using enum RepairAction;
  const RepairAction action = plan.action;
  return action == kAdoptLayout || action == kResolveConflict || action == kAdoptSize ||
         action == kSendLayout || action == kSettleGrants || action == kUndoDeletion ||
         action == kUpdateAddresses;
}

bool IsMovable(const VolumeStatus& volume, const RepairPlan& plan) {
  return !plan.HasWork() && volume.members.size() == kReplicaCount &&
         volume.current_replica_count == kReplicaCount;
}

}  // namespace walbd
