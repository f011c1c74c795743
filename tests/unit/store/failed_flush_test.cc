// A durable write whose flush of the device's cache fails, and loses the writes before it.

#include <gtest/gtest.h>

#include <algorithm>

#include "store/device_io.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

constexpr uint32_t kBlockCount = 16;
constexpr uint64_t kDurableOffset = kMiB;

class FailedFlushTest : public testing::Test {
 protected:
  void WriteUnsynced(BlockRange blocks, Tag first_tag) {
    simulation.RunTask(device.WriteAndWait(blocks.first * kBlockSize,
                                           MakeBlockData(first_tag, blocks.count).payload,
                                           Device::Durability::kAfterSync));
  }

  void StartFailingFlush(ErrorCode code, Duration delay) {
    disk.FailNextFlush(code);
    disk.GetOptions().get_extra_delay = [delay](sim::DiskOperation, uint64_t offset, uint64_t) {
      return offset == kDurableOffset ? delay : Duration::zero();
    };
    device.Write(kDurableOffset, {MakeBlockData(1, 1).payload}, Device::Durability::kOnCompletion,
                 [] {});
  }

  void ExpectContent(BlockRange blocks, Tag first_tag) {
    EXPECT_TRUE(
        std::ranges::equal(disk.ReadBytes(blocks.first * kBlockSize, blocks.count * kBlockSize),
                           MakeBlockData(first_tag, blocks.count).payload.span()))
        << "first block " << blocks.first;
  }

  sim::Simulation simulation{1};
  sim::Disk disk{simulation, 4 * kMiB};
  sim::Process& process = simulation.CreateProcess("node");
  StoreDevice device{process, disk.Open(process)};
};

TEST_F(FailedFlushTest, SyncDoesNotCompleteIfAConcurrentWriteGetsTheError) {
  WriteUnsynced({0, kBlockCount}, 100);
  StartFailingFlush(ErrorCode::kIo, 50ms);
  TaskGroup tasks;
  tasks.Spawn(device.Sync());
  simulation.RunFor(1s);
  EXPECT_TRUE(device.HasFailed());
  EXPECT_EQ(tasks.GetTaskCount(), 1U);
}

TEST_F(FailedFlushTest, SyncRepeatsTheWritesThatAConcurrentFlushLostForLackOfSpace) {
  WriteUnsynced({0, kBlockCount}, 100);
  StartFailingFlush(ErrorCode::kNoSpace, 50ms);
  simulation.RunTask(device.Sync());
  disk.CutPower();
  ExpectContent({0, kBlockCount}, 100);
}

TEST_F(FailedFlushTest, RepeatedWriteDoesNotReplaceANewerOne) {
  WriteUnsynced({0, kBlockCount}, 100);
  WriteUnsynced({4, 2}, 200);
  disk.GetOptions().get_extra_delay = [](sim::DiskOperation, uint64_t offset, uint64_t size) {
    return offset != kDurableOffset && size > kBlockSize ? 1s : 0s;
  };
  disk.FailNextFlush(ErrorCode::kNoSpace);
  device.Write(kDurableOffset, {MakeBlockData(1, 1).payload}, Device::Durability::kOnCompletion,
               [] {});
  simulation.RunFor(100ms);
  WriteUnsynced({0, 1}, 300);
  simulation.RunTask(device.Sync());
  disk.CutPower();
  ExpectContent({0, 1}, 300);
  ExpectContent({1, 3}, 101);
  ExpectContent({4, 2}, 200);
  ExpectContent({6, kBlockCount - 6}, 106);
}

TEST_F(FailedFlushTest, WriteToADiscardedRangeIsNotRepeated) {
  WriteUnsynced({0, kBlockCount}, 100);
  simulation.RunTask(device.Discard(0, 2 * kBlockSize));
  uint64_t written_size = 0;
  StartFailingFlush(ErrorCode::kNoSpace, 0s);
  disk.GetOptions().get_extra_delay = [&](sim::DiskOperation, uint64_t offset, uint64_t size) {
    if (offset != kDurableOffset) written_size += size;
    return Duration::zero();
  };
  simulation.RunFor(1s);
  EXPECT_EQ(written_size, (kBlockCount - 2) * kBlockSize);
  ExpectContent({2, kBlockCount - 2}, 102);
}

}  // namespace
}  // namespace walbd
