// What the shards of one store share: its space, its progress and its failures.

#include <gtest/gtest.h>

#include "store/block_region.h"
#include "store/inspection.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint32_t kTestShardCount = 3;

class ShardTest : public testing::Test {
 protected:
  explicit ShardTest(double overcommit_ratio = 1, uint64_t device_size = 256 * kMiB)
      : harness({.device_size = device_size,
                 .store = {.overcommit_ratio = overcommit_ratio},
                 .shard_count = kTestShardCount}) {}

  // Replica `index + 1` is in shard `index`.
  void CreateReplicaInEachShard() {
    for (uint32_t index = 0; index < kTestShardCount; ++index)
      harness.CreateReplica(index + 1, 64, index);
  }

  void WriteFirstBlockOfExtents(ReplicaLog& log, uint64_t extent_count) {
    for (uint64_t index = 0; index < extent_count; ++index)
      harness.AppendStable(log, MakeWrite({index * kExtentBlocks, 1}, 100 + index));
  }

  size_t CountSuspectReplicas() const {
    return std::ranges::count_if(harness.GetReplicas(), &ReplicaLog::IsSuspect);
  }

  // Writes a batch to shard 2. Returns the shard's earlier journal.
  std::vector<uint8_t> WriteLastBatchOfShard() {
    harness.WaitUntilDrained();
    const RingRegion journal = harness.GetShardView(2).GetJournal();
    std::vector<uint8_t> old_bytes = harness.disk.ReadBytes(journal.offset, journal.size);
    // The flusher waits 300 ms for an uncommitted entry.
    harness.Append(harness.GetReplica(3), MakeWrite({0, 8}, 500));
    harness.WaitUntilDurable(harness.GetReplica(3));
    return old_bytes;
  }

  StoreHarness harness;
};

class OvercommittedShardTest : public ShardTest {
 protected:
  OvercommittedShardTest() : ShardTest(3) {}
};

TEST_F(ShardTest, OneReplicaInAnyShardMayReserveAndFillTheDevice) {
  const uint64_t extent_count = harness.superblock.extent_count - kSpillExtentCount;
  ReplicaLog& log = harness.CreateReplica(1, extent_count * kExtentBlocks, 2);
  EXPECT_EQ(harness.GetShard(1).CreateReplica(2, 1, {}).error().code, ErrorCode::kNoSpace);
  WriteFirstBlockOfExtents(log, extent_count);
  harness.Restart();
  const StoreStatistics statistics = harness.store->GetStatistics();
  EXPECT_EQ(statistics.reserved_bytes, statistics.capacity_bytes);
  EXPECT_EQ(statistics.allocated_bytes, extent_count * kExtentSize);
  EXPECT_EQ(harness.store->CreateReplica(2, 1, {}).error().code, ErrorCode::kNoSpace);
  harness.DeleteReplica(1);
  EXPECT_TRUE(harness.GetShard(1).CreateReplica(2, extent_count * kExtentBlocks, {}));
}

TEST_F(ShardTest, SuspectReplicaReleasesItsReservationToOtherShards) {
  const uint64_t block_count = harness.superblock.extent_count / 2 * kExtentBlocks;
  ReplicaLog& log = harness.CreateReplica(1, block_count, 1);
  ASSERT_FALSE(harness.GetShard(2).CreateReplica(2, block_count, {}));
  log.SetSuspect(true);
  EXPECT_TRUE(log.CheckFullReservation());
  EXPECT_TRUE(harness.GetShard(2).CreateReplica(2, block_count, {}));
  EXPECT_FALSE(log.CheckFullReservation());
}

TEST_F(OvercommittedShardTest, WriteThatWaitsForAnExtentResumesWhenAnotherShardFreesOne) {
  const uint64_t extent_count = harness.superblock.extent_count - 2 * kSpillExtentCount;
  ReplicaLog& filler = harness.CreateReplica(1, extent_count * kExtentBlocks, 0);
  ReplicaLog& log = harness.CreateReplica(2, 64, 1);
  WriteFirstBlockOfExtents(filler, extent_count);
  WriteLoad load(harness, log);
  harness.simulation.RunFor(2s);
  ASSERT_EQ(load.completed_blocks, 0U);
  EXPECT_EQ(harness.GetShard(1).DescribeSpaceShortage(), "it is overcommitted and full");
  harness.AppendStable(filler, MakeZero({0, kExtentBlocks}));
  load.RunUntilWritten(kMiB);
  load.StopAndVerify();
}

