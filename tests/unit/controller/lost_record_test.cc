// What commands conclude from a catalog that has lost a record, or has an outdated one.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "admin/volume_operations.h"
#include "controller/name_reservations.h"
#include "controller/snapshot_admin.h"
#include "controller/volume_rename.h"
#include "metadata/keys.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::HasSubstr;

class LostRecordTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
  }

  void WriteKey(const std::string& key) {
    ASSERT_TRUE(Await(metadata_.Commit({.mutations = {{key, ""}}})));
  }

  void RestoreAndConfirm(const MemoryKeyValueServer::Snapshot& snapshot) {
    server_.Restore(snapshot);
    WriteKey(keys::kUnconfirmed);
    ASSERT_TRUE(Await(ConfirmCatalog(cluster_, /*ignores_absent_stores=*/false)));
    ASSERT_TRUE(Await(RequireConfirmedCatalog(metadata_, "")));
  }

  // Commits the successor of `layout` to the replicas, and with `updates_record` to etcd.
  void SetLayout(VolumeLayout& layout, bool updates_record = true) {
    layout.AdvanceSettings();
    VolumeRecord record = Await(catalog_.GetVolume(layout.name)).value();
    record.layout = layout;
    if (updates_record) {
      ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
    }
    for (const Member& member : layout.members) {
      GetReplica(member).layout = layout;
      GetReplica(member).status.generation = layout.generation;
    }
  }

  std::string GetLookupError(const std::string& name) {
    const Result<VolumeRecord> record = Await(catalog_.GetVolume(name));
    return record ? "" : record.error().message;
  }
};

TEST_F(LostRecordTest, NameIsNeitherAbsentNorFreeUntilTheRebuild) {
  const auto snapshot = server_.TakeSnapshot();
  const VolumeLayout layout = Create("vm").value();
  ASSERT_TRUE(Create("other"));
  RestoreAndConfirm(snapshot);
  EXPECT_EQ(Await(FindLayouts(cluster_, {"vm"}, /*allows_missing=*/true)).error().code,
            ErrorCode::kUnavailable);
  EXPECT_THAT(Create("vm").error().message, HasSubstr("catalog rebuild"));
  ASSERT_TRUE(Create("new"));
  EXPECT_THAT(Await(RenameVolume(cluster_, "new", "vm", std::nullopt)).error().message,
              HasSubstr("catalog rebuild"));

  ASSERT_TRUE(Await(RebuildCatalog(cluster_, {.volume_ids = {layout.volume_id}})));
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_TRUE(Create("vm"));
  EXPECT_FALSE(Create("other"));
}

TEST_F(LostRecordTest, ControllerReservesANameThatNoReportConcerns) {
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Create("vm"));
  server_.Restore(snapshot);
  StartController();
  simulation_.RunFor(10s);
  EXPECT_THAT(GetLookupError("vm"), HasSubstr("etcd has lost its record"));
}

TEST_F(LostRecordTest, StoresRefuteTheAbsenceOfAVolumeBeforeAnyReport) {
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Create("vm"));
  EXPECT_EQ(Await(CheckVolumeIsAbsent(cluster_, "vm")).error().code, ErrorCode::kAlreadyExists);
  server_.Restore(snapshot);
  EXPECT_THAT(Await(CheckVolumeIsAbsent(cluster_, "vm")).error().message,
              HasSubstr("etcd has lost its record"));
  EXPECT_TRUE(Await(CheckVolumeIsAbsent(cluster_, "other")));
  server_.Clear();
  EXPECT_EQ(Await(CheckVolumeIsAbsent(cluster_, "vm")).error().code, ErrorCode::kUnavailable);
}

// It is expected to fail: journal/bugs/lost_record_passes_for_fenced.md.
TEST_F(LostRecordTest, NameIsNotFreeBeforeTheFirstReport) {
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Create("vm"));
  server_.Restore(snapshot);
  const bool is_created_again = Create("vm").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_created_again), "is_created_again");
}

TEST_F(LostRecordTest, RenamedVolumeWhoseNameIsTakenDoesNotGetItsOldNameBack) {
  const VolumeLayout renamed = Create("old").value();
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Await(RenameVolume(cluster_, "old", "new", std::nullopt)));
  server_.Restore(snapshot);
  const VolumeLayout holder = Create("new").value();
  RestoreAndConfirm(server_.TakeSnapshot());
  EXPECT_THAT(GetLookupError("old"), HasSubstr("does not exist"));
  EXPECT_EQ(Await(catalog_.LookUpVolume("new")).value(), holder);
  const RebuildReport report = Await(RebuildCatalog(cluster_, {})).value();
  ASSERT_EQ(report.volumes.size(), 1);
  EXPECT_EQ(report.volumes[0].layout.volume_id, renamed.volume_id);
  EXPECT_EQ(report.volumes[0].outcome, RebuildOutcome::kNameConflict);
}

