#pragma once

// Chooses intact replicas to move. A planner lives for one survey and keeps no state: what it needs
// to know about earlier moves is in the volume records.
//
// Every move reduces, in this order, the replicas on draining nodes, those outside their device
// class, those that share a node or a rack, the allocation of a store that may fill up, the load of
// an overloaded store, or the sum of reserved_bytes^2 / reservable_bytes over the stores. A move of
// a later kind never undoes an earlier kind. So the moves end. The last three kinds stay within the
// stores of one class.

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "controller/placement.h"
#include "controller/topology.h"
#include "io/event_loop.h"
#include "metadata/records.h"

namespace walbd {

struct PlannedMove {
  const VolumeRecord* record = nullptr;
  ReplicaMove move;
  PlacementRequest placement;
};

// Returns the request for a store that takes over from member `replica_id` of `layout`.
PlacementRequest MakeReplacementRequest(const VolumeLayout& layout, uint64_t replica_id,
                                        PlacementPurpose purpose);

class MovePlanner {
 public:
  static constexpr size_t kMaxPlannedMoves = 1024;

  // `topology`, `placer` and the records outlive the planner and the moves that it returns.
  MovePlanner(const Topology& topology, const Placer& placer);

  // To be called for every volume. `is_movable` says that it has three current replicas and no
  // other work.
  void AddVolume(const VolumeRecord& record, bool is_movable);

  // One move for each volume with a replica on a draining node.
  const std::vector<PlannedMove>& GetDrainMoves() const { return drain_moves_; }
  // One move for each other volume with a replica outside its device class.
  const std::vector<PlannedMove>& GetClassMoves() const { return class_moves_; }
  // Returns moves that take data off overcommitted stores before they fill up. To be called at most
  // once, before PlanRebalancing.
  std::vector<PlannedMove> PlanSpaceRelief();
  // Returns moves that separate replicas, then moves that take busy volumes off overloaded stores,
  // then moves that bring the stores' reserved fractions to within `tolerance` of their class's
  // mean, as a fraction of that mean. To be called once.
  std::vector<PlannedMove> PlanRebalancing(EventLoop& loop, double tolerance);

 private:
  struct Store {
    const StoreLocation* location = nullptr;
    uint64_t reserved_bytes = 0;   // By the records, once the moves in progress have finished.
    uint64_t allocated_bytes = 0;  // Likewise, as is the next.
    uint64_t replica_count = 0;
    uint64_t replica_overhead_bytes = 0;
    uint64_t free_bytes = 0;
    uint64_t capacity_bytes = 0;
    uint64_t blocks_per_second = 0;  // By the records too.
    // The most that a move may raise `blocks_per_second` to.
    double max_blocks_per_second = std::numeric_limits<double>::infinity();
    bool is_eligible = false;            // It may receive a move. Others only give up data.
    std::vector<size_t> volume_indexes;  // Into `volumes_`.

    double GetFraction(uint64_t size_bytes) const {
      return static_cast<double>(size_bytes) /
             static_cast<double>(location->record.reservable_bytes);
    }
    double GetReservedFraction() const { return GetFraction(reserved_bytes); }
    bool CanTakeLoad(uint64_t added_blocks_per_second) const {
      return added_blocks_per_second == 0 ||
             static_cast<double>(blocks_per_second + added_blocks_per_second) <=
                 max_blocks_per_second;
    }
    // The parameters of these describe one further replica, if they are not zero.
    double GetAllocatedFraction(uint64_t added_data_bytes = 0) const;
    // Whether it would be overcommitted, and much of it allocated.
    bool MayFillUp(uint64_t added_size_bytes = 0, uint64_t added_data_bytes = 0) const;
  };

  struct MovableVolume {
    const VolumeRecord* record = nullptr;  // Null once it has a move.
    std::array<const StoreLocation*, kReplicaCount> locations{};
    uint64_t reserved_bytes = 0;  // With its snapshots.
    VolumeUsage usage;
  };

  Store* FindStore(uint64_t store_id);
  // Whether `target` has room for the replica that `source` has, is of the same class, and would
  // add no shared rack.
  static bool CanTakeReplica(const MovableVolume& volume, const Store& source, const Store& target);
  // Accounts for the move, and returns it.
  static PlannedMove CommitBalancingMove(MovableVolume& volume, Store& source, Store& target);
  // `targets` is in ascending order of allocated fraction.
  std::optional<PlannedMove> PlanReliefMove(Store& source, std::span<Store* const> targets);
  // Both append to `moves`. `stores` are the eligible ones of one class.
  void PlanLoadRelief(std::vector<Store*> stores, std::vector<PlannedMove>& moves);
  void PlanBalancing(EventLoop& loop, std::vector<Store*> stores, double tolerance,
                     std::vector<PlannedMove>& moves);
  // `targets` is in ascending order of load.
  std::optional<PlannedMove> PlanLoadMove(Store& source, std::span<Store* const> targets);
  std::optional<PlannedMove> PlanSeparation(const MovableVolume& volume) const;
  // `targets` is in ascending order of reserved fraction.
  std::optional<PlannedMove> PlanBalancingMove(EventLoop& loop, Store& source,
                                               std::span<Store* const> targets);

  const Topology& topology_;
  const Placer& placer_;
  std::vector<Store> stores_;  // Those that answer and have no mode, in ascending order of id.
  size_t node_count_ = 0;      // Of the eligible stores, like `rack_count_`.
  size_t rack_count_ = 0;
  std::vector<MovableVolume> volumes_;
  std::vector<PlannedMove> drain_moves_;
  std::vector<PlannedMove> class_moves_;
};

}  // namespace walbd
