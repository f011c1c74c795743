// F6 and F7: repairs yield to clients, keep their progress, and hurry when a quorum needs them.

#include <algorithm>
#include <vector>

#include "admin/node_admin.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class RepairBudgetTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, RepairBudgetTest, ScenarioTest::GetSeeds());

constexpr uint64_t kBlocksPerMiB = kMiB / kBlockSize;

Client& AttachVolume(Scenario& scenario, size_t volume_index, const WorkloadOptions& options = {}) {
  return scenario.Attach(kFirstGateway, AttachMode::kClient, options, volume_index);
}

// Returns the simulated time until `event_name` has occurred `event_count` times.
Duration MeasureTimeUntilEvent(Scenario& scenario, std::string_view event_name,
                               uint64_t event_count) {
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  scenario.WaitUntil(event_name, [&] { return scenario.GetEventCount(event_name) >= event_count; });
  return scenario.GetSimulation().GetTime() - start_time;
}

// Writes one block each millisecond until `is_done`, and returns the p99 latency.
Duration MeasureWriteP99(Scenario& scenario, Client& client, const std::function<bool()>& is_done) {
  std::vector<Duration> latencies;
  Simulation& simulation = scenario.GetSimulation();
  for (uint64_t index = 0; !is_done() && !scenario.HasViolation(); ++index) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(index % 64)},
                          [&, start_time = simulation.GetTime()] {
                            latencies.push_back(simulation.GetTime() - start_time);
                          });
    scenario.RunFor(1ms);
  }
  scenario.WaitUntilIdle(client);
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() * 99 / 100);
}

// The disks transfer 200 MiB/s, so an unpaced copy would delay each write by tens of milliseconds.
TEST_P(RepairBudgetTest, F6ResyncYieldsToTheClientsOfItsSources) {
  constexpr uint64_t kCopiedMiB = kIsSanitized ? 48 : 128;
  Scenario scenario(GetParam(), {.volume_block_counts = {kCopiedMiB * kBlocksPerMiB, 64},
                                 .node = {.disk = {.min_latency = 200us,
                                                   .max_latency = 1ms,
                                                   .long_delay_probability = 0,
                                                   .bytes_per_second = 200 * kMiB}}});
  scenario.ForceResync(AttachVolume(scenario, 0), kC);
  scenario.RunFor(5s);
  Client& client = AttachVolume(scenario, 1);
  Simulation& simulation = scenario.GetSimulation();
  const TimePoint return_time = simulation.GetTime() + 5s;
  const Duration control_p99 =
      MeasureWriteP99(scenario, client, [&] { return simulation.GetTime() >= return_time; });
  scenario.GetNode(kC).Start();
  const Duration p99 = MeasureWriteP99(scenario, client, [&] {
    const uint64_t ended_count = scenario.GetEventCount("replica.resync_ended");
    return ended_count >= 2 && ended_count == scenario.GetEventCount("replica.resync_started");
  });
  EXPECT_LT(p99, 2 * control_p99);
  // It has used more than the minimum rate.
  EXPECT_LT(simulation.GetTime() - return_time, kCopiedMiB * 1000ms / 24);
}

TEST_P(RepairBudgetTest, ResyncCopiesFromBothPeersAtTheRateOfTheirLinks) {
  constexpr uint64_t kVolumeBlocks = 32 * kBlocksPerMiB;
  Scenario scenario(GetParam(), {.volume_block_counts = {kVolumeBlocks}});
  scenario.ForceResync(AttachVolume(scenario, 0), kC);
  scenario.RunFor(5s);
  scenario.GetNetwork().SetBandwidth("node2", 16 * kMiB);  // For each connection.
  scenario.StartNodes({kC});
  EXPECT_LT(MeasureTimeUntilEvent(scenario, "replica.resync_ended", 1), 1750ms);
  for (const size_t index : {kA, kB}) {
    EXPECT_GT(scenario.FetchStatistics(index).read_blocks, kVolumeBlocks / 4);
  }
}

