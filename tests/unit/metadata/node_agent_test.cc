#include "metadata/node_agent.h"

#include "metadata/keys.h"
#include "tests/unit/metadata/sample_records.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

constexpr uint64_t kStoreId = 0x51;

class NodeAgentTest : public SimulatedFixture {
 protected:
  void StartAgent(const std::string& name, const StoreProgress& progress,
                  uint64_t store_id = kStoreId) {
    agent_.emplace(loop_, store_, MakeNodeRecord(name, store_id));
    agent_->UpdateProgress(store_id, progress);
    Await(agent_->WaitUntilPublished());
  }

  std::optional<StoreProgress> GetProgress() {
    return Await(catalog_.GetPublishedProgress(kStoreId)).value();
  }

  Registered<NodeRecord> GetNode() { return Await(catalog_.ListNodes()).value().at(0); }

  // Returns the number of etcd requests in a minute with `update_count` progress updates.
  uint64_t CountRequestsPerMinute(uint64_t update_count) {
    const uint64_t request_count = server_.GetRequestCount();
    for (uint64_t update = 1; update <= update_count; ++update) {
      agent_->UpdateProgress(kStoreId, {1, update});
      simulation_.RunFor(Duration(60s) / update_count);
    }
    return server_.GetRequestCount() - request_count;
  }

  std::optional<NodeAgent> agent_;
};

TEST_F(NodeAgentTest, StartPublishesAndCleanStopRevokesOnlyTheLease) {
  EXPECT_EQ(GetProgress(), std::nullopt);
  StartAgent("node0", {1, 10});
  EXPECT_EQ(GetProgress(), (StoreProgress{1, 10}));
  EXPECT_TRUE(GetNode().is_live);

  agent_->UpdateProgress(kStoreId, {1, 20});
  EXPECT_TRUE(Await(agent_->Stop()));
  EXPECT_EQ(GetProgress(), (StoreProgress{1, 20}));
  EXPECT_FALSE(GetNode().is_live);
  EXPECT_EQ(GetNode().record, MakeNodeRecord("node0", kStoreId));
}

TEST_F(NodeAgentTest, PositionOfEachShardIsPublishedAndNeverDecreases) {
  StartAgent("node0", {1, 10});
  ASSERT_TRUE(Await(agent_->Stop()));
  StartAgent("node0", {2, 30, {10, 20}});
  EXPECT_EQ(GetProgress(), (StoreProgress{2, 30, {10, 20}}));
  ASSERT_TRUE(Await(agent_->Stop()));
  StartAgent("node0", {3, 45, {40, 5}});
  EXPECT_EQ(GetProgress(), (StoreProgress{3, 45, {40, 20}}));
  ASSERT_TRUE(Await(agent_->Stop()));
  StartAgent("node0", {4, 50});  // A copy from before the split.
  EXPECT_EQ(GetProgress(), (StoreProgress{4, 50}));
}

TEST_F(NodeAgentTest, ProgressOutlivesTheLeaseAndNeverDecreases) {
  StartAgent("node0", {2, 100});
  agent_.reset();
  simulation_.RunFor(2 * kLeaseTimeToLive);
  EXPECT_FALSE(GetNode().is_live);
  StartAgent("node0", {3, 50});
  EXPECT_EQ(GetProgress(), (StoreProgress{3, 100}));
}

TEST_F(NodeAgentTest, ProgressOfAnAbsentDiskIsKept) {
  StartAgent("node0", {2, 100});
  StartAgent("node0", {1, 1}, kStoreId + 1);
  EXPECT_EQ(GetProgress(), (StoreProgress{2, 100}));
}

TEST_F(NodeAgentTest, ProgressFollowsADiskToAnotherNodeAndBack) {
  StartAgent("node0", {1, 10});
  StartAgent("node1", {2, 20});
  StartAgent("node0", {1, 1}, kStoreId + 1);
  EXPECT_EQ(GetProgress(), (StoreProgress{2, 20}));
  StartAgent("node0", {3, 30});
  EXPECT_EQ(GetProgress(), (StoreProgress{3, 30}));
}

TEST_F(NodeAgentTest, DelayedAndLostRequestsNeverMoveProgressBackwards) {
  StartAgent("node0", {1, 0});
  store_.SetFaults({.max_delay = 8s, .lost_request_percent = 10, .lost_reply_percent = 20});
  uint64_t published_position = 0;
  for (uint64_t position = 1; position <= 3000; ++position) {
    agent_->UpdateProgress(kStoreId, {1, position});
    simulation_.RunFor(200ms);
    const uint64_t previous_position =
        std::exchange(published_position, GetProgress()->durable_position);
    ASSERT_GE(published_position, previous_position);
  }
  EXPECT_GT(published_position, 0);
  store_.SetFaults({});
  Await(agent_->WaitUntilPublished());
  EXPECT_EQ(GetProgress(), (StoreProgress{1, 3000}));
}

