// Election, scheduling and cost. Stub stores never finish a resync, so each repair stays visible.

#include <set>

#include "controller/format_upgrader.h"
#include "metadata/keys.h"
#include "metadata/registration.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class ControllerTest : public StubClusterTest {
 protected:
  // Returns the etcd requests and the replica statuses of ten minutes.
  std::pair<uint64_t, uint64_t> MeasureIdleCost() {
    const auto get_totals = [this] {
      uint64_t status_count = 0;
      for (const StubStore& store : stores_) status_count += store.GetReportedReplicaCount();
      return std::pair(server_.GetRequestCount(), status_count);
    };
    simulation_.RunFor(60s);
    const auto before = get_totals();
    simulation_.RunFor(600s);
    return {get_totals().first - before.first, get_totals().second - before.second};
  }
};

TEST_F(ControllerTest, StandbyLeadsAfterAPartitionAndAfterAResignation) {
  StartController({.name = "first"});
  simulation_.RunFor(1s);
  MemoryKeyValueStore other_metadata(loop_, server_);
  const auto standby =
      Controller::Start({other_metadata, client_, layout_key_}, {.name = "second"});
  simulation_.RunFor(60s);
  EXPECT_TRUE(controller_->IsLeader());
  EXPECT_FALSE(standby->IsLeader());

  metadata_.SetFaults({.is_partitioned = true});
  simulation_.RunFor(20s);
  EXPECT_FALSE(controller_->IsLeader());
  EXPECT_TRUE(standby->IsLeader());
  metadata_.SetFaults({});
  simulation_.RunFor(20s);
  EXPECT_EQ(Await(catalog_.GetLeaderName()).value(), "second");

  EXPECT_TRUE(Await(standby->Stop()));
  simulation_.RunFor(1500ms);
  EXPECT_TRUE(controller_->IsLeader());
}

TEST_F(ControllerTest, LeaderYieldsWhileItsCertificateIsInvalid) {
  Status certificate_status;
  StartController({.name = "first", .check_certificate = [&] { return certificate_status; }});
  simulation_.RunFor(1s);
  ASSERT_TRUE(controller_->IsLeader());
  MemoryKeyValueStore other_metadata(loop_, server_);
  const auto standby =
      Controller::Start({other_metadata, client_, layout_key_}, {.name = "second"});
  certificate_status = MakeError(ErrorCode::kPermissionDenied, "expired");
  simulation_.RunFor(3s);
  EXPECT_FALSE(controller_->IsLeader());
  EXPECT_TRUE(standby->IsLeader());

  certificate_status = {};
  EXPECT_TRUE(Await(standby->Stop()));
  simulation_.RunFor(3s);
  EXPECT_TRUE(controller_->IsLeader());
  controller_.reset();
}

TEST_F(ControllerTest, RestartedControllerDoesNotWaitForItsOldLease) {
  StartController();
  simulation_.RunFor(1s);
  controller_.reset();
  StartController();
  simulation_.RunFor(100ms);
  EXPECT_TRUE(controller_->IsLeader());
}

TEST_F(ControllerTest, OnlyOneOfTwoControllersWithTheSameNameLeads) {
  StartController();
  simulation_.RunFor(1s);
  const std::unique_ptr<Controller> first = std::move(controller_);
  StartController();
  simulation_.RunFor(10s);
  EXPECT_FALSE(first->IsLeader());
  EXPECT_TRUE(controller_->IsLeader());
  controller_.reset();
  simulation_.RunFor(10s);
  EXPECT_TRUE(first->IsLeader());
}

