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

}  // namespace
}  // namespace walbd::vhost_user
