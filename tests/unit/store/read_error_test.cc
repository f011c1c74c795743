// Reads that fail although the data on the device is intact.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/store_core.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::ElementsAre;

// A store with one replica whose blocks 0 and 1 are flushed, with tags 10 and 11.
class ReadErrorTest : public testing::Test {
 protected:
  ReadErrorTest() {
    harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 2}, 10));
    harness.WaitUntilDrained();
  }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }
  Tags ReadBlocks() { return harness.Read(GetLog(), {0, 2}); }

  // Memory has no copy of the first delta page afterwards.
  void RestartWithoutDeltaPage() {
    const uint64_t offset = harness.superblock.GetDeltaPageOffset(0);
    harness.Kill();
    harness.disk.FailNextReads(offset, UINT32_MAX);
    harness.Restart();
    harness.simulation.RunFor(10ms);
    harness.disk.FailNextReads(offset, 0);
  }

  void RunUntilCompacted(uint64_t replica_id) {
    const uint64_t count = harness.simulation.GetEventCount("store.compaction");
    const WriteLoad load(harness, harness.CreateReplica(replica_id, 4096));
    harness.WaitUntil([&] { return harness.simulation.GetEventCount("store.compaction") > count; });
  }

  // Writes to a new replica until a compaction is due, and lets `duration` pass.
  void RunLoad(uint64_t replica_id, Duration duration) {
    WriteLoad load(harness, harness.CreateReplica(replica_id, 4096));
    const uint64_t end_size = harness.store->GetStatistics().metadata_written_bytes + (2 * kMiB);
    harness.WaitUntil(
        [&] { return harness.store->GetStatistics().metadata_written_bytes > end_size; });
    load.Stop();
    harness.simulation.RunFor(duration);
  }

  // Opens the store while the block at `offset` is unreadable.
  void ExpectOpenToFail(uint64_t offset) {
    harness.disk.FailNextReads(offset, UINT32_MAX);
    EXPECT_FALSE(harness.Open());
    harness.disk.FailNextReads(offset, 0);
  }

  // Cuts the power after a durable batch of a header, a payload and a parity. Returns its offset.
  uint64_t WriteLastBatch() {
    const uint64_t position = harness.store->GetProgress().durable_position;
    harness.Append(GetLog(), MakeWrite({0, 1}, 20));
    harness.WaitUntilDurable(GetLog());
    harness.Kill();
    return harness.superblock.GetJournal().offset + position;
  }

  // Cuts the power after the checkpoint of a copy of block 2. Returns its offset in mirror 0.
  uint64_t WriteLastCheckpoint() {
    harness.Copy(*GetLog().CreateCopier(), {2, 1}, 12);
    harness.Kill();
    uint64_t offset = harness.superblock.GetCheckpointLog(0).offset;
    while (harness.disk.GetImage().IsAllocated((offset / kBlockSize) + 1)) offset += kBlockSize;
    return offset;
  }

  StoreHarness harness;
};

