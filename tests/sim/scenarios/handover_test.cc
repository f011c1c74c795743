// Handovers between gateways, and other changes of a volume's settings.

#include "controller/settings_update.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr size_t kSource = kFirstGateway;
constexpr size_t kDestination = kSecondGateway;

// A volume that the source has attached and written block 0 of.
class HandoverTest : public ScenarioTest {
 protected:
  void Run(Task<Result<VolumeLayout>> operation) {
    const Result<VolumeLayout> layout = scenario.GetSimulation().RunTask(std::move(operation));
    ASSERT_TRUE(layout) << layout.error().message;
  }

  const std::string& NameDestination(size_t gateway_index) {
    return *volume.handover_destinations.insert(scenario.GetGateway(gateway_index).GetName()).first;
  }

  void Start() {
    Run(StartHandover(scenario.GetAdminAccess(), volume.name, NameDestination(kDestination)));
  }
  void TakeOver(size_t gateway_index) {
    Run(TakeOverVolume(scenario.GetAdminAccess(), volume.name, NameDestination(gateway_index)));
  }
  void End() { Run(EndHandover(scenario.GetAdminAccess(), volume.name)); }

  void WaitUntilEnded(Client& client) {
    scenario.WaitUntil("the session ends", [&client] { return client.session.HasEnded(); });
  }

  void ExpectRefusal(size_t gateway_index) {
    const uint64_t refused_count = scenario.GetEventCount("client.session_refused");
    WaitUntilEnded(scenario.BeginAttach(gateway_index));
    EXPECT_EQ(scenario.GetEventCount("client.session_refused"), refused_count + 1);
  }

  Scenario scenario{GetParam(), {.volume_block_counts = {8}}};
  CheckedVolume& volume = scenario.GetVolume();
  Client& source = scenario.Attach(kSource);
  const uint64_t first_write_id = scenario.WriteBlock(source, 0);
};
INSTANTIATE_TEST_SUITE_P(Seeds, HandoverTest, ScenarioTest::GetSeeds());

TEST_P(HandoverTest, DestinationReadsCurrentDataWithoutDisturbingTheSource) {
  Start();
  scenario.RunWorkload(source, 10);
  const uint64_t reattach_count = scenario.GetEventCount("writer.reattach");
  Client& destination = scenario.Attach(kDestination, AttachMode::kClient, {.read_probability = 1});
  source.workload.AddRequests(2000);
  scenario.RunWorkload(destination, 500);
  scenario.WaitUntilIdle(source);
  const uint64_t write_id = scenario.WriteBlock(source, 0);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), write_id);
  EXPECT_EQ(scenario.GetEventCount("writer.read_beside_owner"), 501);
  EXPECT_EQ(scenario.GetEventCount("writer.reattach"), reattach_count);
  End();
}

TEST_P(HandoverTest, DestinationReadsNoStaleDataFromAReplicaThatIsBehind) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  scenario.WriteBlock(source, 0);
  scenario.RunFor(100ms);
  scenario.Partition(kSource, {kC});
  scenario.Partition(kDestination, {kA});
  const uint64_t write_id = scenario.WriteBlock(source, 0);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), write_id);
  End();
}

TEST_P(HandoverTest, FirstWriteTakesTheVolumeAndBarsTheSourceUntilTheEnd) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  const uint64_t write_id = scenario.WriteBlock(destination, 0);
  EXPECT_LT(destination.session.GetMaxLatency(), kMaxStall);
  WaitUntilEnded(source);
  scenario.GetGateway(kDestination).Kill();
  scenario.CutAllPower();
  scenario.StartNodes({kA, kB, kC});
  ExpectRefusal(kSource);
  EXPECT_GT(scenario.GetEventCount("writer.handed_over"), 0);
  End();
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSource), 0), write_id);
}

TEST_P(HandoverTest, R11DelayedWriteOfTheSourceIsDropped) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  scenario.GetNetwork().Isolate(scenario.GetGateway(kSource).GetName());
  scenario.BeginWrite(source, 0);
  const uint64_t write_id = scenario.WriteBlock(destination, 0);
  destination.session.Close();
  End();
  scenario.GetNetwork().HealAll();
  WaitUntilEnded(source);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kDestination), 0), write_id);
}

TEST_P(HandoverTest, R11DelayedWriteOfTheDestinationIsDroppedAfterTheEnd) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  scenario.GetNetwork().Isolate(scenario.GetGateway(kDestination).GetName());
  scenario.BeginWrite(destination, 0);
  End();
  const uint64_t write_id = scenario.WriteBlock(source, 0);
  source.session.Close();
  scenario.GetNetwork().HealAll();
  WaitUntilEnded(destination);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSource), 0), write_id);
}

TEST_P(HandoverTest, SourceContinuesAfterACancelledHandover) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), first_write_id);
  End();
  WaitUntilEnded(destination);
  scenario.RunWorkload(source, 20);
  ExpectRefusal(kDestination);
}

TEST_P(HandoverTest, BothGatewaysRestartBeforeTheFirstWrite) {
  Start();
  scenario.Attach(kDestination);
  const uint64_t write_id = scenario.WriteBlock(source, 0);
  scenario.GetGateway(kSource).Kill();
  scenario.GetGateway(kDestination).Kill();
  scenario.RunFor(10s);  // The stores notice.
  Client& destination = scenario.Attach(kDestination);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), write_id);
  EXPECT_GT(scenario.GetEventCount("writer.standby_maintenance"), 0);

  Client& new_source = scenario.Attach(kSource);
  const uint64_t new_write_id = scenario.WriteBlock(new_source, 0);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), new_write_id);
  scenario.WriteBlock(destination, 0);
  WaitUntilEnded(new_source);
  End();
}

TEST_P(HandoverTest, IdleDestinationOwnsTheVolumeAfterTheEnd) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  source.session.Close();
  EXPECT_FALSE(
      scenario.GetSimulation().RunTask(DeleteVolume(scenario.GetAdminAccess(), volume.name)));
  End();
  scenario.RunFor(2s);
  ExpectRefusal(kSource);
  scenario.RunWorkload(destination, 20);
}

TEST_P(HandoverTest, TakeoverFencesAnOwnerThatIsStillConnectedAndCanBeReversed) {
  TakeOver(kDestination);
  WaitUntilEnded(source);
  ExpectRefusal(kSource);
  Client& destination = scenario.Attach(kDestination);
  const uint64_t write_id = scenario.WriteBlock(destination, 0);
  TakeOver(kSource);
  WaitUntilEnded(destination);
  EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSource), 0), write_id);
  End();
}

}  // namespace
}  // namespace walbd::sim
