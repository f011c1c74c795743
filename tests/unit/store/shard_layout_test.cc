#include "store/shard_layout.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace walbd {
namespace {

constexpr uint64_t kTebibyte = 1024 * kGiB;

std::optional<Superblock> PlanMaxShards(const Superblock& superblock, uint64_t replica_count,
                                        uint64_t spare_extent_count = UINT32_MAX) {
  return PlanShards(superblock, replica_count, spare_extent_count,
                    {.max_shard_count = kMaxShardCount});
}

// The geometry of a format.
Superblock MakeSuperblock(uint64_t device_size, uint64_t journal_size = 2 * kGiB) {
  return {.journal_size = journal_size,
          .checkpoint_log_size = std::min(std::max(device_size / 128, journal_size / 8), 2 * kGiB),
          .extent_count = static_cast<uint32_t>(device_size / kExtentSize),
          .format_version = kFeatureFormatVersion};
}

uint32_t CountPlannedShards(const Superblock& superblock, uint64_t replica_count = 0) {
  return PlanMaxShards(superblock, replica_count).value_or(superblock).GetShardCount();
}

TEST(ShardLayoutTest, ShardCountFollowsTheJournalSize) {
  EXPECT_EQ(CountPlannedShards(MakeSuperblock(16 * kGiB, 64 * kMiB)), 1U);
  EXPECT_EQ(CountPlannedShards(MakeSuperblock(16 * kGiB, 256 * kMiB)), 4U);
  EXPECT_EQ(CountPlannedShards(MakeSuperblock(16 * kGiB)), 8U);
  for (const uint64_t size : {7, 14, 20, 64, 256})
    EXPECT_EQ(CountPlannedShards(MakeSuperblock(size * kTebibyte)), 8U) << size;
}

TEST(ShardLayoutTest, OnlyALargeDeviceGivesUpExtentsAndOnlySpareOnes) {
  EXPECT_EQ(PlanMaxShards(MakeSuperblock(7 * kTebibyte), 0).value().metadata_extent_count, 0U);
  const Superblock superblock = MakeSuperblock(20 * kTebibyte);
  const uint32_t extent_count = PlanMaxShards(superblock, 0).value().metadata_extent_count;
  EXPECT_GT(extent_count, 0U);
  EXPECT_LT(extent_count, superblock.extent_count / 2000);
  EXPECT_EQ(PlanMaxShards(superblock, 0, extent_count - 1).value().GetShardCount(), 7U);
  const Superblock planned = PlanMaxShards(superblock, 0, 0).value();
  EXPECT_EQ(planned.GetShardCount(), 3U);
  EXPECT_EQ(planned.metadata_extent_count, 0U);
}

TEST(ShardLayoutTest, StoreOfAnEarlierFormatVersionHasOneShard) {
  Superblock superblock = MakeSuperblock(kTebibyte);
  superblock.format_version = kIntegrityFormatVersion;
  EXPECT_EQ(CountPlannedShards(superblock), 1U);
}

TEST(ShardLayoutTest, FirstShardHoldsEveryExistingReplicaAndTheTotalLimitIsKept) {
  const Superblock superblock = MakeSuperblock(16 * kGiB);
  ASSERT_EQ(superblock.GetMaxReplicaCount(), 512U);
  for (const uint64_t replica_count : {0, 64, 65, 300, 504}) {
    const Superblock planned = PlanMaxShards(superblock, replica_count).value();
    EXPECT_GE(MakeShardView(planned, 0).GetMaxReplicaCount(), replica_count);
    uint64_t total_count = 0;
    for (uint32_t index = 0; index < planned.GetShardCount(); ++index)
      total_count += MakeShardView(planned, index).GetMaxReplicaCount();
    EXPECT_EQ(total_count, 512U) << replica_count;
  }
  EXPECT_EQ(CountPlannedShards(superblock, 505), 1U);
}

TEST(ShardLayoutTest, RegionsOfTheShardsAreDisjoint) {
  for (const uint64_t device_size : {16 * kGiB, kTebibyte + 5 * kGiB, 14 * kTebibyte}) {
    const Superblock superblock = MakeSuperblock(device_size);
    const Superblock planned = PlanMaxShards(superblock, 100).value();
    std::vector<RingRegion> regions;
    for (uint32_t index = 0; index < planned.GetShardCount(); ++index) {
      const Superblock view = MakeShardView(planned, index);
      EXPECT_EQ(view.GetChecksumPageOffset(7), superblock.GetChecksumPageOffset(7));
      EXPECT_EQ(view.GetExtentOffset(7), superblock.GetExtentOffset(7));
      regions.push_back(view.GetJournal());
      for (size_t mirror = 0; mirror < 2; ++mirror) {
        regions.push_back(view.GetCheckpointLog(mirror));
        regions.push_back({view.GetRootOffsets()[mirror], kBlockSize});
      }
      // The split writes these while the old log still needs its mirror 0.
      EXPECT_GE(std::min(view.GetRootOffsets()[1], view.GetCheckpointLog(1).offset),
                superblock.GetCheckpointLog(1).offset);
      for (uint64_t group = 0; index > 0 && group < view.GetGroupCount(); ++group)
        regions.push_back({view.GetDeltaPageOffset(group), kBlockSize});
    }
    const uint64_t pages_offset = superblock.GetChecksumPageOffset(0);
    regions.push_back(
        {pages_offset, superblock.GetExtentOffset(planned.GetDataExtentCount()) - pages_offset});
    const uint32_t end_extent =
        superblock.extent_count - (planned.metadata_extent_count > 0 ? 1 : 0);
    regions.push_back({superblock.GetExtentOffset(end_extent), 0});
    std::ranges::sort(regions, {}, &RingRegion::offset);
    EXPECT_EQ(regions.front().offset, kHeaderRegionSize);
    EXPECT_EQ(regions.back().size, 0U);
    for (size_t index = 1; index < regions.size(); ++index)
      ASSERT_LE(regions[index - 1].offset + regions[index - 1].size, regions[index].offset);
  }
}

TEST(ShardLayoutTest, IllegalLayoutIsRejected) {
  const Superblock planned = PlanMaxShards(MakeSuperblock(kTebibyte), 0).value();
  for (const uint32_t count : {kMaxShardCount, UINT32_MAX}) {
    Superblock changed = planned;
    changed.further_shard_count = count;
    EXPECT_FALSE(HasValidShardLayout(changed)) << count;
  }
  for (const uint32_t count : {1U, UINT32_MAX}) {
    Superblock changed = planned;
    changed.metadata_extent_count = count;
    EXPECT_FALSE(HasValidShardLayout(changed)) << count;
  }
  for (const uint64_t size : {uint64_t{0}, 8 * kMiB, 64 * kMiB + kBlockSize, kGiB}) {
    Superblock changed = planned;
    changed.further_shard_log_size = size;
    EXPECT_FALSE(HasValidShardLayout(changed)) << size;
  }
}

}  // namespace
}  // namespace walbd
