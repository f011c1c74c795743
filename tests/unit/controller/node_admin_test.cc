// Drains, maintenance and rebalancing. Stub stores never finish a copy, so each move stays visible.

#include "admin/node_admin.h"

#include <gmock/gmock.h>

#include "metadata/node_modes.h"
#include "metadata/node_name.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class NodeAdminTest : public StubClusterTest {
 protected:
  Status Drain(NodeNames names, bool is_forced = false) {
    return Await(StartDrain(cluster_, std::move(names), is_forced));
  }

  std::vector<StopBlocker> FindBlockers(NodeNames names) {
    return Await(FindStopBlockers(cluster_, std::move(names))).value();
  }
};

TEST_F(NodeAdminTest, SelectsByNameAndRackAndRefusesUnknownOnes) {
  AddNodes(6, 2);
  EXPECT_THAT(Await(SelectNodes(cluster_, {"node3", "node0", "node0"}, "rack1")).value(),
              ElementsAre("node0", "node2", "node3"));
  EXPECT_EQ(Await(SelectNodes(cluster_, {"node9"}, "")).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Await(SelectNodes(cluster_, {}, "rack9")).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Drain({"a/node0"}).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(NodeAdminTest, DrainIsRefusedWithoutNodesSpaceOrRacks) {
  AddNodes(3, 1, 10 * kGiB);
  CreateMany(8);
  EXPECT_THAT(Drain({"node0"}).error().message, HasSubstr("too few nodes"));
  AddNodes(1, 1, 5 * kGiB);
  EXPECT_THAT(Drain({"node0"}).error().message, HasSubstr("the cluster is full"));
  AddNodes(1, 4, 10 * kGiB);  // In the rack of node1.
  EXPECT_THAT(Drain({"node0"}).error().message, HasSubstr("a rack that has another"));
  EXPECT_EQ(Await(GetDrainProgress(cluster_, {"node0"})).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(Drain({"node1"}));
  EXPECT_TRUE(Drain({"node0"}, /*is_forced=*/true));
  EXPECT_EQ(Await(GetDrainProgress(cluster_, {"node0"}))->blocker, "no controller is running");
}

TEST_F(NodeAdminTest, DrainingNodeGetsNoVolumeButTakesARepairThatFitsNowhereElse) {
  AddNodes(4);
  ASSERT_TRUE(Drain({"node3"}));
  CreateMany(5);
  EXPECT_TRUE(stores_[3].GetReplicas().empty());
  ASSERT_TRUE(Drain({"node2"}, /*is_forced=*/true));
  EXPECT_THAT(Create("vm").error().message, HasSubstr("excluding 2 draining"));
  ASSERT_TRUE(Await(CancelDrain(cluster_, {"node2"})));
  StartController({.node_down_timeout = 5s});
  stores_[0].Stop();
  simulation_.RunFor(15s);
  EXPECT_EQ(stores_[3].GetReplicas().size(), 5);
}

TEST_F(NodeAdminTest, DrainStaysWithinItsLimitKeepsHealthOkAndCanBeUndone) {
  AddNodes(6);
  CreateMany(40);
  StartController({.max_moves_per_node = 3});
  ASSERT_TRUE(Drain({"node0"}));
  simulation_.RunFor(10s);
  const DrainProgress progress = Await(GetDrainProgress(cluster_, {"node0"})).value();
  EXPECT_EQ(progress.remaining_replica_count, stores_[0].GetReplicas().size());
  EXPECT_EQ(progress.moving_replica_count, 3);
  EXPECT_EQ(Await(GetClusterStatus(cluster_))->health, Health::kOk);
  ASSERT_TRUE(Await(CancelDrain(cluster_, {"node0"})));
  simulation_.RunFor(5s);
  EXPECT_TRUE(ListReplacements().empty());
}

TEST_F(NodeAdminTest, DrainOfADeadNodeDoesNotWaitForTheTimeout) {
  AddNodes(4);
  CreateMany(4);
  StartController();
  stores_[0].Stop();
  ASSERT_TRUE(Drain({"node0"}));
  simulation_.RunFor(10s);
  EXPECT_EQ(ListReplacements().size(), stores_[0].GetReplicas().size());
}

TEST_F(NodeAdminTest, RemovalNeedsAStoppedNodeWithoutReplicas) {
  AddNodes(3);
  CreateMany(2);
  AddNodes(1);
  EXPECT_THAT(Await(RemoveNodes(cluster_, {"node0"})).error().message, HasSubstr("of 2 volumes"));
  ASSERT_TRUE(Drain({"node3"}));
  store_metadata_.SetFaults({.is_partitioned = true});
  simulation_.RunFor(2 * kLeaseTimeToLive);
  EXPECT_THAT(Await(RemoveNodes(cluster_, {"node3"})).error().message, HasSubstr("stop it first"));
  stores_.pop_back();
  EXPECT_TRUE(Await(RemoveNodes(cluster_, {"node3"})));
  for (const auto& [key, entry] : server_.GetEntries())
    EXPECT_FALSE(key.ends_with("/node3")) << key;
}

TEST_F(NodeAdminTest, MaintenanceDelaysReplacementUntilItExpiresAndTheTimeoutHasPassed) {
  AddNodes(4);
  CreateMany(4);
  StartController({.node_down_timeout = 30s});
  EXPECT_FALSE(Await(StartMaintenance(cluster_, {"node0"}, kMaxMaintenanceDuration + 1s)));
  ASSERT_TRUE(Await(StartMaintenance(cluster_, {"node0"}, 300s)));
  stores_[0].Stop();
  simulation_.RunFor(320s);
  EXPECT_TRUE(ListReplacements().empty());
  simulation_.RunFor(20s);
  EXPECT_FALSE(ListReplacements().empty());
}

TEST_F(NodeAdminTest, StopIsSafeOnlyIfEveryVolumeKeepsTwoCurrentReplicas) {
  AddNodes(6, 2);
  const Member member = CreateMany(30)[0].members[0];
  EXPECT_TRUE(FindBlockers({"node0", "node1"}).empty());
  EXPECT_THAT(FindBlockers({"node1", "node2"}).at(0).reason, HasSubstr("it has replicas on"));

  ASSERT_TRUE(Await(StartMaintenance(cluster_, {"node0"}, 60s)));
  EXPECT_TRUE(FindBlockers({"node0"}).empty());
  EXPECT_EQ(FindBlockers({"node2"}).at(0).reason, "node0 is in maintenance");
  ASSERT_TRUE(Await(EndMaintenance(cluster_, {"node0"})));

  GetReplica(member).status.state = ReplicaState::kResyncing;
  size_t blocked_node_count = 0;
  for (size_t index = 0; index < stores_.size(); ++index) {
    blocked_node_count += FindBlockers({fmt::format("node{}", index)}).size();
  }
  EXPECT_EQ(blocked_node_count, 2);
}

TEST_F(NodeAdminTest, RebalancingWaitsForItsDelayAndYieldsToARebuild) {
  AddNodes(6);
  const std::vector<VolumeLayout> layouts = CreateMany(60);
  StartController({.rebalance_delay = 30s});
  simulation_.RunFor(100s);
  AddNodes(1);
  simulation_.RunFor(25s);
  EXPECT_TRUE(ListReplacements().empty());
  simulation_.RunFor(10s);
  EXPECT_EQ(stores_.back().GetReplicas().size(), ControllerOptions().max_moves_per_node);

  const std::vector<VolumeLayout> moved = ListReplacements();
  const VolumeLayout& damaged = *std::ranges::find_if(layouts, [&](const VolumeLayout& layout) {
    return std::ranges::count(moved, layout.name, &VolumeLayout::name) == 0;
  });
  GetReplica(damaged.members[0]).status.state = ReplicaState::kSuspect;
  simulation_.RunFor(45s);
  ASSERT_EQ(ListReplacements().size(), 1);
  EXPECT_EQ(ListReplacements()[0].name, damaged.name);
}

TEST_F(NodeAdminTest, RebuildSpreadsOverTheFleetEvenIfOneNodeIsEmpty) {
  AddNodes(60);
  CreateMany(200);
  AddNodes(1);
  StartController({.node_down_timeout = 5s});
  stores_[0].Stop();
  simulation_.RunFor(12s);
  std::set<uint64_t> target_ids;
  for (const VolumeLayout& layout : ListReplacements()) {
    target_ids.insert(layout.members.back().store.store_id);
  }
  EXPECT_EQ(target_ids.size(), stores_[0].GetReplicas().size());
}

TEST_F(NodeAdminTest, BusyStoreGetsFewerVolumesWithinTheBalancingTolerance) {
  AddNodes(6);
  stores_[0].SetRecentBlocksPerSecond(150'000);
  CreateMany(1000);
  EXPECT_THAT(stores_[0].GetReplicas().size(), testing::AllOf(testing::Gt(475), testing::Lt(490)));
}

TEST_F(NodeAdminTest, SecondNodeOfOneNameIsRefusedUntilTheFirstHasStopped) {
  AddNodes(1);
  const NodeRecord second{.name = "node0", .stores = {{{7, "elsewhere:1"}}}};
  EXPECT_THAT(Await(WaitUntilNodeNameIsFree(metadata_, second)).error().message,
              HasSubstr("running node at node0:1"));
  const Registration registration(loop_, metadata_, second);
  simulation_.RunFor(60s);
  EXPECT_EQ(Await(catalog_.ListNodes())->at(0).record.stores[0].store.address, "node0:1");
  stores_.clear();
  EXPECT_TRUE(Await(WaitUntilNodeNameIsFree(metadata_, second)));
}

TEST_F(NodeAdminTest, QueuedMoveIsNotAppliedToAnotherVolumeOfItsName) {
  AddNodes(3);
  CreateMany(2);
  AddNodes(1);
  ASSERT_TRUE(Drain({"node0"}));
  StartController({.survey_interval = 60s, .max_moves_per_node = 1});
  simulation_.RunFor(5s);
  ASSERT_EQ(ListReplacements().size(), 1);
  const std::string moving_name = ListReplacements()[0].name;
  const std::string queued_name = moving_name == "0" ? "1" : "0";
  ASSERT_TRUE(Await(DeleteVolume(cluster_, queued_name)));
  const VolumeLayout successor = Create(queued_name).value();
  ASSERT_TRUE(Await(DeleteVolume(cluster_, moving_name)));  // It frees the slots.
  simulation_.RunFor(5s);
  EXPECT_EQ(Await(catalog_.LookUpVolume(queued_name)).value(), successor);
}

TEST_F(NodeAdminTest, MoveNeitherCompletesInAMaintenanceNorHidesItsLearnerFromAStop) {
  AddNodes(3);
  ASSERT_TRUE(Create("vm"));
  AddNodes(1);
  ASSERT_TRUE(Drain({"node2"}));
  StartController();
  simulation_.RunFor(5s);
  EXPECT_EQ(FindBlockers({"node0", "node3"}).size(), 1);
  EXPECT_TRUE(FindBlockers({"node2", "node3"}).empty());
  ASSERT_TRUE(Await(StartMaintenance(cluster_, {"node0"}, 60s)));
  EXPECT_TRUE(FindBlockers({"node0"}).empty());
  EXPECT_EQ(FindBlockers({"node3"}).size(), 1);

  const VolumeLayout moving = ListReplacements().at(0);
  for (const Member& member : moving.members) {
    GetReplica(member).status.state = ReplicaState::kIdle;
    GetReplica(member).status.committed_generation = moving.generation;
  }
  simulation_.RunFor(30s);
  EXPECT_EQ(simulation_.GetEventCount("controller.joint_entered"), 0);
  simulation_.RunFor(60s);
  EXPECT_EQ(simulation_.GetEventCount("controller.joint_entered"), 1);
}

TEST_F(NodeAdminTest, DrainWaitsForAFormerMemberAndNamesTheCause) {
  AddNodes(3);
  const VolumeLayout layout = Create("vm").value();
  AddNodes(1);
  StubStore::Replica former = GetReplica(layout.members[0]);
  former.status.replica_id = 99;
  stores_[3].GetReplicas()[99] = former;
  stores_[0].Stop();
  StartController();
  ASSERT_TRUE(Drain({"node3"}));
  simulation_.RunFor(5s);
  const DrainProgress progress = Await(GetDrainProgress(cluster_, {"node3"})).value();
  EXPECT_EQ(progress.remaining_replica_count, 1);
  EXPECT_THAT(progress.blocker, HasSubstr("volume vm: the replica on node0 is unreachable"));
}

TEST_F(NodeAdminTest, DrainCountsAVolumeThatIsBeingCreated) {
  AddNodes(3);
  InterruptAtRequest<CreateReplicaRequest>(stores_[0], CreateVolume(cluster_, {"vm", kGiB}));
  ASSERT_TRUE(Drain({"node0"}));
  EXPECT_EQ(Await(GetDrainProgress(cluster_, {"node0"})).value().remaining_replica_count, 1);
}

TEST_F(NodeAdminTest, CreationAvoidsANodeThatBeginsToDrainDuringItsSurvey) {
  AddNodes(4);
  TaskGroup tasks;
  Result<Revision> drained;
  stores_[0].SetRequestHook([&](const Message& message) {
    if (std::holds_alternative<GetStatusRequest>(message)) {
      tasks.Spawn(AssignResult(
          store_metadata_.Commit({.mutations = {{GetDrainingKey("node0"), ""}}}), drained));
    }
    return Status();
  });
  EXPECT_EQ(CreateMany(20).size(), 20);
  EXPECT_TRUE(stores_[0].GetReplicas().empty());
}

TEST_F(NodeAdminTest, ControllerCountsAVolumeInAForcedRecoveryAsUnavailable) {
  AddNodes(3);
  ASSERT_TRUE(Create("vm"));
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  record.state = VolumeState::kRecovering;
  ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  StartController();
  simulation_.RunFor(5s);
  const LeaderSummary summary = controller_->GetSummary().value_or(LeaderSummary());
  EXPECT_EQ(summary.health.CountVolumes(Health::kUnavailable), 1);
}

}  // namespace
}  // namespace walbd
