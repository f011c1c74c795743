#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using sim::DiskOperation;
using testing::Each;
using testing::ElementsAre;

TEST(FlushTest, F3S4HotBlockIsNeitherTornNorRolledBack) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StoreHarness harness({.seed = seed});
    harness.disk.GetOptions().max_latency = 2ms;
    harness.CreateReplica(1, 16);
    for (int boot = 0; boot < 3; ++boot) {
      ReplicaLog& log = harness.GetReplica(1);
      const uint64_t write_count = harness.simulation.GetRandom().GenerateBetween(50, 300);
      for (uint64_t index = 0; index < write_count; ++index) {
        log.Commit(harness.Append(log, MakeWrite({3, 1}, log.GetLastPosition().seq + 1)));
        harness.simulation.RunFor(500us);
      }
      const uint64_t stable_seq = log.GetStableSeq();
      harness.Restart();
      ReplicaLog& recovered = harness.GetReplica(1);
      ASSERT_GE(recovered.GetCommitSeq(), stable_seq);
      harness.Flush(recovered);
      ASSERT_THAT(harness.Read(recovered, {3, 1}), ElementsAre(recovered.GetCommitSeq()));
    }
  }
}

TEST(FlushTest, F3NewestStableVersionIsFlushedBeneathAnUnstableOne) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  for (const Tag tag : {10, 11}) harness.AppendStable(log, MakeWrite({0, 1}, tag));
  harness.Append(log, MakeWrite({0, 1}, 12));
  harness.WaitUntilDurable(log);
  harness.SetDelay(DiskOperation::kWrite, harness.superblock.GetJournal(), 10s);
  log.Commit(4);
  harness.simulation.RunFor(2s);
  const uint64_t mark_offset =
      harness.superblock.GetJournal().offset + harness.store->GetProgress().durable_position;
  harness.Kill();
  harness.disk.WriteBytes(mark_offset, std::vector<uint8_t>(kBlockSize));
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), ElementsAre(11));
}

TEST(FlushTest, F3OverwritesAreAbsorbed) {
  StoreHarness harness({.journal_size = 64 * kMiB});
  WriteLoad load(harness, harness.CreateReplica(1, 1));
  load.RunUntilWritten(16 * kMiB);
  load.StopAndVerify();
  harness.WaitUntilDrained();
  EXPECT_LT(harness.store->GetStatistics().flushed_bytes, 16 * kMiB / 100);
}

TEST(FlushTest, S1ControlRecordsAndCopiesProgressOnAFullJournal) {
  StoreHarness harness;
  harness.SetDelay(DiskOperation::kWrite, harness.GetBlockRegion(), 20ms);
  WriteLoad load(harness, harness.CreateReplica(1, 4096), {.entry_blocks = kMaxEntryBlocks});
  ReplicaLog& log = harness.CreateReplica(2, 64);
  const std::unique_ptr<ReplicaLog::Copier> copier = log.CreateCopier();
  for (uint8_t round = 1; round <= 5; ++round) {
    // The records of one round exceed the journal.
    for (int index = 0; index < 250; ++index) {
      log.SetMetadata(std::vector<uint8_t>(16 * kKiB, round));
      harness.Append(log, MakeEpochStart());
    }
    harness.WaitUntilDurable(log);
    harness.Copy(*copier, {round, 1}, round);
    load.RunUntilWritten(kMiB);
  }
  load.StopAndVerify();
  EXPECT_GT(harness.simulation.GetEventCount("store.journal_full"), 0U);
  EXPECT_THAT(harness.Read(log, {1, 5}), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(log.GetDurableSeq(), 1251U);
}

TEST(FlushTest, S2JournalDrainsUnpromptedAndTheStoreGoesIdle) {
  for (const uint32_t flusher_count : {1, 2, 16, 128}) {
    StoreHarness harness({.seed = flusher_count, .store = {.flusher_count = flusher_count}});
    WriteLoad load(harness, harness.CreateReplica(1, 4096));
    harness.simulation.RunFor(harness.simulation.GetRandom().GenerateDuration(10ms, 100ms));
    load.Stop();
    harness.simulation.RunFor(5s);
    EXPECT_EQ(harness.store->GetStatistics().journal_unflushed_bytes, 0U);
    harness.simulation.RunFor(5s);  // The payload pool returns its memory.
    const Duration busy_time = harness.process->GetBusyTime();
    harness.simulation.RunFor(60s);
    EXPECT_EQ(harness.process->GetBusyTime(), busy_time);
    load.StopAndVerify();
  }
}

TEST(FlushTest, S3DelayedBlockReadIsNotOverwritten) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.AppendStable(log, MakeWrite({0, 1}, 10));
  harness.Flush(log);
  harness.SetDelay(DiskOperation::kRead, harness.GetBlockRegion(), 3s);
  Tags tags;
  const BlockRange blocks{0, 1};
  log.Read({&blocks, 1}, [&tags](const BlockData& data) { tags = GetTags(data); });
  harness.AppendStable(log, MakeWrite({0, 1}, 11));
  harness.AppendStable(log, MakeZero({0, 16}));
  WriteLoad load(harness, harness.CreateReplica(2, 16));
  load.RunUntilWritten(3 * kMinJournalSize);
  EXPECT_THAT(tags, ElementsAre(10));
}

