// The lookups of a gateway whose sessions outlast a rename, or the reuse of a snapshot's name.

#include <gmock/gmock.h>

#include "tests/unit/gateway/vm_registry_fixture.h"

namespace walbd::nbd {
namespace {

class RenamedVolumeTest : public VmRegistryFixture {
 protected:
  // The NBD clients are no VMs.
  RenamedVolumeTest() {
    server.emplace(gateway_process, *router);
    EXPECT_TRUE(server->Listen("unix:/run/nbd.sock"));
  }

  void SetSnapshot(uint64_t snapshot_id) {
    VolumeRecord record = GetRecord("disk");
    record.layout.settings.snapshots.records = {{snapshot_id, "daily", kVolumeSize}};
    record.layout.AdvanceSettings();
    UpdateRecord(record);
  }

  VolumeLayout RenameDisk() {
    VolumeRecord record = GetRecord("disk");
    record.previous_name = std::exchange(record.layout.name, "archive");
    record.layout.AdvanceMembership();
    record.layout.rename_generation = record.layout.generation;
    UpdateRecord(record);
    return record.layout;
  }

  bool CanOpen(const std::string& name) {
    return ConnectAndGreet()->Go(name).type == OptionReply::kAck;
  }
};

TEST_F(RenamedVolumeTest, SnapshotIdExcludesALaterSnapshotOfThatName) {
  SetSnapshot(7);
  EXPECT_TRUE(CanOpen("disk@snapshot:daily@0000000000000007"));
  SetSnapshot(8);
  EXPECT_THAT(ConnectAndGreet()->Go("disk@snapshot:daily@0000000000000007").data,
              testing::HasSubstr("belongs to another snapshot"));
}

TEST_F(RenamedVolumeTest, SnapshotReaderRefreshesItsLayoutByTheId) {
  SetSnapshot(7);
  const auto reader = Attach("disk@snapshot:daily");
  const VolumeLayout renamed = RenameDisk();
  CreateVolume("disk");
  disk.writer->ReportDoubtfulLayout();
  simulation.RunFor(100ms);
  EXPECT_EQ(disk.writer->GetLayout(), renamed);
}

TEST_F(RenamedVolumeTest, SnapshotReaderDoesNotLendItsLayoutToTheName) {
  SetSnapshot(7);
  const auto reader = Attach("disk@snapshot:daily");
  RenameDisk();
  CreateVolume("disk");
  key_value_server.SetDown(true);
  EXPECT_FALSE(CanOpen("disk@snapshot:daily"));
  EXPECT_FALSE(CanOpen("disk"));
  EXPECT_EQ(disk.created_writer_count, 1);
  EXPECT_TRUE(CanOpen("disk@snapshot:daily@0000000000000007"));
}

TEST_F(RenamedVolumeTest, SessionThatHasLearnedOfARenameRefusesTheOldName) {
  const auto client = Attach();
  RenameDisk();
  disk.writer->ReportDoubtfulLayout();
  simulation.RunFor(100ms);
  key_value_server.SetDown(true);
  EXPECT_FALSE(CanOpen("disk"));
}

TEST_F(RenamedVolumeTest, SessionOfBothNamesLeavesNoRoute) {
  SetSnapshot(7);
  auto first = Attach("disk@snapshot:daily");
  RenameDisk();
  auto second = Attach("archive@snapshot:daily");
  first.reset();
  second.reset();
  simulation.RunFor(10s);
  EXPECT_THAT(router->ListVolumeIdsByWorker(), testing::Each(testing::IsEmpty()));
}

TEST_F(RenamedVolumeTest, AttachmentEndsAfterARename) {
  ASSERT_TRUE(Open(1));
  ASSERT_THAT(ListHolders(), testing::ElementsAre(1));
  RenameDisk();
  CreateVolume("disk");
  processes.Exit(1);
  EXPECT_THAT(ListHolders(), testing::IsEmpty());
}

TEST_F(RenamedVolumeTest, SnapshotIsServedDuringARollback) {
  SetSnapshot(7);
  VolumeRecord record = GetRecord("disk");
  record.layout.settings.rollback.emplace().snapshot_id = 7;
  record.layout.settings.rollback->id = 1;
  UpdateRecord(record);
  EXPECT_FALSE(CanOpen("disk"));
  EXPECT_TRUE(CanOpen("disk@snapshot:daily"));
}

}  // namespace
}  // namespace walbd::nbd
