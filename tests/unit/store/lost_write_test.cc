// A checksum page that the disk returns in an earlier version, or damaged.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::ElementsAre;

// A store with one replica, which has all extents of the first delta page. Its blocks 0 and 500
// have tag 10, and are in the checksum pages.
class LostWriteTest : public testing::Test {
 protected:
  LostWriteTest() {
    harness.CreateReplica(1, uint64_t{kGroupExtents} * kExtentBlocks);
    for (uint64_t index = 0; index < kGroupExtents; ++index)
      harness.AppendStable(GetLog(), MakeWrite({index * kExtentBlocks, 1}, 10));
    harness.AppendStable(GetLog(), MakeWrite({500, 1}, 10));
    harness.AppendStable(GetLog(), MakeZero({600, 200}));  // It does not fit a delta sector.
    CompactLog();
  }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }

  // Afterwards, the checkpoint log has no earlier checksum update.
  void CompactLog() {
    harness.WaitUntilDrained();
    const uint64_t count = harness.simulation.GetEventCount("store.compaction");
    {
      const WriteLoad load(harness, harness.CreateReplica(++load_replica_id, 4096));
      harness.WaitUntil(
          [&] { return harness.simulation.GetEventCount("store.compaction") >= count + 3; });
    }
    harness.Restart();
  }

  // Applies `entry`, and undoes its effect on the page at `page_offset`.
  void AppendAndLoseWrite(LogEntry entry, uint64_t page_offset) {
    const std::vector<uint8_t> page = harness.disk.ReadBytes(page_offset, kBlockSize);
    harness.AppendStable(GetLog(), std::move(entry));
    CompactLog();
    harness.Kill();
    harness.disk.WriteBytes(page_offset, page);
    harness.Restart();
  }

  // Returns the offset of the home page of the extent that has a block with `tag`.
  uint64_t FindPageOffset(Tag tag) const {
    const RingRegion region = harness.GetBlockRegion();
    return harness.superblock.GetChecksumPageOffset(
        (harness.FindBlock(region, tag) - region.offset) / kExtentSize);
  }

  StoreHarness harness{{.device_size = kGiB, .store = {.overcommit_ratio = 1e5}}};
  uint64_t load_replica_id = 1;
};

TEST_F(LostWriteTest, StaleDeltaPageDoesNotMakeAHole) {
  AppendAndLoseWrite(MakeWrite({1, 1}, 11), harness.superblock.GetDeltaPageOffset(0));
  EXPECT_THAT(harness.Read(GetLog(), {1, 1}), ElementsAre(kDamagedTag));
}

TEST_F(LostWriteTest, StaleDeltaPageDoesNotUndoADiscard) {
  AppendAndLoseWrite(MakeZero({0, 1}), harness.superblock.GetDeltaPageOffset(0));
  EXPECT_THAT(harness.Read(GetLog(), {0, 1}), ElementsAre(kDamagedTag));
}

TEST_F(LostWriteTest, StaleHomePageDoesNotMakeAHole) {
  AppendAndLoseWrite(MakeWrite({1, 200}, 11), harness.superblock.GetChecksumPageOffset(0));
  EXPECT_THAT(harness.Read(GetLog(), {1, 1}), ElementsAre(kDamagedTag));
}

TEST_F(LostWriteTest, CompactionDoesNotValidateAStaleDeltaPage) {
  AppendAndLoseWrite(MakeWrite({1, 1}, 11), harness.superblock.GetDeltaPageOffset(0));
  CompactLog();
  EXPECT_THAT(harness.Read(GetLog(), {1, 1}), ElementsAre(kDamagedTag));
  harness.Copy(*GetLog().CreateCopier(), {0, 2}, 10);
  CompactLog();
  EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(10, 11));
}

