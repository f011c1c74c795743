// A device's life: messages, attachment, restarts and migration.

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <set>

#include "gateway/vhost_user/inflight_table.h"
#include "tests/unit/gateway/vhost_user_fixture.h"

namespace walbd::vhost_user {
namespace {

using testing::ElementsAre;

std::string MakeSector(char value) { return std::string(kSectorSize, value); }

class VhostUserDeviceTest : public VhostUserFixture {
 protected:
  void RequestStop() {
    ASSERT_TRUE(front_end.GetSocket().Send({RequestType::kGetQueueBase}, GetBytes(uint64_t{0})));
  }
  uint32_t ReceiveBase() {
    return front_end.ReceiveReply(RequestType::kGetQueueBase)
        .value()
        .GetPayload<vhost_vring_state>()
        .num;
  }
  bool HasMessage(MessageSocket& socket) {
    RunIterations();
    return socket.Receive().value().has_value();
  }
  void WaitForDisconnection() {
    RunUntil([&] { return front_end.GetSocket().HasPeerClosed(); });
  }

  MessageSocket OpenBackendChannel() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    const FileDescriptor backend_end(sockets[0]);
    EXPECT_TRUE(front_end.Call(RequestType::kSetBackendChannel, {}, std::array{sockets[0]}));
    return MessageSocket(FileDescriptor(sockets[1]));
  }

  // Returns the log's file.
  FileDescriptor StartLogging(uint64_t log_size) {
    FileDescriptor log = CreateMemoryFile("log", log_size).value();
    vhost_vring_addr addresses = front_end.GetQueueAddresses(0);
    addresses.flags = GetBitMask(VHOST_VRING_F_LOG);
    EXPECT_TRUE(front_end.Call(RequestType::kSetLogBase, GetBytes(LogDescription{log_size}),
                               std::array{log.Get()}));
    EXPECT_TRUE(front_end.Call(RequestType::kSetFeatures,
                               GetBytes(FrontEnd::Options().features | kFeatureLogAll)));
    EXPECT_TRUE(front_end.Call(RequestType::kSetQueueAddresses, GetBytes(addresses)));
    return log;
  }

  const std::unique_ptr<TestGuest> guest = CreateGuest();
  FrontEnd& front_end = guest->GetFrontEnd();
};

TEST_F(VhostUserDeviceTest, VolumeIsAttachedOnlyWhileQueuesRun) {
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity}, kVolumeSize / kSectorSize);
  RunIterations();
  EXPECT_EQ(disk.created_writer_count, 0);
  for (const uint32_t expected_base : {2, 4}) {
    ASSERT_TRUE(front_end.StartQueues());
    ExpectWorkingDisk(*guest);
    RequestStop();
    EXPECT_EQ(ReceiveBase(), expected_base);
    RunUntil([&] { return disk.writer == nullptr; });
  }
}

TEST_F(VhostUserDeviceTest, UnknownVolumeClosesTheConnectionOnlyAfterTheHandshake) {
  ASSERT_TRUE(front_end.Connect(OpenSocket("missing")));
  EXPECT_EQ(front_end.GetConfig().error().code, ErrorCode::kUnavailable);
}

TEST_F(VhostUserDeviceTest, ReconnectNeedsNoCatalog) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  key_value_store.SetFaults({.is_partitioned = true});
  RestartGateway();
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  ASSERT_TRUE(front_end.StartQueues());
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  key_value_store.SetFaults({});
  RunUntil([&] { return ReadVolume(0, kSectorSize) == MakeSector('a'); });
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity}, kVolumeSize / kSectorSize);
}

TEST_F(VhostUserDeviceTest, StopWaitsForFetchedRequestsAndFetchesNoMore) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  RunIterations();
  RequestStop();
  EXPECT_FALSE(HasMessage(front_end.GetSocket()));
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('b')));
  disk.has_quorum = true;
  EXPECT_EQ(ReceiveBase(), 3);
  EXPECT_EQ(guest->GetCompletions().size(), 3);
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('a'));
  ASSERT_TRUE(front_end.StartQueues());
  RunUntil([&] { return ReadVolume(0, kSectorSize) == MakeSector('b'); });
}

