// A guest that arrives without its in-flight table, because its gateway was down when it migrated.

#include <gmock/gmock.h>

#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

class VhostUserMigrationTest : public VhostUserDeviceFixture {
 protected:
  // Leaves one write in flight, behind `flush_count` later requests that have completed.
  TestRequest MigrateWithOvertakenWrite(size_t flush_count) {
    Attach(*guest);
    ExpectWorkingDisk(*guest);
    disk.has_quorum = false;
    const TestRequest write = guest->Submit(guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('a')));
    const TestRequest flush = guest->Build(VIRTIO_BLK_T_FLUSH, 0, "");
    for (size_t index = 0; index < flush_count; ++index) Execute(*guest, flush);
    RestartGateway();
    front_end.DropInflightRegion();
    EXPECT_TRUE(front_end.Connect(OpenSocket()));
    return write;
  }

  // Starts the queues of `migrated_guest` as its destination does, and submits a write.
  void ExpectRefusalAtDestination(TestGuest& migrated_guest, const std::string& export_name) {
    const size_t completion_count = migrated_guest.GetCompletions().size();
    migrated_guest.GetFrontEnd().DropInflightRegion();
    Attach(migrated_guest, export_name);
    migrated_guest.Submit(migrated_guest.Build(VIRTIO_BLK_T_FLUSH, 0, ""));
    loop->RunTask(Sleep(*loop, 50ms));
    RunIterations();
    EXPECT_EQ(migrated_guest.GetCompletions().size(), completion_count);
  }
  void ExpectWorkingDiskAtDestination() {
    RestartGateway();
    front_end.DropInflightRegion();
    Attach(*guest);
    ExpectWorkingDisk(*guest);
  }
  void CompleteRequestsInPreCopy() {
    Attach(*guest);
    StartLogging(front_end);
    ExpectWorkingDisk(*guest);
  }
};

TEST_F(VhostUserMigrationTest, OvertakenRequestIsFoundInTheRingsAndSurvivesAnotherRestart) {
  const TestRequest write = MigrateWithOvertakenWrite(3);
  ASSERT_TRUE(front_end.StartQueues());
  RestartGateway();
  Attach(*guest);
  disk.has_quorum = true;
  RunUntil([&] { return guest->GetCompletions().size() >= 6; });
  RunIterations();
  ASSERT_EQ(guest->GetCompletions().size(), 6);
  EXPECT_EQ(guest->GetCompletions().back().id, write.head);
  EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('a'));
  EXPECT_EQ(front_end.GetQueue(0).used.flags & ~VRING_USED_F_NO_NOTIFY, 0);
}

TEST_F(VhostUserMigrationTest, QueueDoesNotStartIfTheRingNoLongerHasTheRequest) {
  MigrateWithOvertakenWrite(FrontEnd::Options().queue_size);
  EXPECT_FALSE(front_end.StartQueues());
  ASSERT_TRUE(front_end.Connect(OpenSocket()));
  EXPECT_FALSE(front_end.StartQueues());
}

TEST_F(VhostUserMigrationTest, GuestWhoseDirtyLogWasLostStaysRefused) {
  CompleteRequestsInPreCopy();
  RestartGateway();
  ExpectRefusalAtDestination(*guest, "disk");
  RestartGateway();
  Attach(*guest);
  RequestStop();
  ReceiveBase();
  ASSERT_TRUE(front_end.StartQueues());
  loop->RunTask(Sleep(*loop, 50ms));
  EXPECT_EQ(guest->GetCompletions().size(), 2);
}

TEST_F(VhostUserMigrationTest, LostDirtyLogRefusesAnIdleDiskOfTheSameGuest) {
  const auto idle_disk = CreateGuest();
  Attach(*idle_disk, "disk@ro");
  StartLogging(idle_disk->GetFrontEnd());
  CompleteRequestsInPreCopy();
  RestartGateway();
  ExpectRefusalAtDestination(*idle_disk, "disk@ro");
}

TEST_F(VhostUserMigrationTest, GuestIsServedIfPreCopyCompletedNoRequest) {
  Attach(*guest);
  ExpectWorkingDisk(*guest);
  StartLogging(front_end);
  ExpectWorkingDiskAtDestination();
}

TEST_F(VhostUserMigrationTest, GuestIsServedIfItsQueuesHadStopped) {
  CompleteRequestsInPreCopy();
  RequestStop();
  ReceiveBase();
  ExpectWorkingDiskAtDestination();
}

TEST_F(VhostUserMigrationTest, GuestIsServedIfTheDirtyLogHadEnded) {
  CompleteRequestsInPreCopy();
  ASSERT_TRUE(front_end.Call(RequestType::kSetFeatures, GetBytes(FrontEnd::Options().features)));
  ExpectWorkingDiskAtDestination();
}

TEST_F(VhostUserMigrationTest, GuestIsServedIfItHadReconnectedWithoutTheDirtyLog) {
  CompleteRequestsInPreCopy();
  RestartGateway();
  Attach(*guest);
  ExpectWorkingDiskAtDestination();
}

}  // namespace
}  // namespace walbd::vhost_user