TEST(FlushTest, S3DelayedJournalReadDoesNotReturnALaterLap) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.AppendStable(log, MakeWrite({0, 1}, 10));
  harness.Flush(log);
  ASSERT_EQ(harness.ReadEntries(log, 1).value().size(), 1U);
  harness.SetDelay(DiskOperation::kRead, harness.superblock.GetJournal(), 1s);
  const WriteLoad load(harness, harness.CreateReplica(2, 16), {.think_time = 5ms});
  const Result<std::vector<LogEntry>> entries = harness.ReadEntries(log, 1);
  ASSERT_FALSE(entries);
  EXPECT_EQ(entries.error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(harness.ReadEntries(log, 1));
}

TEST(FlushTest, S3JournalIsNotReusedBeforeADelayedCheckpoint) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 4096);
  harness.SetDelay(DiskOperation::kWrite, harness.superblock.GetCheckpointLog(1), 1s);
  Tags expected_tags;
  for (uint64_t block = 0; block < 4096; block += 64) {
    harness.AppendStable(log, MakeWrite({block, 64}, block + 1));
    for (uint64_t index = 0; index < 64; ++index) expected_tags.push_back(block + index + 1);
  }
  harness.Restart();
  EXPECT_EQ(harness.Read(harness.GetReplica(1), {0, 4096}), expected_tags);
}

TEST(FlushTest, S3ControlRecordsDoNotOverwriteEntriesBeforeADelayedSync) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.SetDelay(DiskOperation::kSync, {0, 1}, 10s);
  harness.AppendStable(log, MakeWrite({0, 1}, 10));
  for (int index = 0; index < 300; ++index) log.SetMetadata(std::vector<uint8_t>(16 * kKiB));
  harness.simulation.RunFor(2s);
  harness.Restart();
  EXPECT_FALSE(harness.GetReplica(1).IsSuspect());
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), ElementsAre(10));
}

TEST(FlushTest, S5NewReplicaDoesNotSeeTheBlocksOfADeletedOne) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StoreHarness harness({.seed = seed});
    ReplicaLog& old_log = harness.CreateReplica(1, 64);
    harness.AppendStable(old_log, MakeWrite({0, 64}, 100));
    harness.Flush(old_log);
    harness.AppendStable(old_log, MakeWrite({0, 32}, 200));
    harness.DeleteReplica(1);
    ReplicaLog& log = harness.CreateReplica(2, 64);
    harness.AppendStable(log, MakeWrite({5, 1}, 7));
    log.Flush([] {});
    harness.simulation.RunFor(harness.simulation.GetRandom().GenerateDuration(0us, 600us));
    harness.Restart();
    Tags expected_tags(64, kHoleTag);
    expected_tags[5] = 7;
    EXPECT_EQ(harness.FindReplica(1), nullptr);
    EXPECT_EQ(harness.Read(harness.GetReplica(2), {0, 64}), expected_tags);
  }
}

TEST(FlushTest, S8DiscardsAndRewritesProgressOnAFullyAllocatedStore) {
  StoreHarness harness({.device_size = 64 * kMiB});
  const uint32_t extent_count = harness.superblock.extent_count;
  uint32_t block_count = extent_count * kExtentBlocks;
  while (!harness.store->CreateReplica(1, block_count, {})) block_count -= kExtentBlocks;
  ReplicaLog& log = harness.GetReplica(1);
  harness.Append(log, MakeEpochStart());
  Tags expected_tags;
  for (uint64_t round = 1; round <= 10; ++round) {
    log.Commit(harness.Append(log, MakeZero({0, block_count})));
    expected_tags.assign(block_count, kHoleTag);
    if (round % 2 == 0) log.Flush([] {});
    for (uint64_t block = round; block < block_count; block += kExtentBlocks) {
      harness.AppendStable(log, MakeWrite({block, 1}, round));
      expected_tags[block] = round;
    }
  }
  harness.Restart();
  ReplicaLog& recovered = harness.GetReplica(1);
  EXPECT_EQ(harness.Read(recovered, {0, block_count}), expected_tags);
  harness.AppendStable(recovered, MakeZero({0, block_count}));
  harness.Flush(recovered);
  EXPECT_EQ(harness.store->GetStatistics().allocated_bytes, 0U);
}

