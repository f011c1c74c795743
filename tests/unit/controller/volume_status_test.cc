#include <gmock/gmock.h>

#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::HasSubstr;

class VolumeStatusTest : public StubClusterTest {
 protected:
  void SetUp() override {
    AddNodes(3, 0, 10 * kGiB);
    layout_ = Create("vm").value();
  }

  ReplicaStatus& GetReplicaStatus(size_t index) {
    return GetReplica(layout_.members[index]).status;
  }

  void FollowWriter(size_t index, uint64_t seq) {
    ReplicaStatus& status = GetReplicaStatus(index);
    status.state = ReplicaState::kFollowing;
    status.owner_session_id = 1;
    status.promised_epoch = 1;
    status.last_position = {1, seq};
    status.commit_seq = seq;
  }

  VolumeStatus FetchStatus() {
    const ClusterStatus cluster = Await(GetClusterStatus(cluster_)).value();
    EXPECT_EQ(cluster.health, cluster.volumes.at(0).health);
    return cluster.volumes.at(0);
  }

  VolumeLayout layout_;
};

TEST_F(VolumeStatusTest, StoppedStoreShowsAtOnceWhileItsLeaseIsAlive) {
  EXPECT_EQ(FetchStatus().health, Health::kOk);
  stores_[0].Stop();
  EXPECT_EQ(FetchStatus().health, Health::kDegraded);
  EXPECT_EQ(FetchStatus().problem, "the replica on node0 is unreachable");
  const ClusterStatus cluster = Await(GetClusterStatus(cluster_)).value();
  EXPECT_TRUE(cluster.nodes[0].is_live);
  EXPECT_THAT(cluster.warnings, testing::Contains(HasSubstr("node0 is unreachable")));
  stores_[1].Stop();
  EXPECT_EQ(FetchStatus().health, Health::kUnavailable);
  EXPECT_THAT(FetchStatus().problem, HasSubstr("no quorum"));
}

TEST_F(VolumeStatusTest, DetachedReplicaWithAShorterLogIsBehind) {
  GetReplicaStatus(0).last_position = GetReplicaStatus(1).last_position = {1, 5};
  GetReplicaStatus(2).last_position = {1, 4};
  EXPECT_EQ(FetchStatus().members[2].condition, MemberCondition::kBehind);
  EXPECT_EQ(FetchStatus().current_replica_count, 2);
}

TEST_F(VolumeStatusTest, FollowerIsCurrentOnlyOnceItHasReachedItsPeersCommit) {
  FollowWriter(0, 1000);
  FollowWriter(1, 1000);
  FollowWriter(2, 10);
  EXPECT_EQ(FetchStatus().members[2].condition, MemberCondition::kBehind);
  simulation_.Schedule(50ms, [this] { FollowWriter(2, 1000); });
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_F(VolumeStatusTest, AttachInProgressIsNotAFault) {
  FollowWriter(0, 1);
  FollowWriter(1, 1);
  EXPECT_EQ(FetchStatus().members[2].condition, MemberCondition::kBehind);
  simulation_.Schedule(20ms, [this] { FollowWriter(2, 1); });
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_F(VolumeStatusTest, LayoutChangeInProgressIsNotAFault) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  record.layout.generation = 2;
  ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  EXPECT_THAT(FetchStatus().problem, HasSubstr("has not accepted layout generation 2"));
  simulation_.Schedule(100ms, [&] {
    for (const Member& member : layout_.members) {
      GetReplica(member).status.generation = 2;
      GetReplica(member).layout = record.layout;
    }
  });
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_F(VolumeStatusTest, FollowerOfAFencedWriterIsBehind) {
  for (size_t index = 0; index < kReplicaCount; ++index) FollowWriter(index, 10);
  GetReplicaStatus(0).promised_epoch = GetReplicaStatus(1).promised_epoch = 2;
  EXPECT_EQ(FetchStatus().members[2].condition, MemberCondition::kBehind);
}

TEST_F(VolumeStatusTest, ShowsResyncProgressAndDamage) {
  GetReplicaStatus(0).state = ReplicaState::kResyncing;
  GetReplicaStatus(0).resync_total_blocks = 12;
  GetReplicaStatus(0).resync_remaining_blocks = 3;
  GetReplicaStatus(1).damaged_block_count = 2;
  const VolumeStatus status = FetchStatus();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_EQ(status.resync_remaining_blocks, 3);
  EXPECT_THAT(status.problem, HasSubstr("3 of 12 blocks remain"));
  EXPECT_THAT(status.problem, HasSubstr("2 damaged blocks"));
}

TEST_F(VolumeStatusTest, TwoLostReplicasPointToForcedRecovery) {
  GetReplicaStatus(0).state = ReplicaState::kSuspect;
  GetStore(layout_.members[1]).GetReplicas().clear();
  EXPECT_EQ(FetchStatus().health, Health::kUnavailable);
  EXPECT_THAT(FetchStatus().problem, HasSubstr("force-recover"));
}

TEST_F(VolumeStatusTest, ResizeGrowsOnlyAndNeedsSpaceOnEveryMember) {
  EXPECT_EQ(Await(ResizeVolume(cluster_, "vm", kMiB)).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(Await(ResizeVolume(cluster_, "vm", 11 * kGiB)).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(Await(ResizeVolume(cluster_, "vm", kGiB)).value(), layout_);
  EXPECT_EQ(Await(ResizeVolume(cluster_, "vm", 9 * kGiB))->generation, 2);
  for (const Member& member : layout_.members) EXPECT_EQ(GetReplica(member).size_bytes, 9 * kGiB);
  stores_[0].Stop();
  EXPECT_EQ(Await(ResizeVolume(cluster_, "vm", 10 * kGiB)).error().code, ErrorCode::kUnavailable);
}

TEST_F(VolumeStatusTest, FailedStorePointsToARestartBeforeForcedRecovery) {
  AddNodes(1);
  stores_[0].GetReplicas().clear();
  stores_[1].ReportFailure();
  simulation_.RunFor(5s);
  EXPECT_THAT(FetchStatus().problem, HasSubstr("restart the node"));
  EXPECT_THAT(Await(PlanForcedRecovery(cluster_, "vm")).value().description,
              testing::StartsWith("Restart the node"));
}

TEST_F(VolumeStatusTest, BriefReplayIsNotAFault) {
  FollowWriter(0, 9);
  FollowWriter(1, 9);
  FollowWriter(2, 5);
  GetReplicaStatus(2).state = ReplicaState::kReplaying;
  EXPECT_EQ(FetchStatus().health, Health::kDegraded);
  simulation_.Schedule(300ms, [this] { FollowWriter(2, 9); });
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

TEST_F(VolumeStatusTest, DetachWhileALaggingFollowerIsSampledAgainIsNotAFault) {
  FollowWriter(0, 9);
  FollowWriter(1, 9);
  FollowWriter(2, 5);
  simulation_.Schedule(100ms, [this] {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      FollowWriter(index, 9);
      GetReplicaStatus(index).state = ReplicaState::kIdle;
    }
  });
  EXPECT_EQ(FetchStatus().health, Health::kOk);
}

}  // namespace
}  // namespace walbd
