// Drains, rebalancing, maintenance and the loss of etcd, against real stores, replicas and writers.

#include <gmock/gmock.h>

#include "admin/catalog_rebuild.h"
#include "admin/node_admin.h"
#include "admin/replica_move.h"
#include "controller/assessment.h"
#include "controller/placement.h"
#include "io/concurrency.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class MoveTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, MoveTest, ScenarioTest::GetSeeds());

constexpr uint64_t kBlockCount = 256;

ClusterOptions MakeOptions(size_t node_count, size_t volume_count) {
  return {.node_count = node_count,
          .volume_block_counts = std::vector<uint64_t>(volume_count, kBlockCount),
          .node = {.disk_size = 4 * kGiB, .replica = {.resync_bytes_per_second = 2 * kMiB}},
          .controller = {.rebalance_delay = 2s}};
}

// Runs an operation of admin/node_admin.h on one node.
auto RunOnNode(Scenario& scenario, auto operation, const NodeHost& node, auto... arguments) {
  return scenario.GetSimulation().RunTask(
      operation(scenario.GetAdminAccess(), NodeNames{node.GetName()}, arguments...));
}

// Fills every volume, and returns the clients of the first `attached_count`, which keep working.
std::vector<Client*> FillVolumes(Scenario& scenario, size_t attached_count) {
  std::vector<Client*> clients;
  for (size_t index = 0; index < scenario.GetVolumes().size(); ++index) {
    const bool stays = index < attached_count;
    const WorkloadOptions options =
        stays ? WorkloadOptions{.background_interval = 10ms} : WorkloadOptions();
    Client& client = scenario.Attach(kFirstGateway, AttachMode::kClient, options, index);
    scenario.WriteBlocks(client, 0, kBlockCount);
    client.session.ResetMaxLatency();
    stays ? clients.push_back(&client) : client.session.Close();
  }
  return clients;
}

size_t CountMembers(Scenario& scenario, const NodeHost& node) {
  size_t member_count = 0;
  for (const CheckedVolume* volume : scenario.GetVolumes()) {
    for (const Member& member : scenario.GetLayout(*volume).members) {
      member_count += member.store.address == node.GetAddress() ? 1 : 0;
    }
  }
  return member_count;
}

// Waits, and checks meanwhile that every volume has three complete copies in each set of voters.
void WaitWithFullRedundancy(Scenario& scenario, const std::function<bool()>& predicate) {
  const TimePoint deadline = scenario.GetSimulation().GetTime() + 120s;
  while (!predicate()) {
    ASSERT_LT(scenario.GetSimulation().GetTime(), deadline);
    const ClusterStatus status = scenario.FetchClusterStatus().value();
    for (const VolumeStatus& volume : status.volumes) {
      ASSERT_TRUE(AreVotersServing(volume)) << volume.problem;
    }
    scenario.RunFor(5ms);
  }
}

TEST_P(MoveTest, DrainAndRebalancingKeepThreeCopiesAndDoNotStallClients) {
  Scenario scenario(GetParam(), MakeOptions(5, 10));
  const std::vector<Client*> clients = FillVolumes(scenario, 5);
  const NodeHost& node = scenario.GetNode(kA);
  ASSERT_TRUE(RunOnNode(scenario, StartDrain, node, false));
  WaitWithFullRedundancy(scenario, [&] { return CountMembers(scenario, node) == 0; });
  ASSERT_TRUE(RunOnNode(scenario, CancelDrain, node));
  WaitWithFullRedundancy(scenario, [&] { return CountMembers(scenario, node) >= 5; });
  CheckHealthBecomesOk(scenario);
  for (const Client* client : clients) {
    EXPECT_TRUE(client->session.IsAttached());
    EXPECT_LT(client->session.GetMaxLatency(), kMaxStall);
  }
  CheckRequestsComplete(scenario);
  scenario.RunFor(20s);
  const uint64_t move_count = scenario.GetEventCount("controller.learner_added");
  scenario.RunFor(120s);
  EXPECT_EQ(scenario.GetEventCount("controller.learner_added"), move_count);
  EXPECT_EQ(scenario.GetEventCount("controller.learner_dropped"), 0);
}

TEST_P(MoveTest, DrainSurvivesTheLossOfAnyHostAtEachStep) {
  for (const char* step : {"controller.learner_added", "controller.joint_entered"}) {
    for (size_t victim_index = 0; victim_index <= 4; ++victim_index) {
      Scenario scenario(GetParam(), MakeOptions(4, 1));
      Client& client = *FillVolumes(scenario, 1).front();
      const NodeHost& node =
          scenario.GetMemberNode(scenario.GetLayout(scenario.GetVolume()).members[0]);
      ASSERT_TRUE(RunOnNode(scenario, StartDrain, node, false));
      scenario.WaitUntil(step, [&] { return scenario.GetEventCount(step) > 0; });
      Host& victim = victim_index == 4 ? static_cast<Host&>(scenario.GetControllers().front())
                                       : scenario.GetNode(victim_index);
      victim.Kill();
      scenario.RunFor(5s);
      EXPECT_LT(client.session.GetMaxLatency(), kMaxStall) << step << ", " << victim.GetName();
      victim.Start();
      scenario.WaitUntil("the node is drained", [&] { return CountMembers(scenario, node) == 0; });
    }
  }
}

