// Handovers between gateways, and other changes of a volume's settings.

#include "controller/attachment_admin.h"
#include "replica/replica_metadata.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr size_t kSource = kFirstGateway;
constexpr size_t kDestination = kSecondGateway;

// A volume that the source has attached and written block 0 of.
class HandoverTest : public ScenarioTest {
 protected:
  explicit HandoverTest(const ClusterOptions& options = {.volume_block_counts = {8}})
      : scenario(GetParam(), options) {}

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

  // The source's writes become durable, but it does not learn that until its connections return.
  void CutOffSourceUntilMaintenance(Client& destination) {
    const std::string& name = scenario.GetGateway(kSource).GetName();
    for (const NodeHost& node : scenario.GetNodes())
      scenario.GetNetwork().PartitionOneWay(node.GetName(), name);
    scenario.RunFor(100ms);
    scenario.GetNetwork().Isolate(name);
    scenario.RunFor(10s);
    scenario.ReadBlock(destination, 0);
    // Each command commits an epoch that changes nothing, also beside the maintenance writer.
    for (size_t index = 0; index < maintenance_epoch_count; ++index) {
      ASSERT_TRUE(scenario.GetSimulation().RunTask(
          RunOwnershipCommand(scenario.GetAdminAccess(), scenario.GetLayout(volume),
                              DeleteAttachmentCommand{"absent"})));
    }
    scenario.RunFor(stabilization_time);
    scenario.GetNetwork().HealAll();
  }