// Only the last volume's gateway loses B, so the other resyncs stay ordinary ones.
TEST_P(RepairBudgetTest, F7VolumeWithoutAQuorumCopiesFirstAndServesReads) {
  constexpr size_t kOtherVolumeCount = 8;
  constexpr uint64_t kVolumeBlocks = 4 * kBlocksPerMiB;
  Scenario scenario(GetParam(),
                    {.volume_block_counts = std::vector(kOtherVolumeCount + 1, kVolumeBlocks),
                     .node = {.replica = {.resync_bytes_per_second = 4 * kMiB}}});
  std::vector<Client*> clients;
  clients.reserve(kOtherVolumeCount);
  for (size_t index = 0; index < kOtherVolumeCount; ++index) {
    clients.push_back(&AttachVolume(scenario, index));
  }
  Client& client = scenario.Attach(kSecondGateway, AttachMode::kClient, {}, kOtherVolumeCount);
  scenario.ForceResync(client, kC);
  const uint64_t write_id = scenario.WriteBlock(client, 1);
  for (Client* other : clients) scenario.ForceResync(*other, kC);
  scenario.StartNodes({kC});
  MeasureTimeUntilEvent(scenario, "replica.resync_started", kOtherVolumeCount + 1);
  scenario.RunFor(500ms);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_urgent"), 0);

  scenario.Partition(kSecondGateway, {kB});
  scenario.BeginWrite(client, 0);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(1)});
  scenario.RunFor(kMaxStall);
  EXPECT_EQ(client.session.GetPendingCount(), 1);
  EXPECT_EQ(client.session.GetLastReadContent(), write_id);
  scenario.WaitUntilIdle(client);
  EXPECT_LT(client.session.GetMaxLatency(), 1500ms);  // An equal share would take 9 s.
  EXPECT_EQ(scenario.GetEventCount("replica.resync_urgent"), 1);
  EXPECT_EQ(scenario.GetEventCount("replica.resync_ended"), 1);
}

TEST_P(RepairBudgetTest, F7CopyDoesNotWaitForAPausedPeer) {
  for (const size_t paused_index : {kA, kB}) {
    Scenario scenario(GetParam(), {.volume_block_counts = {16 * kBlocksPerMiB}});
    Client& client = AttachVolume(scenario, 0);
    scenario.ForceResync(client, kC);
    scenario.StartNodes({kC});
    scenario.WaitUntilResyncing(kC);
    scenario.GetNode(paused_index).Pause();
    client.session.ResetMaxLatency();
    scenario.WriteBlock(client, 0);
    EXPECT_LT(client.session.GetMaxLatency(), 1s);
    EXPECT_EQ(scenario.GetEventCount("replica.resync_urgent"), 1);
  }
}

// The resync needs 16 s. Its target is away for 3 s in every 9, in which the journal wraps.
void ExpectResyncEndsDespiteOutages(uint64_t seed,
                                    const std::function<void(Scenario&, bool)>& set_target_away) {
  constexpr uint64_t kVolumeBlocks = 64 * kBlocksPerMiB;
  Scenario scenario(seed, {.volume_block_counts = {kVolumeBlocks},
                           .node = {.replica = {.resync_bytes_per_second = 4 * kMiB}}});
  const WorkloadOptions load{.read_probability = 0,
                             .zero_probability = 0.05,
                             .long_range_probability = 0,
                             .background_interval = 5ms};
  Client& client = AttachVolume(scenario, 0, load);
  scenario.ForceResync(client, kC);
  scenario.StartNodes({kC});
  const auto has_ended = [&] { return scenario.GetEventCount("replica.resync_ended") > 0; };
  int outage_count = 0;
  for (; outage_count < 10 && !scenario.RunUntil(has_ended, 6s); ++outage_count) {
    set_target_away(scenario, true);
    scenario.WriteBlocks(client, 1000, 1128, 48);  // More than the writer retains, too.
    scenario.RunFor(3s);
    set_target_away(scenario, false);
  }
  EXPECT_GE(scenario.GetEventCount("replica.resync_progress_kept"), 2);
  EXPECT_LE(outage_count, 4);
}

