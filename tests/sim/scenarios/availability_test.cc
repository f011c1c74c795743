// Membership changes, slow replicas and control plane outages.

#include <algorithm>
#include <array>

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class AvailabilityTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, AvailabilityTest, ScenarioTest::GetSeeds());

// Calls `before_burst(index)` and submits a burst of requests, every 100 ms.
void RunBursts(Scenario& scenario, Client& client, int burst_count,
               const std::function<void(int)>& before_burst = nullptr) {
  for (int index = 0; index < burst_count; ++index) {
    if (before_burst) before_burst(index);
    client.workload.AddRequests(50);
    scenario.RunFor(100ms);
  }
}

enum class Interruption : uint8_t {
  kControllerCrash,
  kPowerCut,
  kNewMemberCrash,
  kMemberPartition,
  kMetadataOutage,
  kStaleWriter,
  kLast = kStaleWriter,
};

void InterruptMembershipChange(Scenario& scenario, Interruption interruption) {
  const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  switch (interruption) {
    case Interruption::kControllerCrash:
      scenario.GetControllers().front().Kill();
      break;
    case Interruption::kPowerCut:
      scenario.CutAllPower();
      break;
    case Interruption::kNewMemberCrash:
      scenario.GetMemberNode(layout.members.back()).Kill();
      break;
    case Interruption::kMemberPartition:
      scenario.GetNetwork().Isolate(scenario.GetMemberNode(layout.members[1]).GetName());
      break;
    case Interruption::kMetadataOutage:
      scenario.GetMetadataServer().SetDown(true);
      break;
    case Interruption::kStaleWriter:
      scenario.GetGateway(kFirstGateway).Pause();
      scenario.RunWorkload(scenario.Attach(kSecondGateway, AttachMode::kForced), 100);
      break;
  }
}

// The steps are the three layouts: with a learner, joint, and final.
TEST_P(AvailabilityTest, R14MembershipChangeIsInterruptedAtEachStep) {
  ClusterOptions options{.node_count = 4, .volume_block_counts = {128}};
  options.controller.node_down_timeout = 2s;
  for (uint64_t step = 1; step <= 3; ++step) {
    for (uint8_t kind = 0; kind <= std::to_underlying(Interruption::kLast); ++kind) {
      SCOPED_TRACE(fmt::format("step {}, interruption {}", step, kind));
      Scenario scenario(GetParam(), options);
      Client& client =
          scenario.Attach(kFirstGateway, AttachMode::kClient, {.background_interval = 20ms});
      scenario.RunWorkload(client, 100);
      const VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
      NodeHost& replaced_node = scenario.GetMemberNode(layout.members.front());
      replaced_node.Kill();
      while (scenario.GetLayout(scenario.GetVolume()).generation < layout.generation + step) {
        ASSERT_LT(scenario.GetSimulation().GetElapsedTime(), kConvergenceTimeout);
        ASSERT_FALSE(scenario.HasViolation());
        scenario.RunFor(500us);
      }
      client.workload.AddRequests(100);
      scenario.RunFor(GetParam() * 1ms);
      InterruptMembershipChange(scenario, static_cast<Interruption>(kind));
      replaced_node.Start();
      scenario.RunFor(15s);
    }
  }
}

TEST_P(AvailabilityTest, WriterFollowsAStoreToANewAddress) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunWorkload(client, 50);
  scenario.GetNode(kC).Kill();
  scenario.GetNode(kC).SetPort(2);
  scenario.StartNodes({kC});
  scenario.WaitUntil("the writer learns the address",
                     [&] { return scenario.GetEventCount("writer.layout_changed") > 0; });
  scenario.GetNode(kA).Kill();
  scenario.RunWorkload(client, 50);
  EXPECT_LT(client.session.GetMaxLatency(), 2s);  // The old connection times out after 5 s.
}

TEST_P(AvailabilityTest, R15TenTimesSlowerReplica) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  DiskOptions& disk = scenario.GetNode(kC).GetDisk().GetOptions();
  disk.min_latency *= 10;
  disk.max_latency *= 10;
  disk.bytes_per_second /= 10;
  scenario.RunWorkload(client, 20'000);
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  CheckHealthBecomesOk(scenario);
  EXPECT_LE(scenario.GetEventCount("replica.resync_started"), 2);
}

TEST_P(AvailabilityTest, R15OneWayPartitions) {
  const auto directions = std::to_array<std::pair<const char*, const char*>>(
      {{"gateway0", "node2"}, {"node2", "gateway0"}, {"node0", "node2"}, {"node2", "node1"}});
  for (const auto& [source, destination] : directions) {
    SCOPED_TRACE(fmt::format("{} to {}", source, destination));
    Scenario scenario(GetParam());
    Client& client = scenario.Attach(kFirstGateway);
    scenario.GetNetwork().PartitionOneWay(source, destination);
    if (std::string_view(source).starts_with("node") &&
        std::string_view(destination).starts_with("node")) {
      // C must resync from the one peer that it can reach.
      scenario.ForceResync(client, kC);
      scenario.StartNodes({kC});
      CheckHealthBecomesOk(scenario);
    }
    RunBursts(scenario, client, 80);
    EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
    EXPECT_LE(scenario.GetEventCount("replica.resync_started"), 1);
  }
}

TEST_P(AvailabilityTest, R15FlappingLink) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  RunBursts(scenario, client, 100, [&](int index) {
    if (index % 4 == 0) scenario.GetNetwork().Isolate("node2");
    if (index % 8 == 1) scenario.GetNetwork().ResetConnections("node2");
    if (index % 4 == 2) scenario.GetNetwork().HealAll();
  });
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  EXPECT_LE(scenario.GetEventCount("replica.resync_started"), 2);
}

TEST_P(AvailabilityTest, R16ControlPlaneIsSlowAndThenStopped) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  for (Host* host : scenario.GetHosts()) host->SetMetadataFaults({.max_delay = 8s});
  scenario.GetControllers().front().Pause();
  RunBursts(scenario, client, 150);
  scenario.GetMetadataServer().SetDown(true);
  scenario.GetControllers().front().Kill();
  RunBursts(scenario, client, 150);
  EXPECT_TRUE(client.workload.IsIdle());
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
  EXPECT_TRUE(std::ranges::all_of(scenario.GetNodes(), &NodeHost::IsServing));
}

}  // namespace
}  // namespace walbd::sim