TEST_F(VhostUserDeviceTest, RequestsWaitWhileAnotherGatewayOwnsTheVolume) {
  disk.attach_error = Error{ErrorCode::kConflict, "owned by gateway1"};
  Attach(*guest);
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  RunUntil([&] { return disk.created_writer_count >= 3; });
  EXPECT_TRUE(front_end.GetConfig());
  EXPECT_TRUE(guest->GetCompletions().empty());
  disk.attach_error.reset();
  RunUntil([&] { return guest->GetCompletions().size() == 1; });
}

TEST_F(VhostUserDeviceTest, SecondDeviceWaitsUntilTheFirstStops) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  const auto second_guest = StartGuest();
  second_guest->Submit(second_guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('b')));
  loop->RunTask(Sleep(*loop, 20ms));
  ExpectWorkingDisk(*guest);
  EXPECT_TRUE(second_guest->GetCompletions().empty());
  RequestStop();
  RunUntil([&] { return second_guest->GetCompletions().size() == 1; });
}

TEST_F(VhostUserDeviceTest, WriteOfAClosedDeviceCannotLandOverItsSuccessors) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  disk.is_newest_first = true;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  RunIterations();
  front_end.Disconnect();
  const auto successor = StartGuest();
  successor->Submit(successor->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('b')));
  loop->RunTask(Sleep(*loop, 20ms));
  disk.has_quorum = true;
  RunUntil([&] { return successor->GetCompletions().size() == 1; });
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('b'));
  EXPECT_EQ(guest->GetCompletions().size(), 2);
}

TEST_F(VhostUserDeviceTest, RestartSubmitsUnfinishedRequestsOnceAndInOrder) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  const TestRequest second = guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('b'));
  const TestRequest first = guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  guest->Submit(second);
  // It completes before the earlier two, so the used index no longer says what was fetched.
  const TestRequest flush = guest->Build(VIRTIO_BLK_T_FLUSH, 0, "");
  EXPECT_EQ(Execute(*guest, flush), VIRTIO_BLK_S_OK);
  RestartGateway();
  const TestRequest read = guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, MakeSector(0)));
  Attach(*guest);
  RestartGateway();
  Attach(*guest);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() >= 6; });
  RunIterations();
  std::vector<uint32_t> heads;
  for (const auto& element : std::span(guest->GetCompletions()).subspan(2))
    heads.push_back(element.id);
  EXPECT_THAT(heads, ElementsAre(flush.head, first.head, second.head, read.head));
  EXPECT_THAT(read.data, testing::Each('b'));
}

TEST_F(VhostUserDeviceTest, StopAfterARestartWaitsForUnfinishedRequests) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  RunIterations();
  RestartGateway();
  Attach(*guest);
  ASSERT_TRUE(front_end.Call(RequestType::kSetQueueEnabled, GetBytes(vhost_vring_state{0, 0})));
  RequestStop();
  EXPECT_FALSE(HasMessage(front_end.GetSocket()));
  disk.has_quorum = true;
  EXPECT_EQ(ReceiveBase(), 3);
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('a'));
}

TEST_F(VhostUserDeviceTest, LostSessionClosesTheConnectionAndLosesNoRequest) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  disk.has_quorum = false;
  guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
  RunIterations();
  disk.writer->Stop({ErrorCode::kConflict, "fenced"});
  WaitForDisconnection();
  disk.has_quorum = true;
  Attach(*guest);
  RunUntil([&] { return guest->GetCompletions().size() == 3; });
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('a'));
}

TEST_F(VhostUserDeviceTest, GrowthIsAnnouncedWhileQueuesRunOrWhenTheyStart) {
  Attach(*guest);
  ASSERT_TRUE(front_end.GetConfig());
  MessageSocket channel = OpenBackendChannel();
  ExpectWorkingDisk(*guest);
  EXPECT_FALSE(HasMessage(channel));
  ResizeVolume(2 * kVolumeSize);
  RunUntil([&] { return HasMessage(channel); });
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity} * kSectorSize, 2 * kVolumeSize);

  RequestStop();
  ReceiveBase();
  RunUntil([&] { return disk.writer == nullptr; });
  ResizeVolume(3 * kVolumeSize);
  ASSERT_TRUE(front_end.StartQueues());
  RunUntil([&] { return HasMessage(channel); });
  const uint64_t last_sector = front_end.GetConfig()->capacity - 1;
  EXPECT_EQ(last_sector, (3 * kVolumeSize / kSectorSize) - 1);
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_OUT, last_sector, MakeSector('a'))), 0);
}

