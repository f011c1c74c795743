#include "replica/background_budget.h"

#include <gtest/gtest.h>

#include <functional>
#include <thread>
#include <vector>

#include "replica/latency_monitor.h"

namespace walbd {
namespace {

constexpr uint64_t kBatchBytes = 128 * kKiB;

// One thread with unlimited copies to make, and a client that sends 10,000 requests a second.
class BudgetTest : public ::testing::Test {
 protected:
  // `get_latency` maps the current rate in MiB/s to a latency. Returns the mean rate in MiB/s.
  uint64_t Run(Duration duration, const std::function<Duration(uint64_t)>& get_latency) {
    uint64_t copied_bytes = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      const uint64_t rate = budget_.GetBytesPerSecond(now_).value_or(0) / kMiB;
      monitor_.Record(now_, get_latency(is_copying_ ? rate : 0));
      for (; is_copying_ && start_time_ <= now_; copied_bytes += kBatchBytes) {
        start_time_ = budget_.Reserve(now_, BackgroundWork::kCopy, kBatchBytes);
      }
    }
    return copied_bytes / kMiB * 1s / duration;
  }
  void MeasureBaseline(Duration latency) {
    is_copying_ = false;
    Run(2s, [latency](uint64_t) { return latency; });
    is_copying_ = true;
  }

  BackgroundBudget budget_;
  LatencyMonitor monitor_{budget_, LatencySignal::kStore};
  TimePoint now_{1h};
  TimePoint start_time_;
  bool is_copying_ = true;
};

TEST_F(BudgetTest, RateIsUnlimitedWithoutClients) {
  MeasureBaseline(1ms);
  now_ += 2s;
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(budget_.Reserve(now_, BackgroundWork::kCopy, kGiB), now_);
  }
}

TEST_F(BudgetTest, RateSettlesWhereLatencyRises) {
  MeasureBaseline(1ms);
  const auto get_latency = [](uint64_t rate) { return rate > 500 ? 5ms : 1ms; };
  Run(2s, get_latency);
  EXPECT_NEAR(Run(10s, get_latency), 450, 100);
}

TEST_F(BudgetTest, RateNeverFallsBelowTheMinimum) {
  MeasureBaseline(1ms);
  Duration latency = 2ms;
  const auto get_latency = [&latency](uint64_t) { return latency += latency / 2000; };
  Run(500ms, get_latency);
  EXPECT_NEAR(Run(1s, get_latency), 16, 1);
}

TEST_F(BudgetTest, BaselineFollowsAHigherClientLoadAndNotTheCopy) {
  MeasureBaseline(1ms);
  const auto get_latency = [](uint64_t rate) { return rate > 200 ? 40ms : 8ms; };
  Run(3s, get_latency);
  EXPECT_NEAR(Run(60s, get_latency), 180, 40);
  EXPECT_LT(monitor_.GetBaseline(), 10ms);
  Run(1s, [](uint64_t) { return 1ms; });
  EXPECT_LT(monitor_.GetBaseline(), 2ms);
}

TEST_F(BudgetTest, UrgentWorkIsNotDelayedAndLeavesTheMinimumToOtherWork) {
  MeasureBaseline(1ms);
  Run(1s, [](uint64_t) { return 1ms; });
  EXPECT_EQ(budget_.Reserve(now_, BackgroundWork::kUrgentRead, kGiB), now_);
  EXPECT_EQ(budget_.Reserve(now_, BackgroundWork::kUrgentCopy, kGiB), now_);
  EXPECT_EQ(budget_.GetBytesPerSecond(now_), BackgroundBudget::kMinBytesPerSecond);
  EXPECT_GT(budget_.GetBytesPerSecond(now_ + 200ms), 100 * kMiB);
}

TEST(BackgroundBudget, ThreadsShareTheOperatorsLimit) {
  BackgroundBudget budget(/*max_copy_bytes_per_second=*/kMiB);
  const TimePoint now(1h);
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int index = 0; index < 1000; ++index) {
          budget.Reserve(now, BackgroundWork::kCopy, kMiB);
          budget.ReportLatency(now, LatencySignal::kWriter, {.sample_count = 1});
        }
      });
    }
  }
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(
                budget.Reserve(now, BackgroundWork::kCopy, kMiB) - now),
            4000s);
}

}  // namespace
}  // namespace walbd
