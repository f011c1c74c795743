// Requests and rings, well-formed and not.

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <map>

#include "gateway/vhost_user/connection.h"
#include "tests/unit/gateway/vhost_user_fixture.h"

namespace walbd::vhost_user {
namespace {

const std::string kSector(kSectorSize, 'a');
const std::string kZeroSector(kSectorSize, 0);

std::string EncodeRange(uint64_t sector, uint32_t sector_count, uint32_t flags = 0) {
  const virtio_blk_discard_write_zeroes range{sector, sector_count, flags};
  return {reinterpret_cast<const char*>(&range), sizeof(range)};
}

uint64_t TakeEventCount(const FileDescriptor& event) {
  eventfd_t count = 0;
  ::eventfd_read(event.Get(), &count);
  return count;
}

using VhostUserRequestTest = VhostUserFixture;

TEST_F(VhostUserRequestTest, EveryQueueServesDirectAndIndirectRequests) {
  const auto guest = StartGuest({.queue_count = 3});
  for (uint16_t queue_index = 0; queue_index < 3; ++queue_index) {
    ExpectWorkingDisk(*guest, queue_index);
    EXPECT_EQ(guest->GetCompletions(queue_index)[0].len, 1);
    EXPECT_EQ(guest->GetCompletions(queue_index)[1].len, kSectorSize + 1);
    TestRequest write = guest->Build(VIRTIO_BLK_T_OUT, queue_index, kSector, queue_index);
    guest->MakeIndirect(write);
    EXPECT_EQ(Execute(*guest, write), VIRTIO_BLK_S_OK);
  }
  EXPECT_EQ(ReadVolume(0, 4 * kSectorSize), kSector + kSector + kSector + kZeroSector);
}

TEST_F(VhostUserRequestTest, FieldsNeedNotMatchDescriptors) {
  const auto guest = StartGuest();
  const TestRequest write = guest->Build(VIRTIO_BLK_T_OUT, 1, kSector);
  write.descriptors[0].len -= 5;  // The data follows the header in memory.
  write.descriptors[1].addr -= 5;
  write.descriptors[1].len += 5;
  EXPECT_EQ(Execute(*guest, write), VIRTIO_BLK_S_OK);

  const TestRequest read = guest->Build(VIRTIO_BLK_T_IN, 1, kZeroSector);
  read.descriptors[1].len += 1;  // The status follows the data.
  read.descriptors[1].flags = VRING_DESC_F_WRITE;
  EXPECT_EQ(Execute(*guest, read), VIRTIO_BLK_S_OK);
  EXPECT_THAT(read.data, testing::Each('a'));
}

TEST_F(VhostUserRequestTest, DiscardAndWriteZeroesClearTheirRange) {
  const auto guest = StartGuest();
  std::ranges::fill(disk.bytes, 'a');
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_DISCARD, 0, EncodeRange(1, 1))), 0);
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_WRITE_ZEROES, 0, EncodeRange(3, 1, 1))), 0);
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_FLUSH, 0, "")), 0);
  EXPECT_EQ(ReadVolume(0, 5 * kSectorSize),
            kSector + kZeroSector + kSector + kZeroSector + kSector);
}

TEST_F(VhostUserRequestTest, ReadOnlyExportHasTheVolumesIdAndRefusesWrites) {
  const auto guest = CreateGuest({.features = kFeatureVersion1 | kFeatureReadOnly});
  Attach(*guest, "disk@ro");
  const TestRequest id = guest->Build(VIRTIO_BLK_T_GET_ID, 0, std::string(22, 'x'));
  EXPECT_EQ(Execute(*guest, id), VIRTIO_BLK_S_OK);
  EXPECT_EQ(std::string(id.data.begin(), id.data.end()), "disk" + std::string(16, 0) + "xx");
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_OUT, 0, kSector)), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_DISCARD, 0, EncodeRange(0, 1))),
            VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(ReadVolume(0, kSectorSize), kZeroSector);
}

