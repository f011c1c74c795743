// Stores with several shards: routing, moves between shards, and failures of one shard.

#include <gmock/gmock.h>

#include <set>

#include "protocol/volume_affinity.h"
#include "store/superblock.h"
#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

class ShardTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ShardTest, ScenarioTest::GetSeeds());

constexpr uint32_t kShardCount = 3;

ClusterOptions MakeShardedOptions(size_t volume_count, size_t thread_count = kShardCount) {
  ClusterOptions options{.volume_block_counts = std::vector<uint64_t>(volume_count, 256)};
  options.node.disk_size = 4 * kGiB;
  options.node.SetShards(kShardCount, thread_count);
  return options;
}

Member GetMember(Scenario& scenario, size_t node_index, size_t volume_index) {
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume(volume_index));
  return *std::ranges::find_if(layout.members, [&](const Member& member) {
    return member.store.address == scenario.GetNode(node_index).GetAddress();
  });
}

uint8_t LocateReplica(Scenario& scenario, size_t node_index, size_t volume_index) {
  std::optional<std::optional<uint8_t>> located;
  scenario.GetNode(node_index)
      .GetShardRouter()
      ->Locate(GetMember(scenario, node_index, volume_index).replica_id,
               [&](std::optional<uint8_t> shard_index) { located.emplace(shard_index); });
  scenario.WaitUntil("the replica is located", [&] { return located.has_value(); });
  return located.value().value();
}

// Returns the target's index.
uint8_t StartMoveToNextShard(Scenario& scenario, size_t node_index, size_t volume_index) {
  const uint8_t target = (LocateReplica(scenario, node_index, volume_index) + 1) % kShardCount;
  scenario.GetNode(node_index)
      .GetShardRouter()
      ->StartMoves({{GetMember(scenario, node_index, volume_index).replica_id, target}});
  return target;
}

std::set<uint8_t> ListUsedShards(Scenario& scenario) {
  std::set<uint8_t> shard_indexes;
  for (size_t index = 0; index < scenario.GetVolumes().size(); ++index)
    shard_indexes.insert(LocateReplica(scenario, kA, index));
  return shard_indexes;
}

TEST_P(ShardTest, VolumesOnAllShardsKeepTheirWritesAcrossAPowerCut) {
  Scenario scenario(GetParam(), MakeShardedOptions(6));
  EXPECT_THAT(ListUsedShards(scenario), testing::ElementsAre(0, 1, 2));
  std::vector<uint64_t> write_ids;
  for (size_t index = 0; index < 6; ++index) {
    Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, index);
    write_ids.push_back(scenario.WriteBlock(client, index));
  }
  EXPECT_GT(scenario.GetEventCount("replica.request_redirected"), 0);
  scenario.CutAllPower();
  scenario.ClearFaults();
  for (size_t index = 0; index < 6; ++index) {
    Client& client = scenario.Attach(kSecondGateway, AttachMode::kForced, {}, index);
    EXPECT_EQ(scenario.ReadBlock(client, index), write_ids[index]);
  }
}

TEST_P(ShardTest, NewReplicasUseOneShardOfEachThread) {
  Scenario scenario(GetParam(), MakeShardedOptions(6, /*thread_count=*/2));
  EXPECT_THAT(ListUsedShards(scenario), testing::ElementsAre(0, 1));
}

TEST_P(ShardTest, NewReplicasAreOnTheirVolumesPreferredShardAndEvenlySpread) {
  constexpr size_t kVolumeCount = 9;
  Scenario scenario(GetParam(), MakeShardedOptions(kVolumeCount));
  for (const size_t node : {kA, kB, kC}) {
    std::vector<size_t> replica_counts(kShardCount);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const uint64_t volume_id = scenario.GetLayout(scenario.GetVolume(index)).volume_id;
      const uint8_t shard_index = LocateReplica(scenario, node, index);
      EXPECT_EQ(shard_index, GetPreferredIndex(volume_id, kShardCount));
      ++replica_counts[shard_index];
    }
    EXPECT_THAT(replica_counts, testing::Each(kVolumeCount / kShardCount));
  }
}

TEST_P(ShardTest, StatusListsEachReplicaOnceDuringMoves) {
  Scenario scenario(GetParam(), MakeShardedOptions(3));
  Client& client = scenario.Attach(kFirstGateway);
  const StoreAddress store = GetMember(scenario, kA, 0).store;
  for (uint64_t move_count = 1; move_count <= 5; ++move_count) {
    scenario.RunWorkload(client, 20);
    scenario.RunFor(200ms);
    const uint8_t target = StartMoveToNextShard(scenario, kA, 0);
    for (int count = 0; scenario.GetEventCount("replica.shard_moved") < move_count; ++count) {
      ASSERT_LT(count, 1000);
      ASSERT_EQ(scenario.CallStore(store, GetStatusRequest()).value().replicas.size(), 3);
    }
    EXPECT_EQ(LocateReplica(scenario, kA, 0), target);
  }
}