TEST_F(ControllerTest, NodeIsReplacedOnlyAfterTheTimeoutAndWithinTheLimits) {
  AddNodes(12, 3);
  CreateMany(200);
  StartController({.node_down_timeout = 100s, .max_repairs_per_node = 2});
  stores_[0].Stop();
  simulation_.RunFor(95s);
  EXPECT_TRUE(ListReplacements().empty());
  simulation_.RunFor(20s);
  const std::vector<VolumeLayout> replacements = ListReplacements();
  EXPECT_GE(replacements.size(), 3);
  std::map<uint64_t, int> repair_counts;
  for (const VolumeLayout& layout : replacements) {
    std::set<uint64_t> racks;
    for (const Member& member : layout.members) {
      if (member.store == stores_[0].GetAddress()) continue;
      EXPECT_LE(++repair_counts[member.store.store_id], 2);
      racks.insert((member.store.store_id - 1) / 3);
    }
    EXPECT_EQ(racks.size(), kReplicaCount);
    EXPECT_EQ(GetReplica(layout.members.back()).status.state, ReplicaState::kResyncing);
  }
}

TEST_F(ControllerTest, RecordOfANewerVersionCausesNoReplacementOrDeletion) {
  AddNodes(3);
  Create("vm").value();
  AddNodes(1);
  const auto put_value = [this](const std::string& key, const std::string& value) {
    return Await(metadata_.Commit({.mutations = {{key, value}}})).value();
  };
  for (const std::string& key :
       {keys::GetVolumeKey("vm"), keys::kNodePrefix + std::string("node0")}) {
    const std::string original_value = Await(metadata_.Get(key))->value;
    const Revision revision = put_value(key, R"({"version":1000})");
    StartController();
    simulation_.RunFor(10min);
    controller_.reset();
    EXPECT_EQ(CountReplicas(), 3) << key;
    EXPECT_EQ(Await(metadata_.Get(key))->revision, revision);
    put_value(key, original_value);
  }
}

TEST_F(ControllerTest, StatusCountsDownToTheReplacementOfADownNode) {
  const auto fetch_delays = [this] {
    return Await(GetClusterStatus(cluster_)).value().replacement_delays;
  };
  AddNodes(3);
  CreateMany(2);
  StartController({.node_down_timeout = 10min});
  stores_[0].Stop();
  simulation_.RunFor(10s);
  EXPECT_EQ(fetch_delays(), (ReplacementDelays{{"node0", 10min}}));
  simulation_.RunFor(7min);
  EXPECT_EQ(fetch_delays(), (ReplacementDelays{{"node0", 3min}}));
  simulation_.RunFor(3min);
  EXPECT_EQ(fetch_delays(), (ReplacementDelays{{"node0", 0min}}));
  EXPECT_TRUE(Await(controller_->Stop()));
  EXPECT_TRUE(fetch_delays().empty());
}

TEST_F(ControllerTest, MostEndangeredVolumeIsRepairedFirst) {
  AddNodes(3);
  const std::vector<VolumeLayout> layouts = CreateMany(20);
  for (const VolumeLayout& layout : layouts) {
    GetReplica(layout.members[0]).status.state = ReplicaState::kSuspect;
  }
  GetReplica(layouts[13].members[1]).status.state = ReplicaState::kResyncing;
  StartController({.max_repairs_per_node = 1});
  simulation_.RunFor(10s);
  ASSERT_EQ(ListReplacements().size(), 1);
  EXPECT_EQ(ListReplacements()[0].name, layouts[13].name);
}

TEST_F(ControllerTest, StalledRepairGivesUpItsSlots) {
  AddNodes(3);
  for (const VolumeLayout& layout : CreateMany(2)) {
    GetReplica(layout.members[0]).status.state = ReplicaState::kSuspect;
  }
  StartController({.max_repairs_per_node = 1});
  simulation_.RunFor(90s);
  EXPECT_EQ(ListReplacements().size(), 2);
}

