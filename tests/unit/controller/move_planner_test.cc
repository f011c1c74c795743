#include "controller/move_planner.h"

#include <gtest/gtest.h>

#include <iterator>
#include <map>
#include <set>

#include "tests/sim/runtime/simulation.h"

namespace walbd {
namespace {

constexpr uint64_t kVolumeSize = 100 * kGiB;
constexpr uint64_t kStoreSize = 40 * kTiB;
constexpr uint64_t kMaxStoreRate = 200'000;  // Blocks per second.
constexpr double kTolerance = 0.02;

// Records without stores. A planned move completes at once.
class MovePlannerTest : public testing::Test {
 protected:
  void AddNodes(size_t node_count, size_t nodes_per_rack, uint64_t store_size = kStoreSize) {
    for (size_t count = 0; count < node_count; ++count) {
      const size_t index = nodes_.size();
      NodeRecord node{.name = fmt::format("node{}", index),
                      .rack = fmt::format("rack{}", index / nodes_per_rack),
                      .stores = {{{index + 1, "address"}, store_size}}};
      nodes_.push_back({std::move(node), true});
    }
  }

  void AddVolumes(size_t volume_count, uint64_t size_bytes = kVolumeSize,
                  const std::string& device_class = "") {
    const Topology topology(nodes_);
    Placer placer = MakePlacer(topology);
    for (size_t count = 0; count < volume_count; ++count) {
      VolumeLayout& layout = records_.emplace_back().layout;
      layout.volume_id = records_.size();
      layout.size_bytes = size_bytes;
      layout.settings.device_class = device_class;
      layout.members = placer
                           .PlaceReplicas(loop_, {.size_bytes = size_bytes,
                                                  .replica_count = 3,
                                                  .device_class = device_class})
                           .value();
    }
  }

  // Returns the number of moves.
  size_t RunRound() {
    const Topology topology(nodes_);
    Placer placer = MakePlacer(topology);
    MovePlanner planner(topology, placer);
    for (const VolumeRecord& record : records_) planner.AddVolume(record, /*is_movable=*/true);
    std::vector<PlannedMove> moves = planner.PlanSpaceRelief();
    std::ranges::move(planner.PlanRebalancing(loop_, kTolerance), std::back_inserter(moves));
    moves.insert(moves.end(), planner.GetDrainMoves().begin(), planner.GetDrainMoves().end());
    moves.insert(moves.end(), planner.GetClassMoves().begin(), planner.GetClassMoves().end());
    size_t move_count = 0;
    for (const PlannedMove& planned : moves) {
      const Result<std::vector<Member>> placed = placer.PlaceReplicas(loop_, planned.placement);
      if (!placed) continue;
      std::vector<Member>& members = records_[planned.record - records_.data()].layout.members;
      *std::ranges::find(members, planned.move.replica_id, &Member::replica_id) = placed->front();
      ++move_count;
    }
    return move_count;
  }

  size_t RunUntilConverged() {
    size_t total_count = 0;
    for (int round = 0; round < 100; ++round) {
      const size_t move_count = RunRound();
      if (move_count == 0) return total_count;
      total_count += move_count;
    }
    ADD_FAILURE() << "the moves do not end";
    return total_count;
  }

  // By node index.
  std::vector<uint64_t> GetReservedBytes() const {
    std::vector<uint64_t> sizes(nodes_.size());
    for (const VolumeRecord& record : records_) {
      for (const Member& member : record.layout.members) {
        sizes[member.store.store_id - 1] += record.layout.size_bytes;
      }
    }
    return sizes;
  }

  void SetClass(size_t first_node_index, const std::string& device_class) {
    for (size_t index = first_node_index; index < nodes_.size(); ++index)
      nodes_[index].record.stores[0].device_class = device_class;
  }

  uint64_t GetMaxStoreRate() {
    std::vector<uint64_t> rates(nodes_.size());
    for (const VolumeRecord& record : records_) {
      for (const Member& member : record.layout.members)
        rates[member.store.store_id - 1] +=
            usage_[record.layout.volume_id].recent_blocks_per_second;
    }
    return std::ranges::max(rates);
  }

  // Six stores with equal reservations, of which the first three have all busy volumes.
  void AddUnevenLoad(uint64_t volume_rate) {
    AddNodes(3, 1);
    AddVolumes(40);
    AddNodes(3, 1);
    AddVolumes(40);
    RunUntilConverged();
    for (uint64_t id = 1; id <= 40; ++id) usage_[id].recent_blocks_per_second = volume_rate;
  }

  size_t GetMinRackCount() const {
    size_t min_count = kReplicaCount;
    for (const VolumeRecord& record : records_) {
      std::set<std::string> racks;
      for (const Member& member : record.layout.members) {
        racks.insert(nodes_[member.store.store_id - 1].record.rack);
      }
      min_count = std::min(min_count, racks.size());
    }
    return min_count;
  }

