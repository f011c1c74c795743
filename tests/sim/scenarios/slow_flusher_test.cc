// F1 in a cluster whose flushers have different rates.

#include <fmt/ranges.h>

#include <vector>

#include "store/superblock.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr size_t kVolumeCount = 4;
constexpr uint64_t kVolumeBlocks = 8192;
constexpr uint64_t kQueueDepth = 32;
constexpr uint64_t kJournalSize = 32 * kMiB;
constexpr Duration kBlockWriteTime = 1ms;

// The parameter is the time of node C's block writes, as a percentage of its peers'.
class SlowFlusherTest : public ::testing::TestWithParam<int> {
 protected:
  void SetBlockWriteTime(size_t node_index, Duration duration) {
    scenario_.GetNode(node_index).GetDisk().GetOptions().get_extra_delay =
        [duration](DiskOperation operation, uint64_t offset, uint64_t) {
          const bool is_beyond_journal = offset >= kHeaderRegionSize + kJournalSize;
          return operation == DiskOperation::kWrite && is_beyond_journal ? duration : Duration();
        };
  }

  // The stride keeps the flusher from merging or absorbing writes.
  void WriteNextBlock(Client& client, uint64_t write_index) {
    constexpr uint64_t kStride = 5063;
    const uint64_t block = write_index * kStride % kVolumeBlocks;
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, 1)},
                          [this, &client, write_index] {
                            ++write_count_;
                            if (is_writing_) WriteNextBlock(client, write_index + kQueueDepth);
                          });
  }

  void StartWrites() {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      Client& client = scenario_.Attach(kFirstGateway, AttachMode::kClient, {}, index);
      for (uint64_t slot = 0; slot < kQueueDepth; ++slot) WriteNextBlock(client, slot);
    }
  }

  uint64_t CountWrites(Duration duration) {
    write_count_ = 0;
    scenario_.RunFor(duration);
    return write_count_;
  }

  void TearDown() override { is_writing_ = false; }

  bool is_writing_ = true;
  uint64_t write_count_ = 0;
  Scenario scenario_{0,
                     {.volume_block_counts = std::vector(kVolumeCount, kVolumeBlocks),
                      .node = {.journal_size = kJournalSize,
                               .disk = {.long_delay_probability = 0},
                               .store = {.flusher_count = 8}}}};
};

TEST_P(SlowFlusherTest, F1RateDoesNotOscillateBesideASlowerFlusher) {
  SetBlockWriteTime(kA, kBlockWriteTime);
  SetBlockWriteTime(kB, kBlockWriteTime);
  SetBlockWriteTime(kC, kBlockWriteTime * GetParam() / 100);
  StartWrites();
  scenario_.RunFor(1s);  // The journals absorb the first writes.
  std::vector<uint64_t> write_counts(120);
  std::ranges::generate(write_counts, [this] { return CountWrites(100ms); });
  SCOPED_TRACE(fmt::format("writes per 100 ms: {}", write_counts));
  std::ranges::sort(write_counts);
  const uint64_t median = write_counts[write_counts.size() / 2];
  EXPECT_GT(write_counts.front(), median * 7 / 10);
  EXPECT_LT(write_counts.back(), median * 13 / 10);
  EXPECT_GT(scenario_.GetEventCount("store.throttled"), 0);
}

INSTANTIATE_TEST_SUITE_P(Percent, SlowFlusherTest, ::testing::Values(120, 200));

}  // namespace
}  // namespace walbd::sim
