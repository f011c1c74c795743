#include "io/spin_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <utility>

namespace walbd {
namespace {

constexpr TimePoint kNow{1h};

SpinPolicy MakePolicy(Duration wait, int wait_count) {
  SpinPolicy policy;
  for (int index = 0; index < wait_count; ++index) policy.RecordWait(wait, wait);
  return policy;
}

TEST(SpinPolicyTest, SpinsOnlyAfterShortWaits) {
  EXPECT_EQ(SpinPolicy().GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(2ms, 1000).GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(20us, 20).GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
}

TEST(SpinPolicyTest, ToleratesOneLongWaitAndStopsAfterSeveral) {
  SpinPolicy policy = MakePolicy(20us, 1000);
  policy.RecordWait(10ms, 10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
  for (int index = 0; index < 40; ++index) policy.RecordWait(10ms, 10ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

TEST(SpinPolicyTest, NeverSpinsForInfrequentRequestsWithThreeQuickReplies) {
  SpinPolicy policy;
  for (int request = 0; request < 1000; ++request) {
    for (const Duration wait : {100us, 10us, 10us, 5000us}) {
      EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
      policy.RecordWait(wait, wait);
    }
  }
}

TEST(SpinPolicyTest, SuspendsSpinningAfterPreemption) {
  SpinPolicy policy = MakePolicy(20us, 20);
  policy.RecordPreemption(kNow - 4ms, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kSpinLimit);
  policy.RecordPreemption(kNow - 30s, kNow);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 50ms), 0us);
  EXPECT_EQ(policy.GetSpinLimit(kNow + 1s), SpinPolicy::kSpinLimit);
}

TEST(SpinPolicyTest, LosesLittleTimeToAProcessThatTakesTheCoreAtEveryPoll) {
  constexpr Duration kTimeSlice = 4ms;
  SpinPolicy policy = MakePolicy(20us, 20);
  Duration lost_time{};
  for (TimePoint now = kNow; now < kNow + 10s; now += kTimeSlice) {
    if (policy.GetSpinLimit(now) == 0us) continue;
    policy.RecordPreemption(now, now + kTimeSlice);
    lost_time += kTimeSlice;
  }
  EXPECT_GT(lost_time, 10'000ms / 40);
  EXPECT_LT(lost_time, 10'000ms / 30);
}

TEST(SpinPolicyTest, BusyThreadSpinsAlthoughItsWakeupsAreSlow) {
  SpinPolicy policy;
  for (int index = 0; index < 100; ++index) {
    policy.RecordWait(2ms, 10ms);
    policy.RecordWork(1ms);
  }
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
  policy.RecordWait(100ms, 100ms);
  EXPECT_EQ(policy.GetSpinLimit(kNow), 0us);
}

TEST(SpinPolicyTest, SpinsThroughDiskWritesOnlyWhileTheyAreBackToBack) {
  EXPECT_EQ(MakePolicy(400us, 20).GetSpinLimit(kNow), 0us);
  EXPECT_EQ(MakePolicy(400us, 1000).GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
}

// The third replica acknowledges once in ten writes, each of which has three other events.
TEST(SpinPolicyTest, SpinsThroughDiskWritesWithDeferredThirdCopy) {
  SpinPolicy policy;
  for (int index = 0; index < 1000; ++index)
    policy.RecordWait(index % 3 == 0 ? 350us : 25us, index % 31 == 0 ? 4ms : 400us);
  EXPECT_EQ(policy.GetSpinLimit(kNow), SpinPolicy::kLongSpinLimit);
}

// Returns the share of Poisson events from 200 sources before which the thread would poll.
double ComputePolledShare(double events_per_second) {
  constexpr int kEventCount = 100'000;
  constexpr Duration kServiceTime = 20us;
  std::mt19937_64 random(1);
  std::exponential_distribution<double> gap_ns(1 / (1e9 / events_per_second - kServiceTime / 1ns));
  std::array<Duration, 200> event_times{};
  Duration now = 1h;
  SpinPolicy policy;
  int polled_count = 0;
  for (int index = 0; index < kEventCount; ++index) {
    polled_count += policy.GetSpinLimit(kNow) > 0us ? 1 : 0;
    const Duration wait(static_cast<int64_t>(gap_ns(random)));
    now += wait + kServiceTime;
    policy.RecordWork(kServiceTime);
    policy.RecordWait(wait, now - std::exchange(event_times[random() % event_times.size()], now));
  }
  return static_cast<double>(polled_count) / kEventCount;
}

TEST(SpinPolicyTest, SpinsForIndependentSourcesOnlyAtAHighRate) {
  EXPECT_LT(ComputePolledShare(10'000), 0.001);
  EXPECT_GT(ComputePolledShare(25'000), 0.99);
}

}  // namespace
}  // namespace walbd
