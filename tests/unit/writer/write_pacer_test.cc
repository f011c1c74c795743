#include "writer/write_pacer.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  // Commits 10,000 blocks a second without pacing, up to the start of the third cycle.
  void RunUnpaced(Duration commit_latency) {
    for (; now_ <= TimePoint(kLoadPeriod + WritePacer::kProbeDuration); now_ += 100us) {
      if (pacer_.IsPhaseOver(now_)) pacer_.StartPhase(totals_, 0, now_, now_.time_since_epoch());
      ++totals_.entry_count;
      ++totals_.cost_blocks;
      totals_.block_seconds += std::chrono::duration<double>(commit_latency).count();
    }
  }

  int CountAdmittedEntries(Duration duration, uint64_t cost_blocks, uint64_t waiting_blocks) {
    int entry_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10us) {
      if (is_lagging_) pacer_.RecordLag(/*is_nearly_equal=*/true, now_);
      if (pacer_.TryAdmit(cost_blocks, waiting_blocks, now_) == Duration::zero()) ++entry_count;
    }
    return entry_count;
  }

  bool is_lagging_ = true;
  TimePoint now_;
  CommitTotals totals_;
  WritePacer pacer_{now_};
};

TEST_F(WritePacerTest, NothingWaitsBeforeTheFirstProbe) {
  EXPECT_EQ(CountAdmittedEntries(1ms, 1, 1), 100);
}

TEST_F(WritePacerTest, PacedRateIsAFixedShareOfTheCost) {
  RunUnpaced(10ms);
  EXPECT_NEAR(CountAdmittedEntries(100ms, 1, 1), 800, 2);
  EXPECT_NEAR(CountAdmittedEntries(500ms, 8, 8), 500, 2);
}

TEST_F(WritePacerTest, ProbeExceedsTheUnpacedRate) {
  RunUnpaced(10ms);
  CountAdmittedEntries(10ms, 1, 1);
  now_ = TimePoint(2 * kLoadPeriod);
  ASSERT_FALSE(pacer_.StartPhase(totals_, 0, now_, now_.time_since_epoch()));
  EXPECT_NEAR(CountAdmittedEntries(WritePacer::kProbeDuration, 1, 1), 1250, 2);
}

TEST_F(WritePacerTest, EndOfTheLagRemovesTheLimit) {
  RunUnpaced(10ms);
  CountAdmittedEntries(10ms, 1, 1);
  is_lagging_ = false;
  EXPECT_NEAR(CountAdmittedEntries(100ms, 1, 1), 10'000, 20);
  EXPECT_TRUE(pacer_.IsActive(now_));
  EXPECT_FALSE(pacer_.IsActive(now_ + kLoadPeriod));
}

TEST_F(WritePacerTest, PhasesFollowTheWallClock) {
  ASSERT_FALSE(pacer_.StartPhase(totals_, 0, now_, 5 * kLoadPeriod + 70ms));
  EXPECT_FALSE(pacer_.IsPhaseOver(now_ + 29ms));
  EXPECT_TRUE(pacer_.IsPhaseOver(now_ + 30ms));
}

TEST_F(WritePacerTest, MemberBelowTwoThirdsOfTheRateGetsNoPacing) {
  RunUnpaced(10ms);
  EXPECT_TRUE(pacer_.IsNearlyEqual(5400));  // Of 8,000.
  EXPECT_FALSE(pacer_.IsNearlyEqual(5300));
  EXPECT_FALSE(pacer_.IsNearlyEqual(0));
}

TEST_F(WritePacerTest, MostlyIdleVolumeNeverWaits) {
  RunUnpaced(40us);
  EXPECT_EQ(CountAdmittedEntries(1ms, 1, 1), 100);
}

TEST_F(WritePacerTest, QueueBeyondFourCommitLatenciesDoesNotWait) {
  RunUnpaced(1ms);
  EXPECT_LT(CountAdmittedEntries(100ms, 1, 38), 850);  // The paced rate, and one turn.
  EXPECT_EQ(CountAdmittedEntries(1ms, 1, 41), 100);
}

}  // namespace
}  // namespace walbd
