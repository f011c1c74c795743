#include "replica/copy_progress.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

// Returns how many of the attempt's steps count as progress.
uint64_t RunFailingAttempt(CopyProgress& progress, int step_count) {
  const uint64_t previous_count = progress.step_count;
  for (int step = 0; step < step_count; ++step) progress.RecordStep();
  progress.RecordFailedAttempt();
  return progress.step_count - previous_count;
}

TEST(CopyProgressTest, AttemptsThatKeepFailingAtOneStepAreNoProgress) {
  CopyProgress progress;
  for (uint32_t index = 0; index < CopyProgress::kMaxFailedAttemptCount; ++index)
    EXPECT_EQ(RunFailingAttempt(progress, 10), 10);
  EXPECT_EQ(RunFailingAttempt(progress, 10), 0);
  EXPECT_EQ(RunFailingAttempt(progress, 12), 2);
  EXPECT_EQ(RunFailingAttempt(progress, 12), 12);
}

TEST(CopyProgressTest, AttemptsThatReachNoSourceDoNotDiscountTheNextListing) {
  CopyProgress progress;
  RunFailingAttempt(progress, 10);
  for (int index = 0; index < 100; ++index) RunFailingAttempt(progress, 0);
  EXPECT_EQ(RunFailingAttempt(progress, 10), 10);
}

}  // namespace
}  // namespace walbd