TEST_P(MoveTest, RollingRestartNeitherRebuildsNorStalls) {
  ClusterOptions options = MakeOptions(4, 4);
  options.controller.node_down_timeout = 3s;
  options.controller.rebalances = false;
  Scenario scenario(GetParam(), options);
  const std::vector<Client*> clients = FillVolumes(scenario, 2);
  for (NodeHost& node : scenario.GetNodes()) {
    ASSERT_TRUE(RunOnNode(scenario, StartMaintenance, node, 600s));
    ASSERT_TRUE(scenario.PollUntil(
        [&] { return RunOnNode(scenario, FindStopBlockers, node)->empty(); }, 60s));
    node.BeginStop();
    scenario.RunFor(8s);
    node.Start();
    ASSERT_TRUE(RunOnNode(scenario, EndMaintenance, node));
  }
  for (const Client* client : clients) EXPECT_LT(client->session.GetMaxLatency(), kMaxStall);
  EXPECT_EQ(scenario.GetEventCount("controller.learner_added"), 0);
}

TEST_P(MoveTest, CatalogIsRebuiltAtEachStepOfAMove) {
  for (const char* step :
       {"controller.learner_added", "controller.joint_entered", "controller.replica_replaced"}) {
    Scenario scenario(GetParam(), MakeOptions(4, 2));
    const Client& client = *FillVolumes(scenario, 1).front();
    const NodeHost& node =
        scenario.GetMemberNode(scenario.GetLayout(scenario.GetVolume()).members[0]);
    ASSERT_TRUE(RunOnNode(scenario, StartDrain, node, false));
    scenario.WaitUntil(step, [&] { return scenario.GetEventCount(step) > 0; });
    scenario.GetMetadataServer().Clear();
    scenario.RunFor(15s);
    const auto volumes =
        scenario.GetSimulation().RunTask(RebuildCatalog(scenario.GetAdminAccess(), {}));
    ASSERT_THAT(volumes.value().volumes, testing::SizeIs(2));
    for (const UnrecordedVolume& volume : volumes->volumes)
      EXPECT_EQ(volume.outcome, RebuildOutcome::kRestored);
    CheckHealthBecomesOk(scenario);
    EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  }
}

TEST_P(MoveTest, ManualMovesUnderLoadEndAtTheirTargets) {
  ClusterOptions options = MakeOptions(4, 1);
  options.controller.rebalances = false;
  options.controller.survey_interval = 5ms;  // The controller then finds learners as missing.
  Scenario scenario(GetParam(), options);
  Client& client = *FillVolumes(scenario, 1).front();
  for (int move_count = 0; move_count < 4; ++move_count) {
    scenario.RunFor(2s);
    const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
    const Member& moved = layout.members.front();
    const MoveOptions move{.source = moved.store.address, .waits = true};
    const Result<Member> member =
        scenario.GetSimulation().RunTask(MoveReplica(scenario.GetAdminAccess(), layout.name, move));
    ASSERT_TRUE(member) << member.error().message;
    const VolumeLayout successor = scenario.GetLayout(scenario.GetVolume());
    EXPECT_EQ(successor.FindMember(moved.replica_id), nullptr);
    EXPECT_NE(successor.FindMember(member->replica_id), nullptr);
  }
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
}

TEST_P(MoveTest, NineSimultaneousCreationsSucceedWhereTenFit) {
  constexpr uint64_t kVolumeBlocks = 512 * kMiB / kBlockSize;
  for (const size_t node_count : {5, 6}) {
    const uint64_t disk_size = ((30 / node_count * 560) + 256) * kMiB;
    Scenario scenario(
        GetParam(),
        {.node_count = node_count, .volume_block_counts = {}, .node = {.disk_size = disk_size}});
    std::vector<Status> results(9);
    const IndexedTask create = [&](size_t index) {
      return AssignResult(scenario.AddVolume(kVolumeBlocks), results[index]);
    };
    scenario.GetSimulation().RunTask(RunConcurrently(scenario.GetAdminAccess().stores.GetLoop(),
                                                     results.size(), results.size(), create));
    for (const Status& result : results) EXPECT_TRUE(result) << result.error().message;
    const StoreStatistics statistics = scenario.FetchStatistics(kA);
    const uint64_t replica_bytes = GetReservationBytes(statistics, kVolumeBlocks * kBlockSize);
    EXPECT_EQ(statistics.capacity_bytes / replica_bytes * node_count, 10 * kReplicaCount);
  }
}

// Each node has twelve replicas, and the rate at which a store copies is the only limit.
Duration MeasureRebuild(uint64_t seed, size_t node_count) {
  ClusterOptions options = MakeOptions(node_count, 4 * node_count);
  options.node.replica.resync_bytes_per_second = kMiB / 2;
  options.controller.node_down_timeout = 1s;
  options.controller.rebalances = false;
  Scenario scenario(seed, options);
  FillVolumes(scenario, 0);
  scenario.GetNode(kA).Kill();
  scenario.WaitUntil("the rebuild starts",
                     [&] { return scenario.GetEventCount("controller.learner_added") > 0; });
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  const size_t replica_count = CountMembers(scenario, scenario.GetNode(kA));
  scenario.WaitUntil("the rebuild ends", [&] {
    return scenario.GetEventCount("controller.replica_replaced") == replica_count;
  });
  return scenario.GetSimulation().GetTime() - start_time;
}

TEST(RebuildTest, TimeToRestoreFallsAsTheClusterGrows) {
  const Duration small_time = MeasureRebuild(1, 4);
  const Duration large_time = MeasureRebuild(1, 24);
  EXPECT_LT(3 * large_time, small_time) << large_time / 1ms << " and " << small_time / 1ms << " ms";
}

}  // namespace
}  // namespace walbd::sim
