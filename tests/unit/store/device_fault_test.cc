#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using sim::DiskOperation;
using testing::Each;
using testing::ElementsAre;

// A store with one replica whose blocks 0 to 3 were written, one batch each, with tags 10 to 13.
class DeviceFaultTest : public testing::Test {
 protected:
  explicit DeviceFaultTest(const HarnessOptions& options = {}) : harness(options) {
    harness.CreateReplica(1, 4096);
    for (uint64_t block = 0; block < 4; ++block) {
      harness.AppendStable(GetLog(), MakeWrite({block, 1}, 10 + block));
    }
  }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }
  Tags ReadBlocks() { return harness.Read(GetLog(), {0, 4}); }
  uint64_t FindInJournal(Tag tag) const {
    return harness.FindBlock(harness.superblock.GetJournal(), tag);
  }

  // Writes the checksum pages home, so that the checkpoint log no longer has the first updates.
  void RunUntilCompacted() {
    const WriteLoad load(harness, harness.CreateReplica(2, 4096));
    harness.WaitUntil([this] { return harness.simulation.GetEventCount("store.compaction") > 0; });
  }

  // Returns the offset in mirror 0 of the newest checkpoint, which must be one block.
  uint64_t FindNewestCheckpoint() const {
    uint64_t offset = harness.superblock.GetCheckpointLog(0).offset;
    while (harness.disk.ReadBytes(offset + kBlockSize, 64) != std::vector<uint8_t>(64)) {
      offset += kBlockSize;
    }
    return offset;
  }

  StoreHarness harness;
};

TEST_F(DeviceFaultTest, S6FailedSyncFailsTheStoreAndLosesNothing) {
  std::optional<Error> failure;
  harness.store->SetFailureHandler([&failure](Error error) { failure = std::move(error); });
  harness.disk.FailNextSync();
  GetLog().Flush([] { ADD_FAILURE() << "a checkpoint rests on the failed sync"; });
  harness.WaitUntil([&failure] { return failure.has_value(); });
  GetLog().SetSuspect(true);
  GetLog().WhenDurable([] { ADD_FAILURE() << "the failed store completed a mutation"; });
  harness.simulation.RunFor(5s);
  EXPECT_FALSE(harness.simulation.RunTask(harness.store->Close()));
  harness.Restart();
  harness.Flush(GetLog());
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
}

TEST_F(DeviceFaultTest, S6FailedJournalWriteIsNotAcknowledged) {
  bool has_failed = false;
  harness.store->SetFailureHandler([&has_failed](const Error&) { has_failed = true; });
  harness.disk.FailNextWrite();
  const uint64_t seq = harness.Append(GetLog(), MakeWrite({0, 1}, 20));
  harness.simulation.RunFor(5s);
  EXPECT_TRUE(has_failed);
  EXPECT_LT(GetLog().GetDurableSeq(), seq);
}

TEST_F(DeviceFaultTest, S7FullFileSystemDelaysWritesAndKeepsReads) {
  WriteLoad load(harness, harness.CreateReplica(2, 4096));
  harness.disk.SetFileSystemFull(true);
  harness.simulation.RunFor(5s);
  const uint64_t completed_blocks = load.completed_blocks;
  harness.simulation.RunFor(5s);
  EXPECT_EQ(load.completed_blocks, completed_blocks);
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
  harness.disk.SetFileSystemFull(false);
  const TimePoint start_time = harness.simulation.GetTime();
  load.RunUntilWritten(2 * kMinJournalSize);
  EXPECT_LT(harness.simulation.GetTime() - start_time, 3s);
  load.StopAndVerify();
}

TEST_F(DeviceFaultTest, S7DeletionReturnsSpaceOnAFullFileSystem) {
  harness.Flush(GetLog());
  const uint64_t block_index = harness.FindBlock(harness.GetBlockRegion(), 11) / kBlockSize;
  std::optional<WriteLoad> load(std::in_place, harness, harness.CreateReplica(2, 4096));
  harness.disk.SetFileSystemFull(true);
  harness.simulation.RunFor(5s);
  ASSERT_TRUE(harness.disk.GetImage().IsAllocated(block_index));
  harness.DeleteReplica(1);
  EXPECT_FALSE(harness.disk.GetImage().IsAllocated(block_index));
  load.reset();
  harness.disk.SetFileSystemFull(false);
  harness.Restart();
  EXPECT_EQ(harness.FindReplica(1), nullptr);
}

