// Snapshots in one store: power cuts, space and damage. crash_test.cc has the random operations.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "store/snapshot_format.h"
#include "tests/unit/store/snapshot_harness.h"

namespace walbd {
namespace {

using ::testing::ElementsAre;

TEST(SnapshotTest, LogIsResetWhileItsTruncatedEntriesAreStillSpilled) {
  SnapshotHarness harness(16);
  ReplicaLog& log = harness.GetLog();
  ReplicaLog& neighbor = harness.CreateReplica(2, kMaxEntryBlocks);
  const auto write_to_neighbor = [&](uint64_t size_bytes) {
    for (uint64_t count = 0; count < size_bytes / (16 * kBlockSize); ++count)
      neighbor.Commit(harness.Append(neighbor, MakeWrite({0, 16}, 5000)));
  };
  harness.Write({0, 16}, 1000);
  harness.Mark(1);
  harness.Settle();
  const LogPosition last = log.GetLastPosition();
  harness.Append(log, MakeWrite({0, 1}, 2000));
  write_to_neighbor(2 * kMinJournalSize);
  ASSERT_GT(harness.store->GetStatistics().spilled_bytes, 0);
  // The flusher runs rounds before it reaches the next two records.
  harness.SetDelay(sim::DiskOperation::kWrite, harness.GetBlockRegion(), 50ms);
  write_to_neighbor(kMinJournalSize);
  log.Truncate(last.seq);
  harness.Flush(log);
  log.ResetLog(last.seq + 100, {{last.epoch + 1, last.seq + 1, 7, 1}}, {});
  write_to_neighbor(2 * kMinJournalSize);
  harness.Settle();
  EXPECT_EQ(harness.Read(log, {0, 16}), MakeTagRun(1000, 16));
  EXPECT_FALSE(harness.GetSet().ListSnapshots().IsReadable(1));
}

// The steps are a copy, an adoption, a marker within a round, a deletion and its merge.
TEST(SnapshotTest, P9PowerCutAtEveryOperationKeepsEachSnapshot) {
  constexpr BlockRange kAllBlocks{0, 2 * kExtentBlocks};
  bool has_finished = false;
  for (uint64_t step = 0; !has_finished && !HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message() << "operation " << step);
    SnapshotHarness harness(kAllBlocks.count, {.seed = step, .journal_size = 32 * kMiB});
    harness.Write({kExtentBlocks - 16, kExtentBlocks + 16}, 10000);
    harness.Mark(1);
    harness.Flush(harness.GetLog());
    const Tags first_tags = harness.Read(harness.GetLog(), kAllBlocks);
    harness.Write({kExtentBlocks - 20, 8}, 20000);
    harness.Mark(2);
    harness.Write({kExtentBlocks - 14, 8}, 30000);
    harness.Commit(MakeZero({kExtentBlocks, kExtentBlocks}));
    harness.Mark(3);
    harness.WaitUntilDurable(harness.GetLog());
    const Tags last_tags = harness.Read(harness.GetLog(), kAllBlocks);
    harness.Write({kExtentBlocks - 32, 24}, 40000);
    harness.WaitUntilDurable(harness.GetLog());

    const uint64_t end_count = harness.disk.GetOperationCount() + step;
    TaskGroup deletion;
    harness.GetLog().Flush([&] { deletion.Spawn(harness.GetSet().DeleteSnapshot(2)); });
    has_finished = !harness.simulation.RunUntil(
        [&] { return harness.disk.GetOperationCount() >= end_count; }, 10s);
    EXPECT_TRUE(!has_finished ||
                (harness.simulation.GetEventCount("store.snapshot_merged") > 0 &&
                 harness.simulation.GetEventCount("store.snapshot_extent_adopted") > 0));
    deletion.CancelAll();
    harness.Restart();
    harness.Settle();
    EXPECT_EQ(harness.ReadSnapshot(1, kAllBlocks), first_tags);
    EXPECT_EQ(harness.ReadSnapshot(3, kAllBlocks), last_tags);
    EXPECT_EQ(harness.Read(harness.GetLog(), {kExtentBlocks - 32, 24}), MakeTagRun(40000, 24));
  }
}

// The split records the deltas at one instant, and a merge would free the extents that they name.
TEST(SnapshotTest, P9SplitDuringAMergeKeepsTheOlderSnapshot) {
  constexpr BlockRange kAllBlocks{0, 6 * kExtentBlocks};
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SnapshotHarness harness(kAllBlocks.count, {.seed = seed, .shard_count = 2, .is_split = false});
    harness.Write(kAllBlocks, 10000);
    harness.Mark(1);
    for (uint64_t block = 0; block < kAllBlocks.count; block += 16) harness.Write({block, 15}, 1);
    harness.Mark(2);
    harness.Write(kAllBlocks, 30000);
    harness.Settle();
    harness.Delete(2);
    harness.Kill();
    bool has_split = false;
    harness.simulation.SetEventObserver([&has_split](std::string_view name, uint64_t /*count*/) {
      has_split |= name == "store.split";
      EXPECT_TRUE(has_split || !name.starts_with("store.snapshot_merge")) << name;
    });
    harness.store_options.max_shard_count = 2;
    harness.Restart();
    harness.Settle();
    harness.simulation.SetEventObserver(nullptr);
    ASSERT_EQ(harness.GetShardCount(), 2U);
    EXPECT_EQ(harness.simulation.GetEventCount("store.snapshot_merged"), 1U);
    harness.Restart();
    EXPECT_EQ(harness.ReadSnapshot(1, kAllBlocks), MakeTagRun(10000, kAllBlocks.count));
  }
}

