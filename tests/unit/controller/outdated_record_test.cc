// etcd was restored from a backup. No replica may be deleted because of what the old record says.

#include <gmock/gmock.h>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "controller/settings_update.h"
#include "metadata/keys.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::HasSubstr;

class OutdatedRecordTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    backup_ = Await(CreateVolume(cluster_, {"vm", kGiB, {.is_importing = true}})).value();
    AddNodes(3);
  }

  void RestoreRecord(VolumeState state) {
    const Revision revision = GetRecord().revision;
    ASSERT_TRUE(Await(catalog_.UpdateVolume({backup_, state, revision})));
  }

  void CompleteImport() {
    ASSERT_TRUE(Await(UpdateSettings(cluster_, "vm", [](const auto&, VolumeSettings& settings) {
      settings.is_importing = false;
      return Status();
    })));
  }

  // Replaces every replica with one on the other three stores. The record stays as it is.
  VolumeLayout MoveReplicas(const std::string& name = "vm") {
    VolumeLayout layout{.volume_id = backup_.volume_id,
                        .generation = 10,
                        .name = name,
                        .size_bytes = backup_.size_bytes};
    for (size_t index = 0; index < kReplicaCount; ++index) {
      stores_[index].GetReplicas().clear();
      layout.members.push_back({index + 1, stores_[kReplicaCount + index].GetAddress()});
    }
    for (const Member& member : layout.members) {
      const ReplicaStatus status{.replica_id = member.replica_id,
                                 .volume_id = layout.volume_id,
                                 .generation = layout.generation,
                                 .committed_generation = layout.generation,
                                 .promised_epoch = 10};
      GetStore(member).GetReplicas()[member.replica_id] = {status, layout.size_bytes, layout};
    }
    return layout;
  }

  void SetNewStoresReachable(bool is_reachable) {
    for (size_t index = kReplicaCount; index < stores_.size(); ++index) {
      stores_[index].SetRequestHook([is_reachable](const Message&) -> Status {
        if (is_reachable) return {};
        return MakeError(ErrorCode::kUnavailable, "down");
      });
    }
  }

  VolumeRecord GetRecord() { return Await(catalog_.GetVolume("vm")).value(); }

  void ExpectActiveVolume(const VolumeLayout& layout) {
    ASSERT_EQ(CountReplicas(), kReplicaCount);
    const Result<VolumeLayout> recorded = Await(catalog_.LookUpVolume("vm"));
    ASSERT_TRUE(recorded) << recorded.error().message;
    EXPECT_EQ(recorded->volume_id, layout.volume_id);
    EXPECT_EQ(recorded->members, layout.members);
  }

  VolumeLayout backup_;
};

TEST_F(OutdatedRecordTest, ControllerActivatesACreatingRecordWhoseReplicasHaveMoved) {
  const VolumeLayout moved = MoveReplicas();
  RestoreRecord(VolumeState::kCreating);
  StartController();
  simulation_.RunFor(100s);
  ExpectActiveVolume(moved);
}

TEST_F(OutdatedRecordTest, CreatingRecordIsKeptWhileStoresThatMayHoldItsVolumeAreSilent) {
  const VolumeLayout moved = MoveReplicas();
  RestoreRecord(VolumeState::kCreating);
  SetNewStoresReachable(false);
  StartController();
  simulation_.RunFor(100s);
  const Result<VolumeLayout> created = Create("vm");
  ASSERT_FALSE(created);
  EXPECT_THAT(created.error().message, HasSubstr("node3, node4, node5 do not answer"));
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm")));
  SetNewStoresReachable(true);
  simulation_.RunFor(5s);
  ExpectActiveVolume(moved);
}

TEST_F(OutdatedRecordTest, CreationDoesNotTakeTheNameOfAVolumeThatHasMoved) {
  const VolumeLayout moved = MoveReplicas();
  RestoreRecord(VolumeState::kCreating);
  EXPECT_FALSE(Create("vm"));
  ExpectActiveVolume(moved);
}

