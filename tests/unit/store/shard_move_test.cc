// The split of a store into shards, and moves of replicas between them.

#include <gtest/gtest.h>

#include <array>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint64_t kMovedReplicaId = 1;
constexpr BlockRange kMovedBlocks{0, 3 * kExtentBlocks};
constexpr std::array<uint8_t, 3> kMovedMetadata = {1, 2, 3};

struct ReplicaSummary {
  Tags tags;
  LogPosition last_position;
  uint64_t commit_seq = 0;
  Tags uncommitted_tags;
  std::vector<uint8_t> metadata;
  std::optional<std::vector<BlockRange>> changed_blocks;
  bool is_suspect = false;

  bool operator==(const ReplicaSummary&) const = default;
};

ReplicaSummary SummarizeReplica(StoreHarness& harness) {
  ReplicaLog& log = harness.GetReplica(kMovedReplicaId);
  ReplicaSummary summary{.tags = harness.Read(log, kMovedBlocks),
                         .last_position = log.GetLastPosition(),
                         .commit_seq = log.GetCommitSeq(),
                         .metadata = {log.GetMetadata().begin(), log.GetMetadata().end()},
                         .is_suspect = log.IsSuspect()};
  harness.Flush(log);  // The list is coarser for flushed entries.
  summary.changed_blocks = harness.ListChangedBlocks(log, 0);
  const std::vector<LogEntry> entries = harness.ReadEntries(log, log.GetCommitSeq()).value();
  for (const LogEntry& entry : entries) {
    std::ranges::copy(GetTags({.checksums = entry.checksums, .payload = entry.payload}),
                      std::back_inserter(summary.uncommitted_tags));
  }
  return summary;
}

// Leaves checksums in home pages, delta pages and the checkpoint log, unflushed entries, and an
// uncommitted entry for an extent that has no other data.
ReplicaSummary PopulateReplica(StoreHarness& harness) {
  ReplicaLog& log = harness.CreateReplica(kMovedReplicaId, kMovedBlocks.count);
  log.SetMetadata(kMovedMetadata);
  const auto& event_counts = harness.simulation.GetEventCounts();
  const auto count_compactions = [&event_counts] {
    return event_counts.contains("store.compaction") ? event_counts.at("store.compaction") : 0;
  };
  Tag tag = 1000;
  for (const uint64_t end_count = count_compactions() + 2; count_compactions() < end_count; ++tag) {
    harness.AppendStable(log, MakeWrite({tag * 37 % (2 * kExtentBlocks), 1}, tag));
    harness.Flush(log);
  }
  harness.AppendStable(log, MakeWrite({10, 4}, 10));
  harness.Append(log, MakeWrite({2 * kExtentBlocks + 5, 3}, 20));
  harness.WaitUntilDurable(log);
  sim::DiskImage image = harness.disk.TakeSnapshot();
  const ReplicaSummary summary = SummarizeReplica(harness);
  harness.RestartFromImage(std::move(image));
  return summary;
}

void MoveReplicaTo(StoreHarness& harness, uint32_t shard_index) {
  harness.simulation.RunTask(harness.MoveReplica(kMovedReplicaId, shard_index));
}

uint32_t GetMovedReplicaShard(const StoreHarness& harness) {
  return harness.GetShardOf(kMovedReplicaId).GetShardIndex();
}

class SplitTest : public testing::TestWithParam<uint32_t> {
 protected:
  SplitTest() : harness({.format_version = GetParam(), .shard_count = 3, .is_split = false}) {}

  void AllowSplit() {
    harness.store_options.min_format_version = kFormatVersion;
    harness.store_options.max_shard_count = 3;
  }

  StoreHarness harness;
};

TEST_P(SplitTest, PowerCutAtAnyWriteLosesNothing) {
  const ReplicaSummary expected = PopulateReplica(harness);
  const StoreProgress published = harness.store->GetProgress();
  harness.store_options.published_progress = published;
  AllowSplit();
  for (sim::DiskImage& image : harness.CollectWriteCrashImages([this] { harness.Restart(); })) {
    harness.RestartFromImage(std::move(image));
    ASSERT_EQ(harness.GetShardCount(), 3U);
    ASSERT_FALSE(harness.store->HasDamagedLastBatch());
    ASSERT_TRUE(SummarizeReplica(harness) == expected);
    // The progress continues without a jump, which would hide a later rollback.
    ASSERT_LT(harness.store->GetProgress().durable_position - published.durable_position, kMiB);
  }
}

