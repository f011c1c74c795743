// F6: small requests beside bulk data of other volumes.

#include <vector>

#include "store/superblock.h"
#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kSharedLinkBytesPerSecond = 64 * kMiB;
constexpr size_t kBulkVolumeCount = 2;
// The time in which the link carries one piece of each bulk volume.
constexpr Duration kBulkPieceTime =
    Duration(1s) * kBulkVolumeCount * kBulkBlocks * kBlockSize / kSharedLinkBytesPerSecond;

// The parameter is the read probability of the bulk load. All volumes share one gateway's
// connections, and every host's link has the same rate.
class BulkNeighborTest : public ::testing::TestWithParam<double> {
 protected:
  BulkNeighborTest() {
    for (size_t index = 1; index <= kBulkVolumeCount; ++index) {
      Client& client = scenario_.Attach(kFirstGateway, AttachMode::kClient, {}, index);
      scenario_.WriteBlocks(client, 0, 1024);
      client.session.Close();
    }
    for (const Host* host : scenario_.GetHosts()) {
      scenario_.GetNetwork().SetIngressBandwidth(host->GetName(), kSharedLinkBytesPerSecond);
    }
  }

  double MeasureLinkUtilization() {
    return bulk_.Measure(1s).requests_per_second * kMiB / kSharedLinkBytesPerSecond;
  }

  void TearDown() override {
    quiet_.Stop();
    bulk_.Stop();
  }

  MeasuredLoad quiet_{{.queue_depth = 32, .read_probability = 0.3, .requests_per_second = 500}};
  MeasuredLoad bulk_{{.first_volume_index = 1,
                      .volume_count = kBulkVolumeCount,
                      .queue_depth = 4,
                      .request_blocks = 256,
                      .read_probability = GetParam()}};
  Scenario scenario_{0,
                     {.gateway_count = 1,
                      .volume_block_counts = {1024, 1024, 1024},
                      .node = {.journal_size = 64 * kMiB, .disk = {.long_delay_probability = 0}},
                      .network = {.max_segment_bytes = 32 * kKiB}}};
};

INSTANTIATE_TEST_SUITE_P(ReadProbability, BulkNeighborTest, ::testing::Values(0, 1));

TEST_P(BulkNeighborTest, F6SmallRequestsWaitForFewPiecesAndTheLinkStaysBusy) {
  quiet_.Start(scenario_);
  bulk_.Start(scenario_);
  scenario_.RunFor(500ms);
  // Without the window, 8 MiB would be queued, which is 64 times kBulkPieceTime.
  EXPECT_LT(quiet_.Measure(3s).p99_latency, 3 * kBulkPieceTime);
  EXPECT_GT(MeasureLinkUtilization(), 0.85);
}

TEST_P(BulkNeighborTest, F6BulkDataKeepsItsRateOnAPathWithALongRoundTrip) {
  scenario_.GetNetwork().GetOptions().min_latency = 5ms;
  scenario_.GetNetwork().GetOptions().max_latency = 5ms;
  scenario_.GetNetwork().GetOptions().socket_buffer_bytes = 4 * kMiB;
  quiet_.Start(scenario_);
  bulk_.Start(scenario_);
  scenario_.RunFor(1500ms);
  EXPECT_LT(quiet_.Measure(1s).p99_latency, 20ms);
  EXPECT_GT(MeasureLinkUtilization(), 0.75);  // One piece for each volume would use a fifth.
}

TEST(BulkDiscardTest, F6DiscardsTakeAFifthOfTheTimeBesideSmallWritesAndFinish) {
  constexpr uint64_t kDiscardedExtentCount = 16;
  constexpr Duration kDiscardTime = 20ms;
  MeasuredLoad quiet({.queue_depth = 8, .requests_per_second = 500});
  Scenario scenario(0, {.volume_block_counts = {1024, kDiscardedExtentCount * kExtentBlocks}});
  Client& writer = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  for (uint64_t extent = 0; extent < kDiscardedExtentCount; ++extent) {
    scenario.WriteBlock(writer, extent * kExtentBlocks);
  }
  quiet.Start(scenario);
  scenario.RunFor(10s);  // The flushers map the extents.
  std::vector<TimePoint> discard_times;
  scenario.GetNode(kA).GetDisk().GetOptions().get_extra_delay = [&](DiskOperation operation,
                                                                    uint64_t, uint64_t) {
    if (operation != DiskOperation::kDiscard) return Duration();
    discard_times.push_back(scenario.GetSimulation().GetTime());
    return kDiscardTime;
  };
  writer.session.Submit(
      {RequestKind::kWriteZeroes, CellRange::FromBlocks(0, kDiscardedExtentCount * kExtentBlocks)});
  scenario.WaitUntil("the extents are discarded",
                     [&] { return discard_times.size() >= kDiscardedExtentCount; });
  scenario.GetNode(kA).GetDisk().GetOptions().get_extra_delay = nullptr;
  quiet.Stop();
  ASSERT_GE(discard_times.size(), kDiscardedExtentCount);
  const Duration interval = (discard_times.back() - discard_times.front()) /
                            static_cast<int64_t>(discard_times.size() - 1);
  EXPECT_GE(interval, 5 * kDiscardTime);
  EXPECT_LT(interval, 6 * kDiscardTime);
}

}  // namespace
}  // namespace walbd::sim