  void ExpectNoOlderVersionWhileTheSourceReturns() {
    Start();
    Client& destination = scenario.Attach(kDestination);
    scenario.WriteBlock(source, 0);
    // The journals admit only a part of these at a time, so they commit in steps.
    uint64_t last_write_id = 0;
    for (uint64_t index = 0; index < kJournalBlocks / 2; ++index)
      last_write_id = scenario.BeginWrite(source, 0);
    CutOffSourceUntilMaintenance(destination);
    for (NodeHost& node : scenario.GetNodes()) node.GetDisk().GetOptions().max_latency = 20ms;
    uint64_t write_id = destination.session.GetLastReadContent();
    for (int read_count = 0; source.session.GetPendingCount() > 0; ++read_count) {
      ASSERT_LT(read_count, 10'000);
      const uint64_t previous_write_id =
          std::exchange(write_id, scenario.ReadBlock(destination, 0));
      ASSERT_GE(write_id, previous_write_id);
    }
    EXPECT_EQ(scenario.ReadBlock(destination, 0), last_write_id);
    End();
  }

  // The source dies when a resend from its first pending entry would have sent only one patch.
  void ExpectNoRevertedPatchAfterTheSourceDies() {
    Start();
    Client& destination = scenario.Attach(kDestination);
    source.session.Submit({RequestKind::kWrite, {0, 1}});  // The writer caches the block.
    scenario.WaitUntilIdle(source);
    source.session.Submit({RequestKind::kWrite, {0, 1}});
    for (int index = 0; index < 16; ++index) scenario.BeginWrite(source, 1);
    source.session.Submit({RequestKind::kWrite, {1, 2}});
    CutOffSourceUntilMaintenance(destination);
    const auto read_patch = [&] {
      destination.session.Submit({RequestKind::kRead, {1, 2}});
      scenario.WaitUntilIdle(destination);
      return destination.session.GetLastReadContent();
    };
    const std::string& name = scenario.GetGateway(kSource).GetName();
    scenario.GetNetwork().Isolate(name);
    const uint64_t patch_id = read_patch();
    ASSERT_NE(patch_id, first_write_id);

    scenario.GetNetwork().HealAll();
    scenario.GetNetwork().SetBandwidth(name, 100 * kBlockSize);
    scenario.GetNetwork().GetOptions().max_segment_bytes = kBlockSize;
    WaitUntilSourceAdoptsLog();
    scenario.RunFor(80ms);
    scenario.GetNetwork().Isolate(name);
    scenario.GetGateway(kSource).Kill();
    EXPECT_EQ(read_patch(), patch_id);
    scenario.GetNetwork().SetBandwidth(name, kGiB);
    End();
  }

  void WaitUntilSourceAdoptsLog() {
    const auto count_adoptions = [this] {
      return scenario.GetEventCount("writer.entries_adopted") +
             scenario.GetEventCount("writer.entries_resent");
    };
    const uint64_t earlier_count = count_adoptions();
    scenario.WaitUntil("the source adopts a log or stops", [&] {
      return count_adoptions() > earlier_count || source.session.HasEnded();
    });
  }

  Duration stabilization_time{};  // From a maintenance writer's read to the source's return.
  size_t maintenance_epoch_count = 0;
  Scenario scenario;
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

TEST_P(HandoverTest, DestinationDoesNotWaitForANodeThatFailsDuringItsRead) {
  Start();
  Client& destination = scenario.Attach(kDestination, AttachMode::kClient, {.read_probability = 1});
  for (const NodeHost& node : scenario.GetNodes()) {
    const uint64_t read_count = scenario.GetEventCount("writer.read_beside_owner");
    destination.workload.AddRequests(60);
    while (scenario.GetEventCount("writer.read_beside_owner") < read_count + 20) {
      scenario.RunFor(10us);
    }
    scenario.GetNetwork().Isolate(node.GetName());
    scenario.RunFor(1500ms);
    EXPECT_EQ(scenario.GetEventCount("writer.read_beside_owner"), read_count + 60);
    scenario.GetNetwork().HealAll();
    scenario.RunFor(10s);
  }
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

TEST_P(HandoverTest, DestinationReadsWhileAWriteWaitsForSpaceOnTwoNodes) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  for (const size_t index : {kB, kC}) scenario.GetNode(index).GetDisk().SetFileSystemFull(true);
  for (uint64_t index = 0; index < 4 * kJournalBlocks; ++index)
    scenario.BeginWrite(source, 1 + index % 7);
  scenario.RunFor(20s);
  ASSERT_GT(source.session.GetPendingCount(), 0);
  for (int index = 0; index < 20; ++index)
    EXPECT_EQ(scenario.ReadBlock(destination, 0), first_write_id);
  // A replica waits 1 s for a barrier that cannot commit.
  EXPECT_LT(destination.session.GetMaxLatency(), 500ms);
  for (const size_t index : {kB, kC}) scenario.GetNode(index).GetDisk().SetFileSystemFull(false);
  scenario.WaitUntilIdle(source);
  End();
}

TEST_P(HandoverTest, P3DestinationReadsNoOlderVersionWhileTheSourceAdoptsItsEntries) {
  ExpectNoOlderVersionWhileTheSourceReturns();
  EXPECT_GT(scenario.GetEventCount("writer.entries_adopted"), 0);
}

TEST_P(HandoverTest, P3DestinationSeesNoPatchRevertedAfterTheSourceDies) {
  ExpectNoRevertedPatchAfterTheSourceDies();
}

TEST_P(HandoverTest, SourceCompletesOverlappingWritesAfterOtherWritersInterruptIt) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  scenario.BeginWrite(source, 0);
  scenario.BeginWrite(source, 0);
  source.session.Submit({RequestKind::kWrite, {1, 2}});
  for (int interruption_count = 0; interruption_count < 3; ++interruption_count) {
    CutOffSourceUntilMaintenance(destination);
    WaitUntilSourceAdoptsLog();
    ASSERT_FALSE(source.session.HasEnded());
    ASSERT_EQ(source.session.GetPendingCount(), 3);
  }
  scenario.WaitUntilIdle(source);
  EXPECT_EQ(scenario.GetEventCount("writer.entries_resent"), 0);
  scenario.ReadBlock(destination, 0);
  End();
}

// A replica forgets an epoch after kMaxSavedEpochCount later ones. The source then
// cannot tell which of its entries the adopted log holds, and resends all.
class ShortHistoryHandoverTest : public HandoverTest {
 protected:
  ShortHistoryHandoverTest() : HandoverTest({.controller_count = 0, .volume_block_counts = {8}}) {
    stabilization_time = 10s;
    maintenance_epoch_count = kMaxSavedEpochCount;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortHistoryHandoverTest, ScenarioTest::GetSeeds());

TEST_P(ShortHistoryHandoverTest, P3DestinationReadsNoOlderVersionWhileTheSourceResends) {
  ExpectNoOlderVersionWhileTheSourceReturns();
  EXPECT_GT(scenario.GetEventCount("writer.entries_resent"), 0);
}

TEST_P(ShortHistoryHandoverTest, P3SourceStopsIfAMaintenanceWriterInterruptsAnExposedResend) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  for (const uint64_t second_block : {1, 0}) {
    scenario.WriteBlock(source, 0);
    scenario.BeginWrite(source, 0);
    scenario.BeginWrite(source, second_block);
    CutOffSourceUntilMaintenance(destination);
    const uint64_t resend_count = scenario.GetEventCount("writer.entries_resent");
    scenario.WaitUntil("the source resends", [&] {
      return scenario.GetEventCount("writer.entries_resent") > resend_count;
    });
    CutOffSourceUntilMaintenance(destination);
    scenario.WaitUntil("the writes or the session end",
                       [this] { return source.workload.IsIdle() || source.session.HasEnded(); });
    EXPECT_EQ(source.session.HasEnded(), second_block == 0);
  }
  EXPECT_EQ(scenario.GetEventCount("writer.resend_abandoned"), 1);
  End();
}

TEST_P(ShortHistoryHandoverTest, P3SourceCompletesPatchesThatTheDestinationMayHaveRead) {
  Start();
  Client& destination = scenario.Attach(kDestination);
  source.session.Submit({RequestKind::kWrite, {0, 1}});  // The writer caches the block.
  scenario.WaitUntilIdle(source);
  source.session.Submit({RequestKind::kWrite, {0, 1}});
  source.session.Submit({RequestKind::kWrite, {1, 2}});
  CutOffSourceUntilMaintenance(destination);
  scenario.WaitUntil("the writes or the session end",
                     [this] { return source.workload.IsIdle() || source.session.HasEnded(); });
  EXPECT_FALSE(source.session.HasEnded());
  EXPECT_GT(scenario.GetEventCount("writer.entries_resent"), 0);
  destination.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario.WaitUntilIdle(destination);
  End();
}

TEST_P(ShortHistoryHandoverTest, P3DestinationSeesNoPatchRevertedAfterTheSourceDies) {
  ExpectNoRevertedPatchAfterTheSourceDies();
  EXPECT_GT(scenario.GetEventCount("writer.entries_resent"), 0);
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

TEST_P(HandoverTest, DestinationWritesAFreeVolumeBeforeItHasSeenTheEnd) {
  Start();
  source.session.Close();
  scenario.RunFor(100ms);
  Client& destination = scenario.Attach(kDestination);
  End();
  const uint64_t write_id = scenario.WriteBlock(destination, 0);
  ASSERT_FALSE(destination.session.HasEnded());
  EXPECT_EQ(scenario.ReadBlock(destination, 0), write_id);
}

TEST_P(HandoverTest, R11DelayedWriteOfTheDestinationIsDroppedAfterOneWriteOfAnIdleSource) {
  Start();
  scenario.RunFor(2s);
  Client& destination = scenario.Attach(kDestination);
  scenario.GetNetwork().Isolate(scenario.GetGateway(kDestination).GetName());
  scenario.BeginWrite(destination, 0);
  End();
  const uint64_t write_id = scenario.WriteBlock(source, 0);
  source.session.Close();
  scenario.RunFor(2s);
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
