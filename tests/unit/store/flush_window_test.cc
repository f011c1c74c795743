#include "store/flush_window.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/store/store_harness.h"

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
       {std::pair{0.0, 1U}, {0.06, 1U}, {0.1, 4U}, {0.29, 256U}, {1.5, 512U}}) {
    demand.journal_fill = fill;
    EXPECT_EQ(ComputeFlushWindow(demand), expected_window) << fill;
  }
}

// A store with small requests, whose block writes take kBlockWriteTime each.
class YieldingFlusherTest : public testing::Test {
 protected:
  static constexpr Duration kBlockWriteTime = 1ms;

  YieldingFlusherTest() {
    harness_.disk.GetOptions().long_delay_probability = 0;
    harness_.SetDelay(sim::DiskOperation::kWrite, harness_.GetBlockRegion(), kBlockWriteTime);
    log_.RecordSmallRequest();
  }

  // Appends 200 blocks, of which none are adjacent.
  void AppendScatteredBlocks() {
    for (uint64_t index = 0; index < 200; ++index)
      log_.Commit(harness_.Append(log_, MakeWrite({2 * index, 1}, index + 1)));
    harness_.WaitUntilDurable(log_);
  }

  StoreHarness harness_{{.device_size = 4 * kGiB, .journal_size = 64 * kMiB}};
  ReplicaLog& log_ = harness_.CreateReplica(1, 16 * 1024);
};

TEST_F(YieldingFlusherTest, SmallBacklogHasOneWriteInFlight) {
  AppendScatteredBlocks();
  const TimePoint start_time = harness_.process->GetTime();
  harness_.WaitUntilDrained();
  EXPECT_GE(harness_.process->GetTime() - start_time, 200 * kBlockWriteTime);
  EXPECT_LT(Duration(harness_.store->GetStatistics().flusher_busy_ns), 20 * kBlockWriteTime);
}

TEST_F(YieldingFlusherTest, FlushRequestSpeedsUpTheRunningRound) {
  AppendScatteredBlocks();
  harness_.WaitUntil([this] { return harness_.store->GetStatistics().flushed_bytes > 0; });
  const TimePoint start_time = harness_.process->GetTime();
  harness_.Flush(log_);
  EXPECT_LT(harness_.process->GetTime() - start_time, 30 * kBlockWriteTime);
}

// The load needs about 15 block writes in flight.
TEST_F(YieldingFlusherTest, WindowGrowsWithoutThrottlingTheLoad) {
  WriteLoad load(harness_, log_, {.queue_depth = 12, .think_time = 1ms});
  load.RunUntilWritten(64 * kMiB);
  EXPECT_EQ(harness_.store->GetStatistics().throttle_delay_ns, 0U);
  EXPECT_LT(harness_.store->GetStatistics().journal_unflushed_bytes, 16 * kMiB);
  load.StopAndVerify();
}

}  // namespace
}  // namespace walbd