TEST(ExtentPoolTest, ShardsFillSeparateGroupsUntilNoOtherExtentIsFree) {
  ExtentPool pool(2 * kGroupExtents);
  for (uint32_t index = 0; index < kGroupExtents; ++index) {
    EXPECT_EQ(pool.Allocate(0, {}), index);
    if (index < 3) {
      EXPECT_EQ(pool.Allocate(1, {}), kGroupExtents + index);
    }
  }
  EXPECT_EQ(pool.Allocate(0, {}), kGroupExtents + 3);
}

class SharedGroupTest : public ShardTest {
 protected:
  SharedGroupTest() : ShardTest(/*overcommit_ratio=*/1, /*device_size=*/512 * kMiB) {}
};

// Shard 0's delta sector keeps entries for the extent that it has freed. They are evicted when the
// sector overflows.
TEST_F(SharedGroupTest, CompactionLeavesTheHomePageOfAnotherShardsExtentAlone) {
  ReplicaLog& first_log = harness.CreateReplica(1, 2 * kExtentBlocks, 0);
  harness.CreateReplica(2, kExtentBlocks, 1);
  harness.CreateReplica(3, 1, 0);
  harness.CreateReplica(4, 1, 1);
  // Each move compacts the checkpoint logs of both shards.
  const auto compact_both_shards = [this] {
    for (const uint32_t shard_index : {1, 0})
      harness.simulation.RunTask(harness.MoveReplica(3, shard_index));
  };
  WriteFirstBlockOfExtents(first_log, 2);
  // Shard 1 avoids the group in which shard 0 has last allocated.
  WriteFirstBlockOfExtents(harness.CreateReplica(5, uint64_t{kGroupExtents} * kExtentBlocks, 0),
                           kGroupExtents);
  compact_both_shards();
  harness.AppendStable(first_log, MakeWrite({1, 60}, 200));
  compact_both_shards();
  harness.AppendStable(first_log, MakeZero({0, kExtentBlocks}));
  harness.Flush(first_log);
  harness.AppendStable(harness.GetReplica(2), MakeWrite({0, 100}, 300));
  harness.Flush(harness.GetReplica(2));
  ASSERT_EQ(harness.FindBlock(harness.GetBlockRegion(), 300),
            harness.superblock.GetExtentOffset(0));
  compact_both_shards();
  harness.Restart();
  harness.AppendStable(harness.GetReplica(1), MakeWrite({kExtentBlocks + 1, 40}, 400));
  compact_both_shards();
  harness.Restart();
  EXPECT_EQ(harness.Read(harness.GetReplica(2), {0, 100}), GetTags(MakeBlockData(300, 100)));
}

TEST_F(ShardTest, EveryShardAndAnInspectionReportTheProgressOfAllShards) {
  CreateReplicaInEachShard();
  const StoreProgress old_progress = harness.store->GetProgress();
  harness.AppendStable(harness.GetReplica(3), MakeWrite({0, 8}, 100));
  const StoreProgress progress = harness.store->GetProgress();
  EXPECT_GT(progress.durable_position, old_progress.durable_position);
  EXPECT_EQ(harness.GetShard(1).GetProgress(), progress);
  ASSERT_TRUE(harness.simulation.RunTask(harness.store->Close()));
  const StoreProgress closed_progress = harness.GetShard(2).GetProgress();
  harness.Kill();
  sim::Process& process = harness.simulation.CreateProcess("inspection");
  const std::unique_ptr<Device> device = harness.disk.Open(process);
  const StoreInspection inspection =
      harness.simulation.RunTask(InspectStore(process, *device)).value();
  EXPECT_EQ(inspection.progress, closed_progress);
  EXPECT_FALSE(inspection.was_closed_cleanly) << "only shard 0 was closed";
}

TEST_F(ShardTest, StoreWasClosedCleanlyIfEveryShardWas) {
  for (uint32_t index = 0; index < kTestShardCount; ++index)
    ASSERT_TRUE(harness.simulation.RunTask(harness.GetShard(index).Close()));
  harness.Restart();
  EXPECT_TRUE(harness.GetShard(1).WasClosedCleanly());
  harness.Restart();
  EXPECT_FALSE(harness.GetShard(1).WasClosedCleanly());
}