TEST_F(DeviceFaultTest, SlowDiscardsOfADeletedReplicaDoNotDelayTheFlusher) {
  WriteLoad load(harness, harness.CreateReplica(2, 4096));
  harness.SetDelay(DiskOperation::kDiscard, {harness.superblock.GetExtentOffset(0), kExtentSize},
                   20s);
  bool is_deleted = false;
  harness.store->DeleteReplica(1, [&is_deleted] { is_deleted = true; });
  load.RunUntilWritten(4 * kMinJournalSize);
  EXPECT_FALSE(is_deleted);
  load.StopAndVerify();
  harness.WaitUntil([&is_deleted] { return is_deleted; });
}

TEST_F(DeviceFaultTest, S7StoreOpensAndReadsOnAFullFileSystem) {
  harness.disk.SetFileSystemFull(true);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
}

TEST_F(DeviceFaultTest, S7StoreOpensWithoutSpaceForTheSecondMirrorAndRepairsItLater) {
  harness.Flush(GetLog());
  harness.WaitUntilDrained();
  const uint64_t offset = FindNewestCheckpoint() + kBlockSize;
  const auto are_mirrors_equal = [&] {
    return harness.disk.ReadBytes(offset, kBlockSize) ==
           harness.disk.ReadBytes(offset + harness.superblock.checkpoint_log_size, kBlockSize);
  };
  harness.disk.WriteBytes(offset, std::vector<uint8_t>(kBlockSize));
  harness.disk.SetFileSystemFull(true);
  harness.AppendStable(GetLog(), MakeWrite({0, 1}, 20));
  harness.simulation.RunFor(10s);

  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(20, 11, 12, 13));
  EXPECT_FALSE(are_mirrors_equal());

  harness.disk.SetFileSystemFull(false);
  harness.AppendStable(GetLog(), MakeWrite({1, 1}, 21));
  harness.WaitUntilDrained();
  EXPECT_TRUE(are_mirrors_equal());
}

TEST_F(DeviceFaultTest, S9DamagedBlockIsReportedAndRepairable) {
  harness.Flush(GetLog());
  harness.disk.FlipBit(harness.FindBlock(harness.GetBlockRegion(), 11) + 777);
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, kDamagedTag, 12, 13));
  harness.Copy(*GetLog().CreateCopier(), {1, 1}, 11);
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
}

TEST_F(DeviceFaultTest, S9DamagedJournalPayloadIsReportedAndRepairable) {
  harness.Kill();
  harness.disk.FlipBit(FindInJournal(11) + 777);
  harness.SetDelay(DiskOperation::kWrite, harness.GetBlockRegion(), 1s);
  harness.Restart();
  DamageRecorder recorder;
  GetLog().SetObserver(&recorder);
  EXPECT_FALSE(GetLog().IsSuspect());
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, kDamagedTag, 12, 13));
  EXPECT_EQ(harness.ReadEntries(GetLog(), 1).value().size(), 1U);
  EXPECT_EQ(harness.ReadEntries(GetLog(), 2).error().code, ErrorCode::kCorruption);
  harness.Flush(GetLog());
  EXPECT_THAT(recorder.damaged_blocks, ElementsAre(1));
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, kDamagedTag, 12, 13));
  harness.Copy(*GetLog().CreateCopier(), {1, 1}, 11);
  EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
}

TEST_F(DeviceFaultTest, S9DamageFoundBeforeAnObserverIsSetIsReported) {
  harness.Kill();
  harness.disk.FlipBit(FindInJournal(11) + 777);
  harness.Restart();
  harness.WaitUntilDrained();
  DamageRecorder recorder;
  GetLog().SetObserver(&recorder);
  harness.simulation.RunFor(1s);
  EXPECT_THAT(recorder.damaged_blocks, ElementsAre(1));
}