TEST_P(ShardTest, RequestForAMovingReplicaWaitsForTheMove) {
  Scenario scenario(GetParam(), MakeShardedOptions(1));
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.RunFor(200ms);
  scenario.GetNode(kA).GetDisk().GetOptions().get_extra_delay = [](auto...) { return 20ms; };
  StartMoveToNextShard(scenario, kA, 0);
  const Member member = GetMember(scenario, kA, 0);
  EXPECT_TRUE(scenario.CallStore(member.store, GetLayoutRequest{member.replica_id}));
  EXPECT_EQ(scenario.GetEventCount("replica.shard_moved"), 1);
}

TEST_P(ShardTest, MoveOfAllThreeReplicasKeepsTheSessionAndItsClaim) {
  Scenario scenario(GetParam(), MakeShardedOptions(1));
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunWorkload(client, 50);
  scenario.RunFor(200ms);
  client.session.ResetMaxLatency();
  client.workload.AddRequests(200);
  for (const size_t node_index : {kA, kB, kC}) StartMoveToNextShard(scenario, node_index, 0);
  Client& competitor = scenario.BeginAttach(kSecondGateway);
  scenario.WaitUntilIdle(client);
  scenario.RunFor(5s);
  EXPECT_EQ(scenario.GetEventCount("replica.shard_moved"), 3);
  EXPECT_TRUE(client.session.IsAttached());
  EXPECT_FALSE(competitor.session.IsAttached());
  EXPECT_LT(client.session.GetMaxLatency(), 2 * kMaxStall);
}

TEST_P(ShardTest, F4ClientsDoNotWaitForASlowMove) {
  ClusterOptions options = MakeShardedOptions(1);
  options.node.disk.long_delay_probability = 0;
  MeasuredLoad load({.queue_depth = 8, .read_probability = 0.3, .requests_per_second = 2000});
  Scenario scenario(GetParam(), options);
  load.Start(scenario);
  const Duration control_latency = load.Measure(500ms).p99_latency;
  scenario.GetNode(kA).GetDisk().GetOptions().get_extra_delay = [](DiskOperation operation,
                                                                   auto...) {
    return operation == DiskOperation::kSync ? 100ms : 0ms;
  };
  StartMoveToNextShard(scenario, kA, 0);
  const LoadReport report = load.Measure(200ms);
  EXPECT_EQ(scenario.GetEventCount("replica.shard_moved"), 0);
  EXPECT_LT(report.p99_latency, 2 * control_latency);
  EXPECT_LT(std::max(report.max_latency, load.Measure(1500ms).max_latency), 10ms);
  EXPECT_EQ(scenario.GetEventCount("replica.shard_moved"), 1);
  load.Stop();
}

TEST_P(ShardTest, ReplicaThatItsQuorumNeedsDoesNotMove) {
  Scenario scenario(GetParam(), MakeShardedOptions(1));
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetNode(kB).Kill();
  scenario.RunWorkload(client, 200);
  scenario.RunFor(200ms);
  const uint8_t target = StartMoveToNextShard(scenario, kA, 0);
  EXPECT_NE(LocateReplica(scenario, kA, 0), target);
}

TEST_P(ShardTest, PowerCutAtAnyTimeOfAMoveKeepsOneReplica) {
  for (Duration delay = 50us; delay < 10ms; delay += delay / 2) {
    Scenario scenario(GetParam(), MakeShardedOptions(1));
    Client& client = scenario.Attach(kFirstGateway);
    const uint64_t write_id = scenario.WriteBlock(client, 0);
    scenario.RunFor(200ms);
    StartMoveToNextShard(scenario, kA, 0);
    scenario.RunFor(delay);
    scenario.GetNode(kA).Kill();
    scenario.StartNodes({kA});
    scenario.RunFor(7s);  // Until the connections from before the power cut have failed.
    const StoreAddress store = GetMember(scenario, kA, 0).store;
    const GetStatusReply reply = scenario.CallStore(store, GetStatusRequest()).value();
    ASSERT_EQ(reply.replicas.size(), 1);
    EXPECT_NE(reply.replicas[0].state, ReplicaState::kSuspect);
    EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
  }
}

