#include "node/replica_distribution.h"

#include <gmock/gmock.h>

#include <array>

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array<uint64_t, 3> kEmptyShards = {};

TEST(ReplicaDistributionTest, VolumesGetTheirPreferredShardsWithAllTheirReplicas) {
  EXPECT_THAT(PlanDistribution({{8, {80}}, {9, {90, 91}}, {11, {110}}}, kEmptyShards),
              ElementsAre(ShardMove{90, 1}, ShardMove{91, 1}, ShardMove{110, 3}));
}

TEST(ReplicaDistributionTest, VolumesThatPreferOneShardAreSpreadEvenly) {
  ReplicaIdsByVolume replica_ids;
  for (uint64_t index = 0; index < 200; ++index) replica_ids[8 * index + 1] = {index};
  std::array<uint64_t, 4> counts = {200};
  for (const ShardMove& move : PlanDistribution(replica_ids, kEmptyShards)) {
    --counts[0];
    ++counts.at(move.target_index);
  }
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Ge(49), testing::Le(51))));
}

TEST(ReplicaDistributionTest, ImbalanceThatDeletionsLeaveMovesNothing) {
  EXPECT_THAT(PlanDistribution({{1, {10}}}, kEmptyShards), IsEmpty());
  EXPECT_THAT(PlanDistribution({{0, {1}}, {8, {2}}, {16, {3}}}, kEmptyShards), IsEmpty());
  const std::array<uint64_t, 3> counts = {1, 0, 0};
  EXPECT_THAT(PlanDistribution({{0, {1}}, {8, {2}}, {16, {3}}, {17, {4}}}, counts), IsEmpty());
}

TEST(ReplicaDistributionTest, StoreWithOneThreadMovesNothing) {
  EXPECT_THAT(PlanDistribution({{1, {10}}, {2, {20}}, {3, {30}}}, {}), IsEmpty());
}

}  // namespace
}  // namespace walbd