TEST_P(SplitTest, EveryShardServesLapsOfWritesAfterIt) {
  const ReplicaSummary expected = PopulateReplica(harness);
  AllowSplit();
  const uint64_t boot_count = harness.store->GetProgress().boot_count;
  harness.Restart();
  EXPECT_EQ(harness.store->GetProgress().boot_count, boot_count + 1);
  for (uint32_t index = 0; index < 3; ++index) {
    Tags tags;
    {
      ReplicaLog& log = harness.CreateReplica(10 + index, 500, index);
      WriteLoad load(harness, log, {.entry_blocks = 16});
      load.RunUntilWritten(3 * kMinJournalSize);
      load.StopAndVerify();
      harness.WaitUntilDurable(log);
      tags = harness.Read(log, {0, 500});
    }
    harness.Restart();
    EXPECT_FALSE(harness.store->HasDamagedLastBatch());
    EXPECT_EQ(harness.Read(harness.GetReplica(10 + index), {0, 500}), tags);
  }
  MoveReplicaTo(harness, 2);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
}

TEST_P(SplitTest, FullFileSystemPostponesIt) {
  const ReplicaSummary expected = PopulateReplica(harness);
  AllowSplit();
  harness.disk.SetFileSystemFull(true);
  harness.Restart();
  EXPECT_EQ(harness.GetShardCount(), 1U);
  EXPECT_FALSE(harness.store->CanSplit());
  harness.disk.SetFileSystemFull(false);
  harness.Restart();
  EXPECT_EQ(harness.GetShardCount(), 3U);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
}

TEST_P(SplitTest, StoreOpensIfItsFileSystemFillsAtAnyWrite) {
  const ReplicaSummary expected = PopulateReplica(harness);
  const sim::DiskImage image = harness.disk.TakeSnapshot();
  AllowSplit();
  for (int write_index = 0, remaining_count = -1; remaining_count < 0; ++write_index) {
    remaining_count = write_index;
    harness.disk.GetOptions().get_extra_delay = [&](auto operation, uint64_t, uint64_t) {
      if (operation == sim::DiskOperation::kWrite && remaining_count-- == 0)
        harness.disk.SetFileSystemFull(true);
      return Duration::zero();
    };
    harness.RestartFromImage(image);
    harness.disk.GetOptions().get_extra_delay = nullptr;
    harness.disk.SetFileSystemFull(false);
    ASSERT_TRUE(SummarizeReplica(harness) == expected) << write_index;
    harness.Restart();
    ASSERT_EQ(harness.GetShardCount(), 3U);
    ASSERT_TRUE(SummarizeReplica(harness) == expected) << write_index;
  }
}

TEST_P(SplitTest, OldCopyIsStillDetected) {
  harness.CreateReplica(kMovedReplicaId, 64);
  sim::DiskImage old_image = harness.disk.TakeSnapshot();
  AllowSplit();
  harness.Restart();
  harness.store_options.published_progress = harness.store->GetProgress();
  harness.RestartFromImage(std::move(old_image));
  EXPECT_EQ(harness.GetShardCount(), 3U);
  EXPECT_TRUE(harness.GetReplica(kMovedReplicaId).IsSuspect());
}