TEST_F(ReadErrorTest, OneFailedReadOfAHomePageDamagesNoBlock) {
  RunUntilCompacted(2);
  harness.Restart();
  harness.disk.FailNextReads(harness.superblock.GetChecksumPageOffset(0), 1);
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, OneFailedReadOfADeltaPageInACompactionDamagesNoBlock) {
  RunUntilCompacted(2);
  RestartWithoutDeltaPage();
  harness.WaitUntilDrained();
  harness.disk.FailNextReads(harness.superblock.GetDeltaPageOffset(0), 1);
  RunUntilCompacted(3);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, FailedLoadOfChecksumsIsNeitherCachedNorWrittenBack) {
  RunUntilCompacted(2);
  RestartWithoutDeltaPage();
  harness.disk.GetOptions().read_error_probability = 1;
  EXPECT_THAT(ReadBlocks(), ElementsAre(kDamagedTag, kDamagedTag));
  harness.AppendStable(GetLog(), MakeZero({100, 200}));
  harness.Flush(GetLog());
  harness.disk.GetOptions().read_error_probability = 0;
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
  RunUntilCompacted(3);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, CompactionWaitsForADeviceThatFailsEveryRead) {
  RunUntilCompacted(2);
  RestartWithoutDeltaPage();
  harness.WaitUntilDrained();
  harness.disk.GetOptions().read_error_probability = 1;
  RunLoad(3, 5min);
  harness.disk.GetOptions().read_error_probability = 0;
  RunUntilCompacted(4);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, CompactionWaitsForAHomePageThatIsBrieflyUnreadable) {
  RunUntilCompacted(2);
  harness.Restart();
  const uint64_t offset = harness.superblock.GetChecksumPageOffset(0);
  harness.disk.FailNextReads(offset, UINT32_MAX);
  harness.AppendStable(GetLog(), MakeZero({100, 200}));
  RunLoad(3, 20s);
  harness.disk.FailNextReads(offset, 0);
  RunUntilCompacted(4);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, BlocksOfALostDeltaPageAreReportedWithoutARead) {
  RunUntilCompacted(2);
  harness.Kill();
  harness.disk.MarkUnreadable(harness.superblock.GetDeltaPageOffset(0));
  harness.Restart();
  DamageRecorder recorder;
  GetLog().SetObserver(&recorder);
  RunUntilCompacted(3);
  harness.simulation.RunFor(1s);
  EXPECT_EQ(recorder.damaged_blocks.size(), kExtentBlocks);
  harness.Copy(*GetLog().CreateCopier(), {0, 2}, 10);
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, CompactionRestoresAnUnreadableDeltaPageFromMemory) {
  RunUntilCompacted(2);
  harness.Restart();
  harness.simulation.RunFor(1s);
  harness.disk.MarkUnreadable(harness.superblock.GetDeltaPageOffset(0));
  RunUntilCompacted(3);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, BlockWithAnUnreadableChecksumIsListedAndRepairable) {
  RunUntilCompacted(2);
  harness.Restart();
  harness.disk.MarkUnreadable(harness.superblock.GetChecksumPageOffset(0));
  std::optional<BlockList> list;
  GetLog().ListAllocatedBlocks(0, 2, [&list](BlockList page) { list = std::move(page); });
  harness.WaitUntil([&list] { return list.has_value(); });
  EXPECT_THAT(list.value_or(BlockList()).ranges, ElementsAre(BlockRange{0, 2}));
  harness.Copy(*GetLog().CreateCopier(), {1, 1}, 11);
  EXPECT_THAT(ReadBlocks(), ElementsAre(kDamagedTag, 11));
}

TEST_F(ReadErrorTest, RecoveryLosesNothingOfABatchThatIsBrieflyUnreadable) {
  const uint64_t header_offset = WriteLastBatch();
  ExpectOpenToFail(header_offset);
  ExpectOpenToFail(header_offset + kBlockSize);
  harness.Restart();
  EXPECT_FALSE(GetLog().IsSuspect());
  GetLog().Commit(3);
  EXPECT_THAT(ReadBlocks(), ElementsAre(20, 11));
}

TEST_F(ReadErrorTest, RecoveryLosesNothingOfASpillThatIsBrieflyUnreadable) {
  const uint64_t seq = harness.Append(GetLog(), MakeWrite({0, 1}, 20));
  harness.WaitUntilDrained();
  ExpectOpenToFail(harness.FindBlock(harness.GetBlockRegion(), 20));
  harness.Restart();
  GetLog().Commit(seq);
  EXPECT_THAT(ReadBlocks(), ElementsAre(20, 11));
}

TEST_F(ReadErrorTest, UnreadablePropertiesAreNotReportedAsCorruption) {
  for (const uint64_t offset : {kSuperblockOffsets[1], kRootOffsets[1]})
    harness.disk.MarkUnreadable(offset + kBlockSize);
  EXPECT_EQ(harness.Open().error().code, ErrorCode::kIo);
}

