#include "io/spin_policy.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

constexpr TimePoint kNow{1h};

SpinPolicy MakePolicy(Duration wait, int wait_count) {
  SpinPolicy policy;
  for (int index = 0; index < wait_count; ++index) policy.RecordWait(wait);
  return policy;
}

TEST(SpinPolicyTest, SpinsOnlyAfterShortWaits) {
  EXPECT_EQ(SpinPolicy().GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(2ms, 1000).GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(20us, 20).GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
}

TEST(SpinPolicyTest, ToleratesOneLongWaitAndStopsAfterSeveral) {
  SpinPolicy policy = MakePolicy(20us, 1000);
  policy.RecordWait(10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
  for (int index = 0; index < 5; ++index) policy.RecordWait(10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

TEST(SpinPolicyTest, NeverSpinsForInfrequentRequestsWithThreeQuickReplies) {
  SpinPolicy policy;
  for (int request = 0; request < 1000; ++request) {
    for (const Duration wait : {100us, 10us, 10us, 5000us}) {
      EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
      policy.RecordWait(wait);
    }
  }
}

TEST(SpinPolicyTest, SuspendsSpinningAfterPreemption) {
  SpinPolicy policy = MakePolicy(20us, 20);
  policy.RecordPoll(kNow - SpinPolicy::kSpinLimit, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
  policy.RecordPoll(kNow - 30s, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 50ms), 0us);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 1s), SpinPolicy::kSpinLimit);
}

TEST(SpinPolicyTest, SpinsThroughDiskWritesOnlyWhileTheyAreBackToBack) {
  EXPECT_EQ(MakePolicy(400us, 20).GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(400us, 1000).GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
}

}  // namespace
}  // namespace walbd