TEST_F(VhostUserRequestTest, IdOfALongNameHasItsHash) {
  VolumeRecord record = loop->RunTask(catalog.GetVolume("disk")).value();
  record.layout.name = "a-name-of-more-than-20-bytes";
  record.revision = 0;
  ASSERT_TRUE(loop->RunTask(catalog.UpdateVolume(record)));
  const auto guest = CreateGuest();
  Attach(*guest, record.layout.name + "@ro");
  const TestRequest id = guest->Build(VIRTIO_BLK_T_GET_ID, 0, std::string(20, 'x'));
  EXPECT_EQ(Execute(*guest, id), VIRTIO_BLK_S_OK);
  EXPECT_EQ(std::string(id.data.begin(), id.data.end()), "a-name-+b8f7c5ac4430");
}

TEST_F(VhostUserRequestTest, InvalidRequestsFailAndChangeNothing) {
  constexpr uint64_t kSectorCount = kVolumeSize / kSectorSize;
  struct Case {
    uint32_t type;
    uint64_t sector;
    std::string data;
    uint8_t expected_status = VIRTIO_BLK_S_IOERR;
  };
  const std::vector<Case> cases = {
      {VIRTIO_BLK_T_OUT, kSectorCount, kSector},
      {VIRTIO_BLK_T_OUT, kSectorCount - 1, kSector + kSector},
      {VIRTIO_BLK_T_OUT, uint64_t{1} << 55, kSector},  // Its offset wraps around to 0.
      {VIRTIO_BLK_T_OUT, 0, "short"},
      {VIRTIO_BLK_T_IN, UINT64_MAX, kSector},
      {VIRTIO_BLK_T_DISCARD, 0, EncodeRange(1, kSectorCount)},
      {VIRTIO_BLK_T_DISCARD, 0, EncodeRange(0, (1 << 23) + 1)},  // Its size wraps in 32 bits.
      {VIRTIO_BLK_T_DISCARD, 0, EncodeRange(0, 1) + EncodeRange(1, 1)},
      {VIRTIO_BLK_T_DISCARD, 0, ""},
      {VIRTIO_BLK_T_DISCARD, 0, EncodeRange(0, 1, 1), VIRTIO_BLK_S_UNSUPP},
      {VIRTIO_BLK_T_WRITE_ZEROES, 0, EncodeRange(0, 1, 2), VIRTIO_BLK_S_UNSUPP},
      {VIRTIO_BLK_T_SECURE_ERASE, 0, EncodeRange(0, 1), VIRTIO_BLK_S_UNSUPP},
  };
  const auto guest = StartGuest();
  std::ranges::fill(disk.bytes, 'z');
  for (const auto& [type, sector, data, expected_status] : cases) {
    EXPECT_EQ(Execute(*guest, guest->Build(type, sector, data)), expected_status)
        << "type " << type << ", sector " << sector << ", size " << data.size();
  }
  const TestRequest short_header = guest->Build(VIRTIO_BLK_T_FLUSH, 0, "");
  short_header.descriptors[0].len = 15;
  EXPECT_EQ(Execute(*guest, short_header), VIRTIO_BLK_S_IOERR);
  for (const uint32_t type : {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT}) {
    const TestRequest wrong_direction = guest->Build(type, 0, kSector);
    wrong_direction.descriptors[1].flags ^= VRING_DESC_F_WRITE;
    EXPECT_EQ(Execute(*guest, wrong_direction), VIRTIO_BLK_S_IOERR);
  }
  EXPECT_EQ(std::ranges::count(disk.bytes, 'z'), kVolumeSize);
}

// Its data is `count` buffers, which are all the same guest memory.
TestRequest BuildLargeRequest(TestGuest& guest, uint32_t type, const std::string& data,
                              uint16_t count) {
  const TestRequest request = guest.Build(type, 1, data);
  const std::span<vring_desc> table = guest.GetFrontEnd().GetQueue(0).descriptors.last(count + 1);
  const uint16_t first_index = FrontEnd::Options().queue_size - table.size();
  std::ranges::fill(table, request.descriptors[1]);
  for (uint16_t index = 0; index < count; ++index) table[index].next = first_index + index + 1;
  table.back() = request.descriptors[2];
  request.descriptors[0].next = first_index;
  return request;
}

