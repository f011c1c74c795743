#include "tests/sim/runtime/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace walbd::sim {
namespace {

using ::testing::ElementsAre;
using Durability = Device::Durability;

constexpr int kTrialCount = 200;

class DiskTest : public ::testing::Test {
 protected:
  static Buffer MakeBlock(uint8_t value) {
    return Buffer::CopyFrom(std::vector<uint8_t>(kBlockSize, value));
  }

  // Starts an operation with `start(callback)` and waits for it.
  Status WaitForOperation(const auto& start) {
    std::optional<Status> result;
    start([&result](Status status) { result = std::move(status); });
    EXPECT_TRUE(simulation_.RunUntil([&result] { return result.has_value(); }));
    return result.value_or(Status());
  }
  Status WriteBlock(uint8_t value, Durability durability, uint64_t offset = 0) {
    return WaitForOperation(
        [&](auto done) { device_->Write(offset, {MakeBlock(value)}, durability, done); });
  }
  Status SyncDevice() {
    return WaitForOperation([this](auto done) { device_->Sync(done); });
  }
  void RestartProcess(KillMode mode) {
    process_->Kill(mode);
    process_ = &simulation_.CreateProcess("host");
    device_ = disk_.Open(*process_);
  }
  void RecordValues(ByteSpan block) {
    const std::set<uint8_t> values(block.begin(), block.end());
    seen_values_.insert(values.begin(), values.end());
    has_seen_tear_ = has_seen_tear_ || values.size() > 1;
  }
  void RecordDiskValues() { RecordValues(disk_.ReadBytes(0, kBlockSize)); }

  Simulation simulation_;
  Disk disk_{simulation_, kTiB};
  Process* process_ = &simulation_.CreateProcess("host");
  std::unique_ptr<Device> device_ = disk_.Open(*process_);
  std::set<uint8_t> seen_values_;
  bool has_seen_tear_ = false;
};

TEST_F(DiskTest, PowerCutKeepsAnyVersionSinceTheDurableOne) {
  for (int trial = 0; trial < kTrialCount; ++trial) {
    ASSERT_TRUE(WriteBlock(1, Durability::kAfterSync));
    ASSERT_TRUE(WriteBlock(2, Durability::kOnCompletion));
    ASSERT_TRUE(WriteBlock(3, Durability::kAfterSync));
    device_->Write(0, {MakeBlock(4)}, Durability::kOnCompletion, [](const Status&) { FAIL(); });
    RestartProcess(KillMode::kPowerCut);
    RecordDiskValues();
  }
  EXPECT_THAT(seen_values_, ElementsAre(2, 3, 4));
  EXPECT_TRUE(has_seen_tear_);
}

TEST_F(DiskTest, SyncCoversOnlyWritesThatCompletedBeforeIt) {
  for (int trial = 0; trial < kTrialCount; ++trial) {
    ASSERT_TRUE(WriteBlock(1, Durability::kOnCompletion));
    ASSERT_TRUE(WriteBlock(2, Durability::kAfterSync));
    device_->Write(0, {MakeBlock(3)}, Durability::kAfterSync, [](const Status&) {});
    ASSERT_TRUE(SyncDevice());
    simulation_.RunFor(1s);
    EXPECT_EQ(disk_.GetImage().GetUnsyncedBlockCount(), 1);
    RestartProcess(KillMode::kPowerCut);
    RecordDiskValues();
  }
  EXPECT_THAT(seen_values_, ElementsAre(2, 3));
}

TEST_F(DiskTest, ProcessCrashLeavesWritesUnsynced) {
  ASSERT_TRUE(WriteBlock(1, Durability::kAfterSync));
  RestartProcess(KillMode::kCrash);
  RecordDiskValues();
  EXPECT_THAT(seen_values_, ElementsAre(1));
  EXPECT_EQ(disk_.GetImage().GetUnsyncedBlockCount(), 1);
}

TEST_F(DiskTest, FailedSyncDropsDataThatTheNextSyncDoesNotRestore) {
  for (int trial = 0; trial < kTrialCount; ++trial) {
    ASSERT_TRUE(WriteBlock(1, Durability::kOnCompletion));
    ASSERT_TRUE(WriteBlock(2, Durability::kAfterSync));
    disk_.FailNextSync();
    ASSERT_FALSE(SyncDevice());
    ASSERT_TRUE(SyncDevice());
    RecordDiskValues();
  }
  EXPECT_THAT(seen_values_, ElementsAre(1, 2));
}

TEST_F(DiskTest, ReadThatOverlapsWriteSeesAnyMix) {
  for (int trial = 0; trial < kTrialCount; ++trial) {
    ASSERT_TRUE(WriteBlock(1, Durability::kOnCompletion));
    const Buffer destination = MakeBlock(9);
    device_->Read(0, destination, [](const Status&) {});
    device_->Write(0, {MakeBlock(2)}, Durability::kAfterSync, [](const Status&) {});
    simulation_.RunFor(1s);
    RecordValues(destination.span());
  }
  EXPECT_THAT(seen_values_, ElementsAre(1, 2));
  EXPECT_TRUE(has_seen_tear_);
}

TEST_F(DiskTest, FullFileSystemRefusesOnlyUnallocatedBlocks) {
  ASSERT_TRUE(WriteBlock(0, Durability::kOnCompletion));
  disk_.SetFileSystemFull(true);
  EXPECT_TRUE(WriteBlock(1, Durability::kOnCompletion));
  EXPECT_EQ(WriteBlock(1, Durability::kOnCompletion, kGiB).error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(WaitForOperation([this](auto done) { device_->Discard(0, kTiB, done); }));
  EXPECT_FALSE(WriteBlock(1, Durability::kOnCompletion));
}

TEST_F(DiskTest, UnreadableBlockFailsReadsUntilItIsWritten) {
  const auto read_block = [this](auto done) { device_->Read(0, MakeBlock(0), done); };
  disk_.MarkUnreadable(0);
  EXPECT_FALSE(WaitForOperation(read_block));
  ASSERT_TRUE(WriteBlock(1, Durability::kOnCompletion));
  EXPECT_TRUE(WaitForOperation(read_block));
}

TEST_F(DiskTest, SnapshotIsUnaffectedByLaterChanges) {
  ASSERT_TRUE(WriteBlock(1, Durability::kOnCompletion));
  const DiskImage snapshot = disk_.TakeSnapshot();
  disk_.FlipBit(5, 1);
  EXPECT_THAT(disk_.ReadBytes(4, 3), ElementsAre(1, 3, 1));
  device_.reset();
  disk_.Wipe();
  EXPECT_THAT(disk_.ReadBytes(4, 3), ElementsAre(0, 0, 0));
  disk_.RestoreSnapshot(snapshot);
  EXPECT_THAT(disk_.ReadBytes(4, 3), ElementsAre(1, 1, 1));
}

TEST_F(DiskTest, MisalignedOperationAborts) {
  EXPECT_DEATH(device_->Read(512, MakeBlock(0), [](const Status&) {}), "");
  EXPECT_DEATH(
      device_->Read(0, Buffer::Allocate(2 * kBlockSize).Slice(8, kBlockSize), [](const Status&) {}),
      "");
}

}  // namespace
}  // namespace walbd::sim
