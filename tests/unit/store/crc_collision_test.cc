// Different blocks that have the same CRC32C.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

constexpr Tag kOldTag = kZeroBlockCrcTag + 1000;
constexpr Tag kNewTag = kZeroBlockCrcTag + 2000;

void WriteBlock(StoreHarness& harness, uint64_t offset, Tag tag) {
  harness.disk.WriteBytes(offset, MakeBlockData(tag, 1).payload.span());
}

TEST(CrcCollisionTest, TagsOfOneClassHaveEqualChecksums) {
  EXPECT_EQ(MakeBlockData(kOldTag, 2).checksums, MakeBlockData(kNewTag, 2).checksums);
  EXPECT_THAT(MakeBlockData(kLowCrcTag, 2).checksums, ElementsAre(1, 1));
}

// The parameter is the store's format version.
class TornBatchTest : public testing::TestWithParam<uint32_t> {};

TEST_P(TornBatchTest, CrashNeverLeavesThePreviousLapsPayloadInAnEntry) {
  StoreHarness harness({.format_version = GetParam()});
  harness.CreateReplica(1, 1024);
  ReplicaLog& other_log = harness.CreateReplica(2, 1024);
  for (uint64_t size = 0; size < kMinJournalSize; size += kMaxEntryBlocks * kBlockSize)
    harness.AppendStable(other_log, MakeWrite({0, kMaxEntryBlocks}, kOldTag));
  for (uint64_t block = 0; block < 200; ++block) {
    harness.Append(harness.GetReplica(1), MakeWrite({block, 1}, kNewTag + block));
    harness.simulation.RunFor(block * 1us);
    harness.Restart();
    ReplicaLog& log = harness.GetReplica(1);
    log.Commit(log.GetLastPosition().seq);
    ASSERT_THAT(harness.Read(log, {block, 1}), ElementsAre(AnyOf(kHoleTag, kNewTag + block)));
  }
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, TornBatchTest,
                         testing::Range(kFirstFormatVersion, kFormatVersion + 1));

TEST(CrcCollisionTest, StalePayloadOfADurableBatchIsDamage) {
  StoreHarness harness;
  harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 2}, kNewTag));
  harness.AppendStable(harness.GetReplica(1), MakeWrite({2, 1}, 12));
  harness.Kill();
  WriteBlock(harness, harness.FindBlock(harness.superblock.GetJournal(), kNewTag), kOldTag);
  harness.Restart();
  ReplicaLog& log = harness.GetReplica(1);
  EXPECT_THAT(harness.Read(log, {0, 3}), ElementsAre(kDamagedTag, kNewTag + 1, 12));
  harness.Flush(log);
  EXPECT_THAT(harness.Read(log, {0, 3}), ElementsAre(kDamagedTag, kNewTag + 1, 12));
}

TEST(CrcCollisionTest, StalePayloadOfARetainedEntryIsNotReplayed) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 1024);
  harness.AppendStable(log, MakeWrite({0, 1}, kNewTag));
  harness.Flush(log);
  ASSERT_TRUE(harness.ReadEntries(log, 1));
  WriteBlock(harness, harness.FindBlock(harness.superblock.GetJournal(), kNewTag), kOldTag);
  EXPECT_FALSE(harness.ReadEntries(log, 1));
}

TEST(CrcCollisionTest, StalePayloadOfASpillIsDamage) {
  StoreHarness harness;
  const uint64_t seq = harness.Append(harness.CreateReplica(1, 1024), MakeWrite({0, 2}, kNewTag));
  harness.WaitUntilDrained();
  harness.Kill();
  WriteBlock(harness, harness.FindBlock(harness.GetBlockRegion(), kNewTag), kOldTag);
  harness.Restart();
  harness.GetReplica(1).Commit(seq);
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 2}), ElementsAre(kDamagedTag, kNewTag + 1));
}

TEST(CrcCollisionTest, MisdirectedWriteInTheBlockRegionIsDamage) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 1024);
  harness.AppendStable(log, MakeWrite({0, 2}, kNewTag));
  harness.Flush(log);
  harness.Copy(*log.CreateCopier(), {2, 2}, kNewTag + 2);
  harness.WaitUntilDrained();
  for (const Tag tag : {kNewTag, kNewTag + 2})
    WriteBlock(harness, harness.FindBlock(harness.GetBlockRegion(), tag), kOldTag);
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 4}),
              ElementsAre(kDamagedTag, kNewTag + 1, kDamagedTag, kNewTag + 3));
}

