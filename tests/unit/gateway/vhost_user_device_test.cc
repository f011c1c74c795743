// The lifecycle of a device: attachment, restarts and growth.

#include <gmock/gmock.h>

#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

using testing::ElementsAre;
using VhostUserDeviceTest = VhostUserDeviceFixture;

TEST_F(VhostUserDeviceTest, VolumeIsAttachedFromTheFirstStartAcrossASwitchover) {
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity}, kVolumeSize / kSectorSize);
  RunIterations();
  EXPECT_EQ(disk.created_writer_count, 0);
  for (const uint32_t expected_base : {2, 4}) {
    ASSERT_TRUE(front_end.StartQueues());
    ExpectWorkingDisk(*guest);
    StartLogging(front_end);
    RequestStop();
    EXPECT_EQ(ReceiveBase(), expected_base);
  }
  EXPECT_EQ(disk.created_writer_count, 1);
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

TEST_F(VhostUserDeviceTest, StopWaitsForAvailableRequestsAndFetchesNoLaterOne) {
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

TEST_F(VhostUserDeviceTest, SecondDeviceWaitsUntilTheFirstDisconnects) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  const auto second_guest = StartGuest();
  second_guest->Submit(second_guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('b')));
  loop->RunTask(Sleep(*loop, 20ms));
  ExpectWorkingDisk(*guest);
  RequestStop();  // The guest pauses or reboots.
  ReceiveBase();
  loop->RunTask(Sleep(*loop, 300ms));
  ASSERT_TRUE(second_guest->GetCompletions().empty());
  ASSERT_TRUE(front_end.StartQueues());
  ExpectWorkingDisk(*guest);
  EXPECT_EQ(disk.created_writer_count, 1);
  front_end.Disconnect();
  RunUntil([&] { return second_guest->GetCompletions().size() == 1; });
}

TEST_F(VhostUserDeviceTest, StoppedDeviceKeepsItsConnectionWhenTheSessionIsLost) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  RequestStop();
  ReceiveBase();
  RunIterations();
  ASSERT_NE(disk.writer, nullptr);
  disk.writer->Stop({ErrorCode::kConflict, "fenced"});
  ASSERT_TRUE(front_end.StartQueues());
  ExpectWorkingDisk(*guest);
}

TEST_F(VhostUserDeviceTest, GuestThatNegotiatedReadOnlyCannotWriteToAWritableVolume) {
  const auto read_only_guest = CreateGuest({.features = kFeatureVersion1 | kFeatureReadOnly});
  Attach(*read_only_guest, "disk@ro");
  // The handshake reports the missing feature. QEMU continues with the guest's features.
  EXPECT_FALSE(read_only_guest->GetFrontEnd().Connect(OpenSocket()));
  ASSERT_TRUE(read_only_guest->GetFrontEnd().StartQueues());
  EXPECT_EQ(Execute(*read_only_guest, read_only_guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a'))),
            VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector(0));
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

TEST_F(VhostUserDeviceTest, WriteWaitsUntilTheEarlierWritesThatItOverlapsArePublished) {
  const auto client = StartGuest({.queue_count = 2});
  ExpectWorkingDisk(*client);
  disk.has_quorum = false;
  disk.is_newest_first = true;
  client->Submit(client->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a') + MakeSector('a'), 1));
  RunIterations();
  client->Submit(client->Build(VIRTIO_BLK_T_OUT, 1, MakeSector('b'), 0));
  client->Submit(client->Build(VIRTIO_BLK_T_OUT, 2, MakeSector('c'), 0));
  RunIterations();
  EXPECT_EQ(disk.writer->GetPendingCount(), 2);
  disk.has_quorum = true;
  RunUntil([&] { return client->GetCompletions(0).size() == 4; });
  EXPECT_EQ(ReadVolume(0, 3 * kSectorSize), MakeSector('a') + MakeSector('b') + MakeSector('c'));
}

TEST_F(VhostUserDeviceTest, RestartKeepsTheOrderOfWritesAcrossQueues) {
  const auto client = StartGuest({.queue_count = 2});
  ExpectWorkingDisk(*client);
  disk.has_quorum = false;
  for (const auto& [queue_index, value] : {std::pair(1, 'a'), {1, 'b'}, {0, 'c'}}) {
    client->Submit(client->Build(VIRTIO_BLK_T_OUT, 0, MakeSector(value), queue_index));
    RunIterations();
  }
  RestartGateway();
  disk.has_quorum = true;
  Attach(*client);
  RunUntil(
      [&] { return client->GetCompletions(0).size() + client->GetCompletions(1).size() == 5; });
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('c'));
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
  ResizeVolume(3 * kVolumeSize);
  loop->RunTask(Sleep(*loop, 20ms));
  EXPECT_FALSE(HasMessage(channel));  // A suspended device sends no message.
  ASSERT_TRUE(front_end.StartQueues());
  RunUntil([&] { return HasMessage(channel); });
  EXPECT_EQ(uint64_t{front_end.GetConfig()->capacity} * kSectorSize, 3 * kVolumeSize);

  StartLogging(front_end);
  RequestStop();
  ReceiveBase();
  disk.writer->Stop({ErrorCode::kConflict, "fenced"});
  ResizeVolume(4 * kVolumeSize);
  ASSERT_TRUE(front_end.StartQueues());
  RunUntil([&] { return HasMessage(channel); });
  const uint64_t last_sector = front_end.GetConfig()->capacity - 1;
  EXPECT_EQ(last_sector, (4 * kVolumeSize / kSectorSize) - 1);
  EXPECT_EQ(Execute(*guest, guest->Build(VIRTIO_BLK_T_OUT, last_sector, MakeSector('a'))), 0);
}

}  // namespace
}  // namespace walbd::vhost_user
