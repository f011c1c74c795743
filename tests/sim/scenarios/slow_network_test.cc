// Large writes on a network that is slower than the stores.

#include <gmock/gmock.h>

#include <vector>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr size_t kLoadedVolumeCount = 4;
constexpr uint64_t kWriteBlocks = 256;
constexpr uint64_t kLoadQueueDepth = 4;
constexpr uint64_t kFastBytesPerSecond = 24 * kMiB;

// Each volume rewrites its 4 MiB with writes of 1 MiB. The volumes are spread over the gateways.
class BulkWriteTest : public ::testing::Test {
 protected:
  BulkWriteTest(size_t gateway_count, uint64_t journal_size, uint64_t bytes_per_second)
      : scenario_(0, {.gateway_count = gateway_count,
                      .volume_block_counts =
                          std::vector(kLoadedVolumeCount, kLoadQueueDepth * kWriteBlocks),
                      .node = {.journal_size = journal_size},
                      .network = {.min_latency = 1ms,
                                  .max_latency = 1ms,
                                  .bytes_per_second = bytes_per_second,
                                  .max_segment_bytes = 32 * kKiB}}) {}

  void StartWrites() {
    for (size_t index = 0; index < kLoadedVolumeCount; ++index) {
      const size_t gateway_index = index % scenario_.GetGateways().size();
      clients_.push_back(&scenario_.Attach(gateway_index, AttachMode::kClient, {}, index));
    }
    for (Client* client : clients_) {
      for (uint64_t slot = 0; slot < kLoadQueueDepth; ++slot) Rewrite(*client, slot * kWriteBlocks);
    }
  }

  void Rewrite(Client& client, uint64_t first_block) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(first_block, kWriteBlocks)},
                          [this, &client, first_block] {
                            written_bytes_ += kWriteBlocks * kBlockSize;
                            if (is_writing_) Rewrite(client, first_block);
                          });
  }

  // Returns the bytes written per second.
  uint64_t MeasureRate(Duration duration) {
    written_bytes_ = 0;
    scenario_.RunFor(duration);
    return written_bytes_ * 1s / duration;
  }

  void TearDown() override { is_writing_ = false; }

  bool is_writing_ = true;
  uint64_t written_bytes_ = 0;
  std::vector<Client*> clients_;
  Scenario scenario_;
};

// One gateway, whose connections limit the rate.
class SlowNetworkTest : public BulkWriteTest {
 protected:
  SlowNetworkTest() : BulkWriteTest(1, 64 * kMiB, kFastBytesPerSecond) {}
};

TEST_F(SlowNetworkTest, ReplicaOnANearlyEqualPathStaysCurrent) {
  const uint64_t slow_bytes_per_second = kFastBytesPerSecond * 9 / 10;
  scenario_.GetNetwork().SetBandwidth("node2", slow_bytes_per_second);
  StartWrites();
  EXPECT_GT(MeasureRate(16s), slow_bytes_per_second * 9 / 10);
  EXPECT_EQ(scenario_.GetEventCount("writer.member_left_window"), 0);
}

TEST_F(SlowNetworkTest, F4ReplicaOnAPathOfSixtyPercentDoesNotSetTheRate) {
  scenario_.GetNetwork().SetBandwidth("node2", kFastBytesPerSecond * 6 / 10);
  StartWrites();
  EXPECT_GT(MeasureRate(6s), kFastBytesPerSecond * 9 / 10);
}

TEST_F(SlowNetworkTest, R15ReplicaOnATenTimesSlowerPathDoesNotSetTheRate) {
  scenario_.GetNetwork().SetBandwidth("node2", kFastBytesPerSecond / 10);
  StartWrites();
  EXPECT_GT(MeasureRate(6s), kFastBytesPerSecond * 9 / 10);
}

// One gateway per volume. The gateways share each node's link, which limits the rate.
class SharedLinkTest : public BulkWriteTest {
 protected:
  static constexpr uint64_t kLinkBytesPerSecond = 48 * kMiB;

  SharedLinkTest() : BulkWriteTest(kLoadedVolumeCount, 192 * kMiB, kLinkBytesPerSecond) {
    for (const NodeHost& node : scenario_.GetNodes()) {
      scenario_.GetNetwork().SetIngressBandwidth(node.GetName(), kLinkBytesPerSecond);
    }
  }