  Placer MakePlacer(const Topology& topology) const {
    Survey survey;
    const std::vector<uint64_t> sizes = GetReservedBytes();
    for (size_t index = 0; index < sizes.size(); ++index) {
      survey.replies[index + 1]->statistics.reserved_bytes = sizes[index];
      survey.replies[index + 1]->statistics.capacity_bytes = capacity_bytes_;
    }
    for (const VolumeRecord& record : records_) {
      const auto usage = usage_.find(record.layout.volume_id);
      if (usage == usage_.end()) continue;
      for (const Member& member : record.layout.members) {
        GetStatusReply& reply = *survey.replies[member.store.store_id];
        ReplicaStatus& replica = reply.replicas.emplace_back(usage->second);
        replica.volume_id = usage->first;
        reply.statistics.allocated_bytes +=
            replica.allocated_bytes + replica.snapshot_allocated_bytes;
        reply.statistics.reserved_bytes += replica.snapshot_reserved_bytes;
        reply.recent_busy_per_mille += replica.recent_blocks_per_second * 1000 / kMaxStoreRate;
      }
    }
    return {topology, survey};
  }

  sim::Simulation simulation_;
  sim::Process& loop_ = simulation_.CreateProcess("controller");
  std::vector<Registered<NodeRecord>> nodes_;
  std::vector<VolumeRecord> records_;
  uint64_t capacity_bytes_ = 0;
  std::map<uint64_t, ReplicaStatus> usage_;  // By volume id.
};

TEST_F(MovePlannerTest, DataLeavesFillingStoresAndReservationsStayEven) {
  capacity_bytes_ = kTiB;
  AddNodes(3, 1, 4 * kTiB);
  AddVolumes(20);
  for (uint64_t id = 1; id <= 20; ++id) usage_[id].allocated_bytes = 25 * kGiB;
  AddNodes(3, 1, 4 * kTiB);
  AddVolumes(20);
  RunUntilConverged();
  EXPECT_EQ(RunRound(), 0);
  for (auto& [id, replica] : usage_) replica.allocated_bytes = 45 * kGiB;
  EXPECT_GT(RunUntilConverged(), 0);
  const Placer placer = MakePlacer(Topology(nodes_));
  std::vector<uint64_t> allocated_bytes(nodes_.size());
  for (const VolumeRecord& record : records_) {
    for (const Member& member : record.layout.members) {
      allocated_bytes[member.store.store_id - 1] +=
          placer.GetUsage(record.layout.volume_id).data_bytes;
    }
  }
  EXPECT_LE(std::ranges::max(allocated_bytes), kTiB * 6 / 10);
  const auto [min_bytes, max_bytes] = std::ranges::minmax(GetReservedBytes());
  EXPECT_LE(max_bytes - min_bytes, kVolumeSize);
}

TEST_F(MovePlannerTest, BusyVolumesLeaveOverloadedStoresAndReservationsStayEven) {
  AddUnevenLoad(4000);
  ASSERT_GT(GetMaxStoreRate(), kMaxStoreRate * 3 / 4);
  // A busy replica is exchanged for an idle one, and about 15 leave each of three stores.
  EXPECT_LE(RunUntilConverged(), 2 * 3 * 20);
  EXPECT_LE(GetMaxStoreRate(), kMaxStoreRate / 2);
  const auto [min_bytes, max_bytes] = std::ranges::minmax(GetReservedBytes());
  EXPECT_LE(max_bytes - min_bytes, kVolumeSize);
  for (auto& [id, replica] : usage_)
    replica.recent_blocks_per_second = replica.recent_blocks_per_second * 9 / 10;
  EXPECT_EQ(RunRound(), 0);
}

TEST_F(MovePlannerTest, UnevenLoadFarFromSaturationMovesNothing) {
  AddUnevenLoad(2000);
  EXPECT_EQ(RunRound(), 0);
}

TEST_F(MovePlannerTest, EvenOverloadMovesNothing) {
  AddUnevenLoad(4000);
  for (const VolumeRecord& record : records_)
    usage_[record.layout.volume_id].recent_blocks_per_second = 4000;
  EXPECT_EQ(RunRound(), 0);
}

TEST_F(MovePlannerTest, VolumeThatWouldOverloadAnyStoreStays) {
  AddUnevenLoad(0);
  usage_[1].recent_blocks_per_second = kMaxStoreRate;
  EXPECT_EQ(RunRound(), 0);
}

TEST_F(MovePlannerTest, SnapshotsCountInPlacementAndBalancing) {
  AddNodes(3, 1);
  AddVolumes(1);
  usage_[1].snapshot_reserved_bytes = 3 * kVolumeSize;
  AddNodes(1, 1, 3 * kVolumeSize);
  const PlacementRequest request = MakeReplacementRequest(
      records_[0].layout, records_[0].layout.members[0].replica_id, PlacementPurpose::kMove);
  nodes_[*request.replaced_store_id - 1].record.mode.is_draining = true;
  EXPECT_EQ(RunRound(), 0);
  AddNodes(1, 1, 4 * kVolumeSize);
  EXPECT_EQ(RunUntilConverged(), 1);
  EXPECT_EQ(GetReservedBytes().back(), kVolumeSize);
}

TEST_F(MovePlannerTest, EachClassIsBalancedAloneAndVolumesFollowTheirClass) {
  AddNodes(3, 1);
  SetClass(0, "slow");
  AddNodes(3, 1);
  SetClass(3, "fast");
  AddVolumes(40, kVolumeSize, "fast");
  EXPECT_EQ(RunRound(), 0);
  AddNodes(1, 1);
  SetClass(6, "fast");
  RunUntilConverged();
  const uint64_t share_bytes = 30 * kVolumeSize;
  EXPECT_EQ(GetReservedBytes(),
            (std::vector<uint64_t>{0, 0, 0, share_bytes, share_bytes, share_bytes, share_bytes}));
  for (VolumeRecord& record : records_) record.layout.settings.device_class = "slow";
  EXPECT_EQ(RunUntilConverged(), 3 * 40);
  const uint64_t all_bytes = 40 * kVolumeSize;
  EXPECT_EQ(GetReservedBytes(),
            (std::vector<uint64_t>{all_bytes, all_bytes, all_bytes, 0, 0, 0, 0}));
}

TEST_F(MovePlannerTest, VolumesWithoutAClassPreferStoresWithoutOne) {
  AddNodes(6, 1, 10 * kVolumeSize);
  SetClass(3, "fast");
  AddVolumes(12);
  EXPECT_EQ(RunRound(), 0);
  EXPECT_EQ(GetReservedBytes().front(), 10 * kVolumeSize);
  EXPECT_EQ(GetReservedBytes().back(), 2 * kVolumeSize);
}

TEST_F(MovePlannerTest, NewRackOfAFleetIsFilledWithFewMovesAndThenNothingMoves) {
  AddNodes(120, 20);
  AddVolumes(8000);
  EXPECT_EQ(RunRound(), 0);
  AddNodes(20, 20);
  const double mean_count = 3 * 8000.0 / 140;
  EXPECT_LE(RunUntilConverged(), 20 * mean_count * (1 + kTolerance));
  for (const uint64_t size_bytes : GetReservedBytes()) {
    EXPECT_NEAR(static_cast<double>(size_bytes) / kVolumeSize, mean_count, mean_count * kTolerance);
  }
  EXPECT_EQ(GetMinRackCount(), 3);
}

TEST_F(MovePlannerTest, UnequalStoresAndVolumesConvergeByReservedFraction) {
  AddNodes(6, 1);
  for (const uint64_t size_bytes : {2 * kTiB, kVolumeSize, kGiB}) AddVolumes(20, size_bytes);
  AddNodes(3, 1, 4 * kStoreSize);
  RunUntilConverged();
  const std::vector<uint64_t> sizes = GetReservedBytes();
  for (size_t index = 0; index < 6; ++index) EXPECT_LT(sizes[index], sizes.back() / 3);
}

TEST_F(MovePlannerTest, BalanceNeverPutsTwoReplicasInOneRack) {
  AddNodes(9, 3);
  AddVolumes(300);
  for (int count = 0; count < 3; ++count) {
    AddNodes(1, 3);
    nodes_.back().record.rack = "rack0";
  }
  EXPECT_GT(RunUntilConverged(), 0);
  EXPECT_EQ(GetMinRackCount(), 3);
  EXPECT_NEAR(static_cast<double>(GetReservedBytes().back()) / kVolumeSize, 50, 1);
}

TEST_F(MovePlannerTest, ReplicasAreSeparatedAsRacksAreAdded) {
  AddNodes(4, 4);
  AddVolumes(100);
  for (size_t rack_count = 1; rack_count <= 3; ++rack_count) {
    RunUntilConverged();
    EXPECT_EQ(GetMinRackCount(), rack_count);
    AddNodes(4, 4);
  }
}

TEST_F(MovePlannerTest, ReplicasOnOneNodeAreSeparated) {
  AddNodes(3, 1);
  AddVolumes(1);
  std::vector<Member>& members = records_[0].layout.members;
  members[1].store = members[0].store;
  EXPECT_EQ(RunUntilConverged(), 1);
  EXPECT_EQ(GetMinRackCount(), 3);
}

TEST_F(MovePlannerTest, DrainEmptiesItsNodeAndWaitsForAMaintenance) {
  AddNodes(4, 1);
  AddVolumes(100);
  nodes_[0].record.mode.is_draining = true;
  nodes_[1].record.mode.is_in_maintenance = true;
  EXPECT_EQ(RunRound(), 0);
  nodes_[1].record.mode.is_in_maintenance = false;
  RunUntilConverged();
  EXPECT_EQ(GetReservedBytes()[0], 0);
}

}  // namespace
}  // namespace walbd