TEST_F(NodeAgentTest, TrafficDoesNotGrowWithTheUpdateRate) {
  StartAgent("node0", {1, 1});
  EXPECT_LE(CountRequestsPerMinute(1), 19);
  EXPECT_LE(CountRequestsPerMinute(60'000), 19 + 61);
}

TEST_F(NodeAgentTest, RegistersAgainAfterAPartition) {
  StartAgent("node0", {1, 10});
  store_.SetFaults({.is_partitioned = true});
  agent_->ReportStoreFailure(kStoreId, {ErrorCode::kIo, "sync failed"});
  simulation_.RunFor(60s);
  EXPECT_FALSE(GetNode().is_live);
  store_.SetFaults({});
  Await(agent_->WaitUntilPublished());
  EXPECT_TRUE(GetNode().is_live);
  EXPECT_EQ(GetNode().record.stores.at(0).failure, "sync failed");
}

TEST_F(NodeAgentTest, IdleNodeRepopulatesAnEmptiedEtcd) {
  StartAgent("node0", {1, 10});
  server_.Clear();
  simulation_.RunFor(30s);
  EXPECT_TRUE(GetNode().is_live);
  EXPECT_EQ(GetProgress(), (StoreProgress{1, 10}));
}

TEST_F(NodeAgentTest, IdleNodeCorrectsARestoredSnapshotThatHasItsLease) {
  StartAgent("node0", {1, 10});
  Transaction restoration;
  for (const std::string prefix : {keys::kNodePrefix, keys::kProgressPrefix}) {
    const KeyValue& entry = server_.GetEntries().at(prefix + "node0");
    restoration.mutations.push_back({entry.key, entry.value});
  }
  agent_->UpdateProgress(kStoreId, {1, 20});
  agent_->ReportStoreFailure(kStoreId, {ErrorCode::kIo, "sync failed"});
  Await(agent_->WaitUntilPublished());

  ASSERT_TRUE(Await(reliable_store_.Commit(restoration)));
  server_.SetDown(true);
  simulation_.RunFor(5s);
  server_.SetDown(false);
  simulation_.RunFor(30s);
  EXPECT_EQ(GetProgress(), (StoreProgress{1, 20}));
  EXPECT_EQ(GetNode().record.stores.at(0).failure, "sync failed");
}

TEST_F(NodeAgentTest, QuickRestoreDoesNotBringBackTheFailureOfAnEarlierProcess) {
  StartAgent("node0", {1, 10});
  agent_->ReportStoreFailure(kStoreId, {ErrorCode::kIo, "sync failed"});
  Await(agent_->WaitUntilPublished());
  MemoryKeyValueServer::Snapshot snapshot = server_.TakeSnapshot();
  StartAgent("node0", {2, 10});
  snapshot.lease_durations = server_.TakeSnapshot().lease_durations;  // Granted before the write.
  server_.Restore(snapshot);
  simulation_.RunFor(30s);
  EXPECT_EQ(GetNode().record.stores.at(0).failure, "");
}

TEST_F(NodeAgentTest, LeaseIsRenewedWhileTheRecordCannotBeWritten) {
  StartAgent("node0", {1, 10});
  store_.ExceedQuota();
  agent_->ReportStoreFailure(kStoreId, {ErrorCode::kIo, "sync failed"});
  simulation_.RunFor(3 * kLeaseTimeToLive);
  EXPECT_TRUE(GetNode().is_live);
}

TEST_F(NodeAgentTest, GatewayRecordRemainsAfterStop) {
  const GatewayRecord record{"gateway0", {"unix:/run/nbd.sock"}};
  Registration registration(loop_, store_, record);
  Await(registration.WaitUntilRegistered());
  simulation_.RunFor(60s);
  EXPECT_TRUE(Await(catalog_.ListGateways())->at(0).is_live);
  EXPECT_TRUE(Await(registration.Stop()));
  const Registered<GatewayRecord> gateway = Await(catalog_.ListGateways())->at(0);
  EXPECT_FALSE(gateway.is_live);
  EXPECT_EQ(gateway.record, record);
}

}  // namespace
}  // namespace walbd