// The stub stores keep no tombstones.
TEST_F(LostRecordTest, DeletionThatNoStoreRemembersIsRepeated) {
  ASSERT_TRUE(Create("vm"));
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  const VolumeLayout successor = Create("vm").value();
  RestoreAndConfirm(snapshot);
  ASSERT_TRUE(Await(RebuildCatalog(cluster_, {})));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), successor);
}

TEST_F(LostRecordTest, DeletedVolumeYieldsItsNameAlthoughTwoOfItsStoresAreGone) {
  ASSERT_TRUE(Create("vm"));
  ASSERT_TRUE(Create("unused"));
  const auto snapshot = server_.TakeSnapshot();
  for (const char* name : {"vm", "unused"}) ASSERT_TRUE(Await(DeleteVolume(cluster_, name)));
  const VolumeLayout successor = Create("vm").value();
  while (stores_.size() > 1) stores_.pop_back();
  server_.Restore(snapshot);
  WriteKey(keys::kUnconfirmed);
  ASSERT_TRUE(Await(RebuildCatalog(cluster_, {.ignores_absent_stores = true})));
  EXPECT_THAT(GetLookupError("vm"), HasSubstr(fmt::format("{:016x}", successor.volume_id)));
  // The absent stores may have its last replicas.
  EXPECT_TRUE(Await(catalog_.GetVolume("unused")));
}

TEST_F(LostRecordTest, RebuildDoesNotRenameAParent) {
  const auto snapshot = server_.TakeSnapshot();
  VolumeLayout parent = Create("image").value();
  parent.settings.snapshots.records = {{7, "v1", kGiB}};
  parent.settings.clone.cloned_snapshot_ids = {7};
  SetLayout(parent);
  server_.Restore(snapshot);
  ASSERT_TRUE(Create("image"));
  const RebuildOptions options{.volume_ids = {parent.volume_id}};
  EXPECT_EQ(Await(RebuildCatalog(cluster_, options)).value().volumes.at(0).outcome,
            RebuildOutcome::kNameConflict);
}

TEST_F(LostRecordTest, SnapshotThatOnlyTheRecordListsIsNotCloned) {
  VolumeLayout parent = Create("image").value();
  parent.settings.snapshots.records = {{7, "v1", kGiB}};
  parent.settings.clone.cloned_snapshot_ids = {7};
  SetLayout(parent);
  parent.settings = {};
  SetLayout(parent, /*updates_record=*/false);
  const Result<VolumeSpec> spec = Await(PrepareClone(cluster_, {"image", "v1"}));
  ASSERT_FALSE(spec);
  EXPECT_THAT(spec.error().message, HasSubstr("has no snapshot v1"));
}

TEST_F(LostRecordTest, RecoveredParentWithoutItsMarkKeepsAClonedSnapshot) {
  VolumeLayout parent = Create("image").value();
  parent.settings.snapshots.records = {{7, "v1", kGiB}};
  parent.recovery_generation = parent.generation;
  SetLayout(parent);
  VolumeLayout clone = Create("vm").value();
  clone.settings.clone.ancestors = {{parent.volume_id, "image", 7, kGiB, parent.members}};
  SetLayout(clone);
  for (const Status& deleted :
       {Await(DeleteSnapshot(cluster_, "image", "v1")), Await(DeleteVolume(cluster_, "image"))}) {
    ASSERT_FALSE(deleted);
    EXPECT_THAT(deleted.error().message, HasSubstr("it has 1 clone: vm"));
  }
}

TEST_F(LostRecordTest, ThreeSilentNodesAreRemovedOnlyIfTheyRanDuringTheirDrain) {
  const auto snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Create("vm"));
  stores_.clear();
  server_.Restore(snapshot);
  simulation_.RunFor(2 * kLeaseTimeToLive);
  const NodeNames names{"node0", "node1", "node2"};
  ASSERT_TRUE(Await(StartDrain(cluster_, names, /*is_forced=*/true)));
  const Status removed = Await(RemoveNodes(cluster_, {"node0"}));
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, HasSubstr("stores of node0, node1, node2 do not answer"));
  const Result<DrainProgress> progress = Await(GetDrainProgress(cluster_, {"node0"}));
  ASSERT_FALSE(progress);
  EXPECT_THAT(progress.error().message, HasSubstr("cannot tell whether node node0 is empty"));

  const auto drained_snapshot = server_.TakeSnapshot();
  EXPECT_TRUE(Await(RemoveNodes(cluster_, names, /*ignores_absent_stores=*/true)));
  server_.Restore(drained_snapshot);
  for (const std::string& name : names) WriteKey(keys::kProgressPrefix + name);
  EXPECT_EQ(Await(GetDrainProgress(cluster_, names)).value().remaining_replica_count, 0);
  EXPECT_TRUE(Await(RemoveNodes(cluster_, names)));
}

}  // namespace
}  // namespace walbd