TEST_F(OutdatedRecordTest, UnforcedDeletionFindsTheClientOfReplicasThatHaveMoved) {
  const VolumeLayout moved = MoveReplicas();
  for (const Member& member : moved.members) GetReplica(member).status.has_client_owner = true;
  const Status deleted = Await(DeleteVolume(cluster_, "vm"));
  ASSERT_FALSE(deleted);
  EXPECT_THAT(deleted.error().message, HasSubstr("is attached"));
  ExpectActiveVolume(moved);
}

TEST_F(OutdatedRecordTest, DeletionRemovesDetachedReplicasThatHaveMoved) {
  MoveReplicas();
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(CountReplicas(), 0);
}

TEST_F(OutdatedRecordTest, ImportCleanupKeepsAVolumeWhoseImportHasCompleted) {
  CompleteImport();
  for (const VolumeState state : {VolumeState::kCreating, VolumeState::kActive}) {
    RestoreRecord(state);
    EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm", {.requires_incomplete_import = true})));
    ExpectActiveVolume(backup_);
  }
}

TEST_F(OutdatedRecordTest, ConflictOfLayoutsDoesNotUndoTheCompletionOfAnImport) {
  CompleteImport();
  backup_.AdvanceMembership();
  RestoreRecord(VolumeState::kActive);
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm", {.requires_incomplete_import = true})));
  StartController();
  simulation_.RunFor(5s);
  ExpectActiveVolume(backup_);
}

TEST_F(OutdatedRecordTest, DeletingRecordOfACanceledDeletionRemovesNothing) {
  const VolumeLayout moved = MoveReplicas();
  RestoreRecord(VolumeState::kDeleting);
  StartController();
  simulation_.RunFor(100s);
  ExpectActiveVolume(moved);
}

TEST_F(OutdatedRecordTest, TombstoneOfAnOutdatedRecordDeletesNoLaterReplica) {
  MoveReplicas();
  SetNewStoresReachable(false);
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm", {.ignores_unreachable = true})));
  SetNewStoresReachable(true);
  StartController();
  simulation_.RunFor(100s);
  EXPECT_EQ(CountReplicas(), kReplicaCount);
  EXPECT_FALSE(Await(catalog_.HasTombstone(backup_.volume_id)).value());
}

TEST_F(OutdatedRecordTest, TombstoneWithoutAGenerationDeletesEveryReplica) {
  MoveReplicas();
  ASSERT_TRUE(
      Await(metadata_.Commit({.mutations = {{keys::GetVolumeKey("vm"), std::nullopt},
                                            {keys::GetTombstoneKey(backup_.volume_id), "vm"}}})));
  StartController();
  simulation_.RunFor(5s);
  EXPECT_EQ(CountReplicas(), 0);
}

TEST_F(OutdatedRecordTest, RenamedLayoutIsAdoptedUnderTheNameOfTheRecord) {
  const VolumeLayout moved = MoveReplicas("vm.renamed");
  StartController();
  simulation_.RunFor(5s);
  ExpectActiveVolume(moved);
  EXPECT_EQ(GetReplica(moved.members[0]).layout.name, "vm");
}

TEST_F(OutdatedRecordTest, RebuildRestoresAVolumeThatIsAheadOfItsTombstone) {
  const VolumeLayout moved = MoveReplicas();
  ASSERT_TRUE(Await(catalog_.RemoveVolume(GetRecord())));
  ASSERT_TRUE(Await(RebuildCatalog(cluster_, {})));
  ExpectActiveVolume(moved);
  EXPECT_FALSE(Await(catalog_.HasTombstone(backup_.volume_id)).value());
}

TEST_F(OutdatedRecordTest, NodesThatOnlyALaterLayoutListsAreNotSafeToStop) {
  MoveReplicas();
  for (const VolumeState state : {VolumeState::kCreating, VolumeState::kActive}) {
    RestoreRecord(state);
    EXPECT_EQ(Await(FindStopBlockers(cluster_, {"node3", "node4"})).value().size(), 1);
    EXPECT_NE(Await(GetClusterStatus(cluster_)).value().health, Health::kOk);
  }
}

}  // namespace
}  // namespace walbd
