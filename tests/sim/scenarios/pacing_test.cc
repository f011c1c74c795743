// F4: what a slow member costs the clients, and which members stay current at saturation.

#include <ostream>
#include <vector>

#include "store/superblock.h"
#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kPacingLinkBytesPerSecond = 16 * kMiB;
// The writes of one block that such a link carries, with their headers.
constexpr double kLinkWritesPerSecond = 4020;

// Each volume has a gateway of its own, and the nodes' links limit the rate.
class PacingScenario {
 public:
  explicit PacingScenario(const LoadOptions& options)
      : load(options),
        scenario(0, {.gateway_count = options.volume_count,
                     .volume_block_counts = std::vector<uint64_t>(options.volume_count, 1024),
                     .node = {.journal_size = 128 * kMiB, .disk = {.long_delay_probability = 0}},
                     .network = {.max_segment_bytes = 32 * kKiB}}) {
    for (const size_t node_index : {kA, kB, kC}) SetLinkPercent(node_index, 100);
    load.Start(scenario);
  }
  ~PacingScenario() {
    load.Stop();
    for (const size_t node_index : {kA, kB, kC}) SetLinkPercent(node_index, 10'000);
  }

  void SetLinkPercent(size_t node_index, uint64_t percent) {
    scenario.GetNetwork().SetIngressBandwidth(scenario.GetNode(node_index).GetName(),
                                              kPacingLinkBytesPerSecond * percent / 100);
  }

  MeasuredLoad load;
  Scenario scenario;
};

struct SaturatedLoad {
  const char* name;
  LoadOptions options;
  uint64_t max_lagging_entry_count;  // A tenth of a second of writes, or the entries in flight.
};

void PrintTo(const SaturatedLoad& load, std::ostream* output) { *output << load.name; }

class SaturatedPacingTest : public ::testing::TestWithParam<SaturatedLoad> {
 protected:
  PacingScenario cluster_{GetParam().options};
};

INSTANTIATE_TEST_SUITE_P(
    Loads, SaturatedPacingTest,
    ::testing::Values(
        SaturatedLoad{"OneVolume", {.queue_depth = 32}, 400},
        SaturatedLoad{"DepthOne", {.volume_count = 16}, 25},
        SaturatedLoad{"Mixed", {.volume_count = 8, .queue_depth = 5, .read_probability = 0.3}, 50},
        SaturatedLoad{"Bulk", {.volume_count = 2, .queue_depth = 2, .request_blocks = 256}, 32}));

TEST_P(SaturatedPacingTest, F4NearlyEqualMemberStaysCurrent) {
  const double unpaced_rate = cluster_.load.Measure(4s).requests_per_second;
  cluster_.SetLinkPercent(kC, 85);
  cluster_.scenario.RunFor(4s);
  const LoadReport report = cluster_.load.Measure(8s);
  EXPECT_LE(report.max_lagging_entry_count, GetParam().max_lagging_entry_count);
  EXPECT_GT(report.requests_per_second, unpaced_rate * 0.8);
  EXPECT_GT(cluster_.scenario.GetEventCount("writer.paced"), 0);
  EXPECT_EQ(cluster_.scenario.GetEventCount("writer.member_left_window"), 0);
}

TEST_P(SaturatedPacingTest, F4SlowerMemberCostsNoRate) {
  const double unpaced_rate = cluster_.load.Measure(4s).requests_per_second;
  cluster_.SetLinkPercent(kC, 50);
  EXPECT_GT(cluster_.load.Measure(2s).requests_per_second, unpaced_rate * 0.8);
  EXPECT_GT(cluster_.load.Measure(4s).requests_per_second, unpaced_rate * 0.95);
}

TEST_P(SaturatedPacingTest, F4EqualMemberCatchesUpAfterAPause) {
  cluster_.scenario.RunFor(2s);
  cluster_.scenario.GetNode(kC).Pause();
  cluster_.scenario.RunFor(600ms);
  cluster_.scenario.GetNode(kC).Resume();
  cluster_.scenario.RunFor(9s);
  EXPECT_LE(cluster_.load.Measure(2s).max_lagging_entry_count, GetParam().max_lagging_entry_count);
}

// The parameter is the size of a write, in blocks.
class RejoinPacingTest : public ::testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(RequestBlocks, RejoinPacingTest, ::testing::Values(1, 16, 256));

TEST_P(RejoinPacingTest, F4EqualMemberRejoinsAtSaturationAfterLeavingTheWindow) {
  PacingScenario cluster({.queue_depth = 4, .request_blocks = GetParam()});
  Scenario& scenario = cluster.scenario;
  const double unpaced_rate = cluster.load.Measure(2s).requests_per_second;
  scenario.GetNode(kC).Pause();
  scenario.WaitUntil("C leaves the window",
                     [&] { return scenario.GetEventCount("writer.member_left_window") > 0; });
  scenario.GetNode(kC).Resume();
  const uint64_t max_lagging_entry_count = 100 / GetParam() + 8;
  LoadReport report;
  for (int count = 0; count < 5; ++count) {
    report = cluster.load.Measure(3s);
    EXPECT_GT(report.requests_per_second, unpaced_rate * 0.8);
    if (report.max_lagging_entry_count <= max_lagging_entry_count) break;
  }
  EXPECT_LE(report.max_lagging_entry_count, max_lagging_entry_count);
  EXPECT_EQ(scenario.GetEventCount("writer.member_left_window"), 1);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
}

TEST(GradualPacingTest, F4RateDoesNotFollowAMemberThatSlowsDownGradually) {
  PacingScenario cluster({.volume_count = 8, .queue_depth = 4});
  for (uint64_t percent = 100; percent >= 50; percent -= 5) {
    cluster.SetLinkPercent(kC, percent);
    EXPECT_GT(cluster.load.Measure(1600ms).requests_per_second, kLinkWritesPerSecond * 0.8)
        << percent;
  }
}

// The parameter is the bandwidth of node C's link, as a percentage of its peers'. The load
// needs 50.
class OpenLoopPacingTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kOpenLoopVolumeCount = 16;