TEST(SnapshotTest, ChangesAreExactAndIncludeDiscardsOfData) {
  SnapshotHarness harness(kExtentBlocks);
  harness.Write({0, 20}, 100);
  harness.Mark(1);
  harness.Write({3, 2}, 200);
  harness.Commit(MakeZero({15, 30}));
  harness.Write({500, 1}, 300);
  harness.Mark(2);
  const uint64_t second_seq = harness.GetLog().GetLastPosition().seq;
  harness.Write({7, 1}, 400);
  harness.Flush(harness.GetLog());
  EXPECT_THAT(harness.ListChanges(1, second_seq),
              ElementsAre(BlockRange{3, 2}, BlockRange{15, 5}, BlockRange{500, 1}));
  EXPECT_THAT(harness.ListChanges(2, UINT64_MAX), ElementsAre(BlockRange{7, 1}));
}

TEST(SnapshotTest, ScatteredOverwritesTakeTheirOwnBytesAndOneIndexExtent) {
  constexpr uint32_t kExtentCount = 12;
  SnapshotHarness harness(kExtentCount * kExtentBlocks);
  harness.Write({0, kExtentCount * kExtentBlocks}, 1);
  harness.Mark(1);
  for (int pass = 0; pass < 2; ++pass) {
    for (uint64_t index = 0; index < 2 * kExtentBlocks; ++index)
      harness.Write({index * 6, 1}, 50000);
  }
  harness.Settle();
  EXPECT_EQ(harness.CountAllocatedExtents(), kExtentCount + 3);
  EXPECT_EQ(harness.GetSet().ListSnapshots().snapshots.at(0).allocated_bytes, 3 * kExtentSize);
  harness.Delete(1);
  harness.Settle();
  EXPECT_EQ(harness.CountAllocatedExtents(), kExtentCount);
}

TEST(SnapshotTest, EachOf256SnapshotsKeepsItsVersionAcrossARestartAndMerges) {
  SnapshotHarness harness(kExtentBlocks, {.device_size = 4 * kGiB});
  for (uint64_t id = 1; id <= 256; ++id) {
    harness.Write({0, 1}, id);
    harness.Write({id, 1}, 1000 + id);
    harness.Mark(id);
  }
  harness.Flush(harness.GetLog());
  for (uint64_t id = 2; id <= 256; id += 2) harness.Delete(id);
  harness.Restart();
  harness.Settle();
  for (uint64_t id = 1; id <= 256; id += 2) {
    Tags expected = MakeTagRun(1000, id + 1);
    expected.front() = id;
    expected.resize(257, kHoleTag);
    ASSERT_EQ(harness.ReadSnapshot(id, {0, 257}), expected) << "snapshot " << id;
  }
  EXPECT_EQ(harness.CountAllocatedExtents(), 1 + 2 * 128U);
}

