// No flush round works so long for one replica that the others of its shard halt.

#include <gtest/gtest.h>

#include "tests/unit/store/snapshot_harness.h"

namespace walbd {
namespace {

constexpr uint32_t kVolumeExtentCount = 24;
constexpr BlockRange kVolumeBlocks{0, kVolumeExtentCount* kExtentBlocks};
constexpr uint32_t kPartialBlockCount = 700;  // Too few for a delta to adopt the extent.
constexpr Duration kMaxNeighborLatency = 400ms;

// The harness's replica has a neighbor that writes throughout, and the store's reads are slow.
class RoundWorkTest : public testing::Test {
 protected:
  void WriteEachExtent(uint32_t block_count, Tag first_tag) {
    for (uint64_t first = 0; first < kVolumeBlocks.count; first += kExtentBlocks)
      harness_.Write({first, block_count}, first_tag + first);
  }

  void DelayReads(Duration delay_per_block) {
    harness_.disk.GetOptions().get_extra_delay = [=](sim::DiskOperation operation, uint64_t,
                                                     uint64_t size) {
      return operation == sim::DiskOperation::kRead
                 ? static_cast<int64_t>(size / kBlockSize) * delay_per_block
                 : Duration::zero();
    };
  }

  // Returns the neighbor's highest latency during `action` and the flush of its entries.
  Duration MeasureNeighborLatency(const std::function<void()>& action) {
    WriteLoad load(harness_, harness_.CreateReplica(2, 256), {.think_time = 2ms});
    action();
    harness_.Flush(harness_.GetLog());
    load.StopAndVerify();
    harness_.disk.GetOptions().get_extra_delay = nullptr;
    return std::ranges::max(load.latencies);
  }

  uint64_t CountEvents(std::string_view name) const {
    return harness_.simulation.GetEventCount(std::string(name));
  }

  SnapshotHarness harness_{kVolumeBlocks.count, {.device_size = kGiB}};
};

TEST_F(RoundWorkTest, DiscardThatCopiesBlocksDoesNotHaltTheNeighbor) {
  WriteEachExtent(kPartialBlockCount, 10000);
  const Tags expected_tags = harness_.Read(harness_.GetLog(), kVolumeBlocks);
  harness_.Mark(1);
  DelayReads(100us);
  EXPECT_LT(MeasureNeighborLatency([&] { harness_.Commit(MakeZero(kVolumeBlocks)); }),
            kMaxNeighborLatency);
  EXPECT_EQ(harness_.ReadSnapshot(1, kVolumeBlocks), expected_tags);
  EXPECT_EQ(harness_.Read(harness_.GetLog(), kVolumeBlocks), Tags(kVolumeBlocks.count, kHoleTag));
}

// The volume's later writes wait for the discard.
TEST_F(RoundWorkTest, DiscardWaitsForFewRoundsOfASlowFlusher) {
  constexpr Duration kSyncDelay = 100ms;
  WriteEachExtent(kPartialBlockCount, 10000);
  const Tags expected_tags = harness_.Read(harness_.GetLog(), kVolumeBlocks);
  harness_.Mark(1);
  harness_.Settle();
  harness_.disk.GetOptions().get_extra_delay = [=](sim::DiskOperation operation, auto...) {
    return operation == sim::DiskOperation::kSync ? kSyncDelay : Duration::zero();
  };
  const TimePoint start_time = harness_.process->GetTime();
  harness_.Commit(MakeZero(kVolumeBlocks));
  EXPECT_LT((harness_.process->GetTime() - start_time) / kSyncDelay, 8);
  harness_.Flush(harness_.GetLog());
  EXPECT_EQ(harness_.ReadSnapshot(1, kVolumeBlocks), expected_tags);
}

// A delta cannot adopt an extent that has an unflushed write.
TEST_F(RoundWorkTest, WritesAfterADiscardDoNotTurnItsAdoptionsIntoCopies) {
  WriteEachExtent(kExtentBlocks, 10000);
  harness_.Mark(1);
  harness_.Settle();
  DelayReads(100us);
  EXPECT_LT(MeasureNeighborLatency([&] {
              harness_.Commit(MakeZero(kVolumeBlocks));
              WriteEachExtent(1, 50000);
            }),
            kMaxNeighborLatency);
  EXPECT_EQ(CountEvents("store.snapshot_extent_adopted"), kVolumeExtentCount);
  EXPECT_EQ(harness_.ReadSnapshot(1, kVolumeBlocks), MakeTagRun(10000, kVolumeBlocks.count));
}

TEST_F(RoundWorkTest, InheritedEntriesDoNotWaitForAnUncommittedMarker) {
  WriteEachExtent(kPartialBlockCount, 10000);
  ReplicaLog& log = harness_.GetLog();
  harness_.Append(log, MakeSnapshotMarker(1, 1));
  LogEntry discard = MakeZero(kVolumeBlocks);
  AssignPosition(discard, log.GetLastPosition());
  EXPECT_FALSE(log.TryAdmit(discard));
  EXPECT_TRUE(log.TryAdmitInherited(discard));
}

TEST_F(RoundWorkTest, P9PowerCutBeforeTheAdmissionOfADiscardKeepsTheSnapshotAndTheVolume) {
  constexpr BlockRange kBlocks{0, 7 * kExtentBlocks};
  for (uint64_t first = 0; first < kBlocks.count; first += kExtentBlocks)
    harness_.Write({first, kPartialBlockCount}, 10000 + first);
  const Tags expected_tags = harness_.Read(harness_.GetLog(), kBlocks);
  harness_.Mark(1);
  harness_.Settle();
  const std::vector<sim::DiskImage> images = harness_.CollectWriteCrashImages(
      [&] { harness_.Append(harness_.GetLog(), MakeZero(kBlocks)); });
  ASSERT_EQ(CountEvents("store.discard_prepared"), 1);
  for (size_t index = 0; index < images.size() && !HasFailure(); index += 3) {
    SCOPED_TRACE(testing::Message() << "image " << index);
    harness_.RestartFromImage(images[index]);
    EXPECT_EQ(harness_.Read(harness_.GetLog(), kBlocks), expected_tags);
    harness_.Write({1, 1}, 90000);
    harness_.Commit(MakeZero(kBlocks));
    harness_.Flush(harness_.GetLog());
    EXPECT_EQ(harness_.ReadSnapshot(1, kBlocks), expected_tags);
  }
}

class IndexLoadTest : public RoundWorkTest {
 protected:
  // Leaves a snapshot of holes and one block, whose delta has an index of about 95 pages.
  IndexLoadTest() {
    harness_.Write({kVolumeBlocks.count - 1, 1}, 7);
    expected_tags_ = harness_.Read(harness_.GetLog(), kVolumeBlocks);
    harness_.Mark(1);
    WriteEachExtent(kExtentBlocks - 1, 10000);
    harness_.Settle();
  }

