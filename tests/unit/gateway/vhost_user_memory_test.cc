// Guest memory: its regions, its truncation and the dirty log.

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

class VhostUserMemoryTest : public VhostUserDeviceFixture {
 protected:
  static std::set<uint64_t> ReadDirtyPages(const FileDescriptor& log) {
    std::array<uint8_t, kLogSize> bits{};
    EXPECT_EQ(::pread(log.Get(), bits.data(), bits.size(), 0), bits.size());
    std::set<uint64_t> pages;
    for (uint64_t page = 0; page < 8 * bits.size(); ++page) {
      if ((bits[page / 8] & GetBitMask(page % 8)) != 0) pages.insert(page);
    }
    return pages;
  }
};

TEST_F(VhostUserMemoryTest, LogHasExactlyThePagesThatWereWritten) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  guest->Allocate(10 * kLogPageSize);
  const TestRequest write = guest->Build(VIRTIO_BLK_T_OUT, 0, std::string(3 * kLogPageSize, 'a'));
  guest->Allocate(10 * kLogPageSize);
  const TestRequest read = guest->Build(VIRTIO_BLK_T_IN, 0, std::string(3 * kLogPageSize, 0));
  // Logging begins while the read is in flight.
  disk.has_quorum = false;
  guest->Submit(read);
  const FileDescriptor log = StartLogging(front_end);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
  Execute(*guest, write);

  std::set<uint64_t> expected_pages;
  const void* used_ring = &front_end.GetQueue(0).used;
  for (const void* pointer :
       {used_ring, static_cast<const void*>(write.status), static_cast<const void*>(read.status)}) {
    expected_pages.insert(guest->GetAddress(pointer) / kLogPageSize);
  }
  for (const uint8_t& byte : read.data)
    expected_pages.insert(guest->GetAddress(&byte) / kLogPageSize);
  EXPECT_EQ(ReadDirtyPages(log), expected_pages);
}

// When QEMU reconnects during a migration, it starts the queues before it sends the log.
TEST_F(VhostUserMemoryTest, RecoveredReadWaitsForTheLog) {
  const auto source = StartGuest({.features = FrontEnd::Options().features | kFeatureLogAll});
  SendLog(source->GetFrontEnd());
  ExpectWorkingDisk(*source);
  disk.has_quorum = false;
  const TestRequest read = source->Submit(source->Build(VIRTIO_BLK_T_IN, 0, MakeSector(0)));
  RunIterations();
  RestartGateway();
  disk.has_quorum = true;
  Attach(*source);
  RunUntil([&] { return disk.writer != nullptr; });
  loop->RunTask(Sleep(*loop, 20ms));
  const FileDescriptor log = SendLog(source->GetFrontEnd());
  RunUntil([&] { return source->GetCompletions().size() == 3; });
  EXPECT_THAT(ReadDirtyPages(log),
              testing::Contains(source->GetAddress(read.data.data()) / kLogPageSize));
}

// A previous gateway may have been killed between storing the index and logging it.
TEST_F(VhostUserMemoryTest, StopLogsTheUsedIndex) {
  const auto source = StartGuest({.queue_size = kMaxQueueSize});  // The used ring has three pages.
  ExpectWorkingDisk(*source);
  const FileDescriptor log = StartLogging(source->GetFrontEnd());
  ASSERT_TRUE(source->GetFrontEnd().Call(RequestType::kGetQueueBase, GetBytes(uint64_t{0})));
  const uint64_t index_address = source->GetAddress(&source->GetFrontEnd().GetQueue(0).used.idx);
  EXPECT_THAT(ReadDirtyPages(log), testing::Contains(index_address / kLogPageSize));
}

TEST_F(VhostUserMemoryTest, WriteOutsideTheLogIsNotPublished) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  const FileDescriptor log = StartLogging(front_end, 1);
  guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, MakeSector(0)));
  WaitForDisconnection();
  EXPECT_EQ(guest->GetCompletions().size(), 2);
}

TEST_F(VhostUserMemoryTest, BufferMaySpanRegionsOfANewTable) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  std::ranges::fill(disk.bytes, 'z');
  disk.has_quorum = false;
  const TestRequest read = guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, MakeSector(0)));
  RunIterations();
  const auto base = reinterpret_cast<uintptr_t>(front_end.GetMemory().data());
  const uint64_t boundary = guest->GetAddress(&read.data[100]);
  const MemoryTable table{
      .region_count = 2,
      .regions = {{{boundary, front_end.GetMemory().size() - boundary, base + boundary, boundary},
                   {0, boundary, base, 0}}}};
  const int file = front_end.GetMemoryFile().Get();
  ASSERT_TRUE(
      front_end.Call(RequestType::kSetMemoryTable, GetBytes(table), std::array{file, file}));
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
  EXPECT_THAT(read.data, testing::Each('z'));
}

TEST_F(VhostUserMemoryTest, TruncatedMemoryClosesTheConnectionAndWritesNothing) {
  // These cut off the rings, a write's data, and the buffer of a read that is in flight.
  for (const int truncation_point : {0, 1, 2}) {
    std::ranges::fill(disk.bytes, 'z');
    const auto victim = StartGuest();
    ExpectWorkingDisk(*victim);
    disk.has_quorum = false;
    const TestRequest request =
        victim->Build(truncation_point == 2 ? VIRTIO_BLK_T_IN : VIRTIO_BLK_T_OUT, 0,
                      std::string(4 * kBlockSize, 'a'));
    victim->Submit(request);
    if (truncation_point == 2) RunIterations();
    const uint64_t size = truncation_point == 0 ? 0 : victim->GetAddress(&request.data[kBlockSize]);
    ASSERT_EQ(::ftruncate(victim->GetFrontEnd().GetMemoryFile().Get(), size), 0);
    disk.has_quorum = true;
    RunUntil([&] { return victim->GetFrontEnd().GetSocket().HasPeerClosed(); });
    RunIterations();
    EXPECT_EQ(ReadVolume(0, 4 * kBlockSize), std::string(4 * kBlockSize, 'z'));
    EXPECT_TRUE(truncation_point == 0 || victim->GetCompletions().size() == 2);
  }
  ExpectWorkingDisk(*StartGuest());
}

}  // namespace
}  // namespace walbd::vhost_user
