// Replacements in which one phase of the resync outlasts the controller's timeout for progress.

#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

// The parameter is whether the leader restarts during the long phase.
class RepairProgressTest : public ::testing::TestWithParam<bool> {
 protected:
  // The volume has stores to spare, to which the controller could turn.
  static void ExpectReplacementByFirstLearner(Scenario& scenario) {
    const Member lost = scenario.GetLayout(scenario.GetVolume()).members.front();
    scenario.GetMemberNode(lost).Kill();
    const TimePoint start_time = scenario.GetSimulation().GetTime();
    if (GetParam()) {
      scenario.RunFor(20s);
      scenario.GetControllers().front().Kill();
      scenario.GetControllers().front().Start();
    }
    EXPECT_TRUE(scenario.RunUntil(
        [&] { return scenario.GetEventCount("controller.replica_replaced") > 0; }, 300s));
    EXPECT_GT(scenario.GetSimulation().GetTime() - start_time, 100s);
    EXPECT_EQ(scenario.GetEventCount("controller.learner_added"), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(LeaderRestart, RepairProgressTest, ::testing::Bool());

TEST_P(RepairProgressTest, LongImportOfSnapshotsIsNoStall) {
  constexpr uint64_t kBlockCount = 256;
  SnapshotScenario scenario(1, {.node_count = 6,
                                .volume_block_counts = {kBlockCount},
                                .node = {.replica = {.resync_bytes_per_second = 64 * kKiB}},
                                .controller = {.node_down_timeout = 1s, .rebalances = false}});
  Client& client = scenario.Attach(kFirstGateway);
  for (int index = 0; index < 8; ++index) {
    scenario.WriteBlocks(client, 0, kBlockCount);
    scenario.Create();
  }
  client.session.Close();
  ExpectReplacementByFirstLearner(scenario);
}

// RedundancyTest.LearnerStaysWhileItsResyncTakesSteps has the controller's part.
TEST(ResyncStepTest, EachListedPageIsAStep) {
  constexpr uint64_t kExtentCount = 300;  // Three pages.
  Scenario scenario(
      1, {.node_count = 4,
          .volume_block_counts = {kExtentCount * kExtentBlocks},
          .node = {.disk_size = 2 * kGiB, .replica = {.resync_bytes_per_second = 256 * kKiB}},
          .controller = {.node_down_timeout = 1s}});
  Client& client = scenario.Attach(kFirstGateway);
  for (uint64_t index = 0; index < kExtentCount; ++index)
    scenario.WriteBlock(client, index * kExtentBlocks);
  const auto get_members = [&] { return scenario.GetLayout(scenario.GetVolume()).members; };
  scenario.GetMemberNode(get_members().front()).Kill();
  scenario.WaitUntil("a learner is added", [&] { return get_members().size() > kReplicaCount; });
  ReplicaStatus status;
  const auto is_copying = [&] {
    status = scenario.FetchMemberStatus(get_members().back()).value_or(ReplicaStatus());
    return status.resync_total_blocks > 0;
  };
  ASSERT_TRUE(scenario.PollUntil(is_copying, 60s));
  EXPECT_GE(status.resync_step_count, 3);
}

}  // namespace
}  // namespace walbd::sim