TEST_F(VhostUserRequestTest, LargeRequestIsSubmittedOnePartAtATime) {
  constexpr uint16_t kBufferCount = 23;
  ResizeVolume(3 * kMaxRequestSize);
  const auto guest = StartGuest();
  ExpectWorkingDisk(*guest);
  std::string data(3 * kMiB, 0);
  std::ranges::generate(data, [&] { return static_cast<char>(loop->GenerateRandom()); });
  disk.has_quorum = false;
  const TestRequest write =
      guest->Submit(BuildLargeRequest(*guest, VIRTIO_BLK_T_OUT, data, kBufferCount));
  RunIterations();
  EXPECT_EQ(disk.writer->GetPendingCount(), 1);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
  EXPECT_EQ(*write.status, VIRTIO_BLK_S_OK);
  for (size_t index = 0; index < kBufferCount; ++index) {
    EXPECT_TRUE(ReadVolume(kSectorSize + (index * data.size()), data.size()) == data) << index;
  }

  const TestRequest read =
      BuildLargeRequest(*guest, VIRTIO_BLK_T_IN, std::string(data.size(), 0), kBufferCount);
  EXPECT_EQ(Execute(*guest, read), VIRTIO_BLK_S_OK);
  EXPECT_EQ(guest->GetCompletions().back().len, (kBufferCount * data.size()) + 1);
  EXPECT_TRUE(std::string(read.data.begin(), read.data.end()) == data);
}

TEST_F(VhostUserRequestTest, RequestBeyondTheMemoryBudgetWaitsAndIsSplitButNotOvertaken) {
  MemoryAccount other_session(memory_budget);
  other_session.Charge(MemoryBudget::kPoolBytes + MemoryBudget::kReserveBytes);
  ResizeVolume(4 * kMiB);
  const auto guest = StartGuest();
  ExpectWorkingDisk(*guest);
  std::string data(3 * kMiB, 0);
  std::ranges::generate(data, [&] { return static_cast<char>(loop->GenerateRandom()); });
  disk.has_quorum = false;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, kSector));
  const TestRequest write = guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 1, data));
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, data.size() / kSectorSize, kSector));
  RunIterations();
  EXPECT_EQ(disk.writer->GetPendingCount(), 1);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 5; });
  EXPECT_EQ(*write.status, VIRTIO_BLK_S_OK);
  data.replace(data.size() - kSectorSize, kSectorSize, kSector);
  EXPECT_TRUE(ReadVolume(kSectorSize, data.size()) == data);

  const TestRequest read = guest->Build(VIRTIO_BLK_T_IN, 1, std::string(data.size(), 0));
  EXPECT_EQ(Execute(*guest, read), VIRTIO_BLK_S_OK);
  EXPECT_TRUE(std::string(read.data.begin(), read.data.end()) == data);
}

TEST(BlockRequestTest, PartsShareNoBlock) {
  const BlockRequest request{BlockRequest::Operation::kWrite, kSectorSize, kGiB};
  const BlockRequest first = request.GetPart(0);
  EXPECT_EQ(first.offset + first.size, kMaxRequestSize);
  EXPECT_EQ(request.GetPart(first.size).size, kMaxRequestSize);
  EXPECT_EQ(request.GetPart(kGiB - kSectorSize).size, kSectorSize);
}

TEST_F(VhostUserRequestTest, VolumeErrorIsReported) {
  const auto guest = StartGuest();
  disk.io_error = Error{ErrorCode::kCorruption, "damaged"};
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_IN, 0, kSector)), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(guest->GetCompletions()[0].len, 0);
}