TEST_F(ControllerTest, StalledRepairsDoNotStarveOneThatHasFailedBefore) {
  AddNodes(3);
  for (const VolumeLayout& layout : CreateMany(3)) {
    GetReplica(layout.members[0]).status.state = ReplicaState::kSuspect;
  }
  StartController({.max_repairs_per_node = 1});
  simulation_.RunFor(220s);
  ASSERT_EQ(ListReplacements().size(), 3);
  // A survey asks for all of a store's replicas, and a running repair for its own.
  std::set<uint64_t> polled_replica_ids;
  for (StubStore& store : stores_) {
    store.SetRequestHook([&](const Message& message) -> Status {
      const auto* request = std::get_if<GetStatusRequest>(&message);
      if (request != nullptr && request->replica_ids) {
        polled_replica_ids.insert(request->replica_ids->begin(), request->replica_ids->end());
      }
      return {};
    });
  }
  simulation_.RunFor(220s);
  controller_.reset();
  for (const VolumeLayout& layout : ListReplacements()) {
    EXPECT_TRUE(polled_replica_ids.contains(layout.members.back().replica_id)) << layout.name;
  }
  for (StubStore& store : stores_) store.SetRequestHook(nullptr);
}

TEST_F(ControllerTest, MemberThatCannotGrowIsReplaced) {
  AddNodes(4);
  const Member full_member = Create("vm")->members[0];
  GetStore(full_member).SetRequestHook([](const Message& message) -> Status {
    // The store grants the reservation and loses it, as in a restart.
    const auto* request = std::get_if<SetLayoutRequest>(&message);
    if (request == nullptr || request->next_size_bytes.has_value()) return {};
    return MakeError(ErrorCode::kNoSpace, "the store is full");
  });
  ASSERT_TRUE(Await(ResizeVolume(cluster_, "vm", 2 * kGiB)));
  EXPECT_EQ(Await(GetVolumeStatus(cluster_, "vm"))->health, Health::kDegraded);
  StartController();
  simulation_.RunFor(10s);
  ASSERT_EQ(ListReplacements().size(), 1);
  EXPECT_NE(ListReplacements()[0].members.back().store, full_member.store);
  EXPECT_EQ(simulation_.GetEventCount("controller.learner_added"), 1);
}

TEST_F(ControllerTest, StoreThatRefusedALearnerIsAskedAgainOnlyWhenItHasFreedSpace) {
  AddNodes(3);
  const Member suspect = Create("vm")->members[0];
  ASSERT_TRUE(Create("other"));
  GetReplica(suspect).status.state = ReplicaState::kSuspect;
  GetStore(suspect).SetRequestHook([&](const Message& message) -> Status {
    if (!std::holds_alternative<CreateReplicaRequest>(message)) return {};
    if (GetStore(suspect).GetReplicas().size() < 2) return {};
    return MakeError(ErrorCode::kNoSpace, "the store already holds its maximum of 2 replicas");
  });
  StartController();
  simulation_.RunFor(200s);
  EXPECT_EQ(simulation_.GetEventCount("controller.learner_added"), 1);
  EXPECT_TRUE(ListReplacements().empty());
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "other")));
  simulation_.RunFor(70s);
  EXPECT_EQ(ListReplacements().size(), 1);
}

TEST_F(ControllerTest, MassOutageAndPartitionFromEtcdStartNoRepair) {
  AddNodes(12);
  CreateMany(100);
  StartController({.node_down_timeout = 60s});
  store_metadata_.SetFaults({.is_partitioned = true});
  simulation_.RunFor(120s);
  for (size_t index = 0; index < 4; ++index) stores_[index].Stop();
  simulation_.RunFor(300s);
  EXPECT_EQ(simulation_.GetEventCount("controller.mass_outage"), 1);
  EXPECT_TRUE(ListReplacements().empty());
}

TEST_F(ControllerTest, SuccessiveLeadersContinueTheTimeoutOfADownNode) {
  AddNodes(3);
  CreateMany(1);
  AddNodes(1);
  stores_[0].Stop();
  const auto run_leader = [this](Duration duration) {
    StartController({.node_down_timeout = 10min});
    simulation_.RunFor(duration);
    controller_.reset();
  };
  for (int index = 0; index < 3; ++index) run_leader(3min);
  EXPECT_TRUE(ListReplacements().empty());
  run_leader(90s);
  EXPECT_EQ(ListReplacements().size(), 1);
}

