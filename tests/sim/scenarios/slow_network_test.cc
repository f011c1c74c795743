// Large writes on a network that is slower than the stores.

#include <vector>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr size_t kVolumeCount = 4;
constexpr uint64_t kWriteBlocks = 256;
constexpr uint64_t kQueueDepth = 4;
constexpr uint64_t kFastBytesPerSecond = 24 * kMiB;

// Each volume of one gateway rewrites its 4 MiB with writes of 1 MiB.
class SlowNetworkTest : public ::testing::Test {
 protected:
  void StartWrites(uint64_t slow_bytes_per_second) {
    scenario_.GetNetwork().SetBandwidth("node2", slow_bytes_per_second);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      clients_.push_back(&scenario_.Attach(kFirstGateway, AttachMode::kClient, {}, index));
    }
    for (Client* client : clients_) {
      for (uint64_t slot = 0; slot < kQueueDepth; ++slot) Rewrite(*client, slot * kWriteBlocks);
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
  Scenario scenario_{0,
                     {.volume_block_counts = std::vector(kVolumeCount, kQueueDepth* kWriteBlocks),
                      .node = {.journal_size = 64 * kMiB},
                      .network = {.min_latency = 1ms,
                                  .max_latency = 1ms,
                                  .bytes_per_second = kFastBytesPerSecond,
                                  .max_segment_bytes = 32 * kKiB}}};
};

TEST_F(SlowNetworkTest, ReplicaOnASlightlySlowerPathStaysCurrent) {
  const uint64_t slow_bytes_per_second = kFastBytesPerSecond * 6 / 10;
  StartWrites(slow_bytes_per_second);
  EXPECT_GT(MeasureRate(8s), slow_bytes_per_second * 8 / 10);
  EXPECT_EQ(scenario_.GetEventCount("writer.slow_member_ignored"), 0);
  EXPECT_EQ(scenario_.GetEventCount("writer.member_left_window"), 0);
}

TEST_F(SlowNetworkTest, R15ReplicaOnATenTimesSlowerPathDoesNotSetTheRate) {
  StartWrites(kFastBytesPerSecond / 10);
  EXPECT_GT(MeasureRate(6s), kFastBytesPerSecond * 7 / 10);
}

}  // namespace
}  // namespace walbd::sim