TEST(SnapshotTest, FullStoreDelaysWritesAndNeverTheFlusherOrADeletion) {
  constexpr BlockRange kAllBlocks{0, 3 * kExtentBlocks};
  SnapshotHarness harness(kAllBlocks.count, {.device_size = 136 * kMiB});
  ReplicaLog& log = harness.GetLog();
  harness.Write(kAllBlocks, 10000);
  harness.Mark(1);
  uint64_t snapshot_id = 1;
  LogEntry refused;
  for (uint64_t block = 0; refused.blocks.count == 0; block += 8) {
    if (block == kAllBlocks.count) {
      harness.Mark(++snapshot_id);
      block = 0;
    }
    LogEntry entry = MakeWrite({block, 8}, 20000);
    AssignPosition(entry, log.GetLastPosition());
    const bool is_admitted = log.TryAdmit(entry);
    if (!is_admitted) harness.Settle();
    if (is_admitted || log.TryAdmit(entry)) {
      log.Append(entry);
      log.Commit(entry.position.seq);
    } else {
      refused = entry;
    }
  }
  ASSERT_GT(snapshot_id, 2U);
  EXPECT_EQ(harness.store->GetStatistics().journal_unflushed_bytes, 0U);
  EXPECT_EQ(harness.GetSet().CheckReservation().error().code, ErrorCode::kNoSpace);
  harness.Delete(2);
  harness.Commit(refused);
  harness.Settle();
  EXPECT_EQ(harness.ReadSnapshot(1, kAllBlocks), MakeTagRun(10000, kAllBlocks.count));
  EXPECT_EQ(harness.simulation.GetEventCount("store.snapshot_out_of_space"), 0U);
}

TEST(SnapshotTest, FullStoreAdmitsADiscardOfHolesAndPreservedBlocks) {
  SnapshotHarness harness(kExtentBlocks,
                          {.device_size = 136 * kMiB, .store = {.overcommit_ratio = 10}});
  harness.Write({0, 2}, 10);
  harness.Mark(1);
  harness.Write({1, 1}, 20);
  harness.Settle();
  // Another replica takes the spare extents.
  harness.CreateReplica(2, 64 * kExtentBlocks);
  ReplicaLog& other = harness.GetReplica(2);
  for (uint64_t block = 0;; block += kExtentBlocks) {
    LogEntry entry = MakeWrite({block, 1}, 30);
    AssignPosition(entry, other.GetLastPosition());
    if (!other.TryAdmit(entry)) break;
    other.Append(entry);
    other.Commit(entry.position.seq);
    harness.Flush(other);
  }
  const auto is_admitted = [&harness](uint32_t first_block) {
    LogEntry discard{.kind = EntryKind::kZero, .blocks = {first_block, 1000 - first_block}};
    AssignPosition(discard, harness.GetLog().GetLastPosition());
    return harness.GetLog().TryAdmit(discard);
  };
  EXPECT_FALSE(is_admitted(0));
  ASSERT_TRUE(is_admitted(1));
  harness.Commit({.kind = EntryKind::kZero, .blocks = {1, 999}});
  harness.Settle();
  harness.Restart();  // The checksum page is not in memory.
  EXPECT_FALSE(is_admitted(1));
  harness.simulation.RunFor(1s);
  EXPECT_TRUE(is_admitted(1));
  EXPECT_THAT(harness.ReadSnapshot(1, {0, 2}).value(), ElementsAre(10, 11));
  EXPECT_EQ(harness.simulation.GetEventCount("store.snapshot_out_of_space"), 0U);
}

TEST(SnapshotTest, DeletionAfterAnOverwriteAndADiscardFreesSpaceAndTakesNone) {
  constexpr BlockRange kAllBlocks{0, 3 * kExtentBlocks};
  SnapshotHarness harness(kAllBlocks.count, {.device_size = 136 * kMiB});
  harness.Write(kAllBlocks, 10000);
  harness.Mark(1);
  harness.Write(kAllBlocks, 20000);
  harness.Mark(2);
  harness.Commit(MakeZero(kAllBlocks));
  harness.Settle();
  const StoreStatistics before = harness.store->GetStatistics();
  harness.Delete(1);
  harness.Settle();
  const StoreStatistics after = harness.store->GetStatistics();
  EXPECT_EQ(after.flushed_bytes, before.flushed_bytes);
  EXPECT_EQ(before.allocated_bytes - after.allocated_bytes, 4 * kExtentSize);
  EXPECT_EQ(harness.ReadSnapshot(2, kAllBlocks), MakeTagRun(20000, kAllBlocks.count));
  EXPECT_EQ(harness.simulation.GetEventCount("store.snapshot_out_of_space"), 0U);
}