TEST_F(ReadErrorTest, UnreadablePayloadIsNotFlushedOverItsIntactCopy) {
  harness.SetDelay(sim::DiskOperation::kWrite, harness.superblock.GetCheckpointLog(0), 10s);
  harness.AppendStable(GetLog(), MakeWrite({0, 1}, 20));
  harness.AppendStable(GetLog(), MakeWrite({1, 1}, 21));
  harness.simulation.RunFor(1s);
  harness.Kill();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  const RingRegion log = harness.superblock.GetCheckpointLog(0);
  harness.disk.WriteBytes(log.offset, harness.disk.ReadBytes(log.offset + log.size, 64 * kKiB));
  harness.disk.MarkUnreadable(harness.FindBlock(harness.superblock.GetJournal(), 20));
  harness.store_options.accepts_read_errors = true;
  harness.Restart();
  harness.Flush(GetLog());
  EXPECT_GT(harness.simulation.GetEventCount("store.read_error"), 0U);
  EXPECT_THAT(ReadBlocks(), ElementsAre(20, 21));
}

TEST_F(ReadErrorTest, CheckpointThatRecoveryCouldNotReadDoesNotReturn) {
  const uint64_t offset = WriteLastCheckpoint();
  // The crash came between the two mirrors.
  harness.disk.WriteBytes(offset + harness.superblock.checkpoint_log_size,
                          std::vector<uint8_t>(kBlockSize));
  harness.disk.FailNextReads(offset, UINT32_MAX);
  harness.store_options.accepts_read_errors = true;
  harness.Restart();
  harness.Kill();
  harness.disk.FailNextReads(offset, 0);
  harness.Restart();
  EXPECT_THAT(harness.Read(GetLog(), {2, 1}), ElementsAre(kHoleTag));
}

// The parameter is the store's format version.
class UnreadableBlockTest : public testing::TestWithParam<uint32_t> {
 protected:
  UnreadableBlockTest() {
    harness.store_options.accepts_read_errors = true;
    harness.CreateReplica(1, 1024);
  }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }
  // The zeros that stand in for the block have its CRC32C.
  void MarkUnreadable(RingRegion region) {
    harness.disk.MarkUnreadable(harness.FindBlock(region, kZeroBlockCrcTag));
  }
  void ExpectDamage() {
    EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(kDamagedTag, kZeroBlockCrcTag + 1));
  }

  StoreHarness harness{{.format_version = GetParam()}};
};

TEST_P(UnreadableBlockTest, IsNotReadOrReplayedAsZeros) {
  harness.AppendStable(GetLog(), MakeWrite({0, 2}, kZeroBlockCrcTag));
  harness.Flush(GetLog());
  MarkUnreadable(harness.GetBlockRegion());
  MarkUnreadable(harness.superblock.GetJournal());
  ExpectDamage();
  EXPECT_FALSE(harness.ReadEntries(GetLog(), 1));
}

TEST_P(UnreadableBlockTest, IsNotRecoveredFromTheJournalAsZeros) {
  harness.AppendStable(GetLog(), MakeWrite({0, 2}, kZeroBlockCrcTag));
  harness.AppendStable(GetLog(), MakeWrite({2, 1}, 12));
  MarkUnreadable(harness.superblock.GetJournal());
  harness.Restart();
  ExpectDamage();
  harness.Flush(GetLog());
  ExpectDamage();
}

TEST_P(UnreadableBlockTest, IsNotRecoveredFromASpillAsZeros) {
  const uint64_t seq = harness.Append(GetLog(), MakeWrite({0, 2}, kZeroBlockCrcTag));
  harness.WaitUntilDrained();
  MarkUnreadable(harness.GetBlockRegion());
  harness.Restart();
  GetLog().Commit(seq);
  ExpectDamage();
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, UnreadableBlockTest,
                         testing::Range(kFirstFormatVersion, kFormatVersion + 1));

TEST_F(ReadErrorTest, UnreadableHeaderOfTheLastBatchMakesReplicasSuspect) {
  harness.disk.MarkUnreadable(WriteLastBatch());
  harness.store_options.accepts_read_errors = true;
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
}

TEST_F(ReadErrorTest, UnreadablePayloadOfTheLastBatchMakesReplicasSuspect) {
  harness.disk.MarkUnreadable(WriteLastBatch() + kBlockSize);
  harness.store_options.accepts_read_errors = true;
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
}

