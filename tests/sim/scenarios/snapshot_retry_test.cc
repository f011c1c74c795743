// A creation of snapshots of several volumes that is repeated with `allows_existing`.

#include "admin/snapshot_operations.h"
#include "controller/settings_update.h"
#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

using SnapshotRetryTest = ScenarioTest;
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotRetryTest, ScenarioTest::GetSeeds());

Task<Result<std::vector<SnapshotRecord>>> CreateGroupIfAbsent(Scenario& scenario) {
  return ExecuteOperation(scenario.GetAdminAccess(),
                          CreateSnapshotOperation{.volume_names = {scenario.GetVolume(0).name,
                                                                   scenario.GetVolume(1).name},
                                                  .name = "daily",
                                                  .allows_existing = true});
}

TEST_P(SnapshotRetryTest, GroupThatWasInterruptedBetweenItsConfirmationsIsCompleted) {
  Scenario scenario(GetParam(), {.volume_block_counts = {256, 256}});
  const auto get_records = [&](size_t index) {
    return scenario.GetLayout(scenario.GetVolume(index)).settings.snapshots.records;
  };
  const auto snapshots = scenario.GetSimulation().RunTask(CreateGroupIfAbsent(scenario)).value();
  const RecordEditor undo_confirmation = [](const VolumeStatus& /*volume*/, VolumeRecord& record) {
    record.layout.settings.snapshots.records.front().size_bytes = 0;
    return Status();
  };
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      UpdateRecord(scenario.GetAdminAccess(), scenario.GetVolume(1).name, undo_confirmation)));
  ASSERT_TRUE(get_records(1).front().IsCreating());

  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(scenario.GetSimulation().RunTask(CreateGroupIfAbsent(scenario)).value(), snapshots);
    EXPECT_EQ(get_records(1), std::vector{snapshots[1]});
  }
}

TEST_P(SnapshotRetryTest, GroupIsNotCompletedWithAMarkerFromAfterAForcedRecovery) {
  Scenario scenario(GetParam(), {.node_count = 5, .volume_block_counts = {256, 256}});
  Simulation& simulation = scenario.GetSimulation();
  const ClusterAccess access = scenario.GetAdminAccess();
  CheckedVolume& volume = scenario.GetVolume(0);
  const std::vector<Member> members = scenario.GetLayout(volume).members;
  scenario.GetControllers().front().Kill();
  scenario.WriteAndDetach();
  scenario.GetMemberNode(members[0]).Kill();
  scenario.WriteAndDetach();  // The survivor lacks this write and the marker.
  ASSERT_TRUE(simulation.RunTask(CreateGroupIfAbsent(scenario)));
  for (const size_t index : {1, 2}) scenario.GetMemberNode(members[index]).Kill();
  // The record is as if those two had failed just before its confirmation.
  Catalog catalog(access.metadata);
  VolumeRecord record = simulation.RunTask(catalog.GetVolume(volume.name)).value();
  SnapshotSettings& snapshots = record.layout.settings.snapshots;
  snapshots.records.front().size_bytes = 0;
  snapshots.requested_id = snapshots.records.front().id;
  snapshots.hold_duration_ms = 4;
  ASSERT_TRUE(simulation.RunTask(CommitVolumeRecord(access, record)));
  scenario.GetMemberNode(members[0]).Start();
  scenario.RunFor(15s);

  const RecoveryPlan plan = simulation.RunTask(PlanForcedRecovery(access, volume.name)).value();
  const RecoveryOptions options{.is_client_stopped = true, .unix_time = scenario.GetUnixTime()};
  ASSERT_TRUE(simulation.RunTask(ForceRecovery(access, plan, options)));
  for (const size_t index : {1, 2}) scenario.GetMemberNode(members[index]).Start();
  scenario.GetControllers().front().Start();
  scenario.WriteAndDetach();
  const auto group = simulation.RunTask(CreateGroupIfAbsent(scenario));
  ASSERT_FALSE(group);
  EXPECT_EQ(group.error().code, ErrorCode::kAlreadyExists) << group.error().message;
}

TEST_P(SnapshotRetryTest, RepetitionForOneVolumeDoesNotConfirmItsGroup) {
  Scenario scenario(GetParam(), {.volume_block_counts = {256, 256}});
  Simulation& simulation = scenario.GetSimulation();
  scenario.WriteBlock(scenario.Attach(kSecondGateway, AttachMode::kClient, {}, 1), 0);
  scenario.GetGateway(kSecondGateway).Pause();
  TaskResult<Result<std::vector<SnapshotRecord>>> result;
  TaskGroup command;
  command.Spawn(StoreResult(CreateGroupIfAbsent(scenario), result));
  scenario.WaitUntil("the first marker is appended",
                     [&] { return scenario.GetEventCount("writer.marker_appended") > 0; });
  scenario.RunFor(100ms);
  command.CancelAll();
  const CreateSnapshotOperation single{{scenario.GetVolume(0).name}, "daily", true};
  ASSERT_TRUE(simulation.RunTask(ExecuteOperation(scenario.GetAdminAccess(), single)));
  const auto group = simulation.RunTask(CreateGroupIfAbsent(scenario));
  ASSERT_FALSE(group);
  EXPECT_EQ(group.error().code, ErrorCode::kAlreadyExists);
  scenario.GetGateway(kSecondGateway).Resume();
}

TEST_P(SnapshotRetryTest, SnapshotsOfDifferentInstantsAreNoGroup) {
  Scenario scenario(GetParam(), {.volume_block_counts = {256, 256}});
  for (const CheckedVolume* volume : scenario.GetVolumes()) {
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        CreateSnapshot(scenario.GetAdminAccess(), volume->name, "daily")));
  }
  const auto snapshots = scenario.GetSimulation().RunTask(CreateGroupIfAbsent(scenario));
  ASSERT_FALSE(snapshots);
  EXPECT_EQ(snapshots.error().code, ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace walbd::sim
