#include "io/spin_policy.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

constexpr TimePoint kNow{1h};

SpinPolicy MakeSpinningPolicy() {
  SpinPolicy policy;
  for (int index = 0; index < 100; ++index) policy.RecordWait(20us);
  return policy;
}

TEST(SpinPolicyTest, SpinsOnlyAfterShortWaits) {
  EXPECT_FALSE(SpinPolicy().ShouldSpin(kNow));
  EXPECT_TRUE(MakeSpinningPolicy().ShouldSpin(kNow));
}

TEST(SpinPolicyTest, ToleratesOneLongWaitAndStopsAfterSeveral) {
  SpinPolicy policy = MakeSpinningPolicy();
  policy.RecordWait(10ms);
  EXPECT_TRUE(policy.ShouldSpin(kNow));
  for (int index = 0; index < 5; ++index) policy.RecordWait(10ms);
  EXPECT_FALSE(policy.ShouldSpin(kNow));
}

TEST(SpinPolicyTest, NeverSpinsForInfrequentRequestsWithThreeQuickReplies) {
  SpinPolicy policy;
  for (int request = 0; request < 100; ++request) {
    for (const Duration wait : {100us, 10us, 10us, 5000us}) {
      EXPECT_FALSE(policy.ShouldSpin(kNow));
      policy.RecordWait(wait);
    }
  }
}

TEST(SpinPolicyTest, SuspendsSpinningAfterPreemption) {
  SpinPolicy policy = MakeSpinningPolicy();
  policy.RecordSpin(kNow - SpinPolicy::kSpinLimit, kNow);
  EXPECT_TRUE(policy.ShouldSpin(kNow));
  policy.RecordSpin(kNow - 30s, kNow);
  EXPECT_FALSE(policy.ShouldSpin(kNow + 50ms));
  EXPECT_TRUE(policy.ShouldSpin(kNow + 1s));
}

}  // namespace
}  // namespace walbd
