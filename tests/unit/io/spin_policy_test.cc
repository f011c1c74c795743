#include "io/spin_policy.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

using Action = SpinPolicy::Action;

constexpr TimePoint kNow{1h};

// Returns the policy of a thread whose events are `wait` apart, and `interval` apart on each of its
// descriptors.
SpinPolicy MakePolicy(Duration wait, Duration interval) {
  SpinPolicy policy;
  for (int index = 0; index < 1000; ++index) {
    policy.RecordWait(wait);
    policy.RecordEvent(interval);
  }
  return policy;
}

TEST(SpinPolicyTest, SleepsUntilWaitsAreShort) {
  EXPECT_EQ(SpinPolicy().SelectAction(kNow), Action::kSleep);
  EXPECT_EQ(MakePolicy(2ms, 2ms).SelectAction(kNow), Action::kSleep);
}

TEST(SpinPolicyTest, SpinsThroughBackToBackDiskWrites) {
  EXPECT_EQ(MakePolicy(400us, 700us).SelectAction(kNow), Action::kSpin);
}

TEST(SpinPolicyTest, CoalescesIndependentClientsUnlessTheyNeedSeveralThreads) {
  SpinPolicy policy = MakePolicy(30us, 6ms);
  EXPECT_EQ(policy.SelectAction(kNow), Action::kCoalesce);
  policy.SetHasSiblingThreads(true);
  EXPECT_EQ(policy.SelectAction(kNow), Action::kSpin);
}

TEST(SpinPolicyTest, ToleratesOneLongWaitAndStopsAfterSeveral) {
  SpinPolicy policy = MakePolicy(20us, 50us);
  policy.RecordWait(10ms);
  EXPECT_EQ(policy.SelectAction(kNow), Action::kSpin);
  for (int index = 0; index < 5; ++index) policy.RecordWait(10ms);
  EXPECT_EQ(policy.SelectAction(kNow), Action::kSleep);
}

TEST(SpinPolicyTest, AlwaysSleepsForInfrequentRequestsWithThreeQuickReplies) {
  SpinPolicy policy;
  policy.SetHasSiblingThreads(true);
  for (int request = 0; request < 100; ++request) {
    for (const Duration wait : {100us, 10us, 10us, 5000us}) {
      EXPECT_EQ(policy.SelectAction(kNow), Action::kSleep);
      policy.RecordWait(wait);
    }
  }
}

TEST(SpinPolicyTest, SuspendsSpinningAfterPreemption) {
  SpinPolicy policy = MakePolicy(20us, 50us);
  policy.RecordPoll(kNow - 5us, kNow);
  EXPECT_EQ(policy.SelectAction(kNow), Action::kSpin);
  policy.RecordPoll(kNow - 30s, kNow);
  EXPECT_NE(policy.SelectAction(kNow + 50ms), Action::kSpin);
  EXPECT_EQ(policy.SelectAction(kNow + 1s), Action::kSpin);
}

}  // namespace
}  // namespace walbd
