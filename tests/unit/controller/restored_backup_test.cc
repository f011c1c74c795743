// etcd was restored from a backup, so a volume's record is older than its replicas.

#include "controller/attachment_admin.h"
#include "controller/current_record.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class RestoredBackupTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    layout_ = Create("vm").value();
  }

  // The backup was taken during the creation, and a client has attached the volume since.
  void RestoreCreatingRecord() {
    for (const Member& member : layout_.members) GetReplica(member).status.promised_epoch = 1;
    VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
    record.state = VolumeState::kCreating;
    ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  }

  // The backup has an open handover. The replicas' layout, one generation later, has none.
  void RestoreOpenHandover() {
    ASSERT_TRUE(Await(StartHandover(cluster_, "vm", "gateway1")));
    VolumeRecord backup = Await(catalog_.GetVolume("vm")).value();
    ASSERT_TRUE(Await(EndHandover(cluster_, "vm")));
    backup.revision = Await(catalog_.GetVolume("vm")).value().revision;
    layout_ = Await(catalog_.UpdateVolume(backup)).value().layout;
  }

  VolumeLayout layout_;
};

TEST_F(RestoredBackupTest, ControllerActivatesAUsedVolumeOnceItsStoresAnswer) {
  RestoreCreatingRecord();
  for (StubStore& store : stores_) {
    store.SetRequestHook([](const Message&) { return MakeError(ErrorCode::kUnavailable, "-"); });
  }
  StartController({.abandoned_operation_timeout = 10s});
  simulation_.RunFor(30s);
  for (StubStore& store : stores_) store.SetRequestHook(nullptr);
  simulation_.RunFor(5s);
  ASSERT_EQ(CountReplicas(), kReplicaCount);
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
}

TEST_F(RestoredBackupTest, CreationDoesNotTakeOverTheNameOfAUsedVolume) {
  RestoreCreatingRecord();
  ASSERT_FALSE(Create("vm"));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
}

// A command has inspected the replicas before a move, and recorded its change after the restore.
TEST_F(RestoredBackupTest, ChangeOfTheRestoredRecordIsNotConfirmedByReplicasThatLackIt) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  record.layout.settings.is_read_only = true;
  record.layout.AdvanceMembership();
  const VolumeLayout changed = Await(catalog_.UpdateVolume(record)).value().layout;
  const auto confirm_with_newer_replicas = [&](VolumeLayout held) {
    held.generation = 10;
    for (const Member& member : layout_.members) {
      GetReplica(member).status.generation = held.generation;
      GetReplica(member).layout = held;
    }
    const ChangePredicate is_read_only = [](const VolumeLayout& current, const VolumeLayout&) {
      return current.settings.is_read_only;
    };
    return Await(ConfirmLayout(cluster_, changed.members, changed, is_read_only)).value();
  };
  EXPECT_FALSE(confirm_with_newer_replicas(layout_));
  EXPECT_TRUE(confirm_with_newer_replicas(changed));
}

TEST_F(RestoredBackupTest, AttachedVolumeIsNotDeleted) {
  RestoreCreatingRecord();
  for (const Member& member : layout_.members) GetReplica(member).status.has_client_owner = true;
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(RestoredBackupTest, LayoutIsAdoptedAlthoughEveryMemberWasReplaced) {
  VolumeLayout newer = layout_;
  newer.generation = 10;
  for (Member& member : newer.members) ++member.replica_id;
  for (const Member& member : newer.members) {
    const ReplicaStatus status{.replica_id = member.replica_id,
                               .volume_id = newer.volume_id,
                               .generation = newer.generation,
                               .committed_generation = newer.generation};
    GetStore(member).GetReplicas() = {{member.replica_id, {status, newer.size_bytes, newer}}};
  }
  StartController();
  simulation_.RunFor(5s);
  const VolumeStatus volume = Await(GetVolumeStatus(cluster_, "vm")).value();
  EXPECT_EQ(volume.record.layout.members, newer.members);
  EXPECT_EQ(volume.health, Health::kOk);
}

TEST_F(RestoredBackupTest, TwoJointLayoutsWaitForTheMemberThatDecidesBetweenThem) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  ++record.layout.generation;
  const Member joining{1, layout_.members[0].store, MemberRole::kJoining};
  record.layout.members.push_back(joining);
  VolumeLayout lost = record.layout;
  record.layout.members[2].role = lost.members[0].role = MemberRole::kLeaving;
  ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  for (const Member& member : lost.members) {
    const ReplicaStatus status{.replica_id = member.replica_id,
                               .volume_id = lost.volume_id,
                               .generation = lost.generation};
    GetStore(member).GetReplicas()[member.replica_id] = {
        status, lost.size_bytes, member.role == MemberRole::kVoter ? lost : record.layout};
  }
  StubStore& deciding_store = GetStore(lost.members[2]);
  deciding_store.SetRequestHook(
      [](const Message&) { return MakeError(ErrorCode::kUnavailable, "-"); });
  StartController();
  simulation_.RunFor(10s);
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), record.layout);
  EXPECT_EQ(Await(GetVolumeStatus(cluster_, "vm")).value().health, Health::kUnavailable);
  AddNodes(1);
  EXPECT_TRUE(Await(PlanForcedRecovery(cluster_, "vm")));

  deciding_store.SetRequestHook(nullptr);
  EXPECT_FALSE(Await(PlanForcedRecovery(cluster_, "vm"))) << "the lost layout has a quorum";
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), record.layout);
  simulation_.RunFor(10s);
  const VolumeLayout resolved = Await(catalog_.LookUpVolume("vm")).value();
  EXPECT_EQ(resolved.generation, lost.generation + 1);
  EXPECT_EQ(resolved.members, lost.members);
}

TEST_F(RestoredBackupTest, ResizeChangesTheAdoptedLayout) {
  RestoreOpenHandover();
  Timer controller_timer(loop_, [this] { StartController(); });
  controller_timer.Start(2s);
  const VolumeLayout resized = Await(ResizeVolume(cluster_, "vm", 2 * kGiB)).value();
  EXPECT_FALSE(resized.settings.handover);
  EXPECT_EQ(resized.generation, layout_.generation + 2);
}

TEST_F(RestoredBackupTest, OutdatedRecordIsNeitherChangedNorConfirmed) {
  RestoreOpenHandover();
  EXPECT_FALSE(Await(StartHandover(cluster_, "vm", "gateway1")));
  EXPECT_FALSE(Await(ResizeVolume(cluster_, "vm", layout_.size_bytes)));
  EXPECT_FALSE(Await(EndHandover(cluster_, "vm")));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
}

TEST_F(RestoredBackupTest, VolumeWithoutAQuorumCanBeDeletedButNotChanged) {
  RestoreOpenHandover();
  GetReplica(layout_.members[0]).status.generation = layout_.generation;
  GetStore(layout_.members[1]).Stop();
  GetStore(layout_.members[2]).Stop();
  EXPECT_FALSE(Await(EndHandover(cluster_, "vm")));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm", {.ignores_unreachable = true})));
}

}  // namespace
}  // namespace walbd
