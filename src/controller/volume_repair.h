#pragma once

#include <memory>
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
  Placer& placer;
  RepairSlots& slots;
};

// Repairs one volume: asks its members, carries out the plan's next step, and repeats.
class VolumeRepair {
 public:
  // It takes a slot on each of `node_names`.
  VolumeRepair(const RepairContext& context, VolumeRecord record,
               const std::vector<std::string>& node_names);

  // Succeeds when no step remains or is possible. Fails when a step fails or progress has stopped.
  Task<Status> Run();

 private:
  // Adopts the cached record if it is newer. Returns whether the volume is still active.
  bool RefreshRecord();
  void UpdateWriter(bool needs_writer);
  Task<Status> TakeStep(RepairPlan plan, const VolumeStatus& volume);
  Task<Status> ResendLayout(std::vector<Member> members);
  Task<Status> AddLearner(Member replaced, const VolumeStatus& volume);
  Task<Status> AdoptLayout(Member source);
  Task<Status> CommitLayout(VolumeLayout layout);
  Task<Status> ChangeMembers(std::vector<Member> members);
  // Sends the record's layout to the members that were able to vote in `volume`.
  Task<> DistributeLayout(const VolumeStatus& volume);

  const RepairContext& context_;
  EventLoop& loop_;
  VolumeRecord record_;
  RepairSlots::Claim claim_;
  // Members whose store lacks the space for the record's size, because a resize raced with another
  // reservation. They refuse every writer, so they are replaced.
  std::set<uint64_t> full_replica_ids_;
  std::unique_ptr<Writer> writer_;
};

}  // namespace walbd