TEST_F(DeviceFaultTest, S9DamagedJournalHeaderMakesReplicasDurablySuspect) {
  harness.Kill();
  harness.disk.FlipBit(FindInJournal(11) - kBlockSize + 40);
  for (int boot = 0; boot < 2; ++boot) {
    harness.Restart();
    EXPECT_TRUE(GetLog().IsSuspect());
    harness.WaitUntilDrained();
  }
}

TEST_F(DeviceFaultTest, S9DamagedChecksumPageDoesNotTurnBlocksIntoHoles) {
  RunUntilCompacted();
  harness.Kill();
  harness.disk.WriteBytes(harness.superblock.GetChecksumPageOffset(0),
                          std::vector<uint8_t>(kBlockSize));
  harness.Restart();
  EXPECT_THAT(ReadBlocks(), Each(kDamagedTag));
}

TEST_F(DeviceFaultTest, S9OneDamagedCopyOfEachRecordIsRepaired) {
  harness.Flush(GetLog());
  harness.WaitUntilDrained();
  const uint64_t checkpoint_offset = FindNewestCheckpoint();
  for (size_t copy = 0; copy < 2; ++copy) {
    harness.Kill();
    harness.disk.FlipBit(kSuperblockOffsets[copy] + 30);
    harness.disk.FlipBit(kRootOffsets[copy] + 30);
    harness.disk.FlipBit(checkpoint_offset + (copy * harness.superblock.checkpoint_log_size) + 30);
    harness.Restart();
    EXPECT_FALSE(GetLog().IsSuspect());
    EXPECT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
  }
  EXPECT_EQ(harness.simulation.GetEventCount("store.checkpoint_mirror_repaired"), 2U);
}

TEST_F(DeviceFaultTest, S9CheckpointDamagedInBothMirrorsDoesNotRollBackSilently) {
  harness.Flush(GetLog());
  const uint64_t checkpoint_offset = FindNewestCheckpoint();
  for (int index = 0; index < 20; ++index) harness.AppendStable(GetLog(), MakeWrite({0, 64}, 50));
  harness.Kill();
  harness.disk.FlipBit(checkpoint_offset + 60);
  harness.disk.FlipBit(checkpoint_offset + harness.superblock.checkpoint_log_size + 60);
  const Status opened = harness.Open();
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.error().code, ErrorCode::kCorruption);
}

TEST_F(DeviceFaultTest, S10GuestCopyOfABatchIsNotReplayed) {
  const uint64_t header_offset = FindInJournal(10) - kBlockSize;
  LogEntry entry = MakeWrite({100, 2}, 1);
  entry.payload = Buffer::CopyFrom(harness.disk.ReadBytes(header_offset, 2 * kBlockSize));
  entry.checksums[0] = ComputeBlockChecksum(entry.payload.data());
  entry.checksums[1] = ComputeBlockChecksum(entry.payload.data() + kBlockSize);
  // The journal then has the copy at every alignment, whichever position the log ends at.
  for (uint64_t size = 0; size < kMinJournalSize; size += entry.payload.size()) {
    GetLog().Commit(harness.Append(GetLog(), entry));
  }
  for (Tag tag = 20; tag < 26; ++tag) {
    harness.AppendStable(GetLog(), MakeWrite({0, 1}, tag));
    const LogPosition last_position = GetLog().GetLastPosition();
    harness.Restart();
    EXPECT_EQ(GetLog().GetLastPosition(), last_position);
    EXPECT_FALSE(GetLog().IsSuspect());
    EXPECT_THAT(ReadBlocks(), ElementsAre(tag, 11, 12, 13));
  }
}

class Version3DeviceFaultTest : public DeviceFaultTest {
 protected:
  Version3DeviceFaultTest() : DeviceFaultTest({.format_version = kIntegrityFormatVersion}) {}
};

