#include "io/load_balancing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace walbd {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(LoadBalancingTest, SameWaitSplitsOnlyWhenRequestsAreFast) {
  EXPECT_TRUE(ShouldSplit({.utilization = 0.9, .mean_wait = 80us, .request_latency = 300us}));
  EXPECT_FALSE(ShouldSplit({.utilization = 0.9, .mean_wait = 80us, .request_latency = 1500us}));
}

TEST(LoadBalancingTest, LongWaitSplitsHoweverSlowTheRequestsAre) {
  EXPECT_TRUE(ShouldSplit({.utilization = 1, .mean_wait = 2ms, .request_latency = 100ms}));
}

TEST(LoadBalancingTest, WaitBelowAWakeupNeverSplits) {
  EXPECT_FALSE(ShouldSplit({.utilization = 0.6, .mean_wait = 8us, .request_latency = 40us}));
}

TEST(LoadBalancingTest, LoadsThatExceedOneThreadAreNotMerged) {
  const ThreadLoad light{.utilization = 0.3, .mean_wait = 10us, .request_latency = 1ms};
  const ThreadLoad heavy{.utilization = 0.9, .mean_wait = 10us, .request_latency = 1ms};
  EXPECT_TRUE(ShouldMerge(light, light));
  EXPECT_FALSE(ShouldMerge(heavy, heavy));
}

TEST(LoadBalancingTest, FastVolumeIsNotMergedWithBulkWriter) {
  const ThreadLoad fast{.utilization = 0.05, .mean_wait = 1us, .request_latency = 200us};
  const ThreadLoad bulk{.utilization = 0.6, .mean_wait = 200us, .request_latency = 8ms};
  EXPECT_FALSE(ShouldMerge(fast, bulk));
  EXPECT_TRUE(ShouldMerge(ThreadLoad(), bulk));
}

TEST(LoadBalancingTest, CoalescesOnlySlowRequestsAndWithinALimit) {
  EXPECT_EQ(GetCoalescingDelay({}), 0us);
  EXPECT_EQ(GetCoalescingDelay({.request_latency = 100us}), 0us);
  EXPECT_GT(GetCoalescingDelay({.request_latency = 1500us}), 0us);
  EXPECT_LE(GetCoalescingDelay({.request_latency = 10s}), 200us);
}

TEST(LoadBalancingTest, MovesHalfOfTheLoadAndNoIdleLoop) {
  const std::array<Duration, 4> skewed = {1ms, 0ms, 5ms, 2ms};
  EXPECT_THAT(SelectLoopsToMove(skewed), ElementsAre(3, 0));
  const std::array<Duration, 3> one_busy = {0ms, 5ms, 0ms};
  EXPECT_THAT(SelectLoopsToMove(one_busy), IsEmpty());
}

}  // namespace
}  // namespace walbd