  void OverwriteBlocks() { harness_.Write({kVolumeBlocks.count - 8, 8}, 90000); }

  void ExpectMergedSnapshot() {
    EXPECT_EQ(harness_.ReadSnapshot(1, kVolumeBlocks), expected_tags_);
    harness_.simulation.RunFor(5s);
    EXPECT_EQ(CountEvents("store.snapshot_merged"), CountEvents("store.snapshot_index_skipped"));
    harness_.Restart();
    EXPECT_EQ(harness_.ReadSnapshot(1, kVolumeBlocks), expected_tags_);
  }

  // Only the index is read in large requests.
  void DelayIndexReads() {
    harness_.disk.GetOptions().get_extra_delay = [region = harness_.GetBlockRegion()](
                                                     sim::DiskOperation operation, uint64_t offset,
                                                     uint64_t size) {
      const bool is_index = offset - region.offset < region.size && size > 64 * kBlockSize;
      return operation == sim::DiskOperation::kRead && is_index ? Duration(3s) : Duration::zero();
    };
  }

  Tags expected_tags_;
};

TEST_F(IndexLoadTest, FirstWriteAfterARestartDoesNotHaltTheNeighbor) {
  harness_.Restart();
  DelayIndexReads();
  EXPECT_LT(MeasureNeighborLatency([&] { OverwriteBlocks(); }), kMaxNeighborLatency);
  ExpectMergedSnapshot();
}

TEST_F(IndexLoadTest, RecoveredWriteDoesNotHaltTheNeighbor) {
  OverwriteBlocks();
  harness_.WaitUntilDurable(harness_.GetLog());
  DelayIndexReads();
  harness_.Restart();
  EXPECT_LT(MeasureNeighborLatency([] {}), kMaxNeighborLatency);
  ExpectMergedSnapshot();
}

TEST_F(IndexLoadTest, ResyncAfterARestartDoesNotHaltTheNeighbor) {
  harness_.Restart();
  DelayIndexReads();
  EXPECT_LT(MeasureNeighborLatency([&] {
              harness_.simulation.RunTask(harness_.GetSet().PrepareResync());
              OverwriteBlocks();
            }),
            kMaxNeighborLatency);
  ExpectMergedSnapshot();
}

TEST_F(RoundWorkTest, SmallDiscardsLoadTheirChecksumPagesConcurrently) {
  WriteEachExtent(100, 10000);  // More than a delta page holds.
  harness_.Settle();
  for (const uint64_t count = CountEvents("store.compaction");
       CountEvents("store.compaction") < count + 2;) {
    harness_.Write({0, 1}, 1);
    harness_.Flush(harness_.GetLog());
  }
  harness_.Restart();
  DelayReads(100ms);
  EXPECT_LT(MeasureNeighborLatency([&] {
              for (uint64_t first = 0; first < kVolumeBlocks.count; first += kExtentBlocks)
                harness_.Commit(MakeZero({first, 1}));
            }),
            kMaxNeighborLatency);
}

}  // namespace
}  // namespace walbd