TEST(CrcCollisionTest, BlocksFromBeforeTheFormatSwitchStayReadable) {
  StoreHarness harness({.format_version = kExtensibleFormatVersion});
  harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 2}, kLowCrcTag));
  harness.WaitUntilDrained();
  harness.store_options.min_format_version = kFormatVersion;
  harness.Restart();
  harness.AppendStable(harness.GetReplica(1), MakeWrite({2, 1}, kLowCrcTag + 2));
  harness.WaitUntilDrained();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 3}),
              ElementsAre(kLowCrcTag, kLowCrcTag + 1, kLowCrcTag + 2));
}

TEST(CrcCollisionTest, ReadGivesABlockFromBeforeTheFormatSwitchItsHash) {
  StoreHarness harness({.format_version = kExtensibleFormatVersion});
  harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 2}, kNewTag));
  harness.WaitUntilDrained();
  harness.store_options.min_format_version = kFormatVersion;
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 2}), ElementsAre(kNewTag, kNewTag + 1));
  harness.simulation.RunFor(1s);
  WriteBlock(harness, harness.FindBlock(harness.GetBlockRegion(), kNewTag), kOldTag);
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {0, 2}), ElementsAre(kDamagedTag, kNewTag + 1));
}

TEST(CrcCollisionTest, HashOfAnEarlierReadDoesNotReplaceThatOfALaterWrite) {
  for (int delay_ms = 0; delay_ms < 20; ++delay_ms) {
    StoreHarness harness({.format_version = kExtensibleFormatVersion});
    harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 3}, kOldTag));
    harness.WaitUntilDrained();
    harness.store_options.min_format_version = kFormatVersion;
    harness.Restart();
    ReplicaLog& log = harness.GetReplica(1);
    harness.SetDelay(sim::DiskOperation::kRead, harness.GetBlockRegion(), delay_ms * 1ms);
    const BlockRange blocks = {0, 3};
    log.Read({&blocks, 1}, [](const BlockData&) {});
    harness.AppendStable(log, MakeWrite({0, 1}, kNewTag));
    harness.AppendStable(log, MakeZero({1, 1}));
    harness.Flush(log);
    harness.simulation.RunFor(1s);
    harness.Restart();
    EXPECT_THAT(harness.Read(harness.GetReplica(1), blocks),
                ElementsAre(kNewTag, kHoleTag, kOldTag + 2));
  }
}

TEST(CrcCollisionTest, DamagedChecksumSectorDoesNotExposeAnExtentsEarlierContent) {
  StoreHarness harness;
  harness.AppendStable(harness.CreateReplica(1, 1024), MakeWrite({0, 1}, 10));
  {
    const WriteLoad load(harness, harness.CreateReplica(2, 4096));
    harness.WaitUntil([&] { return harness.simulation.GetEventCount("store.compaction") > 0; });
  }
  harness.Kill();
  for (uint64_t block = 1; block <= 2; ++block)
    WriteBlock(harness, harness.superblock.GetExtentOffset(0) + (block * kBlockSize),
               kLowCrcTag + block);
  harness.disk.FlipBit(harness.superblock.GetChecksumPageOffset(0));
  harness.Restart();
  EXPECT_THAT(harness.Read(harness.GetReplica(1), {1, 2}), ElementsAre(kDamagedTag, kDamagedTag));
}

TEST(CrcCollisionTest, BlockThatIsCopiedAsDamagedStaysDamagedIfItsWriteIsLost) {
  StoreHarness harness;
  ReplicaLog& log = harness.CreateReplica(1, 1024);
  const std::unique_ptr<ReplicaLog::Copier> copier = log.CreateCopier();
  copier->Write({{0, 1}}, {.checksums = {1}, .payload = Buffer::AllocateZeroed(kBlockSize)}, [] {});
  harness.Copy(*copier, {1, 1}, 11);
  WriteBlock(harness, harness.superblock.GetExtentOffset(0), kLowCrcTag);
  EXPECT_THAT(harness.Read(log, {0, 2}), ElementsAre(kDamagedTag, 11));
}

}  // namespace
}  // namespace walbd