TEST(SnapshotTest, DamagedAndUnreadableBlocksStayDamagedUntilTheyAreRepaired) {
  SnapshotHarness harness(kExtentBlocks);
  harness.Write({0, 4}, 100);
  harness.Mark(1);
  harness.Mark(2);
  harness.Settle();
  harness.disk.FlipBit(harness.FindBlock(harness.GetBlockRegion(), 101) + 9);
  harness.disk.MarkUnreadable(harness.FindBlock(harness.GetBlockRegion(), 102));
  harness.Write({0, 4}, 200);
  harness.Settle();
  EXPECT_THAT(harness.ReadSnapshot(1, {0, 4}).value(),
              ElementsAre(100, kDamagedTag, kDamagedTag, 103));
  EXPECT_TRUE(harness.simulation.RunTask(
      harness.GetSet().RepairBlocks(1, {{1, 2}}, MakeBlockData(101, 2))));
  harness.Restart();
  EXPECT_EQ(harness.ReadSnapshot(2, {0, 4}), MakeTagRun(100, 4));
  harness.Delete(2);
  harness.Settle();
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}), MakeTagRun(100, 4));
}

TEST(SnapshotTest, TransientReadErrorsLoseNoPreservedBlock) {
  SnapshotHarness harness(kExtentBlocks);
  harness.Write({0, 4}, 100);
  harness.Mark(1);
  harness.Settle();
  harness.disk.FailNextReads(harness.FindBlock(harness.GetBlockRegion(), 101), 10);
  harness.Write({0, 2}, 200);
  harness.Settle();
  harness.disk.GetOptions().read_error_probability = 1;
  harness.Write({2, 2}, 300);
  harness.simulation.RunFor(60s);
  harness.disk.GetOptions().read_error_probability = 0;
  harness.Settle();
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}), MakeTagRun(100, 4));
}

// No entry is spilled, so the extents are allocated in ascending order.
void WriteAndFlushInPieces(SnapshotHarness& harness, uint32_t block_count, Tag first_tag) {
  for (uint32_t block = 0; block < block_count; block += 8) {
    harness.Write({block, 8}, first_tag + block);
    harness.Flush(harness.GetLog());
  }
}

// The snapshot preserves all blocks of the volume. Returns the offset of its first index page.
uint64_t PreserveTwoIndexPages(SnapshotHarness& harness) {
  WriteAndFlushInPieces(harness, 2 * kIndexPageEntries, 1000);
  harness.Mark(1);
  WriteAndFlushInPieces(harness, 2 * kIndexPageEntries, 2000);
  return harness.superblock.GetExtentOffset(2);
}

TEST(SnapshotTest, ReadErrorsOfAnIndexNeverDropItsSnapshot) {
  SnapshotHarness harness(2 * kIndexPageEntries);
  const uint64_t page_offset = PreserveTwoIndexPages(harness);
  for (const Duration error_duration : {1s, 1s, 60s}) {
    harness.disk.FailNextReads(page_offset, UINT32_MAX);
    EXPECT_FALSE(harness.ReadSnapshot(1, {0, 4}));
    harness.simulation.RunFor(error_duration);
    EXPECT_FALSE(harness.ReadSnapshot(1, {0, 4}));
    harness.disk.CancelFailures();
    harness.simulation.RunFor(60s);
    ASSERT_EQ(harness.ReadSnapshot(1, {0, 4}), MakeTagRun(1000, 4));
    EXPECT_FALSE(harness.GetSet().HasUnreadableIndex());
  }
}

TEST(SnapshotTest, DamagedPageOfALoadedIndexLeavesTheOtherPagesReadable) {
  SnapshotHarness harness(2 * kIndexPageEntries);
  harness.disk.FlipBit(PreserveTwoIndexPages(harness) + 100);
  EXPECT_FALSE(harness.ReadSnapshot(1, {0, 4}));
  harness.Settle();
  EXPECT_EQ(harness.ReadSnapshot(1, {kIndexPageEntries, 4}),
            MakeTagRun(1000 + kIndexPageEntries, 4));
}