  void CheckRejoinAfterPause(Duration timeout) {
    StartWrites();
    scenario_.RunFor(200ms);
    scenario_.GetNode(kC).Pause();
    scenario_.WaitUntil("the replicas of C leave the window", [&] {
      return scenario_.GetEventCount("writer.member_left_window") == kLoadedVolumeCount;
    });
    scenario_.GetNode(kC).Resume();
    EXPECT_GT(MeasureRate(timeout), kLinkBytesPerSecond * 8 / 10);
    EXPECT_THAT(scenario_.DescribeSessions(), testing::Not(testing::HasSubstr("catching up")));
    EXPECT_EQ(scenario_.GetEventCount("writer.member_left_window"), kLoadedVolumeCount);
    EXPECT_EQ(scenario_.GetEventCount("replica.resync_started"), 0);
  }
};

TEST_F(SharedLinkTest, R15ReplicaWithAThirdOfTheBandwidthDoesNotSetTheRate) {
  scenario_.GetNetwork().SetIngressBandwidth("node2", kLinkBytesPerSecond / 3);
  StartWrites();
  EXPECT_GT(MeasureRate(6s), kLinkBytesPerSecond * 9 / 10);
}

TEST_F(SharedLinkTest, ReplicaRejoinsAfterAPause) {
  scenario_.GetNetwork().SetIngressBandwidth("node2", kLinkBytesPerSecond * 3 / 2);
  CheckRejoinAfterPause(8s);
}

TEST_F(SharedLinkTest, EqualReplicaRejoinsAfterAPause) {
  CheckRejoinAfterPause(15s);
  EXPECT_GT(scenario_.GetEventCount("replica.starved"), 0);
}

TEST(SlowLinkTest, FrameThatOutlastsTheSilenceTimeoutArrives) {
  constexpr uint64_t kBytesPerSecond = 100 * kKiB;
  Scenario scenario(0, {.network = {.max_segment_bytes = 16 * kKiB}});
  Client& client = scenario.Attach(kFirstGateway);
  const std::string& gateway_name = scenario.GetGateway(kFirstGateway).GetName();
  scenario.GetNetwork().SetBandwidth(gateway_name, kBytesPerSecond);
  for (const RequestKind kind : {RequestKind::kWrite, RequestKind::kRead}) {
    client.session.Submit({kind, CellRange::FromBlocks(0, kWriteBlocks)});
    scenario.WaitUntilIdle(client);
  }
  scenario.GetNetwork().SetBandwidth(gateway_name, kFastBytesPerSecond);
}

TEST(SlowLinkTest, ResyncTransfersEachBlockOnce) {
  constexpr uint64_t kVolumeSize = 24 * kMiB;
  Scenario scenario(0, {.volume_block_counts = {kVolumeSize / kBlockSize},
                        .network = {.max_segment_bytes = 32 * kKiB}});
  scenario.ForceResync(scenario.Attach(kFirstGateway), kC);
  scenario.GetNetwork().SetIngressBandwidth("node2", kMiB);
  scenario.StartNodes({kC});
  scenario.RunFor(kVolumeSize / kMiB * 1250ms);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_ended"), 1);
  scenario.GetNetwork().SetIngressBandwidth("node2", kGiB);
}

// The volumes' queued writes delay each message to a store by 2 s.
class SaturatedLinkTest : public BulkWriteTest {
 protected:
  SaturatedLinkTest() : BulkWriteTest(1, 64 * kMiB, kFastBytesPerSecond) {}
};

TEST_F(SaturatedLinkTest, EpochStartsBehindTheWritesOfOtherVolumes) {
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(scenario_.AddVolume(kWriteBlocks)));
  const std::string& gateway_name = scenario_.GetGateway(kFirstGateway).GetName();
  scenario_.GetNetwork().SetBandwidth(gateway_name, 8 * kMiB);
  StartWrites();
  scenario_.RunFor(1s);
  scenario_.Attach(kFirstGateway, AttachMode::kClient, {}, kLoadedVolumeCount);
  EXPECT_EQ(scenario_.GetEventCount("writer.start_timeout"), 0);
  scenario_.GetNetwork().SetBandwidth(gateway_name, kFastBytesPerSecond);
}

}  // namespace
}  // namespace walbd::sim
