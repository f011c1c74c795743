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
  EXPECT_EQ(SpinPolicy().GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakeSpinningPolicy().GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
}

TEST(SpinPolicyTest, ToleratesOneLongWaitAndStopsAfterSeveral) {
  SpinPolicy policy = MakeSpinningPolicy();
  policy.RecordWait(10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
  for (int index = 0; index < 5; ++index) policy.RecordWait(10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

TEST(SpinPolicyTest, NeverSpinsForInfrequentRequestsWithThreeQuickReplies) {
  SpinPolicy policy;
  for (int request = 0; request < 100; ++request) {
    for (const Duration wait : {100us, 10us, 10us, 5000us}) {
      EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
      policy.RecordWait(wait);
    }
  }
}

TEST(SpinPolicyTest, SuspendsSpinningAfterPreemption) {
  SpinPolicy policy = MakeSpinningPolicy();
  policy.RecordSpin(kNow - SpinPolicy::kSpinLimit, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
  policy.RecordSpin(kNow - 30s, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 50ms), 0us);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 1s), SpinPolicy::kSpinLimit);
}

// Returns the policy of a loop that waits `gap` for each request, and `latency` for its completion.
SpinPolicy MakePolicyForRequests(Duration latency, Duration gap) {
  SpinPolicy policy;
  for (int request = 0; request < 100; ++request) {
    policy.RecordWait(gap);
    policy.RecordWait(latency);
    policy.RecordRequestLatency(latency, kNow);
  }
  return policy;
}

TEST(SpinPolicyTest, SpinsThroughBackToBackDiskWrites) {
  SpinPolicy policy = MakePolicyForRequests(400us, 300us);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
  policy.RecordSpin(kNow - SpinPolicy::kLongSpinLimit, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
  policy.RecordSpin(kNow - 3ms, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

TEST(SpinPolicyTest, DropsTheLongLimitWhenRequestsStop) {
  EXPECT_EQ(MakePolicyForRequests(400us, 300us).GetSpinLimit(kNow + 20ms), 0us);
}

TEST(SpinPolicyTest, HasNoLongLimitForInfrequentSlowOrQuickRequests) {
  EXPECT_EQ(MakePolicyForRequests(400us, 5ms).GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicyForRequests(50us, 10us).GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
  SpinPolicy policy = MakePolicyForRequests(400us, 300us);
  policy.RecordRequestLatency(7ms, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

}  // namespace
}  // namespace walbd
