#include "writer/lag_limiter.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

constexpr TimePoint kStart{1h};

// Holds writes throughout `duration`. Returns whether the limiter decided to ignore the member.
bool HoldContinuously(LagLimiter& limiter, Duration duration, uint8_t peer_utilization_percent) {
  for (TimePoint now = kStart; now < kStart + duration; now += 10ms) {
    if (limiter.RecordHold(1, 10ms, {peer_utilization_percent, 0, now}, now)) return true;
  }
  return false;
}

int CountAdmittedEntries(LagLimiter& limiter, uint64_t cost_blocks) {
  int entry_count = 0;
  for (; !limiter.ShouldHold(cost_blocks, {}, kStart); ++entry_count)
    limiter.OnEntryNumbered(cost_blocks);
  return entry_count;
}

TEST(LagLimiterTest, AdmitsOneEntryForTwoAcknowledged) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(6, kStart);
  EXPECT_EQ(CountAdmittedEntries(limiter, 1), 3);
}

TEST(LagLimiterTest, PacesAboveTheMembersRateForAPeriodAfterTheLag) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.SetLagging(false, kStart);
  limiter.OnAcknowledged(6, kStart);
  EXPECT_EQ(CountAdmittedEntries(limiter, 1), 8);
  EXPECT_TRUE(limiter.IsPacing(kStart + 100ms));
  EXPECT_FALSE(limiter.IsPacing(kStart + 300ms));
}

TEST(LagLimiterTest, BulkEntriesAreNotPacedAfterTheLag) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnEntryNumbered(64);
  limiter.SetLagging(true, kStart + 1ms);
  EXPECT_TRUE(limiter.IsPacing(kStart + 1ms));
  limiter.SetLagging(false, kStart + 2ms);
  EXPECT_FALSE(limiter.IsPacing(kStart + 2ms));
}

TEST(LagLimiterTest, SilentMemberHoldsNothing) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(1, kStart);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart + 10ms));
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 50ms));
}

TEST(LagLimiterTest, MemberWithADeepQueueIsNotTakenForSilent) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(1, kStart + 60ms);
  EXPECT_TRUE(limiter.ShouldHold(1, 60ms, kStart + 180ms));
  EXPECT_FALSE(limiter.ShouldHold(1, 60ms, kStart + 230ms));
}

TEST(LagLimiterTest, ProgressOnOtherVolumesDelaysSilenceForTwoSeconds) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(1, kStart);
  limiter.OnStoreProgress(kStart + 1s);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart + 1s));
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 1050ms));
  limiter.OnStoreProgress(kStart + 3s);
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 3s));
}

TEST(LagLimiterTest, CreditFromBeforeTheLagIsNotKept) {
  LagLimiter limiter;
  limiter.OnAcknowledged(100, kStart);
  limiter.SetLagging(false, kStart);
  limiter.SetLagging(true, kStart);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart));
}

TEST(LagLimiterTest, SlowMemberOfASaturatedClusterIsKept) {
  LagLimiter limiter;
  EXPECT_FALSE(HoldContinuously(limiter, 10s, 90));
}

TEST(LagLimiterTest, MemberThatKeepsIdlePeersWaitingIsIgnoredForAWhile) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  ASSERT_TRUE(HoldContinuously(limiter, 1s, 10));
  limiter.OnAcknowledged(1, kStart + 1s);
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 1s));
  limiter.OnAcknowledged(0, kStart + 3s);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart + 3s));
}

TEST(LagLimiterTest, PeerReportFromTheStartOfAHoldIsNotEvidence) {
  LagLimiter limiter;
  for (TimePoint now = kStart; now < kStart + 1s; now += 10ms) {
    EXPECT_FALSE(limiter.RecordHold(1, 10ms, {.report_time = kStart}, now));
  }
  EXPECT_TRUE(limiter.RecordHold(1, 10ms, {.report_time = kStart + 1s}, kStart + 1s));
}

TEST(LagLimiterTest, IdleTimeBeforeTheLagIsNotQueueTime) {
  LagLimiter limiter;
  limiter.OnAcknowledged(1, kStart);
  limiter.SetLagging(true, kStart + 10s);
  limiter.OnStoreProgress(kStart + 11s);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart + 11s));
}

TEST(LagLimiterTest, SlowAcknowledgementsExtendTheSilenceTimeoutOnlyForLargeEntries) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(1, kStart + 100ms);
  EXPECT_TRUE(limiter.ShouldHold(64, {}, kStart + 290ms));
  EXPECT_FALSE(limiter.ShouldHold(64, {}, kStart + 310ms));
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 150ms));
}

TEST(LagLimiterTest, StartOfAResyncAdmitsFewLargeEntries) {
  LagLimiter limiter;
  limiter.SetLagging(true, kStart);
  limiter.OnAcknowledged(1000, kStart);
  EXPECT_EQ(CountAdmittedEntries(limiter, 64), 4);
}

}  // namespace
}  // namespace walbd