TEST_F(ShardTest, OldCopyMarksEveryShardDespiteAPowerCutAtAnyWriteOfTheRecovery) {
  CreateReplicaInEachShard();
  sim::DiskImage old_image = harness.disk.TakeSnapshot();
  harness.AppendStable(harness.GetReplica(2), MakeWrite({0, 1}, 100));
  const StoreProgress published = harness.store->GetProgress();
  harness.store_options.published_progress = published;
  for (sim::DiskImage& image :
       harness.CollectWriteCrashImages([&] { harness.RestartFromImage(std::move(old_image)); })) {
    harness.RestartFromImage(std::move(image));
    ASSERT_EQ(CountSuspectReplicas(), kTestShardCount);
    ASSERT_GE(harness.store->GetProgress().durable_position, published.durable_position);
    ASSERT_FALSE(harness.GetShard(2).HasDamagedLastBatch());
  }
  harness.CreateReplica(4, 1, 1);
  harness.Restart();
  EXPECT_FALSE(harness.GetReplica(4).IsSuspect());
}

// The later write of shard 0 raises the sum past the published one, and no checkpoint follows it.
TEST_F(ShardTest, PublishedPositionOfAShardExposesItsLostLastBatch) {
  CreateReplicaInEachShard();
  const std::vector<uint8_t> old_journal = WriteLastBatchOfShard();
  const StoreProgress published = harness.store->GetProgress();
  harness.Append(harness.GetReplica(1), MakeWrite({0, 64}, 100));
  harness.WaitUntilDurable(harness.GetReplica(1));
  harness.Kill();
  harness.disk.WriteBytes(harness.GetShardView(2).GetJournal().offset, old_journal);
  sim::DiskImage image = harness.disk.TakeSnapshot();
  harness.store_options.published_progress = {published.boot_count, published.durable_position};
  harness.Restart();
  ASSERT_EQ(CountSuspectReplicas(), 0U) << "the sum alone";

  harness.store_options.published_progress = published;
  harness.RestartFromImage(std::move(image));
  EXPECT_EQ(CountSuspectReplicas(), kTestShardCount);
  EXPECT_FALSE(harness.store->GetProgress().IsBehind(published));
  harness.CreateReplica(4, 1, 2);
  harness.Restart();
  EXPECT_FALSE(harness.GetReplica(4).IsSuspect());
}

// The batch is newer than the last publication.
TEST_F(ShardTest, CheckpointOfAnotherShardExposesALostLastBatch) {
  CreateReplicaInEachShard();
  const std::vector<uint8_t> old_journal = WriteLastBatchOfShard();
  harness.AppendStable(harness.GetReplica(1), MakeWrite({0, 64}, 100));
  harness.Flush(harness.GetReplica(1));
  harness.Kill();
  harness.disk.WriteBytes(harness.GetShardView(2).GetJournal().offset, old_journal);
  harness.Restart();
  EXPECT_EQ(CountSuspectReplicas(), kTestShardCount);
  harness.CreateReplica(4, 1, 2);
  harness.Restart();
  EXPECT_FALSE(harness.GetReplica(4).IsSuspect());
}

TEST_F(ShardTest, DamagedLastBatchOfOneShardIsReportedByAllUntilItIsCleared) {
  CreateReplicaInEachShard();
  const std::vector<uint8_t> old_journal = WriteLastBatchOfShard();
  harness.Kill();
  const RingRegion journal = harness.GetShardView(2).GetJournal();
  const std::vector<uint8_t> new_journal = harness.disk.ReadBytes(journal.offset, journal.size);
  const uint64_t batch_offset = RoundDown(
      std::ranges::mismatch(old_journal, new_journal).in1 - old_journal.begin(), kBlockSize);
  harness.disk.WriteBytes(journal.offset + batch_offset + kBlockSize,
                          std::vector<uint8_t>(2 * kBlockSize));
  for (sim::DiskImage& image : harness.CollectWriteCrashImages([this] { harness.Restart(); })) {
    harness.RestartFromImage(std::move(image));
    ASSERT_TRUE(harness.GetShard(1).HasDamagedLastBatch());
    ASSERT_EQ(CountSuspectReplicas(), 0U);
  }
  harness.simulation.RunTask(harness.store->ClearDamagedLastBatch());
  EXPECT_FALSE(harness.GetShard(1).HasDamagedLastBatch());
  harness.Restart();
  EXPECT_FALSE(harness.GetShard(2).HasDamagedLastBatch());
}

