// These tests measure simulated time. They print their figures for journal/throttle.md.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <list>
#include <ostream>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint64_t kJournalSize = 32 * kMiB;

template <typename T>
T GetQuantile(std::vector<T> values, double quantile) {
  std::ranges::sort(values);
  return values.at(static_cast<size_t>(quantile * static_cast<double>(values.size() - 1)));
}

// A store whose block region takes about 6,000 writes a second, far fewer than its journal.
class ThrottleTest : public testing::Test {
 protected:
  ThrottleTest() {
    harness.disk.GetOptions().long_delay_probability = 0;
    harness.SetDelay(sim::DiskOperation::kWrite, harness.GetBlockRegion(), 2ms);
  }

  WriteLoad& AddLoad(LoadOptions options, uint64_t block_count = 65536) {
    return loads.emplace_back(harness, harness.CreateReplica(loads.size() + 1, block_count),
                              options);
  }

  uint64_t CountCompletedBlocks() const {
    uint64_t block_count = 0;
    for (const WriteLoad& load : loads) block_count += load.completed_blocks;
    return block_count;
  }

  // Returns the blocks that complete in the next 100 ms.
  uint64_t RunWindow() {
    const uint64_t block_count = CountCompletedBlocks();
    harness.simulation.RunFor(100ms);
    return CountCompletedBlocks() - block_count;
  }

  // Sequential writes merge, so the flusher passes them many times faster than random writes.
  WriteLoad& AddSequentialLoad() {
    WriteLoad& load = AddLoad({.queue_depth = 8, .entry_blocks = kMaxEntryBlocks});
    load.RunUntilWritten(8 * kJournalSize);
    return load;
  }

  // Includes the transition from the unthrottled rate.
  void ExpectSmoothRate() {
    std::vector<uint64_t> window_blocks;
    uint64_t peak_size = 0;
    for (int window = 0; window < 60; ++window) {
      window_blocks.push_back(RunWindow());
      peak_size = std::max(peak_size, harness.store->GetStatistics().journal_unflushed_bytes);
    }
    const uint64_t median = GetQuantile(window_blocks, 0.5);
    const uint64_t minimum = std::ranges::min(window_blocks);
    fmt::print("blocks per 100 ms: minimum {}, median {}; peak fill {}%\n", minimum, median,
               100 * peak_size / kJournalSize);
    EXPECT_GT(harness.store->GetStatistics().throttle_delay_ns, 0U);
    EXPECT_GE(minimum * 10, median * 7);
    EXPECT_GT(median, 0U);
    EXPECT_EQ(harness.simulation.GetEventCount("store.journal_full"), 0U);
  }

  StoreHarness harness{
      {.device_size = 64 * kGiB, .journal_size = kJournalSize, .store = {.flusher_count = 16}}};
  std::list<WriteLoad> loads;
};

TEST_F(ThrottleTest, F1DeepQueuesSlowDownSmoothly) {
  for (int index = 0; index < 4; ++index) AddLoad({.queue_depth = 32});
  ExpectSmoothRate();
}

TEST_F(ThrottleTest, F1ManyShallowQueuesSlowDownSmoothly) {
  for (int index = 0; index < 100; ++index) AddLoad({.queue_depth = 1});
  ExpectSmoothRate();
}

TEST_F(ThrottleTest, F1SlowSyncsSlowDownSmoothly) {
  harness.disk.GetOptions().get_extra_delay = [](sim::DiskOperation operation, uint64_t, uint64_t) {
    return operation == sim::DiskOperation::kSync ? 30ms : 0ms;
  };
  for (int index = 0; index < 4; ++index) AddLoad({.queue_depth = 32});
  ExpectSmoothRate();
}

TEST_F(ThrottleTest, F1RandomBurstAfterSequentialWritesSlowsDownSmoothly) {
  AddSequentialLoad().Stop();
  harness.WaitUntilDrained();
  for (int index = 0; index < 4; ++index) AddLoad({.queue_depth = 32});
  ExpectSmoothRate();
}

TEST_F(ThrottleTest, F1SwitchToRandomWritesWhileThrottledSlowsDownSmoothly) {
  harness.SetDelay(sim::DiskOperation::kWrite, harness.GetBlockRegion(), 5ms);
  AddSequentialLoad().Stop();
  ASSERT_GT(harness.store->GetStatistics().throttle_delay_ns, 0U);
  for (int index = 0; index < 4; ++index) AddLoad({.queue_depth = 32});
  ExpectSmoothRate();
}

enum class StallScope : uint8_t { kDevice, kBlockWrites, kSyncs };

void PrintTo(StallScope scope, std::ostream* stream) {
  *stream << std::array{"Device", "BlockWrites", "Syncs"}.at(static_cast<size_t>(scope));
}

// A throttled store, in which the operations of the parameter's scope stall once.
class ThrottleStallTest : public ThrottleTest, public testing::WithParamInterface<StallScope> {
 protected:
  ThrottleStallTest() {
    for (int index = 0; index < 8; ++index) AddLoad({.queue_depth = 32});
    harness.simulation.RunFor(3s);
    steady_block_count = std::ranges::max(RunWindows(5));
  }

  std::vector<uint64_t> RunWindows(int window_count) {
    std::vector<uint64_t> window_blocks(window_count);
    std::ranges::generate(window_blocks, [this] { return RunWindow(); });
    return window_blocks;
  }

