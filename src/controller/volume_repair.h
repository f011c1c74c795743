#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/catalog_cache.h"
#include "controller/placement.h"
#include "controller/repair_plan.h"
#include "controller/repair_slots.h"
#include "writer/writer.h"

namespace walbd {

// The leader's state that its repairs share. All of it outlives them.
struct RepairContext {
  ClusterAccess cluster;
  std::string controller_name;
  CatalogCache& cache;
  const OutageTracker& outages;
  const SlowNodeTracker& slow_nodes;
  Placer& placer;
  bool is_rebuilding = false;  // As of the last survey, a lost replica is being replaced.
  std::set<uint64_t> write_only_store_ids;  // They count as down, and answered the last survey.
};

// A successor for member `replica_id`, chosen before the repair starts.
struct Replacement {
  uint64_t replica_id = 0;
  std::optional<MoveReason> move_reason;  // Present if that member is intact.
  std::optional<Member> learner;          // Absent if no store was chosen.
};

// Repairs one volume, or moves one of its replicas: asks its members, carries out the plan's next
// step, and repeats.
class VolumeRepair {
 public:
  // It takes one of `slots` on each of `node_names`. `replacement` is used if it is still the right
  // first step.
  VolumeRepair(const RepairContext& context, VolumeRecord record, RepairSlots& slots,
               const std::vector<std::string>& node_names, Replacement replacement);

  // Rewrites the record from the newer layout of `source`.
  Task<Status> AdoptLayout(Member source);
  // Succeeds when no step remains or is possible. Fails when a step fails or progress has stopped.
  // With `updates_layout_only`, it ends at the first other step, and starts no writer.
  Task<Status> Run(bool updates_layout_only);

 private:
  // Adopts the cached record if it is more recent. Returns whether the volume is still active.
  bool RefreshRecord();
  // Returns whether the next step drops the learner.
  Task<bool> AbandonStalledLearner(const VolumeStatus& volume);
  void UpdateWriter(bool needs_writer);
  Task<Status> TakeStep(RepairPlan plan, const VolumeStatus& volume);
  Task<Status> ResendLayout(std::vector<Member> members);
  Result<Member> PlaceLearner(uint64_t replaced_replica_id, PlacementPurpose purpose,
                              bool may_reuse_blocks);
  Task<Status> AddLearner(Member replaced, PlacementPurpose purpose, const VolumeStatus& volume);
  Task<Status> AdoptSize(Member source, const VolumeStatus& volume);
  Task<Status> ResolveConflict(const VolumeStatus& volume);
  Task<Status> CommitSettledGrants(const VolumeStatus& volume);
  Task<Status> CommitLayout(VolumeLayout layout, std::optional<ReplicaMove> move);
  // `move` is recorded if there is a fourth member.
  Task<Status> ChangeMembers(std::vector<Member> members, std::optional<ReplicaMove> move);
  // Sends the record's layout to the members that were able to vote in `volume`.
  Task<> DistributeLayout(const VolumeStatus& volume);

  const RepairContext& context_;
  EventLoop& loop_;
  VolumeRecord record_;
  uint64_t cache_load_count_;  // As of the last RefreshRecord.
  RepairSlots::Claim claim_;
  Replacement replacement_;  // Empty after the first step.
  // Members whose store lacks the space for the record's size, because a resize raced with another
  // reservation, or that have a larger size than the others can take. They refuse every writer, so
  // they are replaced.
  std::set<uint64_t> full_replica_ids_;
  std::optional<Member> stalled_learner_;
  std::unique_ptr<Writer> writer_;
};

}  // namespace walbd
