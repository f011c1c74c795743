#include "replica/shard_balancer.h"

#include <gmock/gmock.h>

#include <array>

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Replica `i` has `request_counts[i]` requests.
ShardLoad MakeLoad(double utilization, const std::vector<uint64_t>& request_counts) {
  ShardLoad load{.utilization = utilization};
  for (const uint64_t count : request_counts)
    load.replicas.push_back({load.replicas.size(), count, /*is_movable=*/true});
  return load;
}

class ShardBalancerTest : public testing::Test {
 protected:
  // Reports `load` for shard 0 and `other_utilization` for the others, for `count` intervals.
  std::vector<ShardMove> Report(const ShardLoad& load, double other_utilization = 0,
                                uint32_t count = ShardBalancer::kMinBusyReportCount) {
    std::vector<ShardMove> moves;
    for (; count > 0; --count) {
      EXPECT_THAT(moves, IsEmpty());
      now_ += ShardLoad::kInterval;
      for (const uint8_t index : {1, 2}) balancer_.OnLoadReport(index, {other_utilization}, now_);
      moves = balancer_.OnLoadReport(0, load, now_);
    }
    return moves;
  }

  ShardBalancer balancer_{3};
  TimePoint now_{1h};
};

TEST_F(ShardBalancerTest, SaturatedShardSpreadsEqualReplicas) {
  EXPECT_THAT(Report(MakeLoad(1, {100, 100, 100})), ElementsAre(ShardMove{1, 1}, ShardMove{2, 2}));
}

TEST_F(ShardBalancerTest, BusiestReplicaStays) {
  EXPECT_THAT(Report(MakeLoad(1, {100})), IsEmpty());
  EXPECT_THAT(Report(MakeLoad(1, {10, 100}), 0, 1), ElementsAre(ShardMove{0, 1}));
}

TEST_F(ShardBalancerTest, SmallReplicaMovesBeforeALargeOne) {
  ShardLoad load = MakeLoad(1, {100, 100, 100});
  load.replicas[1].allocated_bytes = 100 * kGiB;
  EXPECT_THAT(Report(load, 0.4, ShardBalancer::kMinBusyReportCount + 10),
              ElementsAre(ShardMove{2, 1}));
}

TEST_F(ShardBalancerTest, FullShardMustBeBusyForLongerThanItsCompactionTakes) {
  ShardLoad load = MakeLoad(1, {100, 100, 100});
  for (ReplicaLoad& replica : load.replicas) replica.allocated_bytes = kTiB;
  EXPECT_THAT(Report(load, 0, 20s / ShardLoad::kInterval), IsEmpty());
  EXPECT_THAT(Report(MakeLoad(0.6, {60, 60, 60}), 0, 1), IsEmpty());
  EXPECT_THAT(Report(load, 0, 312), ElementsAre(ShardMove{1, 1}, ShardMove{2, 2}));
}

TEST_F(ShardBalancerTest, ShortBurstsMoveNothing) {
  for (int burst = 0; burst < 3; ++burst) {
    EXPECT_THAT(Report(MakeLoad(1, {100, 100}), 0, ShardBalancer::kMinBusyReportCount - 1),
                IsEmpty());
    EXPECT_THAT(Report(MakeLoad(0.2, {10, 10}), 0, 1), IsEmpty());
  }
}

TEST_F(ShardBalancerTest, NothingMovesToShardsThatAreAlmostAsBusy) {
  EXPECT_THAT(Report(MakeLoad(1, {100, 100, 100, 1}), 0.8), IsEmpty());
}

TEST_F(ShardBalancerTest, ReplicaThatIsNotMovableStays) {
  ShardLoad load = MakeLoad(1, {100, 100});
  load.replicas[1].is_movable = false;
  EXPECT_THAT(Report(load), IsEmpty());
}

TEST_F(ShardBalancerTest, ShardWithoutRecentReportsIsIdle) {
  Report(MakeLoad(1, {100}));
  EXPECT_EQ(balancer_.GetUtilization(0, now_), 1);
  EXPECT_EQ(balancer_.GetUtilization(0, now_ + 1s), 0);
}

TEST(MoveTurnTest, MembersTakeTurnsThatAreHalfASecondApart) {
  const VolumeLayout layout{.volume_id = UINT64_MAX,
                            .members = {{.replica_id = 0}, {.replica_id = 1}, {.replica_id = 2}}};
  std::array<int, 3> turn_counts{};
  for (Duration time = 1h; time < 1h + 3s; time += 10ms) {
    for (uint64_t id = 0; id < 3; ++id) {
      if (!IsTurnToMove(layout, id, time)) continue;
      ++turn_counts.at(id);
      for (Duration offset = -500ms; offset <= 500ms; offset += 10ms)
        ASSERT_FALSE(IsTurnToMove(layout, (id + 1) % 3, time + offset));
    }
  }
  EXPECT_THAT(turn_counts, testing::Each(50));
}

}  // namespace
}  // namespace walbd
