// Which replicas count, and whether drains and repairs keep or restore three independent ones.

#include <gmock/gmock.h>

#include "admin/node_admin.h"
#include "controller/outage_tracker.h"
#include "metadata/keys.h"
#include "metadata/node_modes.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RedundancyTest : public StubClusterTest {
 protected:
  // Returns the error message, or an empty string.
  std::string DrainFirstNode(bool is_forced = false) {
    const Status status = Await(StartDrain(cluster_, {"node0"}, is_forced));
    return status ? "" : status.error().message;
  }

  void SetAllocatedBytes(uint64_t allocated_bytes) {
    for (StubStore& store : stores_) {
      for (auto& [id, replica] : store.GetReplicas())
        replica.status.allocated_bytes = allocated_bytes;
    }
  }

  // Three volumes with 900 MiB of data each, and a fourth node that has room for the data of two.
  void CreateOvercommittedCluster() {
    AddNodes(3);
    CreateMany(3);
    SetAllocatedBytes(900 * kMiB);
    AddNodes(1, 0, 4 * kGiB);
    stores_[3].GetBaseStatistics().capacity_bytes = 2 * kGiB;
  }

  // Returns the learner that replaces the replica on node0.
  Member StartRepair(size_t spare_node_count) {
    AddNodes(3);
    CreateMany(1);
    AddNodes(spare_node_count);
    StartController({.node_down_timeout = 5s});
    stores_[0].Stop();
    simulation_.RunFor(15s);
    return GetLearner();
  }

  Member GetLearner() { return ListReplacements().at(0).members.back(); }
};

TEST_F(RedundancyTest, ReplicaWithAConflictingLayoutDoesNotAllowAStop) {
  AddNodes(3);
  CreateMany(1);
  stores_[0].GetReplicas().begin()->second.layout.size_bytes *= 2;
  EXPECT_EQ(Await(FindStopBlockers(cluster_, {"node1"}))->size(), 1);
}

TEST_F(RedundancyTest, TwoReplicasOnOneNodeAreDegraded) {
  AddNodes(3);
  CreateMany(1);
  const NodeRecord node{
      .name = "node1",
      .stores = {{stores_[1].GetAddress(), kTiB}, {stores_[2].GetAddress(), kTiB}}};
  Transaction transaction;
  transaction.mutations.push_back({keys::kNodePrefix + node.name, EncodeRecord(node)});
  transaction.mutations.push_back({keys::kNodePrefix + std::string("node2"), std::nullopt});
  ASSERT_TRUE(Await(metadata_.Commit(transaction)));
  const VolumeStatus volume = Await(GetVolumeStatus(cluster_, "0")).value();
  EXPECT_EQ(volume.health, Health::kDegraded);
  EXPECT_EQ(volume.problem, "node1 holds more than one of its replicas");
}

TEST_F(RedundancyTest, DrainSharesARackOnlyWithForce) {
  AddNodes(3, 1);
  CreateMany(1);
  AddNodes(2, 4);  // node3 is in the rack of node0, and node4 in that of node1.
  ASSERT_EQ(DrainFirstNode(), "");
  stores_[3].Stop();
  StartController();
  simulation_.RunFor(10s);
  EXPECT_TRUE(ListReplacements().empty());
  EXPECT_THAT(Await(GetDrainProgress(cluster_, {"node0"}))->blocker, HasSubstr("a rack"));
  ASSERT_EQ(DrainFirstNode(/*is_forced=*/true), "");
  ASSERT_EQ(DrainFirstNode(), "");  // As `drain --wait` does. The drain stays forced.
  simulation_.RunFor(10s);
  EXPECT_EQ(GetLearner().store, stores_[4].GetAddress());
}

TEST_F(RedundancyTest, StatusWarnsOfASharedRackInAClusterWithThreeRacks) {
  AddNodes(3, 2);
  CreateMany(1);
  const auto has_warning = Contains(HasSubstr("in one rack"));
  EXPECT_THAT(Await(GetClusterStatus(cluster_))->warnings, testing::Not(has_warning));
  AddNodes(1, 1);
  EXPECT_THAT(Await(GetClusterStatus(cluster_))->warnings, has_warning);
}

TEST_F(RedundancyTest, DrainIsRefusedBeyondTheReplicaLimit) {
  AddNodes(3);
  CreateMany(3);
  AddNodes(1);
  stores_[3].GetBaseStatistics().max_replica_count = 2;
  EXPECT_THAT(DrainFirstNode(), HasSubstr("maximum of 2 replicas"));
  stores_[3].GetBaseStatistics().max_replica_count = 3;
  EXPECT_EQ(DrainFirstNode(), "");
}

TEST_F(RedundancyTest, DrainCountsTheOverheadOfEachReplica) {
  AddNodes(3);
  CreateMany(3);
  AddNodes(1, 0, 3 * (kGiB + kMiB));
  stores_[3].GetBaseStatistics().replica_overhead_bytes = 2 * kMiB;
  EXPECT_THAT(DrainFirstNode(), HasSubstr("the cluster is full"));
  stores_[3].GetBaseStatistics().replica_overhead_bytes = kMiB;
  EXPECT_EQ(DrainFirstNode(), "");
}

TEST_F(RedundancyTest, DrainIsRefusedIfTheDataExceedsAnOvercommittedStore) {
  CreateOvercommittedCluster();
  EXPECT_THAT(DrainFirstNode(), HasSubstr("900 MiB of data"));
  SetAllocatedBytes(500 * kMiB);
  EXPECT_EQ(DrainFirstNode(), "");
}

