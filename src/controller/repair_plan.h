#pragma once

// Decides the next step of a volume's repair from its status alone, so that any controller can
// continue where another stopped.
//
//   voters -> voters + learner -> joint (kLeaving, kJoining) -> new voters
//
// A step that changes a quorum is taken only once the present layout is committed. The way back
// from a joint layout is its reverse, in which the two members have swapped their roles.
//
// A restore of etcd can give a layout two successors, and a writer may use either. Two rules keep
// that safe (journal/layout-forks.md). The quorums of all possible successors of a layout
// intersect. And a layout gets a successor only once a quorum has accepted it, so a fork is one
// generation deep.
//
// A move takes the same steps for an intact voter, which the record names. That voter leaves only
// while its successor is current, so a move never lowers the number of current replicas.
//
// A voter that is too slow is replaced without a move in the record: its own status identifies it.

#include <cstdint>
#include <vector>

#include "controller/cluster_status.h"
#include "controller/outage_tracker.h"
#include "controller/placement.h"
#include "controller/slow_node_tracker.h"
#include "controller/topology.h"

namespace walbd {

enum class RepairAction : uint8_t {
  kNone,
  kAdoptLayout,      // `member` has a newer layout than the record: etcd was restored.
  kResolveConflict,  // `member` has another layout of the record's generation.
  kAdoptSize,        // `member` has an earlier layout with a larger size, and refuses the record's.
  kSendLayout,       // `members` have an older layout than the record.
  kAddLearner,       // To replace `member`.
  kSettleGrants,     // See controller/grant_settlement.h.
  // These replace the layout's members with `members`.
  kUndoDeletion,  // etcd has lost a deletion, whose first phase lasts until the next generation.
  kUpdateAddresses,
  kDropLearner,
  kEnterJoint,
  kReverseJoint,
  kLeaveJoint,
};

struct RepairPlan {
  RepairAction action = RepairAction::kNone;
  Member member;
  std::vector<Member> members;
  PlacementPurpose purpose = PlacementPurpose::kRepair;  // Of kAddLearner.
  // The volume is detached, and a maintenance writer would bring its reachable members up to date.
  bool needs_writer = false;
  // A replacement advances by itself, and has further steps.
  bool is_replacing = false;

  bool HasWork() const { return action != RepairAction::kNone || needs_writer || is_replacing; }
};

// `volume` is in state kActive, and was assessed with `topology`. While `is_cluster_rebuilding`, a
// balancing move that is still copying is abandoned.
RepairPlan PlanRepair(const VolumeStatus& volume, const Topology& topology,
                      const OutageTracker& outages, const SlowNodeTracker& slow_nodes,
                      bool is_cluster_rebuilding = false);

// Whether `plan` works on a successor for a voter that cannot serve.
bool IsRebuild(const VolumeStatus& volume, const RepairPlan& plan);
// Whether the action of `plan` only corrects or distributes the layout, and replaces no member.
bool IsLayoutUpdate(const RepairPlan& plan);
// Whether a move may start.
bool IsMovable(const VolumeStatus& volume, const RepairPlan& plan);

}  // namespace walbd