TEST_F(ControllerTest, NewLeaderContinuesARebuildAtOnce) {
  AddNodes(3);
  CreateMany(2);
  AddNodes(1);
  stores_[0].Stop();
  StartController({.node_down_timeout = 10min, .max_repairs_per_node = 1});
  simulation_.RunFor(10min + 10s);
  ASSERT_EQ(ListReplacements().size(), 1);
  controller_.reset();
  StartController({.node_down_timeout = 10min, .max_repairs_per_node = 2});
  simulation_.RunFor(10s);
  EXPECT_EQ(ListReplacements().size(), 2);
}

TEST_F(ControllerTest, LeaderThatReachesNoStoreYieldsOnlyToAStandby) {
  AddNodes(3);
  CreateMany(1);
  AddNodes(1);
  StartController({.name = "isolated", .node_down_timeout = 5s});
  simulation_.GetNetwork().Partition("admin", "stores");
  stores_[0].Stop();
  simulation_.RunFor(60s);
  EXPECT_EQ(simulation_.GetEventCount("controller.stopped_leading"), 0);

  sim::Process& standby_loop = simulation_.CreateProcess("standby");
  MemoryKeyValueStore standby_metadata(standby_loop, server_);
  StoreClient standby_client(standby_loop, 1);
  const auto standby = Controller::Start({standby_metadata, standby_client, layout_key_},
                                         {.name = "standby", .node_down_timeout = 5s});
  simulation_.RunFor(30s);
  EXPECT_TRUE(standby->IsLeader());
  EXPECT_EQ(ListReplacements().size(), 1);
}

// The one node that is left of a rack is the target of every repair.
TEST_F(ControllerTest, PassOverRepairsWithBusyTargetsHasBoundedWork) {
  AddNodes(12, 4, 100 * kTiB);
  CreateMany(1000);
  StartController({.node_down_timeout = 5s, .max_repairs_per_node = 2});
  for (size_t index = 0; index < 3; ++index) stores_[index].Stop();
  const auto count_attempts = [this] {
    return simulation_.GetEventCount("controller.repair_target_busy");
  };
  ASSERT_TRUE(simulation_.RunUntil([&] { return count_attempts() > 0; }));
  EXPECT_LE(count_attempts(), 64);
  simulation_.RunFor(500ms);
  EXPECT_GE(count_attempts(), 400);  // The later passes reach the rest of the queue.
}

TEST_F(ControllerTest, IdleCostDoesNotGrowWithTheVolumeCount) {
  AddNodes(6, 0, 100 * kTiB);
  StartController();
  const uint64_t empty_request_count = MeasureIdleCost().first;
  CreateMany(4000);
  const auto [request_count, status_count] = MeasureIdleCost();
  EXPECT_NEAR(request_count, empty_request_count, 10);
  EXPECT_LE(status_count, 600 * 3100);
  EXPECT_EQ(simulation_.GetEventCount("controller.maintenance_writer_started"), 0);
}

TEST_F(ControllerTest, SlowVoterGetsALearnerThatFillsTheOnlySpareStore) {
  AddNodes(3);
  const VolumeLayout layout = Create("vm").value();
  AddNodes(1, 0, layout.size_bytes * 3 / 2);
  for (const Member& member : layout.members) GetReplica(member).status.has_client_owner = true;
  ReplicaStatus& status = GetReplica(layout.members[0]).status;
  status.state = ReplicaState::kResyncing;
  status.overrun_duration_ms = 3'600'000;
  StartController();
  simulation_.RunFor(10s);
  EXPECT_EQ(ListReplacements().size(), 1U);
}

}  // namespace
}  // namespace walbd
