// The uncommitted tail of a survivor's log is part of the content that `force-recover` keeps.

#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class RecoveredTailTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredTailTest, ScenarioTest::GetSeeds());

TEST_P(RecoveredTailTest, NewReplicasFormNoQuorumWithoutIt) {
  Scenario scenario(GetParam(), {.volume_block_counts = {8}});
  scenario.GetControllers().front().Kill();
  Client& client = scenario.Attach(kFirstGateway);
  scenario.RunFor(1s);
  scenario.Partition(kFirstGateway, {kB, kC});
  const uint64_t tail_write_id = scenario.BeginWrite(client, 0);
  scenario.RunFor(100ms);
  scenario.GetGateway(kFirstGateway).Kill();
  for (const size_t node_index : {kB, kC}) {
    scenario.GetNode(node_index).Kill();
    scenario.GetNode(node_index).GetDisk().Wipe();
  }
  scenario.StartNodes({kB, kC});
  scenario.RunFor(10s);
  Simulation& simulation = scenario.GetSimulation();
  const ClusterAccess access = scenario.GetAdminAccess();
  const RecoveryPlan plan =
      simulation.RunTask(PlanForcedRecovery(access, scenario.GetVolume().name)).value();
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(access, plan)));
  const ReplicaStatus survivor = scenario.FetchReplicaStatus(kA).value();
  EXPECT_EQ(survivor.commit_seq, survivor.last_position.seq);

  Client& first_client = scenario.BeginAttach(kSecondGateway);
  scenario.WaitUntil("both resyncs end",
                     [&] { return scenario.GetEventCount("replica.resync_ended") == 2; });
  scenario.GetNode(kA).Kill();
  first_client.session.Close();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), tail_write_id);
}

}  // namespace
}  // namespace walbd::sim
