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

  void RunUntilCompacted(uint64_t replica_id) {
    const uint64_t count = harness.simulation.GetEventCount("store.compaction");
    const WriteLoad load(harness, harness.CreateReplica(replica_id, 4096));
    harness.WaitUntil([&] { return harness.simulation.GetEventCount("store.compaction") > count; });
  }

  // Cuts the power after a durable batch of a header block and a payload block. Returns its offset.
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
  harness.Restart();
  harness.WaitUntilDrained();
  harness.disk.FailNextReads(harness.superblock.GetDeltaPageOffset(0), 1);
  RunUntilCompacted(3);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11));
}

TEST_F(ReadErrorTest, UnreadableHeaderOfTheLastBatchMakesReplicasSuspect) {
  harness.disk.MarkUnreadable(WriteLastBatch());
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
}

TEST_F(ReadErrorTest, UnreadablePayloadOfTheLastBatchMakesReplicasSuspect) {
  harness.disk.MarkUnreadable(WriteLastBatch() + kBlockSize);
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
}

TEST_F(ReadErrorTest, UnreadableBlockBeyondTheEndOfTheJournalIsIgnored) {
  harness.disk.MarkUnreadable(WriteLastBatch() + (3 * kBlockSize));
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

// The block after the last checkpoint is then the snapshot at the root.
TEST(CheckpointLogTest, CheckpointThatFillsTheRingNeitherReadsNorErasesTheNextBlock) {
  StoreHarness harness;
  harness.Kill();
  sim::Simulation& simulation = harness.simulation;
  sim::Process& process = simulation.CreateProcess("node");
  StoreCore core(process, harness.disk.Open(process), harness.superblock, [] {});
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