TEST(FlushTest, S8ManyLargeDiscardsFitTheCheckpointLog) {
  constexpr uint32_t kDiscardedBlocks = 1000 * kExtentBlocks;
  StoreHarness harness({.device_size = 5 * kGiB, .journal_size = 512 * kMiB});
  ReplicaLog& log = harness.CreateReplica(1, kDiscardedBlocks + 2000);
  for (uint64_t block = 0; block < kDiscardedBlocks; block += kExtentBlocks) {
    log.Commit(harness.Append(log, MakeWrite({block, 1}, 1)));
  }
  harness.Flush(log);
  for (uint64_t index = 0; index < 2000; ++index) {
    log.Commit(harness.Append(log, MakeZero({0, kDiscardedBlocks})));
    log.Commit(harness.Append(log, MakeWrite({kDiscardedBlocks + index, 1}, 2)));
  }
  harness.Flush(log);
  EXPECT_THAT(harness.Read(log, {0, 10}), Each(kHoleTag));
  EXPECT_THAT(harness.Read(log, {kDiscardedBlocks, 2000}), Each(2));
}

TEST(FlushTest, ChecksumUpdatesOfDistantExtentsAreRecoveredInOrder) {
  constexpr uint64_t kExtentCount = 17000;  // More than one of recovery's partitions.
  StoreHarness harness({.device_size = 80 * kGiB, .journal_size = 64 * kMiB});
  ReplicaLog& log = harness.CreateReplica(1, kExtentCount * kExtentBlocks);
  for (uint64_t index = 0; index < kExtentCount; ++index)
    log.Commit(harness.Append(log, MakeWrite({index * kExtentBlocks, 1}, 1)));
  const std::array<uint64_t, 2> blocks = {0, (kExtentCount - 1) * kExtentBlocks};
  for (const uint64_t tag : {2, 3}) {
    for (const uint64_t block : blocks) harness.AppendStable(log, MakeWrite({block, 1}, tag));
    harness.Flush(log);
  }
  harness.Restart();
  for (const uint64_t block : blocks)
    EXPECT_EQ(harness.Read(harness.GetReplica(1), {block, 2}), (Tags{3, kHoleTag}));
}

TEST(FlushTest, S11UncommittedTailSurvivesTenWrapsWithoutStallingOthers) {
  constexpr uint64_t kEntryCount = kMaxUnstableBlocks / kMaxEntryBlocks;
  StoreHarness harness;
  harness.disk.GetOptions().long_delay_probability = 0;
  ReplicaLog& log = harness.CreateReplica(1, kMaxUnstableBlocks);
  for (uint64_t block = 0; block < kMaxUnstableBlocks; block += kMaxEntryBlocks) {
    harness.Append(log, MakeWrite({block, kMaxEntryBlocks}, block + 1));
  }
  EXPECT_FALSE(log.TryAdmit(MakeWrite({0, 1}, 1)));
  harness.WaitUntilDrained();
  {
    WriteLoad load(harness, harness.CreateReplica(2, 4096));
    load.RunUntilWritten(10 * kMinJournalSize);
    EXPECT_LT(std::ranges::max(load.latencies), 20ms);
    load.StopAndVerify();
    harness.WaitUntilDurable(harness.GetReplica(2));
  }
  EXPECT_EQ(harness.store->GetStatistics().spilled_bytes, kMaxUnstableBlocks * kBlockSize);
  harness.Restart();
  ReplicaLog& recovered = harness.GetReplica(1);
  EXPECT_THAT(harness.Read(recovered, {0, 64}), Each(kHoleTag));
  EXPECT_EQ(harness.ReadEntries(recovered, 1).value().size(), kEntryCount);
  recovered.Commit(kEntryCount + 1);
  harness.Flush(recovered);
  EXPECT_THAT(harness.Read(recovered, {kMaxUnstableBlocks - 1, 1}), Each(kMaxUnstableBlocks));
  EXPECT_EQ(harness.store->GetStatistics().spilled_bytes, 0U);
}