TEST_P(RepairBudgetTest, F7ResyncKeepsItsProgressAcrossPowerCuts) {
  ExpectResyncEndsDespiteOutages(GetParam(), [](Scenario& scenario, bool is_away) {
    is_away ? scenario.GetNode(kC).Kill(KillMode::kPowerCut) : scenario.StartNodes({kC});
  });
}

TEST_P(RepairBudgetTest, F7ResyncKeepsItsProgressAcrossPartitions) {
  ExpectResyncEndsDespiteOutages(GetParam(), [](Scenario& scenario, bool is_away) {
    if (!is_away) return scenario.GetNetwork().HealAll();
    for (const char* host : {"gateway0", "node0", "node1"}) {
      scenario.GetNetwork().Partition("node2", host);
    }
  });
}

class FlappingNodeTest : public ScenarioTest {
 protected:
  void RunOutages(int outage_count, Duration away_time, Duration back_time) {
    for (int index = 0; index < outage_count && IsMember(); ++index) {
      node_.Kill();
      scenario_.RunFor(away_time);
      node_.Start();
      scenario_.RunFor(back_time);
    }
  }
  bool IsMember() {
    return scenario_.GetLayout(scenario_.GetVolume()).FindMember(member_.replica_id) != nullptr;
  }

  // A copy takes 16 s, so a replacement has to outlast a return of the node.
  Scenario scenario_{GetParam(),
                     {.node_count = 4,
                      .node = {.replica = {.resync_bytes_per_second = 256 * kKiB}},
                      .controller = {.node_down_timeout = 10s}}};
  Client& client_ = AttachVolume(scenario_, 0, {.background_interval = 50ms});
  const Member member_ = scenario_.GetLayout(scenario_.GetVolume()).members.front();
  NodeHost& node_ = scenario_.GetMemberNode(member_);
};
INSTANTIATE_TEST_SUITE_P(Seeds, FlappingNodeTest, ScenarioTest::GetSeeds());

TEST_P(FlappingNodeTest, F7NodeThatIsMostlyAwayIsReplacedOnce) {
  scenario_.WriteBlocks(client_, 0, kJournalBlocks, 2);
  RunOutages(6, 7s, 1s);
  EXPECT_FALSE(IsMember());
  EXPECT_EQ(scenario_.GetEventCount("controller.node_unreliable"), 1);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 1);
}

TEST_P(FlappingNodeTest, NodeThatIsMostlyCurrentStays) {
  RunOutages(8, 4s, 12s);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 0);
}

TEST_P(FlappingNodeTest, NodeInMaintenanceStays) {
  scenario_.RunFor(1s);
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(
      StartMaintenance(scenario_.GetAdminAccess(), NodeNames{node_.GetName()}, 600s)));
  RunOutages(6, 7s, 1s);
  EXPECT_EQ(scenario_.GetEventCount("controller.learner_added"), 0);
}

TEST_P(RepairBudgetTest, ScrubReportsTheAgeOfItsLastPassAcrossARestart) {
  Scenario scenario(GetParam());
  scenario.WriteBlocks(AttachVolume(scenario, 0), 0, kJournalBlocks);
  const auto fetch_age = [&] {
    return scenario.FetchClusterStatus().value().nodes.at(kA).stores.at(0).scrub_age_seconds;
  };
  EXPECT_EQ(fetch_age(), std::nullopt);
  scenario.RunFor(100s);  // The first pass starts after 60 s.
  scenario.GetNode(kA).Kill(KillMode::kPowerCut);
  scenario.RunFor(20s);
  scenario.StartNodes({kA});
  EXPECT_NEAR(fetch_age().value_or(0), 60, 10);
}

}  // namespace
}  // namespace walbd::sim