// The parameter is the offset of the damaged bytes in a batch, whose successor is unreadable.
class UnreadableSuccessorTest : public ReadErrorTest,
                                public testing::WithParamInterface<uint64_t> {};

TEST_P(UnreadableSuccessorTest, DamagedBatchDoesNotCountAsTorn) {
  const uint64_t journal_offset = harness.superblock.GetJournal().offset;
  const uint64_t offset = journal_offset + harness.store->GetProgress().durable_position;
  harness.Append(GetLog(), MakeWrite({1, 2}, 30));
  harness.WaitUntilDurable(GetLog());
  const uint64_t successor_offset = WriteLastBatch();
  for (const uint64_t byte_offset : {GetParam(), GetParam() + 1, (2 * kBlockSize) + 100})
    harness.disk.FlipBit(offset + byte_offset);
  ExpectOpenToFail(successor_offset);
  harness.disk.MarkUnreadable(successor_offset);
  harness.store_options.accepts_read_errors = true;
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
}

INSTANTIATE_TEST_SUITE_P(HeaderAndPayload, UnreadableSuccessorTest,
                         testing::Values(100, kBlockSize + 100));

TEST_F(ReadErrorTest, UnreadableBlockBeyondTheEndOfTheJournalIsIgnored) {
  harness.disk.MarkUnreadable(WriteLastBatch() + (4 * kBlockSize));
  harness.Restart();
  EXPECT_FALSE(GetLog().IsSuspect());
  EXPECT_EQ(GetLog().GetDurableSeq(), 3U);
}

TEST_F(ReadErrorTest, LastCheckpointUnreadableInBothMirrorsIsNotRolledBack) {
  const uint64_t offset = WriteLastCheckpoint();
  harness.disk.FailNextReads(offset, UINT32_MAX);
  harness.disk.FailNextReads(offset + harness.superblock.checkpoint_log_size, UINT32_MAX);
  ASSERT_FALSE(harness.Open()) << "block 2 has tag " << harness.Read(GetLog(), {2, 1}).front();
  harness.disk.FailNextReads(offset, 0);
  harness.Restart();
  EXPECT_THAT(harness.Read(GetLog(), {2, 1}), ElementsAre(12));
}

TEST_F(ReadErrorTest, LastCheckpointCorruptInOneMirrorAndUnreadableInTheOtherIsNotRolledBack) {
  const uint64_t offset = WriteLastCheckpoint();
  harness.disk.FlipBit(offset + sizeof(Envelope) + (2 * sizeof(uint64_t)));
  harness.disk.MarkUnreadable(offset + harness.superblock.checkpoint_log_size);
  EXPECT_FALSE(harness.Open());
}

// The block after the last checkpoint is then the full checkpoint at the root.
TEST(CheckpointLogTest, CheckpointThatFillsTheRingNeitherReadsNorErasesTheNextBlock) {
  StoreHarness harness;
  harness.Kill();
  sim::Simulation& simulation = harness.simulation;
  sim::Process& process = simulation.CreateProcess("node");
  StoreCore core(process, harness.disk.Open(process),
                 std::make_shared<SharedStore>(harness.superblock, StoreOptions()), 0, [] {});
  CheckpointLog& log = core.checkpoints;
  ASSERT_TRUE(
      simulation.RunTask(log.Recover([](const Checkpoint&, ByteSpan) { return Status(); })));
  const RingRegion region = harness.superblock.GetCheckpointLog(0);
  harness.disk.FailNextReads(region.offset, UINT32_MAX);
  harness.disk.GetOptions().get_extra_delay = [region](auto, uint64_t offset, uint64_t) {
    EXPECT_NE(offset, region.offset);
    return Duration::zero();
  };
  WorkPacer pacer(process, core.statistics);
  while (log.GetDurablePosition() < region.size) {
    log.StartRecord({});
    simulation.RunTask(log.Write(simulation.RunTask(log.FinishRecord(false, pacer))));
  }
}

}  // namespace
}  // namespace walbd