  PacingScenario cluster_{{.volume_count = kOpenLoopVolumeCount,
                           .queue_depth = 8,
                           .requests_per_second = kLinkWritesPerSecond / 2 / kOpenLoopVolumeCount}};
};

INSTANTIATE_TEST_SUITE_P(Percent, OpenLoopPacingTest, ::testing::Values(10, 30, 45, 50, 60));

TEST_P(OpenLoopPacingTest, F4SlowMemberKeepsTheP99) {
  const Duration control_latency = cluster_.load.Measure(2s).p99_latency;
  cluster_.SetLinkPercent(kC, GetParam());
  const LoadReport report = cluster_.load.Measure(4s);
  EXPECT_LT(report.p99_latency, 2 * control_latency);
  EXPECT_LT(report.max_latency, 20ms);
}

// The journals absorb a probe, so only the stores' reports show the rate that the quorum sustains.
TEST(FlusherPacingTest, F4MemberWithANearlyEqualFlusherStaysCurrent) {
  constexpr uint64_t kFlushedJournalSize = 32 * kMiB;
  MeasuredLoad load({.volume_count = 4, .queue_depth = 32});
  Scenario scenario(0, {.gateway_count = 4,
                        .volume_block_counts = std::vector<uint64_t>(4, 8192),
                        .node = {.journal_size = kFlushedJournalSize,
                                 .disk = {.long_delay_probability = 0},
                                 .store = {.flusher_count = 4}}});
  for (const size_t node_index : {kA, kB, kC}) {
    const Duration delay = node_index == kC ? 1170us : 1000us;
    scenario.GetNode(node_index).GetDisk().GetOptions().get_extra_delay =
        [delay](DiskOperation operation, uint64_t offset, uint64_t) {
          const bool is_beyond_journal = offset >= kHeaderRegionSize + kFlushedJournalSize;
          return operation == DiskOperation::kWrite && is_beyond_journal ? delay : Duration();
        };
  }
  load.Start(scenario);
  scenario.RunFor(12s);
  // Without pacing, each replica would lack over 1,000 entries by now.
  EXPECT_LT(load.Measure(4s).max_lagging_entry_count, 300);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
  load.Stop();
}

}  // namespace
}  // namespace walbd::sim
