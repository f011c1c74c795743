// A database's log beside a deep queue of page writes (journal/database-logs.md).

#include <algorithm>
#include <cstdint>

#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

// The first volume has pages and, before them, logs. The second is a quiet neighbor.
class DatabaseLogTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kLinkBytesPerSecond = 64 * kMiB;
  static constexpr uint64_t kLogBlocks = 2048;
  static constexpr uint64_t kPageBlocks = 4;
  static constexpr uint64_t kPageCount = 1024;
  // Their 4 MiB take the link 62 ms.
  static constexpr uint64_t kPageDepth = 256;

  DatabaseLogTest() {
    for (const Host* host : scenario_.GetHosts()) {
      scenario_.GetNetwork().SetIngressBandwidth(host->GetName(), kLinkBytesPerSecond);
    }
    scenario_.GetNetwork().GetOptions().socket_buffer_bytes = 4 * kMiB;
  }

  void TearDown() override {
    is_running_ = false;
    neighbor_.Stop();
  }

  void StartPageWrites() {
    for (uint64_t count = 0; count < kPageDepth; ++count) WritePage();
  }

  void WritePage() {
    if (!is_running_) return;
    constexpr uint64_t kStride = 389;
    const uint64_t page = page_write_count_++ * kStride % kPageCount;
    client_.session.Submit(
        {RequestKind::kWrite, CellRange::FromBlocks(kLogBlocks + page * kPageBlocks, kPageBlocks)},
        [this] { WritePage(); });
  }

  // Writes `cell_count` cells at `cell`, and then the following ones, one request at a time.
  void WriteLog(uint64_t cell, uint64_t cell_count) {
    if (!is_running_) return;
    if (cell + cell_count > kLogBlocks * kCellsPerBlock) cell = 0;
    const TimePoint start_time = scenario_.GetSimulation().GetTime();
    client_.session.Submit({RequestKind::kWrite, {cell, cell + cell_count}}, [=, this] {
      max_log_latency_ =
          std::max(max_log_latency_, scenario_.GetSimulation().GetTime() - start_time);
      ++log_write_count_;
      WriteLog(cell + cell_count, cell_count);
    });
  }

  // Returns the pages' share of the link during `duration`. The logs' statistics start anew.
  double MeasurePageUtilization(Duration duration) {
    max_log_latency_ = {};
    log_write_count_ = 0;
    const uint64_t first_count = page_write_count_;
    scenario_.RunFor(duration);
    return static_cast<double>((page_write_count_ - first_count) * kPageBlocks * kBlockSize) /
           ToSeconds(duration) / kLinkBytesPerSecond;
  }

  bool is_running_ = true;
  uint64_t page_write_count_ = 0;
  uint64_t log_write_count_ = 0;
  Duration max_log_latency_{};
  MeasuredLoad neighbor_{{.first_volume_index = 1, .queue_depth = 32, .requests_per_second = 500}};
  Scenario scenario_{0,
                     {.gateway_count = 1,
                      .volume_block_counts = {kLogBlocks + kPageCount * kPageBlocks, 1024},
                      .node = {.journal_size = 128 * kMiB, .disk = {.long_delay_probability = 0}},
                      .network = {.max_segment_bytes = 32 * kKiB}}};
  Client& client_ = scenario_.Attach(kFirstGateway);
};

TEST_F(DatabaseLogTest, LogWritesPassThePagesOfTheirVolume) {
  StartPageWrites();
  WriteLog(0, 1);
  scenario_.RunFor(500ms);
  EXPECT_GT(MeasurePageUtilization(500ms), 0.8);
  EXPECT_GT(log_write_count_, 25);
  EXPECT_LT(max_log_latency_, 25ms);
}

TEST_F(DatabaseLogTest, PagesDoNotQueueAheadOfAnotherVolume) {
  neighbor_.Start(scenario_);
  StartPageWrites();
  scenario_.RunFor(300ms);
  EXPECT_LT(neighbor_.Measure(500ms).p99_latency, 20ms);
}

TEST_F(DatabaseLogTest, LogsThatFillTheWindowDoNotStarveThePages) {
  StartPageWrites();
  constexpr uint64_t kLogCount = 16;
  for (uint64_t index = 0; index < kLogCount; ++index) {
    WriteLog(index * kLogBlocks / kLogCount * kCellsPerBlock, 12 * kCellsPerBlock);
  }
  scenario_.RunFor(300ms);
  EXPECT_GT(MeasurePageUtilization(300ms), 0.03);
}

TEST_F(DatabaseLogTest, PagesRegainTheirRateAfterTheRoundTripGrows) {
  StartPageWrites();
  scenario_.RunFor(100ms);
  scenario_.GetNetwork().GetOptions().min_latency = 10ms;
  scenario_.GetNetwork().GetOptions().max_latency = 10ms;
  scenario_.RunFor(1500ms);
  EXPECT_GT(MeasurePageUtilization(300ms), 0.8);  // The smallest window would use a tenth.
}

}  // namespace
}  // namespace walbd::sim