TEST_P(ShardTest, StoresGetShardsAfterTheFormatSwitchWithoutStallingAClient) {
  ClusterOptions options = MakeShardedOptions(1);
  options.initial_format_version = kMinRunningFormatVersion;
  Scenario scenario(GetParam(), options);
  Client& client =
      scenario.Attach(kFirstGateway, AttachMode::kClient, {.background_interval = 10ms});
  ASSERT_EQ(scenario.GetNode(kA).GetShardRouter(), nullptr);
  scenario.RunWorkload(client, 50);
  client.session.ResetMaxLatency();
  scenario.WaitUntil("every store has shards", [&] {
    return std::ranges::all_of(scenario.GetNodes(), &NodeHost::GetShardRouter);
  });
  EXPECT_EQ(scenario.GetEventCount("node.store_reopened_for_split"), 3);
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
}

TEST_P(ShardTest, StoreThatReopensSlowlyForItsSplitKeepsItsClaim) {
  ClusterOptions options = MakeShardedOptions(1);
  options.initial_format_version = kMinRunningFormatVersion;
  Scenario scenario(GetParam(), options);
  scenario.WaitUntil("a store reopens",
                     [&] { return scenario.GetEventCount("node.store_reopened_for_split") > 0; });
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation, uint64_t, uint64_t) {
      return 200ms;
    };
  }
  scenario.RunFor(30s);
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().GetOptions().get_extra_delay = nullptr;
  EXPECT_EQ(scenario.GetEventCount("node.store_superseded"), 0);
}

// Leaves A down, with a copy of its disk that lacks a write of volume 1. Only its writer knows.
void RollBackShardedDisk(Scenario& scenario) {
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  scenario.RunFor(5s);
  scenario.GetControllers().front().Kill();
  NodeHost& node = scenario.GetNode(kA);
  node.SetMetadataFaults({.is_partitioned = true});
  const DiskImage old_copy = node.GetDisk().TakeSnapshot();
  scenario.WriteBlock(client, 0);
  scenario.RunFor(100ms);
  node.Kill(KillMode::kCrash);
  node.GetDisk().RestoreSnapshot(old_copy);
  node.SetMetadataFaults({});
}

void ExpectAllReplicasSuspect(Scenario& scenario) {
  for (size_t index = 0; index < 3; ++index)
    EXPECT_EQ(scenario.FetchReplicaStatus(kA, index).value().state, ReplicaState::kSuspect);
}

TEST_P(ShardTest, RollbackThatOneShardDetectsMakesAllShardsSuspect) {
  Scenario scenario(GetParam(), MakeShardedOptions(3));
  ASSERT_EQ(ListUsedShards(scenario).size(), 3);
  RollBackShardedDisk(scenario);
  scenario.StartNodes({kA});
  scenario.RunFor(2s);
  ExpectAllReplicasSuspect(scenario);
}

TEST_P(ShardTest, RollbackSurvivesAPowerCutBeforeTheOtherShardsHaveJournaledIt) {
  Scenario scenario(GetParam(), MakeShardedOptions(3));
  ASSERT_EQ(ListUsedShards(scenario).size(), 3);
  const uint64_t journal_offset =
      kHeaderRegionSize + (LocateReplica(scenario, kA, 1) * kMinJournalSize);
  RollBackShardedDisk(scenario);
  NodeHost& node = scenario.GetNode(kA);
  const auto is_detected = [&] { return scenario.GetEventCount("replica.rollback_detected") > 0; };
  node.GetDisk().GetOptions().get_extra_delay = [&](DiskOperation, uint64_t offset, uint64_t) {
    const bool is_in_reported_shard = offset - journal_offset < kMinJournalSize;
    return is_detected() && !is_in_reported_shard ? 10s : 0s;
  };
  scenario.StartNodes({kA});
  scenario.WaitUntil("the rollback is detected", is_detected);
  scenario.RunFor(100ms);
  node.ClearDiskFaults();
  // The first start repeats the marks, and the second has no need to.
  for (int start_count = 0; start_count < 2; ++start_count) {
    node.Kill();
    scenario.StartNodes({kA});
    scenario.RunFor(7s);
    ExpectAllReplicasSuspect(scenario);
    EXPECT_EQ(scenario.GetEventCount("replica.rollback_marks_resumed"), 1);
  }
}

TEST_P(ShardTest, FailedWriteOfOneShardStopsTheStore) {
  Scenario scenario(GetParam(), MakeShardedOptions(2));
  ASSERT_NE(LocateReplica(scenario, kA, 1), 0);
  Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, {}, 1);
  scenario.RunFor(5s);
  NodeHost& node = scenario.GetNode(kA);
  node.GetDisk().FailNextWrite();
  scenario.WriteBlock(client, 0);
  scenario.WaitUntil("the store has failed", [&] { return node.HasFailed(); });
  EXPECT_FALSE(scenario.CallStore(GetMember(scenario, kA, 0).store, GetStatusRequest()));
}

}  // namespace
}  // namespace walbd::sim