  std::vector<uint64_t> RunStall(int window_count) {
    const TimePoint end_time = harness.process->GetTime() + window_count * 100ms;
    harness.disk.GetOptions().get_extra_delay = [this, end_time, region = harness.GetBlockRegion()](
                                                    sim::DiskOperation operation, uint64_t offset,
                                                    uint64_t) {
      const bool is_block_write =
          operation == sim::DiskOperation::kWrite && offset - region.offset < region.size;
      const bool is_stalled =
          GetParam() == StallScope::kDevice ||
          (GetParam() == StallScope::kSyncs ? operation == sim::DiskOperation::kSync
                                            : is_block_write);
      const Duration stall = is_stalled ? end_time - harness.process->GetTime() : 0ms;
      return std::max<Duration>(stall, is_block_write ? 2ms : 0ms);
    };
    return RunWindows(window_count);
  }

  uint64_t steady_block_count = 0;
};

TEST_P(ThrottleStallTest, F1RateRecoversWhenTheStallEnds) {
  RunStall(15);
  EXPECT_GE(RunWindow() * 4, steady_block_count);
  EXPECT_GE(std::ranges::min(RunWindows(20)) * 3, steady_block_count * 2);
}

INSTANTIATE_TEST_SUITE_P(Scopes, ThrottleStallTest,
                         testing::Values(StallScope::kDevice, StallScope::kBlockWrites,
                                         StallScope::kSyncs));

class FlusherStallTest : public ThrottleStallTest {};

// At the steady rate, the free space would last for 0.3 s.
TEST_P(FlusherStallTest, F1WritesSlowDownWithoutAHalt) {
  EXPECT_GE(std::ranges::min(RunStall(8)) * 25, steady_block_count);
}

INSTANTIATE_TEST_SUITE_P(Scopes, FlusherStallTest,
                         testing::Values(StallScope::kBlockWrites, StallScope::kSyncs));

TEST_F(ThrottleTest, F1BackloggedReplicasGetEqualShares) {
  const WriteLoad& small_writes = AddLoad({.queue_depth = 64});
  const WriteLoad& large_writes = AddLoad({.queue_depth = 16, .entry_blocks = 32});
  harness.simulation.RunFor(2s);
  const uint64_t small_start = small_writes.completed_blocks;
  const uint64_t large_start = large_writes.completed_blocks;
  harness.simulation.RunFor(1s);
  EXPECT_NEAR(static_cast<double>(small_writes.completed_blocks - small_start) /
                  static_cast<double>(large_writes.completed_blocks - large_start),
              1, 0.1);
}

TEST_F(ThrottleTest, F1QuietReplicaIsNotDelayedBehindABulkWriter) {
  // Transfers take no time, so that any added latency comes from the store.
  harness.disk.GetOptions().bytes_per_second = kTiB;
  WriteLoad& quiet = AddLoad({.queue_depth = 1, .think_time = 2ms});
  harness.simulation.RunFor(2s);
  const Duration p99_alone = GetQuantile(quiet.latencies, 0.99);
  harness.SetDelay(sim::DiskOperation::kWrite, harness.GetBlockRegion(), 20ms);
  AddLoad({.queue_depth = 16, .entry_blocks = kMaxEntryBlocks});
  harness.simulation.RunFor(1s);
  quiet.latencies.clear();
  harness.simulation.RunFor(2s);
  const Duration p99 = GetQuantile(quiet.latencies, 0.99);
  fmt::print("p99: {} us alone, {} us beside the bulk writer\n", p99_alone / 1us, p99 / 1us);
  EXPECT_GT(harness.store->GetStatistics().throttle_delay_ns, 0U);
  EXPECT_LE(p99, 2 * p99_alone);
}

TEST(WriteAmplificationTest, DepthOneWriteCostsOneJournalWrite) {
  StoreHarness harness;
  harness.disk.GetOptions().long_delay_probability = 0;
  WriteLoad load(harness, harness.CreateReplica(1, 4096), {.queue_depth = 1});
  const uint64_t batch_count = harness.store->GetStatistics().journal_batch_count;
  load.RunUntilWritten(1000 * kBlockSize);
  EXPECT_LE(harness.store->GetStatistics().journal_batch_count - batch_count, 1001U);
}

TEST(WriteAmplificationTest, LoadCostsLittleMoreThanTwoDeviceBytesPerByte) {
  StoreHarness harness({.device_size = 8 * kGiB, .journal_size = 128 * kMiB});
  WriteLoad load(harness, harness.CreateReplica(1, kGiB / kBlockSize), {.queue_depth = 256});
  load.RunUntilWritten(128 * kMiB);
  load.Stop();
  harness.WaitUntilDrained();
  const StoreStatistics totals = harness.store->GetStatistics();
  const auto appended_bytes = static_cast<double>(totals.appended_blocks * kBlockSize);
  const double journal_ratio = static_cast<double>(totals.journal_written_bytes) / appended_bytes;
  const double metadata_ratio = static_cast<double>(totals.metadata_written_bytes) / appended_bytes;
  fmt::print("per appended byte: journal {:.3f}, metadata {:.3f}\n", journal_ratio, metadata_ratio);
  EXPECT_LE(journal_ratio + metadata_ratio + 1, 2.1);
}

}  // namespace
}  // namespace walbd
