#include "store/flush_window.h"

#include <gtest/gtest.h>

#include <utility>

namespace walbd {
namespace {

TEST(FlushWindowTest, SaturatedThreadCoversItsIteration) {
  EXPECT_EQ(ComputeFlushWindow({.flusher_count = 5}), 5U);
  EXPECT_EQ(ComputeFlushWindow({.flusher_count = 5, .queueing_delay = 150us}), 55U);
  EXPECT_EQ(ComputeFlushWindow({.flusher_count = 5, .queueing_delay = 1s}), 80U);
}

TEST(FlushWindowTest, YieldingFlusherReachesItsLimitBeforeTheThrottleStarts) {
  FlushDemand demand{.flusher_count = 32, .queueing_delay = 1s, .yields_to_journal = true};
  for (const auto& [fill, expected_window] :
       {std::pair{0.0, 32U}, {0.2, 32U}, {0.23, 64U}, {0.29, 256U}, {1.5, 512U}}) {
    demand.journal_fill = fill;
    EXPECT_EQ(ComputeFlushWindow(demand), expected_window) << fill;
  }
}

}  // namespace
}  // namespace walbd