TEST_F(VhostUserRequestTest, MalformedChainStopsOnlyItsQueue) {
  using Damage = std::function<void(TestGuest&, TestRequest&)>;
  const std::map<std::string, Damage> cases = {
      {"head out of range", [](auto&, auto& request) { request.head = 256; }},
      {"next out of range", [](auto&, auto& request) { request.descriptors[1].next = 256; }},
      {"loop", [](auto&, auto& request) { request.descriptors[1].next = request.head; }},
      {"no status", [](auto&, auto& request) { request.descriptors[1].flags = 0; }},
      {"empty status", [](auto&, auto& request) { request.descriptors[2].len = 0; }},
      {"readable after writable",
       [](auto&, auto& request) { request.descriptors[0].flags |= VRING_DESC_F_WRITE; }},
      {"buffer past the end",
       [](auto& guest, auto& request) {
         request.descriptors[1].addr = guest.GetFrontEnd().GetMemory().size() - kSectorSize + 1;
       }},
      {"buffer wraps", [](auto&, auto& request) { request.descriptors[1].addr = UINT64_MAX - 8; }},
      {"huge buffer", [](auto&, auto& request) { request.descriptors[1].len = UINT32_MAX; }},
      {"empty table", [](auto& guest, auto& request) { guest.MakeIndirect(request).len = 0; }},
      {"short table", [](auto& guest, auto& request) { guest.MakeIndirect(request).len = 32; }},
      {"uneven table", [](auto& guest, auto& request) { guest.MakeIndirect(request).len = 49; }},
      {"table outside memory",
       [](auto& guest, auto& request) { guest.MakeIndirect(request).addr = kGiB; }},
      {"table with next",
       [](auto& guest, auto& request) { guest.MakeIndirect(request).flags |= VRING_DESC_F_NEXT; }},
      {"table that contains itself",
       [](auto& guest, auto& request) {
         const vring_desc table = guest.MakeIndirect(request);
         request.descriptors[0] = table;
       }},
      {"available index too far ahead",
       [](auto& guest, auto& request) {
         for (int count = 0; count < 256; ++count) {
           guest.GetFrontEnd().GetQueue(0).AddRequest(request.head);
         }
       }},
  };
  for (const auto& [name, damage] : cases) {
    SCOPED_TRACE(name);
    const auto guest = StartGuest({.queue_count = 2});
    const FileDescriptor error(::eventfd(0, EFD_CLOEXEC));
    ASSERT_TRUE(guest->GetFrontEnd().Call(RequestType::kSetQueueError, GetBytes(uint64_t{0}),
                                          std::array{error.Get()}));
    TestRequest request = guest->Build(VIRTIO_BLK_T_OUT, 0, kSector);
    damage(*guest, request);
    guest->Submit(request);
    RunUntil([&] { return TakeEventCount(error) > 0; });
    guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, kSector));
    ExpectWorkingDisk(*guest, 1);
    EXPECT_TRUE(guest->GetCompletions().empty());
    EXPECT_EQ(ReadVolume(0, kSectorSize), kZeroSector);
    EXPECT_TRUE(guest->GetFrontEnd().Call(RequestType::kGetQueueBase, GetBytes(uint64_t{0})));
  }
}

TEST_F(VhostUserRequestTest, HeadInFlightCannotBeSubmittedAgain) {
  const auto guest = StartGuest();
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  guest->Submit(guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, kSector)));
  RunIterations();
  EXPECT_EQ(disk.writer->GetPendingCount(), 1);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
}

TEST_F(VhostUserRequestTest, ChangesAfterTheFetchHaveNoEffect) {
  const auto guest = StartGuest();
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  const TestRequest write = guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, kSector));
  const TestRequest read = guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, kZeroSector));
  RunUntil([&] { return disk.writer->GetPendingCount() == 2; });
  std::ranges::fill(write.data, 'b');
  std::ranges::fill(read.descriptors, vring_desc{UINT64_MAX, UINT32_MAX, UINT16_MAX, UINT16_MAX});
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 4; });
  EXPECT_THAT(read.data, testing::Each('a'));
}