TEST_F(VhostUserDeviceTest, LogHasExactlyThePagesThatWereWritten) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  guest->Allocate(10 * kLogPageSize);
  const TestRequest write = guest->Build(VIRTIO_BLK_T_OUT, 0, std::string(3 * kLogPageSize, 'a'));
  guest->Allocate(10 * kLogPageSize);
  const TestRequest read = guest->Build(VIRTIO_BLK_T_IN, 0, std::string(3 * kLogPageSize, 0));
  // Logging begins while the read is in flight.
  disk.has_quorum = false;
  guest->Submit(read);
  std::array<uint8_t, 256> bits{};
  const FileDescriptor log = StartLogging(bits.size());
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
  ASSERT_EQ(::pread(log.Get(), bits.data(), bits.size(), 0), bits.size());
  std::set<uint64_t> pages;
  for (uint64_t page = 0; page < 8 * bits.size(); ++page) {
    if ((bits[page / 8] & GetBitMask(page % 8)) != 0) pages.insert(page);
  }
  EXPECT_EQ(pages, expected_pages);
}

TEST_F(VhostUserDeviceTest, WriteOutsideTheLogIsNotPublished) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  const FileDescriptor log = StartLogging(1);
  guest->Submit(guest->Build(VIRTIO_BLK_T_IN, 0, MakeSector(0)));
  WaitForDisconnection();
  EXPECT_EQ(guest->GetCompletions().size(), 2);
}

TEST_F(VhostUserDeviceTest, BufferMaySpanRegionsOfANewTable) {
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

TEST_F(VhostUserDeviceTest, TruncatedMemoryClosesTheConnectionAndWritesNothing) {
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

TEST_F(VhostUserDeviceTest, InvalidMessagesCloseTheConnection) {
  struct Case {
    RequestType type;
    std::vector<uint8_t> payload;
    std::vector<int> descriptors;
  };
  const auto encode = [](const auto& value) {
    return std::vector(GetBytes(value).begin(), GetBytes(value).end());
  };
  const auto encode_region = [&](RegionDescription region) {
    return encode(MemoryTable{.region_count = 1, .regions = {region}});
  };
  const auto encode_addresses = [&](auto field, int64_t change) {
    vhost_vring_addr addresses = front_end.GetQueueAddresses(0);
    addresses.*field += change;
    return encode(addresses);
  };
  const int memory = front_end.GetMemoryFile().Get();
  const uint64_t memory_size = front_end.GetMemory().size();
  const FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  const std::vector<Case> cases = {
      {RequestType{1000}},
      {RequestType::kGetFeatures, std::vector<uint8_t>(kMaxPayloadSize + 1)},
      {RequestType::kGetFeatures, {}, {memory}},
      {RequestType::kSetFeatures, {1}},
      {RequestType::kSetFeatures, encode(GetBitMask(VIRTIO_F_RING_PACKED))},
      {RequestType::kSetProtocolFeatures, encode(GetBitMask(14))},
      {RequestType::kGetConfig, encode(ConfigRange{.size = UINT32_MAX})},
      {RequestType::kSetMemoryTable, encode(MemoryTable{.region_count = 9})},
      {RequestType::kSetMemoryTable, encode(MemoryTable{})},  // The running rings disappear.
      {RequestType::kSetMemoryTable, encode_region({.size = 1})},
      {RequestType::kSetMemoryTable, encode_region({.size = 1}), {event.Get()}},
      {RequestType::kSetMemoryTable, encode_region({.size = memory_size + 1}), {memory}},
      {RequestType::kSetMemoryTable,
       encode_region({.size = 2, .file_offset = UINT64_MAX}),
       {memory}},
      {RequestType::kSetMemoryTable, encode_region({UINT64_MAX, 2}), {memory}},
      {RequestType::kSetLogBase, encode(LogDescription{memory_size + 1}), {memory}},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{0, 8})},  // The queue is started.
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 0})},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 3})},
      {RequestType::kSetQueueSize, encode(vhost_vring_state{1, 2 * kMaxQueueSize})},
      {RequestType::kGetQueueBase, encode(vhost_vring_state{kMaxQueueCount})},
      {RequestType::kSetQueueAddresses, encode_addresses(&vhost_vring_addr::used_user_addr, 2)},
      {RequestType::kSetQueueAddresses, encode_addresses(&vhost_vring_addr::desc_user_addr, -16)},
      {RequestType::kSetQueueAddresses,
       encode_addresses(&vhost_vring_addr::desc_user_addr, memory_size - 16)},
      {RequestType::kSetQueueKick, encode(uint64_t{1}), {event.Get()}},  // It has no addresses.
      {RequestType::kSetQueueKick, encode(kFlagNoDescriptor)},
      {RequestType::kSetQueueCall, encode(uint64_t{0}), {memory}},
      {RequestType::kGetInflightRegion, encode(InflightDescription{0, 0, UINT16_MAX, 256})},
      {RequestType::kSetInflightRegion,
       encode(InflightDescription{memory_size, 0, 1, 256}),
       {memory}},
  };
  for (const Case& test_case : cases) {
    Attach(*guest);
    ExpectWorkingDisk(*guest);
    const auto reply = front_end.Call(test_case.type, test_case.payload, test_case.descriptors);
    EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kUnavailable)
        << "case " << &test_case - cases.data();
  }
}

