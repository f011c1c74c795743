// Stores with several shards: routing, the distribution of replicas, and failures of one shard.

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
  const uint64_t replica_id = GetMember(scenario, node_index, volume_index).replica_id;
  return scenario.GetNode(node_index).GetShardRouter()->Locate(replica_id).value();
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

// Six written volumes, whose replicas are all in shard 0.
class DistributionTest : public ScenarioTest {
 protected:
  static constexpr size_t kVolumeCount = 6;

  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeShardedOptions(kVolumeCount);
    options.node.has_one_thread_in_first_run = true;
    return options;
  }

  DistributionTest() {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      clients.push_back(&scenario.Attach(kFirstGateway, AttachMode::kClient, {}, index));
      write_ids.push_back(scenario.WriteBlock(*clients.back(), index));
    }
  }

  // Starts A after a clean stop, and does not wait for it.
  void BeginRestart() {
    node.BeginStop();
    scenario.WaitUntil("A has stopped", [&] { return !node.IsRunning(); });
    node.Start();
  }

  void WaitUntilServing() {
    scenario.WaitUntil("A serves", [&] { return node.IsServing(); });
  }

  // Calls `action` at the start of A's disk write number `write_index`, counted from 0.
  void RunAtWrite(int write_index, const std::function<void()>& action) {
    node.GetDisk().GetOptions().get_extra_delay = [=](DiskOperation operation, auto...) mutable {
      if (operation == DiskOperation::kWrite && write_index-- == 0) action();
      return Duration::zero();
    };
  }

  void ExpectIntactReplicas() {
    scenario.RunFor(7s);  // Until the connections from before a power cut have failed.
    const StoreAddress store = GetMember(scenario, kA, 0).store;
    EXPECT_EQ(scenario.CallStore(store, GetStatusRequest()).value().replicas.size(), kVolumeCount);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const ReadBlocksRequest request{.replica_id = GetMember(scenario, kA, index).replica_id,
                                      .ranges = {{index, 1}}};
      const BlockData data = scenario.CallStore(store, request).value().data;
      const ReadBlocksRequest peer_request{.replica_id = GetMember(scenario, kB, index).replica_id,
                                           .ranges = request.ranges};
      const StoreAddress peer = GetMember(scenario, kB, index).store;
      EXPECT_EQ(data.checksums, scenario.CallStore(peer, peer_request).value().data.checksums);
      EXPECT_EQ(scenario.ReadBlock(*clients[index], index), write_ids[index]);
    }
  }

  Scenario scenario{GetParam(), MakeOptions()};
  NodeHost& node = scenario.GetNode(kA);
  std::vector<Client*> clients;
  std::vector<uint64_t> write_ids;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DistributionTest, ScenarioTest::GetSeeds());

TEST_P(DistributionTest, CleanRestartUsesEveryShardAndTheNextMovesNothing) {
  ASSERT_THAT(ListUsedShards(scenario), testing::ElementsAre(0));
  BeginRestart();
  WaitUntilServing();
  EXPECT_THAT(ListUsedShards(scenario), testing::ElementsAre(0, 1, 2));
  ExpectIntactReplicas();
  const uint64_t move_count = scenario.GetEventCount("store.replica_moved");
  BeginRestart();
  WaitUntilServing();
  EXPECT_EQ(scenario.GetEventCount("store.replica_moved"), move_count);
}

TEST_P(DistributionTest, StartAfterACrashMovesNothing) {
  node.Kill();
  scenario.StartNodes({kA});
  EXPECT_THAT(ListUsedShards(scenario), testing::ElementsAre(0));
}

TEST_P(DistributionTest, StoreServesIfItsFileSystemFillsDuringIt) {
  BeginRestart();
  scenario.WaitUntil("a compaction has ended",
                     [&, count = scenario.GetEventCount("store.compaction")] {
                       return scenario.GetEventCount("store.compaction") > count;
                     });
  RunAtWrite(static_cast<int>(GetParam()) * 8, [&] { node.GetDisk().SetFileSystemFull(true); });
  WaitUntilServing();
  EXPECT_EQ(scenario.GetEventCount("node.distribution_abandoned"), 1);
  node.ClearDiskFaults();
  ExpectIntactReplicas();
  BeginRestart();
  WaitUntilServing();
  EXPECT_GT(ListUsedShards(scenario).size(), 1);
}

TEST_P(DistributionTest, PowerCutDuringItKeepsEachReplicaOnce) {
  BeginRestart();
  bool is_due = false;
  RunAtWrite(20 + static_cast<int>(GetParam()) * 20, [&] { is_due = true; });
  scenario.WaitUntil("the write has started", [&] { return is_due || node.IsServing(); });
  node.Kill();
  node.ClearDiskFaults();
  scenario.StartNodes({kA});
  ExpectIntactReplicas();
}

TEST_P(ShardTest, SaturatedShardKeepsTheReplicasThatQuorumsNeed) {
  ClusterOptions options = MakeShardedOptions(4);
  options.node.store.max_shard_count = 1;
  options.node.disk.long_delay_probability = 0;
  MeasuredLoad writes({.volume_count = 1, .queue_depth = 4});
  MeasuredLoad reads({.first_volume_index = 1,
                      .volume_count = 3,
                      .queue_depth = 4,
                      .read_probability = 1,
                      .requests_per_second = 300});
  Scenario scenario(GetParam(), options);
  NodeHost& node = scenario.GetNode(kA);
  node.Kill();  // The split then leaves every replica in shard 0.
  node.SetMaxShardCount(kShardCount);
  scenario.StartNodes({kA});
  writes.Start(scenario);
  reads.Start(scenario);
  scenario.RunFor(200ms);
  scenario.GetNode(kB).Kill(KillMode::kCrash);
  node.GetProcess().SetMaxIterationTime(2ms);
  EXPECT_GT(reads.Measure(5s).requests_per_second, 0);
  EXPECT_EQ(scenario.GetEventCount("store.replica_moved"), 0);
  writes.Stop();
  reads.Stop();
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

TEST_P(ShardTest, SplitStoreUsesEveryShardWhenItServesAgain) {
  ClusterOptions options = MakeShardedOptions(6);
  options.initial_format_version = kMinRunningFormatVersion;
  Scenario scenario(GetParam(), options);
  scenario.WaitUntil("A has shards",
                     [&] { return scenario.GetNode(kA).GetShardRouter() != nullptr; });
  EXPECT_GT(ListUsedShards(scenario).size(), 1);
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
