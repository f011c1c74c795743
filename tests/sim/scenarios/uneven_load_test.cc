// Saturating writers on more nodes than a volume has replicas, so that the nodes' loads differ.

#include <gtest/gtest-spi.h>

#include <ostream>
#include <vector>

#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kUnevenLinkBytesPerSecond = 8 * kMiB;
constexpr size_t kUnevenNodeCount = 8;
// One node has five of their replicas, and the others four.
constexpr size_t kUnevenVolumeCount = 11;

struct UnevenLoad {
  const char* name;
  uint64_t queue_depth;
  uint64_t request_blocks;
  uint64_t max_lagging_entry_count;
};

void PrintTo(const UnevenLoad& load, std::ostream* output) { *output << load.name; }

// Each volume has a gateway of its own, and the nodes' equal links limit the rate.
class UnevenLoadTest : public ::testing::TestWithParam<UnevenLoad> {
 protected:
  UnevenLoadTest() {
    SetLinkRates(kUnevenLinkBytesPerSecond);
    load_.Start(scenario_);
  }

  void TearDown() override {
    load_.Stop();
    SetLinkRates(kGiB);
  }

  void SetLinkRates(uint64_t bytes_per_second) {
    for (const NodeHost& node : scenario_.GetNodes()) {
      scenario_.GetNetwork().SetIngressBandwidth(node.GetName(), bytes_per_second);
    }
  }

  // Returns the rate of the load over the rate at which every link is saturated.
  static double ComputeLinkUtilization(const LoadReport& report) {
    const auto request_size = static_cast<double>(GetParam().request_blocks * kBlockSize);
    return report.requests_per_second * request_size * kReplicaCount /
           (kUnevenNodeCount * kUnevenLinkBytesPerSecond);
  }

  MeasuredLoad load_{{.volume_count = kUnevenVolumeCount,
                      .queue_depth = GetParam().queue_depth,
                      .request_blocks = GetParam().request_blocks}};
  Scenario scenario_{0,
                     {.node_count = kUnevenNodeCount,
                      .gateway_count = kUnevenVolumeCount,
                      .volume_block_counts = std::vector<uint64_t>(kUnevenVolumeCount, 1024),
                      .node = {.journal_size = 64 * kMiB, .disk = {.long_delay_probability = 0}},
                      .controller = {.rebalances = false},
                      .network = {.max_segment_bytes = 32 * kKiB}}};
};

INSTANTIATE_TEST_SUITE_P(Loads, UnevenLoadTest,
                         ::testing::Values(UnevenLoad{"Bulk", 4, 128, 24},
                                           UnevenLoad{"Small", 32, 1, 50}));

// It is expected to fail: journal/bugs/slow_replica_stays_behind.md.
TEST_P(UnevenLoadTest, MemberOnABusierNodeStaysCurrent) {
  scenario_.RunFor(20s);
  const LoadReport report = load_.Measure(6s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(report.max_lagging_entry_count, GetParam().max_lagging_entry_count),
      "max_lagging_entry_count");
  EXPECT_GT(ComputeLinkUtilization(report), 0.85);
}

TEST_P(UnevenLoadTest, F4NodeThatSlowsDownIsNotFollowed) {
  scenario_.RunFor(4s);
  const double healthy_rate = load_.Measure(3s).requests_per_second;
  const VolumeLayout layout = scenario_.GetLayout(scenario_.GetVolume());
  scenario_.GetNetwork().SetIngressBandwidth(scenario_.GetMemberNode(layout.members[0]).GetName(),
                                             kUnevenLinkBytesPerSecond / 10);
  // The node serves over a third of the volumes. Pacing costs up to a fifth for one more cycle.
  EXPECT_GT(load_.Measure(2s).requests_per_second, healthy_rate * 0.8);
  EXPECT_GT(load_.Measure(3s).requests_per_second, healthy_rate * 0.9);
}

TEST_P(UnevenLoadTest, F4SlowPathToABusyNodeIsNotFollowed) {
  const VolumeLayout layout = scenario_.GetLayout(scenario_.GetVolume());
  const auto get_commit_seq = [&] {
    const GetStatusRequest request{.volume_id = layout.volume_id};
    return scenario_.CallStore(layout.members[0].store, request).value().replicas.at(0).commit_seq;
  };
  const auto count_commits = [&] {
    scenario_.RunFor(6s);
    const uint64_t first_seq = get_commit_seq();
    scenario_.RunFor(4s);
    return static_cast<double>(get_commit_seq() - first_seq);
  };
  const auto set_path_rate = [&](uint64_t bytes_per_second) {
    scenario_.GetNetwork().SetPathBandwidth(scenario_.GetGateway(0).GetName(),
                                            scenario_.GetMemberNode(layout.members[1]).GetName(),
                                            bytes_per_second);
  };
  const double healthy_count = count_commits();
  set_path_rate(kUnevenLinkBytesPerSecond / 20);
  EXPECT_GT(count_commits(), healthy_count * 0.8);
  set_path_rate(kGiB);
}

}  // namespace
}  // namespace walbd::sim