TEST_F(Version3DeviceFaultTest, S10BatchBeyondATornOneIsNotReplayedAfterASecondCrash) {
  const uint64_t seq = harness.Append(GetLog(), MakeZero({0, 1}));
  harness.WaitUntilDurable(GetLog());
  const uint64_t torn_offset =
      harness.superblock.GetJournal().offset + harness.store->GetProgress().durable_position;
  harness.SetDelay(DiskOperation::kWrite, {torn_offset, kBlockSize}, 10s);
  // The torn batch is a commit mark and its parity, which the first two boot records replace.
  GetLog().Commit(seq);
  GetLog().WhenDurable([] {});
  harness.simulation.RunFor(1ms);
  harness.Append(GetLog(), MakeWrite({1, 1}, 21));
  harness.simulation.RunFor(50ms);
  harness.Kill();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  harness.disk.WriteBytes(torn_offset, std::vector<uint8_t>(2 * kBlockSize));
  ASSERT_EQ(FindInJournal(21), torn_offset + (3 * kBlockSize));
  for (int boot = 0; boot < 3; ++boot) {
    harness.Restart();
    EXPECT_EQ(GetLog().GetLastPosition().seq, seq);
    EXPECT_FALSE(GetLog().IsSuspect());
  }
}

// A batch of format version 2 has no parity block.
class Version2DeviceFaultTest : public DeviceFaultTest {
 protected:
  Version2DeviceFaultTest() : DeviceFaultTest({.format_version = kExtensibleFormatVersion}) {}
};

TEST_F(Version2DeviceFaultTest, S10BatchBeyondATornOneIsNotReplayedAfterASecondCrash) {
  const uint64_t torn_offset =
      harness.superblock.GetJournal().offset + harness.store->GetProgress().durable_position;
  harness.SetDelay(DiskOperation::kWrite, {torn_offset, kBlockSize}, 10s);
  // The torn batch is one block, like the boot record that replaces it.
  harness.Append(GetLog(), MakeZero({0, 1}));
  harness.simulation.RunFor(1ms);
  harness.Append(GetLog(), MakeWrite({1, 1}, 21));
  harness.simulation.RunFor(50ms);
  harness.Kill();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  harness.disk.WriteBytes(torn_offset, std::vector<uint8_t>(kBlockSize));
  ASSERT_EQ(FindInJournal(21), torn_offset + (2 * kBlockSize));
  for (int boot = 0; boot < 2; ++boot) {
    harness.Restart();
    EXPECT_EQ(GetLog().GetLastPosition().seq, 5U);
    EXPECT_FALSE(GetLog().IsSuspect());
  }
}

TEST_F(DeviceFaultTest, S12CrashAtEveryStepOfACompactionLosesNothing) {
  harness.Flush(GetLog());
  const uint64_t page_offset = harness.superblock.GetChecksumPageOffset(0);
  std::vector<sim::DiskImage> images;
  harness.disk.GetOptions().get_extra_delay = [&](DiskOperation, uint64_t offset, uint64_t) {
    if (!images.empty() || offset == page_offset) images.push_back(harness.disk.TakeSnapshot());
    return Duration::zero();
  };
  RunUntilCompacted();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  ASSERT_GT(images.size(), 3U);
  for (sim::DiskImage& image : images) {
    harness.Kill();
    harness.disk.RestoreSnapshot(std::move(image));
    harness.Restart();
    ASSERT_THAT(ReadBlocks(), ElementsAre(10, 11, 12, 13));
    ASSERT_THAT(harness.Read(harness.GetReplica(2), {0, 4096}), Each(testing::Ne(kDamagedTag)));
  }
}

TEST_F(DeviceFaultTest, S12EntryRecoveredAfterAProcessCrashSurvivesAPowerCut) {
  uint64_t recovered_count = 0;
  for (int attempt = 0; attempt < 30; ++attempt) {
    harness.SetDelay(DiskOperation::kWrite, harness.superblock.GetJournal(), 10s);
    const uint64_t seq = harness.Append(GetLog(), MakeZero({100, 1}));
    harness.simulation.RunFor(1ms);
    harness.Kill(sim::KillMode::kCrash);
    harness.disk.GetOptions().get_extra_delay = nullptr;
    harness.Restart();
    const uint64_t durable_seq = GetLog().GetDurableSeq();
    if (durable_seq == seq) ++recovered_count;
    harness.Restart();
    ASSERT_EQ(GetLog().GetDurableSeq(), durable_seq);
    ASSERT_FALSE(GetLog().IsSuspect());
  }
  EXPECT_GT(recovered_count, 0U);
}

