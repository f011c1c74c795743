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

TEST(LagLimiterTest, AdmitsOneEntryForTwoAcknowledged) {
  LagLimiter limiter;
  limiter.OnAcknowledged(6, kStart);
  int entry_count = 0;
  for (; !limiter.ShouldHold(1, {}, kStart); ++entry_count) limiter.OnEntryNumbered(1);
  EXPECT_EQ(entry_count, 3);
}

TEST(LagLimiterTest, SilentMemberHoldsNothing) {
  LagLimiter limiter;
  limiter.OnAcknowledged(1, kStart);
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart + 10ms));
  EXPECT_FALSE(limiter.ShouldHold(1, {}, kStart + 50ms));
}

TEST(LagLimiterTest, MemberWithADeepQueueIsNotTakenForSilent) {
  LagLimiter limiter;
  limiter.OnAcknowledged(1, kStart + 60ms);
  EXPECT_TRUE(limiter.ShouldHold(1, 60ms, kStart + 180ms));
  EXPECT_FALSE(limiter.ShouldHold(1, 60ms, kStart + 230ms));
}

TEST(LagLimiterTest, ProgressOnOtherVolumesDelaysSilenceForTwoSeconds) {
  LagLimiter limiter;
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
  EXPECT_TRUE(limiter.ShouldHold(1, {}, kStart));
}

TEST(LagLimiterTest, SlowMemberOfASaturatedClusterIsKept) {
  LagLimiter limiter;
  EXPECT_FALSE(HoldContinuously(limiter, 10s, 90));
}

TEST(LagLimiterTest, MemberThatKeepsIdlePeersWaitingIsIgnoredForAWhile) {
  LagLimiter limiter;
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
  limiter.OnAcknowledged(1000, kStart);
  int entry_count = 0;
  for (; !limiter.ShouldHold(64, {}, kStart); ++entry_count) limiter.OnEntryNumbered(64);
  EXPECT_EQ(entry_count, 4);
}

}  // namespace
}  // namespace walbd