TEST_F(VhostUserRequestTest, RequestsBeyondTheLimitsWaitInTheRings) {
  const auto guest = StartGuest({.queue_size = 1024});
  ExpectWorkingDisk(*guest);
  const size_t limit = Connection::kMaxBufferedBytes / kVolumeSize;
  disk.has_quorum = false;
  const TestRequest first =
      guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, std::string(kVolumeSize, 0)));
  for (size_t count = 1; count < limit + 10; ++count) {
    const TestRequest request = guest->Build(VIRTIO_BLK_T_IN, 0, kSector);
    request.descriptors[1].addr = first.descriptors[1].addr;
    request.descriptors[1].len = kVolumeSize;
    guest->Submit(request);
  }
  RunIterations();
  EXPECT_EQ(disk.writer->GetPendingCount(), limit);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 2 + limit + 10; });
}

TEST_F(VhostUserRequestTest, IndexesWrapAround) {
  const auto guest = StartGuest({.queue_size = 64});
  for (size_t count = 16; count <= 70'000; count += 16) {
    for (int index = 0; index < 16; ++index) guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
    ASSERT_NO_FATAL_FAILURE(RunUntil([&] { return guest->GetCompletions().size() == count; }));
  }
  RestartGateway();
  Attach(*guest);
  ExpectWorkingDisk(*guest);
}

class VhostUserNotificationTest : public VhostUserFixture,
                                  public testing::WithParamInterface<bool> {
 protected:
  VhostUserNotificationTest() { ExpectWorkingDisk(*guest); }

  void SleepUntilIdle() { loop->RunTask(Sleep(*loop, 20 * PolledSource::kIdleTimeout)); }

  const std::unique_ptr<TestGuest> guest =
      StartGuest({.features = kFeatureVersion1 | (GetParam() ? kFeatureEventIndex : 0)});
  DriverQueue& queue = guest->GetFrontEnd().GetQueue(0);
};

TEST_P(VhostUserNotificationTest, KickIsRequestedOnlyWhenIdle) {
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  for (const size_t expected_count : {3, 4}) {
    RunUntil([&] { return guest->GetCompletions().size() == expected_count; });
    SleepUntilIdle();
    guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
    EXPECT_EQ(TakeEventCount(queue.kick), 1);
    ::eventfd_write(queue.kick.Get(), 1);
  }
  // The iteration that publishes a completion leaves the queue polled.
  while (queue.used.idx < 5) {
    loop->CollectEvents(Duration::zero());
    loop->HandleEvents();
  }
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  EXPECT_EQ(TakeEventCount(queue.kick), 0);
  RunUntil([&] { return guest->GetCompletions().size() == 6; });
}

TEST_P(VhostUserNotificationTest, DriverThatKicksOnlyIfAllFlagsAreZeroLosesNoRequest) {
  disk.has_quorum = false;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, std::string(kSectorSize, 'a')));
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
  SleepUntilIdle();
  ASSERT_EQ(queue.used.flags, 0);
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() == 5; });
  SleepUntilIdle();
  EXPECT_EQ(queue.used.flags, 0);
}

TEST_P(VhostUserNotificationTest, InterruptIsSentOnlyOnRequest) {
  TakeEventCount(queue.call);
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  RunUntil([&] { return queue.used.idx == 3; });
  EXPECT_EQ(TakeEventCount(queue.call), 1);
  // With the event index, it is enough that the guest has not taken that completion.
  if (!GetParam()) queue.available.flags = VRING_AVAIL_F_NO_INTERRUPT;
  guest->Submit(guest->Build(VIRTIO_BLK_T_FLUSH, 0, ""));
  RunUntil([&] { return queue.used.idx == 4; });
  EXPECT_EQ(TakeEventCount(queue.call), 0);
}

INSTANTIATE_TEST_SUITE_P(EventIndex, VhostUserNotificationTest, testing::Bool());

}  // namespace
}  // namespace walbd::vhost_user