TEST_F(RedundancyTest, RepairsDoNotFillAnOvercommittedStore) {
  CreateOvercommittedCluster();
  StartController({.node_down_timeout = 5s});
  stores_[0].Stop();
  simulation_.RunFor(30s);
  EXPECT_EQ(ListReplacements().size(), 2);
}

TEST_F(RedundancyTest, NewVolumeDoesNotTakeTheReservationOfASuspectReplica) {
  AddNodes(3, 0, 2 * kGiB);
  stores_[0].GetBaseStatistics().released_bytes = kGiB;
  EXPECT_FALSE(Create("large", 2 * kGiB));
  EXPECT_TRUE(Create("small", kGiB));
}

TEST_F(RedundancyTest, StalledLearnerIsReplacedOnAnotherStore) {
  const Member learner = StartRepair(2);
  simulation_.RunFor(70s);
  EXPECT_NE(GetLearner().store, learner.store);
}

TEST_F(RedundancyTest, LearnerStaysWhileItsResyncTakesSteps) {
  const Member learner = StartRepair(2);
  for (int step = 0; step < 5; ++step) {
    ++GetReplica(learner).status.resync_step_count;
    simulation_.RunFor(40s);
    ASSERT_EQ(GetLearner(), learner);
  }
}

TEST_F(RedundancyTest, StalledLearnerStaysWithoutAnotherStore) {
  const Member learner = StartRepair(1);
  simulation_.RunFor(200s);
  EXPECT_EQ(GetLearner(), learner);
}

TEST_F(RedundancyTest, StalledLearnerStaysWhileAVoterIsDamaged) {
  const Member learner = StartRepair(2);
  stores_[1].GetReplicas().begin()->second.status.damaged_block_count = 1;
  simulation_.RunFor(200s);
  EXPECT_EQ(GetLearner(), learner);
}

TEST_F(RedundancyTest, LearnerStaysWhileItIsQueuedBehindAnotherResync) {
  const Member learner = StartRepair(2);
  GetReplica(learner).status.owner_session_id = 1;
  GetStore(learner).GetReplicas()[1].status = {.replica_id = 1,
                                               .volume_id = 1,
                                               .state = ReplicaState::kResyncing,
                                               .resync_total_blocks = 9,
                                               .resync_remaining_blocks = 5};
  simulation_.RunFor(200s);
  EXPECT_EQ(GetLearner(), learner);
}

TEST_F(RedundancyTest, FormerMemberIsDeletedOnlyIfARepairFromTwoIntactReplicasNeedsItsSpace) {
  AddNodes(3);
  CreateMany(1);
  AddNodes(1, 0, kGiB);
  StubStore::Replica& voter = stores_[1].GetReplicas().begin()->second;
  stores_[3].GetReplicas().emplace(1, voter).first->second.status.replica_id = 1;
  stores_[0].Stop();
  StartController({.node_down_timeout = 30s});
  simulation_.RunFor(20s);
  voter.status.damaged_block_count = 1;
  simulation_.RunFor(30s);
  EXPECT_TRUE(stores_[3].GetReplicas().contains(1));
  voter.status.damaged_block_count = 0;
  simulation_.RunFor(15s);
  EXPECT_FALSE(stores_[3].GetReplicas().contains(1));
  EXPECT_EQ(ListReplacements().size(), 1);
}

TEST_F(RedundancyTest, LargestTimeoutDoesNotOverflowInAMassOutage) {
  OutageTracker outages(std::chrono::seconds(INT32_MAX));
  outages.Update(TimePoint(1s), {1, 2, 3}, 3, 9);
  ASSERT_TRUE(outages.IsMassOutage());
  EXPECT_FALSE(outages.HasTimedOut(1));
}

TEST_F(RedundancyTest, MaintenanceEndsOnTimeAlthoughEtcdExtendsItsLease) {
  AddNodes(3);
  StartController();
  const std::string key = GetMaintenanceKey("node0");
  // The second outlasts its leader.
  for (const Duration duration : {Duration(100s), Duration(650s)}) {
    ASSERT_TRUE(Await(StartMaintenance(cluster_, {"node0"}, duration)));
    Transaction extension;
    extension.mutations.push_back({key, Await(metadata_.Get(key))->value,
                                   Await(metadata_.GrantLease(10 * duration)).value()});
    ASSERT_TRUE(Await(metadata_.Commit(extension)));
    simulation_.RunFor(duration - 30s);
    if (duration > 100s) StartController();
    simulation_.RunFor(25s);
    EXPECT_NE(Await(metadata_.Get(key))->revision, 0);
    simulation_.RunFor(45s);
    EXPECT_EQ(Await(metadata_.Get(key))->revision, 0);
  }
}

TEST_F(RedundancyTest, SuspectSurvivorNeedsItsFullReservation) {
  AddNodes(3, 0, 3 * kGiB);
  CreateMany(1);
  stores_[1].GetReplicas().clear();
  stores_[2].GetReplicas().clear();
  StubStore::Replica& survivor = stores_[0].GetReplicas().begin()->second;
  survivor.status.state = ReplicaState::kSuspect;
  survivor.status.size_bytes = std::exchange(survivor.size_bytes, 0);
  stores_[0].GetBaseStatistics().reserved_bytes = 2 * kGiB;
  EXPECT_TRUE(Await(PlanForcedRecovery(cluster_, "0")));
  stores_[0].GetBaseStatistics().reserved_bytes += kMiB;
  const Result<RecoveryPlan> plan = Await(PlanForcedRecovery(cluster_, "0"));
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error().message, HasSubstr("lacks 1 MiB"));
}

}  // namespace
}  // namespace walbd