TEST(SnapshotTest, MergeKeepsTheRepairOfABlockInTheSameIndexPage) {
  SnapshotHarness harness(kExtentBlocks);
  WriteAndFlushInPieces(harness, kExtentBlocks, 10000);
  harness.Mark(1);
  harness.Mark(2);
  harness.Settle();
  // The repair starts a second data extent.
  harness.disk.FlipBit(harness.FindBlock(harness.GetBlockRegion(), 11010) + 9);
  WriteAndFlushInPieces(harness, kExtentBlocks, 20000);
  EXPECT_TRUE(harness.simulation.RunTask(
      harness.GetSet().RepairBlocks(1, {{1010, 1}}, MakeBlockData(11010, 1))));
  harness.Delete(2);
  harness.Settle();
  EXPECT_EQ(harness.ReadSnapshot(1, {1008, 4}), MakeTagRun(11008, 4));
}

TEST(SnapshotTest, MergeKeepsABlockThatItCannotRead) {
  SnapshotHarness harness(kExtentBlocks);
  harness.Write({0, 4}, 100);
  harness.Mark(1);
  harness.Mark(2);
  harness.Write({0, 4}, 200);
  harness.Settle();
  harness.disk.FailNextReads(harness.FindBlock(harness.GetBlockRegion(), 101), UINT32_MAX);
  harness.Delete(2);
  harness.Settle();
  EXPECT_EQ(harness.simulation.GetEventCount("store.snapshot_merged"), 1U);
  harness.disk.CancelFailures();
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}), MakeTagRun(100, 4));
}

TEST(SnapshotTest, DamagedIndexMakesItsSnapshotIncompleteAndNeverExposesLaterData) {
  spdlog::set_level(spdlog::level::critical);
  SnapshotHarness harness(kExtentBlocks);
  harness.Write({0, 4}, 100);
  harness.Mark(1);
  harness.Write({0, 2}, 200);
  harness.Mark(2);
  harness.Write({0, 4}, 300);
  harness.Settle();
  harness.Kill();
  // The volume has extent 0. The first delta has its data in extent 1, and its index in extent 2.
  harness.disk.FlipBit(harness.superblock.GetExtentOffset(2) + sizeof(PreservedBlock));
  harness.Restart();
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}).error().code, ErrorCode::kUnavailable);
  harness.Settle();
  harness.Restart();
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(harness.GetSet().ListSnapshots().snapshots.at(0).is_complete);
  EXPECT_THAT(harness.ReadSnapshot(2, {0, 4}).value(), ElementsAre(200, 201, 102, 103));

  SnapshotSet& set = harness.GetSet();
  const SnapshotSet::ImportToken token = set.GetImportToken();
  EXPECT_TRUE(harness.simulation.RunTask(set.ImportBlocks(1, {{0, 2}}, MakeBlockData(100, 2))));
  EXPECT_TRUE(harness.simulation.RunTask(set.CompleteImport(1, token)));
  EXPECT_EQ(harness.ReadSnapshot(1, {0, 4}), MakeTagRun(100, 4));
}

TEST(SnapshotTest, IndexContinuesInASecondExtent) {
  constexpr uint32_t kHoleCount = kExtentBlocks * kIndexPageEntries + 300;
  SnapshotHarness harness(kHoleCount + 1, {.device_size = 2 * kGiB});
  harness.Write({kHoleCount - 1, 2}, 100);
  harness.Flush(harness.GetLog());
  SnapshotSet& set = harness.GetSet();
  harness.simulation.RunTask(set.StartImport(0, {.snapshots = {{.id = 1, .marker = {1, 1}}}}));
  const BlockData holes{.checksums = BlockChecksums(kHoleCount, kHoleChecksum)};
  EXPECT_TRUE(harness.simulation.RunTask(set.ImportBlocks(1, {{0, kHoleCount}}, holes)));
  EXPECT_TRUE(harness.simulation.RunTask(set.CompleteImport(1, set.GetImportToken())));
  harness.Restart();
  Tags expected(600, kHoleTag);
  expected.back() = 101;
  EXPECT_EQ(harness.ReadSnapshot(1, {kHoleCount - 599, 600}), expected);
}

}  // namespace
}  // namespace walbd
