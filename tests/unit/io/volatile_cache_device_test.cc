#include "io/volatile_cache_device.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <set>

#include "tests/sim/runtime/disk.h"
#include "tests/unit/io/device_operations.h"

namespace walbd {
namespace {

using Durability = Device::Durability;
using sim::kSectorSize;
using testing::Each;

constexpr uint64_t kBlockCount = 64;

Buffer MakeFilledBlocks(uint64_t block_count, uint8_t value) {
  Buffer buffer = Buffer::Allocate(block_count * kBlockSize);
  std::ranges::fill(buffer.span(), value);
  return buffer;
}

// The disk's current content is what a process would find after SIGKILL.
class VolatileCacheDeviceTest : public testing::Test {
 protected:
  // Returns the distinct sector values of a block on the disk.
  std::set<uint8_t> GetSectorValues(uint64_t block_index) const {
    const uint8_t* block = disk_.GetImage().GetBlock(block_index);
    std::set<uint8_t> values;
    for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
      values.insert(block[offset]);
    }
    return values;
  }

  void WriteEveryBlock(uint8_t value) {
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      ASSERT_TRUE(simulation_.RunTask(
          WriteDevice(*device_, index * kBlockSize, {MakeFilledBlocks(1, value)})));
    }
  }

  // Writes increasing versions to two blocks, and syncs at random.
  Task<> RunWriter(uint64_t block_index, uint8_t& durable_version) {
    sim::Random& random = simulation_.GetRandom();
    for (uint8_t version = 1; version < 200; ++version) {
      const auto durability = static_cast<Durability>(random.GenerateBool(0.2));
      const BufferList data{MakeFilledBlocks(1, version), MakeFilledBlocks(1, version)};
      EXPECT_TRUE(co_await WriteDevice(*device_, block_index * kBlockSize, data, durability));
      if (durability == Durability::kOnCompletion) durable_version = version;
      if (random.GenerateBool(0.2)) {
        EXPECT_TRUE(co_await SyncDevice(*device_));
        durable_version = version;
      }
      const Buffer destination = Buffer::Allocate(2 * kBlockSize);
      EXPECT_TRUE(co_await ReadDevice(*device_, block_index * kBlockSize, destination));
      EXPECT_EQ(std::ranges::count(destination.span(), version), destination.size());
    }
  }

  sim::Simulation simulation_;
  sim::Disk disk_{simulation_, kBlockCount* kBlockSize};
  sim::Process& process_ = simulation_.CreateProcess("node");
  std::unique_ptr<Device> device_ = MakeVolatileCacheDevice(process_, disk_.Open(process_));
};

TEST_F(VolatileCacheDeviceTest, S7SyncWaitsWhileTheFileSystemIsFull) {
  WriteEveryBlock(1);
  disk_.SetFileSystemFull(true);
  Timer free_space(process_, [this] { disk_.SetFileSystemFull(false); });
  free_space.Start(5s);
  ASSERT_TRUE(simulation_.RunTask(SyncDevice(*device_)));
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    EXPECT_THAT(GetSectorValues(index), Each(1));
  }
}

TEST_F(VolatileCacheDeviceTest, UnsyncedWritesAreReadableButLostOrTornOnDisk) {
  WriteEveryBlock(1);
  const Buffer content = Buffer::Allocate(device_->GetSize());
  ASSERT_TRUE(simulation_.RunTask(ReadDevice(*device_, 0, content)));
  EXPECT_EQ(std::ranges::count(content.span(), 1), content.size());
  std::set<std::set<uint8_t>> outcomes;
  for (uint64_t index = 0; index < kBlockCount; ++index) outcomes.insert(GetSectorValues(index));
  EXPECT_TRUE(outcomes.contains({0}));
  EXPECT_TRUE(outcomes.contains({0, 1}));
}

TEST_F(VolatileCacheDeviceTest, SyncedWritesSurvivePowerCutOfTheBackingDisk) {
  WriteEveryBlock(1);
  ASSERT_TRUE(simulation_.RunTask(SyncDevice(*device_)));
  disk_.CutPower();
  EXPECT_THAT(disk_.ReadBytes(0, disk_.GetSize()), Each(1));
}

TEST_F(VolatileCacheDeviceTest, DurableWriteCanBeTornWhileInProgressAndSyncsNothingElse) {
  WriteEveryBlock(1);
  const std::vector<uint8_t> other_blocks = disk_.ReadBytes(kBlockSize, 63 * kBlockSize);
  int torn_count = 0;
  for (uint8_t version = 2; version < 50; ++version) {
    bool is_done = false;
    device_->Write(0, {MakeFilledBlocks(1, version)}, Durability::kOnCompletion,
                   [&](const Status& status) { is_done = status.has_value(); });
    ASSERT_TRUE(simulation_.RunUntil([&] {
      const std::set<uint8_t> values = GetSectorValues(0);
      torn_count += values.size() > 1 && values.contains(version);
      return is_done;
    }));
    EXPECT_EQ(GetSectorValues(0), std::set{version});
  }
  EXPECT_GT(torn_count, 0);
  EXPECT_TRUE(disk_.ReadBytes(kBlockSize, 63 * kBlockSize) == other_blocks);
}

TEST_F(VolatileCacheDeviceTest, NoSectorIsEverOlderThanItsDurableVersion) {
  std::array<uint8_t, 8> durable_versions{};
  TaskGroup writers;
  for (size_t index = 0; index < durable_versions.size(); ++index) {
    writers.Spawn(RunWriter(2 * index, durable_versions[index]));
  }
  ASSERT_TRUE(simulation_.RunUntil([&] {
    for (uint64_t index = 0; index < 2 * durable_versions.size(); ++index) {
      EXPECT_GE(*GetSectorValues(index).begin(), durable_versions[index / 2]);
    }
    return writers.GetTaskCount() == 0 || HasFailure();
  }));
}

TEST_F(VolatileCacheDeviceTest, SyncDoesNotWriteDiscardedBlocksBack) {
  WriteEveryBlock(1);
  ASSERT_TRUE(simulation_.RunTask(DiscardDevice(*device_, 0, device_->GetSize())));
  ASSERT_TRUE(simulation_.RunTask(SyncDevice(*device_)));
  EXPECT_THAT(disk_.GetImage().ListAllocatedBlocks(0, kBlockCount), testing::IsEmpty());
}

TEST_F(VolatileCacheDeviceTest, SyncReportsFailedWriteBack) {
  WriteEveryBlock(1);
  disk_.FailNextWrite();
  EXPECT_FALSE(simulation_.RunTask(SyncDevice(*device_)));
}

TEST_F(VolatileCacheDeviceTest, CallbackMayDestroyTheDevice) {
  int callback_count = 0;
  for (int index = 0; index < 10; ++index) {
    device_->Write(0, {MakeFilledBlocks(2, 1)}, Durability::kAfterSync, [&](const Status&) {
      ++callback_count;
      device_.reset();
    });
  }
  simulation_.RunFor(1s);
  EXPECT_EQ(callback_count, 1);
}

}  // namespace
}  // namespace walbd