TEST_F(DeviceFaultTest, R9OldCopyOfTheDiskMakesReplicasSuspect) {
  sim::DiskImage old_image = harness.disk.TakeSnapshot();
  harness.AppendStable(GetLog(), MakeWrite({0, 1}, 20));
  const StoreProgress published = harness.store->GetProgress();
  harness.store_options.published_progress = published;
  harness.Restart();
  EXPECT_FALSE(GetLog().IsSuspect());
  harness.Kill();
  harness.disk.RestoreSnapshot(std::move(old_image));
  harness.Restart();
  EXPECT_TRUE(GetLog().IsSuspect());
  EXPECT_GE(harness.store->GetProgress().durable_position, published.durable_position);
  EXPECT_GT(harness.store->GetProgress().boot_count, published.boot_count);
}

TEST_F(DeviceFaultTest, S7DeletionReturnsSpaceIfItsCheckpointFindsNone) {
  harness.Flush(GetLog());
  harness.WaitUntilDrained();
  const uint64_t block_index = harness.FindBlock(harness.GetBlockRegion(), 11) / kBlockSize;
  harness.disk.SetFileSystemFull(true);
  bool is_deleted = false;
  harness.store->DeleteReplica(1, [&is_deleted] { is_deleted = true; });
  harness.simulation.RunFor(5s);
  EXPECT_TRUE(is_deleted);
  EXPECT_FALSE(harness.disk.GetImage().IsAllocated(block_index));
}

TEST_F(DeviceFaultTest, S7BacklogOfADiscardedReplicaIsNotWritten) {
  harness.WaitUntilDrained();
  harness.disk.SetFileSystemFull(true);
  for (uint64_t block = 0; block < 256; block += 8)
    harness.AppendStable(GetLog(), MakeWrite({block, 8}, 100 + block));
  harness.DeleteReplica(1);
  uint64_t written_size = 0;
  harness.disk.GetOptions().get_extra_delay = [&](DiskOperation type, uint64_t offset,
                                                  uint64_t size) {
    if (type == DiskOperation::kWrite && offset >= harness.GetBlockRegion().offset)
      written_size += size;
    return Duration::zero();
  };
  harness.disk.SetFileSystemFull(false);
  harness.WaitUntilDrained();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  EXPECT_LE(written_size, 64 * kBlockSize);  // Only the round that was waiting for space.
}

TEST_F(DeviceFaultTest, RestartDuringADeletionReturnsTheSpace) {
  harness.AppendStable(harness.CreateReplica(2, 4096), MakeWrite({0, 1}, 20));
  harness.WaitUntilDrained();
  const uint64_t block_index = harness.FindBlock(harness.GetBlockRegion(), 11) / kBlockSize;
  harness.DeleteReplica(1);
  harness.Kill();
  // The state after a stop between the deletion's checkpoint and the discard.
  harness.disk.WriteBytes(block_index * kBlockSize, MakeBlockData(11, 1).payload.span());
  harness.Restart();
  harness.simulation.RunFor(5s);
  EXPECT_FALSE(harness.disk.GetImage().IsAllocated(block_index));
  EXPECT_THAT(harness.Read(harness.GetReplica(2), {0, 1}), ElementsAre(20));
  EXPECT_EQ(harness.store->GetStatistics().allocated_bytes, kExtentSize);
}

TEST(FullFileSystemTest, StoreOfVersion1OpensAndClosesBeforeItsVersionRises) {
  StoreHarness harness({.format_version = kFirstFormatVersion});
  harness.AppendStable(harness.CreateReplica(1, 4096), MakeWrite({0, 1}, 10));
  harness.disk.SetFileSystemFull(true);
  harness.store_options.min_format_version = kFormatVersion;
  harness.Restart();
  EXPECT_TRUE(harness.simulation.RunTask(harness.store->Close()));
  harness.Restart();
  EXPECT_EQ(harness.store->GetFormatVersion(), kFirstFormatVersion);
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 1}), ElementsAre(10));
  harness.disk.SetFileSystemFull(false);
  harness.simulation.RunFor(5s);
  EXPECT_EQ(harness.store->GetFormatVersion(), kFormatVersion);
}

}  // namespace
}  // namespace walbd
