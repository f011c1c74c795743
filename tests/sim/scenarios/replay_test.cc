// A replica that fetches the entries that it missed from its peers.

#include <vector>

#include "tests/sim/scenarios/measured_load.h"

namespace walbd::sim {
namespace {

class ReplayTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ReplayTest, ScenarioTest::GetSeeds());

void WriteSingleBlocks(Scenario& scenario, Client& client, uint64_t block_count) {
  for (uint64_t block = 0; block < block_count; ++block) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block)});
  }
  scenario.WaitUntilIdle(client);
}

// Returns the simulated time from the start of node C until it has every entry.
Duration MeasureReplay(Scenario& scenario, Client& client) {
  const TimePoint start_time = scenario.GetSimulation().GetTime();
  scenario.StartNodes({kC});
  scenario.WaitUntil("C has every entry",
                     [&] { return client.session.GetWriter()->CountLaggingEntries() == 0; });
  EXPECT_EQ(scenario.GetEventCount("replica.resync_started"), 0);
  return scenario.GetSimulation().GetTime() - start_time;
}

class ReplayScenario {
 public:
  explicit ReplayScenario(uint64_t seed)
      : scenario(seed,
                 {.volume_block_counts = {4096},
                  .node = {.journal_size = 64 * kMiB, .disk = {.long_delay_probability = 0}}}),
        client(scenario.Attach(kFirstGateway)) {
    scenario.WriteBlock(client, 0);
    scenario.RunFor(1s);
    scenario.GetNode(kC).Kill();
  }

  Scenario scenario;
  Client& client;
};

TEST_P(ReplayTest, FetchesOverlapOnAPathWithALongRoundTrip) {
  auto [scenario, client] = ReplayScenario(GetParam());
  WriteSingleBlocks(scenario, client, 4096);
  scenario.GetNetwork().GetOptions().min_latency = 25ms;
  scenario.GetNetwork().GetOptions().max_latency = 25ms;
  scenario.GetNetwork().GetOptions().socket_buffer_bytes = 4 * kMiB;
  // The 128 batches would take 6.4 s one at a time.
  EXPECT_LT(MeasureReplay(scenario, client), 2s);
}

TEST_P(ReplayTest, EntriesThatAShortReplyOmitsAreFetchedAgain) {
  auto [scenario, client] = ReplayScenario(GetParam());
  for (int count = 0; count < 3; ++count) {
    WriteSingleBlocks(scenario, client, 200);
    scenario.WriteBlocks(client, 0, 1024);
  }
  const uint64_t write_id = scenario.WriteBlock(client, 1);
  MeasureReplay(scenario, client);
  EXPECT_GT(scenario.GetEventCount("replica.replay_gap_fetched"), 0);
  scenario.GetNode(kA).Kill();
  EXPECT_EQ(scenario.ReadBlock(client, 1), write_id);
}

}  // namespace
}  // namespace walbd::sim
