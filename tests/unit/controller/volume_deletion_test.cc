#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class VolumeDeletionTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    layout_ = Create("vm").value();
  }

  void AttachClient() {
    for (const Member& member : layout_.members) {
      GetReplica(member).status.has_client_owner = true;
      GetReplica(member).status.owner_name = "gateway7";
    }
  }

  template <typename Request>
  void AttachClientAtRequest() {
    for (StubStore& store : stores_) {
      store.SetRequestHook([this](const Message& message) {
        if (std::holds_alternative<Request>(message)) AttachClient();
        return Status{};
      });
    }
  }

  // Interrupts a deletion at its first `Request`, and a creation.
  template <typename Request>
  void ExpectCleanupAfterTimeout() {
    InterruptAtRequest<Request>(stores_[0], DeleteVolume(cluster_, "vm"));
    InterruptAtRequest<CreateReplicaRequest>(stores_[0], CreateVolume(cluster_, {"new", kGiB}));
    const size_t replica_count = CountReplicas();
    StartController({.abandoned_operation_timeout = 60s});
    simulation_.RunFor(55s);
    EXPECT_EQ(Await(catalog_.ListVolumes())->size(), 2);
    EXPECT_EQ(CountReplicas(), replica_count);
    simulation_.RunFor(10s);
    EXPECT_TRUE(Await(catalog_.ListVolumes())->empty());
    EXPECT_EQ(CountReplicas(), 0);
  }

  VolumeLayout layout_;
};

TEST_F(VolumeDeletionTest, FreesTheReplicasAndTheName) {
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(CountReplicas(), 0);
  EXPECT_EQ(Await(DeleteVolume(cluster_, "vm")).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(Create("vm"));
}

TEST_F(VolumeDeletionTest, SucceedsWhileTheStoresStillDiscardTheReplicas) {
  for (StubStore& store : stores_) {
    store.SetRequestHook([](const Message& message) -> Status {
      if (!std::holds_alternative<DeleteReplicaRequest>(message)) return {};
      return MakeError(ErrorCode::kTimeout, "no reply");
    });
  }
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(Await(catalog_.GetVolume("vm")).error().code, ErrorCode::kNotFound);
}

TEST_F(VolumeDeletionTest, AttachedVolumeIsRefusedWithItsOwner) {
  AttachClient();
  EXPECT_THAT(Await(DeleteVolume(cluster_, "vm", {.ignores_unreachable = true})).error().message,
              testing::HasSubstr("attached by gateway7"));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
}

TEST_F(VolumeDeletionTest, AttachThatRacesWithDeletionWins) {
  AttachClientAtRequest<PrepareDeletionRequest>();
  EXPECT_EQ(Await(DeleteVolume(cluster_, "vm")).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Await(GetVolumeStatus(cluster_, "vm"))->health, Health::kOk);
  for (const Member& member : layout_.members) EXPECT_EQ(GetReplica(member).status.generation, 2);
}

TEST_F(VolumeDeletionTest, CanceledDeletionDoesNotFinishAForcedRecovery) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  record.state = VolumeState::kRecovering;
  ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  AttachClientAtRequest<PrepareDeletionRequest>();
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(Await(catalog_.GetVolume("vm")).value().state, VolumeState::kRecovering);
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm", {.is_forced = true})));
}

TEST_F(VolumeDeletionTest, UnreachableQuorumIsRefusedUnlessIgnored) {
  stores_[0].Stop();
  stores_[1].Stop();
  EXPECT_EQ(Await(DeleteVolume(cluster_, "vm")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(CountReplicas(), kReplicaCount);
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm", {.ignores_unreachable = true})));
  EXPECT_TRUE(Await(catalog_.ListVolumes())->empty());
}

TEST_F(VolumeDeletionTest, QuorumOnFailedStoresIsRefusedUnlessIgnored) {
  stores_[0].ReportFailure();
  stores_[1].ReportFailure();
  simulation_.RunFor(5s);
  EXPECT_EQ(Await(DeleteVolume(cluster_, "vm")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(CountReplicas(), kReplicaCount);
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm", {.ignores_unreachable = true})));
}

TEST_F(VolumeDeletionTest, ControllerDeletesTheReplicaOfAStoreThatWasDown) {
  stores_[0].SetRequestHook([](const Message&) { return MakeError(ErrorCode::kUnavailable, "-"); });
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  AddNodes(1);
  const VolumeLayout successor = Create("vm").value();
  stores_[0].SetRequestHook(nullptr);
  StartController();
  simulation_.RunFor(5s);
  EXPECT_TRUE(stores_[0].GetReplicas().empty());
  EXPECT_EQ(CountReplicas(), kReplicaCount);
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), successor);
}

TEST_F(VolumeDeletionTest, ControllerFinishesInterruptedOperationsOnlyAfterTheTimeout) {
  ExpectCleanupAfterTimeout<PrepareDeletionRequest>();
}

TEST_F(VolumeDeletionTest, EmptiedEtcdDeletesNothing) {
  StartController();
  simulation_.RunFor(5s);
  server_.Clear();
  simulation_.RunFor(600s);
  EXPECT_TRUE(controller_->IsLeader());
  EXPECT_GT(simulation_.GetEventCount("controller.unknown_volume_kept"), 0);
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeDeletionTest, RemovedMemberIsKeptUntilThreeReplicasAreCurrent) {
  StubStore::Replica removed = GetReplica(layout_.members[0]);
  removed.status.replica_id = 99;
  stores_[0].GetReplicas()[99] = removed;
  AttachClient();
  GetReplica(layout_.members[1]).status.state = ReplicaState::kResyncing;
  StartController();
  simulation_.RunFor(60s);
  EXPECT_EQ(CountReplicas(), kReplicaCount + 1);
  GetReplica(layout_.members[1]).status.state = ReplicaState::kIdle;
  simulation_.RunFor(5s);
  EXPECT_FALSE(stores_[0].GetReplicas().contains(99));
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeDeletionTest, VolumeThatTookTheNameAfterTheConfirmationIsKept) {
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  const VolumeLayout successor = Create("vm").value();
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm", {.volume_id = layout_.volume_id})));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), successor);
}

TEST_F(VolumeDeletionTest, CleanupOfAnImportKeepsACompleteVolume) {
  EXPECT_FALSE(Await(DeleteVolume(cluster_, "vm", {.requires_incomplete_import = true})));
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeDeletionTest, WaitsForAReleaseWithinTheDetachTimeout) {
  AttachClient();
  simulation_.Schedule(500ms, [this] {
    for (const Member& member : layout_.members) GetReplica(member).status.has_client_owner = false;
  });
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm", {.detach_timeout = 1s})));
}

}  // namespace
}  // namespace walbd