TEST_F(LostWriteTest, LostChecksumsPastTheEndBecomeHoles) {
  constexpr uint64_t kReplicaId = 100;
  harness.AppendStable(harness.CreateReplica(kReplicaId, 100), MakeWrite({0, 1}, 20));
  CompactLog();
  harness.disk.FlipBit(FindPageOffset(20));
  ReplicaLog& log = harness.GetReplica(kReplicaId);
  EXPECT_THAT(harness.Read(log, {0, 1}), ElementsAre(kDamagedTag));
  log.VerifyChecksumPages(0, 100, [] {});
  harness.simulation.RunFor(1s);

  ASSERT_TRUE(log.Grow(200));
  harness.WaitUntilDurable(log);
  harness.Restart();

  EXPECT_THAT(harness.Read(harness.GetReplica(kReplicaId), {99, 2}),
              ElementsAre(kDamagedTag, kHoleTag));
}

TEST_F(LostWriteTest, UnreadablePageDoesNotHideTheLastBlockOfTheLargestReplica) {
  constexpr uint64_t kReplicaId = 100;
  constexpr uint64_t kBlockCount = kMaxVolumeSize / kBlockSize;
  harness.AppendStable(harness.CreateReplica(kReplicaId, kBlockCount),
                       MakeWrite({kBlockCount - 1, 1}, 20));
  CompactLog();
  harness.disk.FailNextReads(FindPageOffset(20), UINT32_MAX);

  std::optional<BlockList> list;
  harness.GetReplica(kReplicaId)
      .ListAllocatedBlocks(kBlockCount - 1, kBlockCount,
                           [&list](const BlockList& page) { list = page; });
  harness.WaitUntil([&list] { return list.has_value(); });

  EXPECT_THAT(list.value_or(BlockList()).ranges, ElementsAre(BlockRange{kBlockCount - 1, 1}));
}

TEST_F(LostWriteTest, StaleDeltaPageDoesNotOmitAHomePageAgain) {
  AppendAndLoseWrite(MakeWrite({kExtentBlocks + 1, 200}, 11),
                     harness.superblock.GetDeltaPageOffset(0));
  EXPECT_THAT(harness.Read(GetLog(), {kExtentBlocks + 1, 1}), ElementsAre(kDamagedTag));
}

TEST_F(LostWriteTest, ColdReadTakesAHomePageOnlyIfTheExtentHasOne) {
  harness.simulation.RunFor(1s);
  uint32_t read_count = 0;
  harness.disk.GetOptions().get_extra_delay = [&](sim::DiskOperation operation, uint64_t,
                                                  uint64_t) {
    if (operation == sim::DiskOperation::kRead) ++read_count;
    return Duration::zero();
  };
  EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(10, kHoleTag));
  EXPECT_EQ(read_count, 2U);
  EXPECT_THAT(harness.Read(GetLog(), {kExtentBlocks, 2}), ElementsAre(10, kHoleTag));
  EXPECT_EQ(read_count, 3U);
  harness.disk.GetOptions().get_extra_delay = nullptr;
}

// The parameter is whether the home page is damaged, and not the delta page.
class CachedPageTest : public LostWriteTest, public testing::WithParamInterface<bool> {
 protected:
  void VerifyPages() {
    bool is_done = false;
    GetLog().VerifyChecksumPages(0, kExtentBlocks, [&is_done] { is_done = true; });
    harness.WaitUntil([&is_done] { return is_done; });
    harness.simulation.RunFor(1s);
  }
};

TEST_P(CachedPageTest, VerificationRestoresADamagedPageFromMemory) {
  EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(10, kHoleTag));
  VerifyPages();
  EXPECT_EQ(harness.simulation.GetEventCount("store.checksum_page_rewritten"), 0U);
  harness.disk.FlipBit(GetParam() ? harness.superblock.GetChecksumPageOffset(0)
                                  : harness.superblock.GetDeltaPageOffset(0));
  VerifyPages();
  VerifyPages();
  EXPECT_EQ(harness.simulation.GetEventCount("store.checksum_page_rewritten"), 1U);
  harness.Restart();
  EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(10, kHoleTag));
  CompactLog();
  EXPECT_THAT(harness.Read(GetLog(), {0, 2}), ElementsAre(10, kHoleTag));
}

INSTANTIATE_TEST_SUITE_P(HomeAndDelta, CachedPageTest, testing::Bool());

}  // namespace
}  // namespace walbd