TEST(FlushTest, SmallBacklogWaitsLongerForALateCommitMarkThanALargeOne) {
  StoreHarness harness;
  harness.disk.GetOptions().long_delay_probability = 0;
  ReplicaLog& log = harness.CreateReplica(1, 4096);
  const auto get_spilled_bytes = [&] { return harness.store->GetStatistics().spilled_bytes; };
  harness.Append(log, MakeWrite({0, 1}, 1));
  harness.simulation.RunFor(1s);
  EXPECT_EQ(get_spilled_bytes(), 0U);
  harness.simulation.RunFor(2s);
  EXPECT_EQ(get_spilled_bytes(), kBlockSize);

  const uint64_t block_count = harness.superblock.journal_size / 4 / kBlockSize;
  for (uint64_t block = 0; block <= block_count; block += kMaxEntryBlocks) {
    harness.Append(log, MakeWrite({block, kMaxEntryBlocks}, block + 2));
  }
  harness.simulation.RunFor(1s);
  EXPECT_GT(get_spilled_bytes(), kBlockSize);
}

TEST(FlushTest, TruncationDoesNotBecomeDurableBeforeEarlierMutations) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.Append(log, MakeWrite({0, 1}, 10));
  harness.WaitUntilDurable(log);
  harness.SetDelay(DiskOperation::kWrite, harness.superblock.GetJournal(), 10s);
  log.SetMetadata(std::vector<uint8_t>{1});
  log.Truncate(1);
  harness.simulation.RunFor(2s);
  harness.Restart();
  const ReplicaLog& recovered = harness.GetReplica(1);
  EXPECT_EQ(recovered.GetLastPosition().seq, recovered.GetMetadata().empty() ? 2U : 1U);
}

TEST(FlushTest, F2EntriesFreedBeforeTheirReleaseAreListedAsChanged) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 4096);
  harness.AppendStable(log, MakeWrite({1, 1}, 1));
  log.Release(2);
  harness.AppendStable(log, MakeZero({100, 50}));
  for (int index = 0; index < 100; ++index) harness.AppendStable(log, MakeWrite({1000, 64}, 1));
  harness.WaitUntilDrained();
  EXPECT_EQ(harness.ReadEntries(log, 2).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(harness.ReadEntries(log, 100).value().size(), 3U);
  harness.Restart();
  ReplicaLog& recovered = harness.GetReplica(1);
  EXPECT_THAT(harness.ListChangedBlocks(recovered, 2).value_or(std::vector<BlockRange>()),
              ElementsAre(BlockRange{100, 50}, BlockRange{1000, 64}));
  EXPECT_FALSE(harness.ListChangedBlocks(recovered, 1));
}

TEST(FlushTest, CopyIsDroppedOnlyUnderEntriesThatBecameStableLater) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.AppendStable(log, MakeWrite({0, 2}, 10));
  harness.Flush(log);
  harness.Append(harness.CreateReplica(2, 16), MakeWrite({0, 1}, 1));  // Holds up the flusher.
  harness.AppendStable(log, MakeWrite({2, 1}, 12));
  const std::unique_ptr<ReplicaLog::Copier> copier = log.CreateCopier();
  harness.AppendStable(log, MakeWrite({1, 1}, 20));
  EXPECT_FALSE(copier->IsOverwritten(0));
  EXPECT_TRUE(copier->IsOverwritten(1));
  harness.Copy(*copier, {0, 3}, 30);
  EXPECT_THAT(harness.Read(log, {0, 3}), ElementsAre(30, 20, 32));
  harness.WaitUntilDrained();
  EXPECT_THAT(harness.Read(log, {0, 3}), ElementsAre(30, 20, 32));
}

TEST(FlushTest, CopyThatIsCheckpointedBeforeItsGrowthIsRecovered) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 16);
  harness.Flush(log);
  harness.SetDelay(DiskOperation::kWrite, harness.superblock.GetJournal(), 50ms);
  ASSERT_TRUE(log.Grow(4096));
  harness.Copy(*log.CreateCopier(), {4000, 1}, 30);
  harness.WaitUntilDurable(log);
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {4000, 1}), ElementsAre(30));
}

TEST(FlushTest, CheckpointLogReturnsItsFreedSpace) {
  StoreHarness harness({.device_size = 64 * kGiB});
  const WriteLoad load(harness, harness.CreateReplica(1, 4096), {.think_time = 200ms});
  // Each compaction frees at least 256 KiB.
  while (harness.simulation.GetEventCount("store.compaction") < 16) harness.simulation.RunFor(1s);
  for (const size_t mirror : {0, 1}) {
    const RingRegion log = harness.superblock.GetCheckpointLog(mirror);
    const std::vector<uint64_t> blocks = harness.disk.GetImage().ListAllocatedBlocks(
        log.offset / kBlockSize, (log.offset + log.size) / kBlockSize);
    EXPECT_LT(blocks.size() * kBlockSize, 2 * kMiB);
  }
}

}  // namespace
}  // namespace walbd