TEST_P(SplitTest, SuperblockThatMissedItDoesNotOpenTheEarlierState) {
  harness.CreateReplica(kMovedReplicaId, 64);
  const std::vector<uint8_t> old_superblock = harness.disk.ReadBytes(0, kBlockSize);
  AllowSplit();
  harness.Restart();
  harness.CreateReplica(2, 64, 1);
  harness.Kill();
  harness.disk.WriteBytes(0, old_superblock);
  EXPECT_EQ(harness.Open().error().code, ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, SplitTest,
                         testing::Range(kFirstFormatVersion, kFormatVersion + 1));

TEST(LargeSplitTest, DeviceOf20TebibytesGetsEveryShardDespiteAPowerCut) {
  StoreHarness harness({.device_size = 20 * kGiB * 1024,
                        .format_version = kIntegrityFormatVersion,
                        .shard_count = kMaxShardCount});
  const ReplicaSummary expected = PopulateReplica(harness);
  const uint64_t old_capacity = harness.store->GetStatistics().capacity_bytes;
  harness.store_options.min_format_version = kFormatVersion;
  std::vector<sim::DiskImage> images = harness.CollectWriteCrashImages([&] { harness.Restart(); });
  for (size_t index = 0; index < images.size(); index += 37) {
    harness.RestartFromImage(std::move(images[index]));
    ASSERT_EQ(harness.GetShardCount(), kMaxShardCount);
    MoveReplicaTo(harness, 1 + index % (kMaxShardCount - 1));
    harness.Restart();
    ASSERT_TRUE(SummarizeReplica(harness) == expected);
  }
  const uint64_t capacity = harness.store->GetStatistics().capacity_bytes;
  EXPECT_EQ(old_capacity - capacity, harness.GetShardView(0).metadata_extent_count * kExtentSize);
  EXPECT_LT(capacity, old_capacity);
}

TEST(CanSplitTest, BecomesTrueWithTheSwitchToVersion4) {
  StoreHarness harness({.format_version = kIntegrityFormatVersion, .shard_count = 2});
  EXPECT_EQ(harness.GetShardCount(), 1U);
  EXPECT_FALSE(harness.store->CanSplit());
  harness.store->RaiseFormatVersion(kFeatureFormatVersion);
  harness.simulation.RunTask(harness.store->WaitForFormatVersion(kFeatureFormatVersion));
  EXPECT_TRUE(harness.store->CanSplit());
  harness.Restart();
  EXPECT_EQ(harness.GetShardCount(), 2U);
  EXPECT_FALSE(harness.store->CanSplit());
}

class ShardMoveTest : public testing::Test {
 protected:
  StoreHarness harness{{.device_size = 512 * kMiB, .shard_count = 3}};
  const ReplicaSummary expected = PopulateReplica(harness);
};

TEST_F(ShardMoveTest, WritesNoBlockAndKeepsTheSpaceAccounts) {
  harness.WaitUntilDrained();
  const StoreStatistics old_statistics = harness.store->GetStatistics();
  const RingRegion blocks = harness.GetBlockRegion();
  harness.disk.GetOptions().get_extra_delay = [blocks](auto operation, uint64_t offset, uint64_t) {
    EXPECT_FALSE(operation == sim::DiskOperation::kWrite && offset >= blocks.offset) << offset;
    return Duration::zero();
  };
  MoveReplicaTo(harness, 2);
  harness.disk.GetOptions().get_extra_delay = nullptr;
  EXPECT_EQ(GetMovedReplicaShard(harness), 2U);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
  const StoreStatistics statistics = harness.store->GetStatistics();
  EXPECT_EQ(statistics.replica_count, 0U);
  EXPECT_EQ(statistics.reserved_bytes, old_statistics.reserved_bytes);
  EXPECT_EQ(statistics.allocated_bytes, old_statistics.allocated_bytes);
  harness.DeleteReplica(kMovedReplicaId);
  EXPECT_EQ(harness.store->GetStatistics().allocated_bytes, 0U);
}

TEST_F(ShardMoveTest, PowerCutAtAnyWriteLeavesOneIntactReplica) {
  std::array<size_t, 2> shard_counts{};
  for (sim::DiskImage& image :
       harness.CollectWriteCrashImages([this] { MoveReplicaTo(harness, 1); })) {
    harness.RestartFromImage(std::move(image));
    ASSERT_EQ(harness.GetReplicas().size(), 1U);
    ++shard_counts.at(GetMovedReplicaShard(harness));
    ASSERT_TRUE(SummarizeReplica(harness) == expected);
    // No copy in the source brings the replica back, or claims its extents.
    harness.DeleteReplica(kMovedReplicaId);
    harness.Restart();
    ASSERT_EQ(harness.GetReplicas().size(), 0U);
    ASSERT_EQ(harness.store->GetStatistics().allocated_bytes, 0U);
  }
  EXPECT_GT(std::ranges::min(shard_counts), 0U);
  EXPECT_GT(harness.simulation.GetEventCounts().at("store.move_resumed"), 0U);
}

TEST_F(ShardMoveTest, StoreOpensOnAFullFileSystemAfterAPowerCutAtAnyWrite) {
  for (sim::DiskImage& image :
       harness.CollectWriteCrashImages([this] { MoveReplicaTo(harness, 1); })) {
    harness.disk.SetFileSystemFull(true);
    harness.RestartFromImage(std::move(image));
    ASSERT_EQ(harness.GetReplicas().size(), 1U);
    ASSERT_EQ(harness.Read(harness.GetReplica(kMovedReplicaId), kMovedBlocks), expected.tags);
    harness.DeleteReplica(kMovedReplicaId);
    harness.disk.SetFileSystemFull(false);
    harness.Restart();
    ASSERT_EQ(harness.GetReplicas().size(), 0U);
  }
}

// Only the target has space for a checkpoint, which would drop the move id.
TEST_F(ShardMoveTest, SourceThatWaitsForSpaceDoesNotRestoreADeletedReplica) {
  const auto transfer = harness.simulation.RunTask(harness.store->DetachReplica(kMovedReplicaId));
  ASSERT_TRUE(harness.simulation.RunTask(harness.GetShard(1).AdoptReplica(transfer)));
  const RingRegion source_log = harness.GetShardView(0).GetCheckpointLog(0);
  harness.disk.SetFileSystemFull(true);
  harness.Restart();
  harness.SetDelay(sim::DiskOperation::kWrite, source_log, 1min);
  harness.disk.SetFileSystemFull(false);
  harness.DeleteReplica(kMovedReplicaId);
  // It would take the deleted replica's extents if they were free.
  ReplicaLog& new_log = harness.CreateReplica(2, 1, 1);
  harness.AppendStable(new_log, MakeWrite({0, 1}, 50));
  harness.simulation.RunFor(5s);
  harness.disk.GetOptions().get_extra_delay = nullptr;
  harness.Restart();
  EXPECT_EQ(harness.FindReplica(kMovedReplicaId), nullptr);
  harness.WaitUntilDrained();
  harness.Restart();
  EXPECT_EQ(harness.Read(harness.GetReplica(2), {0, 1}), Tags{50});
}

TEST_F(ShardMoveTest, ChecksumsFromAnEarlierStayInAShardDoNotReturn) {
  harness.GetReplica(kMovedReplicaId).Commit(expected.last_position.seq);
  Tag tag = 100'000;
  for (const uint32_t shard_index : {1, 0, 2, 0, 1}) {
    harness.AppendStable(harness.GetReplica(kMovedReplicaId), MakeWrite({10, 20}, tag += 100));
    const Tags tags = harness.Read(harness.GetReplica(kMovedReplicaId), kMovedBlocks);
    MoveReplicaTo(harness, shard_index);
    if (shard_index != 2) harness.Restart();
    ASSERT_EQ(GetMovedReplicaShard(harness), shard_index);
    ASSERT_EQ(harness.Read(harness.GetReplica(kMovedReplicaId), kMovedBlocks), tags);
  }
}

TEST_F(ShardMoveTest, ShardAtItsReplicaLimitRefusesAndTheSourceKeepsTheReplica) {
  const uint64_t max_count = harness.GetShard(1).GetStatistics().max_replica_count;
  for (uint64_t index = 0; index < max_count; ++index) harness.CreateReplica(10 + index, 1, 1);
  EXPECT_EQ(harness.GetShard(1).CreateReplica(2, 1, {}).error().code, ErrorCode::kNoSpace);
  MoveReplicaTo(harness, 1);
  EXPECT_EQ(GetMovedReplicaShard(harness), 0U);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
  harness.Restart();
  MoveReplicaTo(harness, 2);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
}

TEST_F(ShardMoveTest, DoesNotWaitForTheDiscardsOfADeletion) {
  harness.AppendStable(harness.CreateReplica(2, 1), MakeWrite({0, 1}, 50));
  harness.WaitUntilDrained();
  harness.SetDelay(sim::DiskOperation::kDiscard, harness.GetBlockRegion(), 20s);
  bool is_deleted = false;
  harness.store->DeleteReplica(2, [&is_deleted] { is_deleted = true; });
  for (const uint32_t shard_index : {1, 0}) MoveReplicaTo(harness, shard_index);
  EXPECT_FALSE(is_deleted);
  harness.simulation.RunFor(2min);
  EXPECT_TRUE(is_deleted);
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
}

TEST_F(ShardMoveTest, OtherReplicasOfBothShardsAreWrittenMeanwhile) {
  WriteLoad source_load(harness, harness.CreateReplica(2, 2000, 0));
  WriteLoad target_load(harness, harness.CreateReplica(3, 2000, 1));
  for (const uint32_t shard_index : {1, 0, 1}) {
    const uint64_t source_count = source_load.completed_blocks;
    const uint64_t target_count = target_load.completed_blocks;
    MoveReplicaTo(harness, shard_index);
    EXPECT_GT(source_load.completed_blocks, source_count);
    EXPECT_GT(target_load.completed_blocks, target_count);
  }
  source_load.StopAndVerify();
  target_load.StopAndVerify();
  EXPECT_TRUE(SummarizeReplica(harness) == expected);
}

}  // namespace
}  // namespace walbd