TEST_F(VhostUserDeviceTest, MessageMayArriveInPieces) {
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  const std::array<uint32_t, 5> message = {std::to_underlying(RequestType::kGetQueueBase), kVersion,
                                           8};
  for (const uint8_t byte : GetBytes(message)) {
    EXPECT_FALSE(HasMessage(front_end.GetSocket()));
    ASSERT_EQ(::write(front_end.GetSocket().GetDescriptor(), &byte, 1), 1);
  }
  EXPECT_EQ(ReceiveBase(), 0);
}

class InflightTableTest : public testing::Test {
 protected:
  InflightTableTest() {
    EXPECT_TRUE(table.Recover(UINT16_MAX).value().empty());
    for (const uint16_t head : {5, 2, 7, 0}) table.RecordFetch(head);
  }

  std::span<uint8_t> GetTableBytes() {
    return {reinterpret_cast<uint8_t*>(words.data()), sizeof(words)};
  }
  Result<std::vector<uint16_t>> Recover(uint16_t used_index) {
    return InflightTable(GetTableBytes(), 8).Recover(used_index);
  }

  std::array<uint64_t, 24> words{};
  InflightTable table{GetTableBytes(), 8};
  const std::array<uint16_t, 2> batch = {7, 5};
};

TEST_F(InflightTableTest, UsedIndexDecidesWhetherAnInterruptedBatchWasPublished) {
  table.BeginPublish(batch);
  EXPECT_THAT(Recover(UINT16_MAX).value(), ElementsAre(5, 2, 7, 0));
  EXPECT_THAT(Recover(1).value(), ElementsAre(2, 0));
  EXPECT_THAT(Recover(1).value(), ElementsAre(2, 0));
}

TEST_F(InflightTableTest, OrderSurvivesSeveralRestarts) {
  InflightTable second_table(GetTableBytes(), 8);
  ASSERT_TRUE(second_table.Recover(UINT16_MAX));
  second_table.RecordFetch(1);
  EXPECT_THAT(Recover(UINT16_MAX).value(), ElementsAre(5, 2, 7, 0, 1));
}

TEST_F(InflightTableTest, DamageIsRefused) {
  EXPECT_FALSE(Recover(8));       // A batch of 9.
  words[1] |= uint64_t{8} << 32;  // The last batch's head.
  EXPECT_FALSE(Recover(0));
  words[1] += 1;  // The version.
  EXPECT_FALSE(Recover(UINT16_MAX));
}

}  // namespace
}  // namespace walbd::vhost_user