TEST_F(ShardTest, ErrorOfOneShardFailsTheOpeningOfAll) {
  CreateReplicaInEachShard();
  harness.Kill();
  const Superblock view = harness.GetShardView(1);
  for (const uint64_t offset : view.GetRootOffsets()) harness.disk.FailNextReads(offset, 2);
  EXPECT_EQ(harness.Open().error().code, ErrorCode::kUnavailable);
  harness.Restart();
  EXPECT_EQ(harness.GetReplicas().size(), kTestShardCount);
  harness.Kill();
  for (const uint64_t offset : view.GetRootOffsets()) harness.disk.FlipBit(offset + 30);
  EXPECT_EQ(harness.Open().error().code, ErrorCode::kCorruption);
}

TEST_F(ShardTest, OpenForOneShardRefusesTheStore) {
  harness.store_options.max_shard_count = 1;
  EXPECT_EQ(harness.Open().error().code, ErrorCode::kUnsupported);
}

TEST_F(ShardTest, EntriesShareAJournalWriteWhileOtherShardsKeepTheDeviceBusy) {
  CreateReplicaInEachShard();
  harness.WaitUntilDrained();
  harness.disk.GetOptions().get_extra_delay = [](sim::DiskOperation, uint64_t, uint64_t) {
    return Duration(50ms);
  };
  const auto count_batches_of_four_entries = [this](uint32_t shard_index) {
    const Store& shard = harness.GetShard(shard_index);
    const uint64_t previous_count = shard.GetStatistics().journal_batch_count;
    for (uint64_t block = 0; block < 4; ++block) {
      harness.Append(harness.GetReplica(shard_index + 1), MakeWrite({block, 1}, 100 + block));
      harness.simulation.RunFor(1ms);
    }
    return shard.GetStatistics().journal_batch_count - previous_count;
  };
  EXPECT_EQ(count_batches_of_four_entries(0), 4);
  EXPECT_EQ(count_batches_of_four_entries(1), 1);
  harness.WaitUntilDurable(harness.GetReplica(2));
  EXPECT_EQ(harness.GetReplica(2).GetDurableSeq(), 5);
}

// The flush of a journal write of shard 2 drops the unsynced blocks of shard 1, whose own sync
// then succeeds.
class SharedFlushTest : public ShardTest, public testing::WithParamInterface<ErrorCode> {};

TEST_P(SharedFlushTest, FailedFlushOfAnotherShardLosesNoFlushedBlock) {
  CreateReplicaInEachShard();
  harness.AppendStable(harness.GetReplica(2), MakeWrite({0, 64}, 100));
  const RingRegion other_journal = harness.GetShardView(2).GetJournal();
  bool has_failed_flush = false;
  harness.disk.GetOptions().get_extra_delay = [&](sim::DiskOperation operation, uint64_t offset,
                                                  uint64_t) -> Duration {
    if (operation != sim::DiskOperation::kSync)
      return offset - other_journal.offset < other_journal.size ? 50ms : 0ms;
    if (std::exchange(has_failed_flush, true)) return 0ms;
    harness.disk.FailNextFlush(GetParam());
    harness.GetReplica(3).SetMetadata({});
    return 10ms;
  };
  bool is_flushed = false;
  harness.GetReplica(2).Flush([&is_flushed] { is_flushed = true; });
  harness.simulation.RunFor(2s);
  ASSERT_TRUE(has_failed_flush);
  EXPECT_EQ(is_flushed, GetParam() == ErrorCode::kNoSpace);
  harness.disk.GetOptions().get_extra_delay = nullptr;
  harness.Restart();
  EXPECT_EQ(harness.Read(harness.GetReplica(2), {0, 64}), GetTags(MakeBlockData(100, 64)));
}

INSTANTIATE_TEST_SUITE_P(Errors, SharedFlushTest,
                         testing::Values(ErrorCode::kIo, ErrorCode::kNoSpace));

}  // namespace
}  // namespace walbd
