// A rollback is atomic, keeps newer snapshots (P9), and outdates every saved guest (P7).

#include "controller/attachment_admin.h"
#include "controller/settings_update.h"
#include "controller/volume_rollback.h"
#include "io/concurrency.h"
#include "tests/sim/cluster/virtual_machine.h"
#include "tests/sim/scenarios/clone_scenario.h"

namespace walbd::sim {
namespace {

class RollbackTest : public ScenarioTest {
 protected:
  Result<uint64_t> RollBack(CloneScenario::Snapshot& snapshot,
                            std::optional<Duration> lifetime = std::nullopt) {
    return scenario.Run(scenario.GetOperator().RollBack(snapshot, lifetime));
  }
  // Without the operator, which would close the volume's clients first.
  Task<Result<uint64_t>> StartCommand() {
    return RollBackVolume(scenario.GetAdminAccess(), volume.name, "snapshot1");
  }
  void WaitUntilRollbackIsConfirmed() {
    scenario.WaitUntil("the rollback begins", [&] {
      return scenario.GetLayout(volume).settings.rollback.value_or(Rollback()).IsConfirmed();
    });
  }
  void ChangeContent(CheckedVolume& changed) {
    Client& client = scenario.AttachVolume(changed);
    scenario.RunWorkload(client, 400);
    scenario.Detach(client);
  }

  CloneScenario scenario{GetParam()};
  CheckedVolume& volume = scenario.GetVolume();
  CloneScenario::Snapshot& image = scenario.CreateImage();
};
INSTANTIATE_TEST_SUITE_P(Seeds, RollbackTest, ScenarioTest::GetSeeds());

TEST_P(RollbackTest, P9WritesOnlyTheChangedBlocksAndKeepsNewerSnapshots) {
  Client& client = scenario.AttachVolume(volume);
  scenario.WriteBlocks(client, kImageBlockCount - 5, kImageBlockCount + 5);
  EXPECT_THAT(scenario.Run(StartCommand()), FailsWith(ErrorCode::kConflict, "is attached by"));
  scenario.Detach(client);
  CloneScenario::Snapshot& newer = scenario.CreateSnapshot(volume);
  scenario.GetNode(kC).Kill();
  EXPECT_EQ(RollBack(image).value_or(0), 10 * kBlockSize);
  ChangeContent(volume);
  EXPECT_TRUE(RollBack(newer));
}

TEST_P(RollbackTest, P9CloneInheritsItsRestoredBlocksAgain) {
  CheckedVolume& clone = scenario.Clone(image);
  CloneScenario::Snapshot& fresh = scenario.CreateSnapshot(clone);
  ChangeContent(clone);
  CloneScenario::Snapshot& changed = scenario.CreateSnapshot(clone);
  EXPECT_TRUE(RollBack(fresh));
  EXPECT_TRUE(RollBack(changed));
}

TEST_P(RollbackTest, P9CommandThatIsKilledAtAnyTimeLeavesAllOrNothing) {
  for (Duration lifetime = 1ms; !scenario.HasViolation(); lifetime += lifetime / 4) {
    ChangeContent(volume);
    if (RollBack(image, lifetime)) break;
    ASSERT_LT(lifetime, 10s);
  }
  EXPECT_GT(scenario.GetEventCount("controller.rollback_resumed"), 0);
}

TEST_P(RollbackTest, P9InterruptedRollbackSurvivesAPowerCutAndKeepsItsSnapshot) {
  ChangeContent(volume);
  Result<uint64_t> result;
  TaskGroup command;
  command.Spawn(AssignResult(StartCommand(), result));
  WaitUntilRollbackIsConfirmed();
  scenario.RunFor(GetParam() * 2ms);
  command.CancelAll();
  scenario.CutAllPower();
  scenario.ClearFaults();
  scenario.RunFor(5s);
  CloneOperator& commands = scenario.GetOperator();
  const auto is_refused = FailsWith(ErrorCode::kConflict, "is being rolled back");
  EXPECT_THAT(scenario.Run(commands.CreateSnapshot(volume)), is_refused);
  EXPECT_THAT(scenario.Run(commands.DeleteSnapshot(image)), is_refused);
  image.may_be_deleted = false;
  EXPECT_THAT(scenario.Run(GetVolumeStatus(scenario.GetAdminAccess(), volume.name)).value().problem,
              testing::HasSubstr("rolled back"));
  EXPECT_TRUE(RollBack(image));
}

TEST_P(RollbackTest, P9SurvivorWithALaterLayoutRepeatsTheRollback) {
  ChangeContent(volume);
  Result<uint64_t> result;
  TaskGroup command;
  command.Spawn(AssignResult(scenario.GetOperator().RollBack(image), result));
  WaitUntilRollbackIsConfirmed();
  scenario.RunFor(GetParam() * 2ms);
  scenario.GetNode(kC).Kill();
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  ASSERT_TRUE(result);
  scenario.RecoverFromCWithLatestLayouts();
  ASSERT_TRUE(scenario.GetLayout(volume).settings.rollback);
  ASSERT_TRUE(
      scenario.PollUntil([&] { return !scenario.GetLayout(volume).settings.rollback; }, 120s));
  scenario.ReadAllBlocks(scenario.AttachVolume(volume));
}

// Each layout change of the command waits longer for node C than a controller's takeover delay.
TEST_P(RollbackTest, ControllerDoesNotCancelTheRollbackOfARunningCommand) {
  ChangeContent(volume);
  scenario.GetNetwork().Partition(scenario.GetAdmin().GetName(), scenario.GetNode(kC).GetName());
  EXPECT_TRUE(RollBack(image));
}

TEST_P(RollbackTest, ControllerFinishesAnInterruptedRollbackAfterATakeover) {
  ChangeContent(volume);
  Result<uint64_t> result;
  TaskGroup command;
  volume.attachments.BeginWritingAttach();
  command.Spawn(AssignResult(StartCommand(), result));
  WaitUntilRollbackIsConfirmed();
  command.CancelAll();
  const std::string destination = scenario.GetGateway(kSecondGateway).GetName();
  ASSERT_TRUE(scenario.Run(TakeOverVolume(scenario.GetAdminAccess(), volume.name, destination)));
  ASSERT_TRUE(
      scenario.PollUntil([&] { return !scenario.GetLayout(volume).settings.rollback; }, 60s));
  ASSERT_TRUE(scenario.Run(EndHandover(scenario.GetAdminAccess(), volume.name)));
  volume.attachments.EndWritingAttach();
  volume.history.ReplaceContent(image.history.GetContents());
}

TEST_P(RollbackTest, EndOfAnInterruptedImportRemovesItsUnfinishedSnapshot) {
  const SettingsEditor interrupt = [&](const VolumeStatus& status, VolumeSettings& settings) {
    const uint64_t generation = status.record.layout.generation + 1;
    settings.rollback = Rollback{1, image.id, generation};
    settings.snapshots.records.push_back({.id = 3, .name = "copy", .source_id = 5});
    settings.snapshots.requested_id = 3;
    settings.snapshots.request_generation = generation;
    return Status();
  };
  ASSERT_TRUE(scenario.Run(UpdateSettings(scenario.GetAdminAccess(), volume.name, interrupt)));
  ASSERT_TRUE(
      scenario.PollUntil([&] { return !scenario.GetLayout(volume).settings.rollback; }, 60s));
  EXPECT_FALSE(scenario.GetLayout(volume).settings.snapshots.HasId(3));
  EXPECT_TRUE(RollBack(image));
}

TEST_P(RollbackTest, P7RefusedWhileAVmHoldsTheVolumeAndOutdatesItsSavedState) {
  VirtualMachine source(scenario, scenario.GetGateway(kFirstGateway), volume);
  scenario.WaitUntil("the VM attaches", [&] { return source.IsAttached(); });
  scenario.ReadBlock(*source.GetClient(), 0);
  std::optional<SavedGuest> guest;
  scenario.WaitUntil("the VM is saved", [&] { return guest || (guest = source.TrySave()); });
  // The VM keeps the volume without a connection.
  scenario.GetGateway(kFirstGateway).Kill();
  scenario.RunFor(20s);
  EXPECT_THAT(scenario.Run(StartCommand()), FailsWith(ErrorCode::kConflict, "is attached by"));
  scenario.GetGateway(kFirstGateway).Start();
  source.Exit();
  scenario.WaitUntil("the attachment ends", [&] { return source.IsReleased(); });
  EXPECT_EQ(RollBack(image).value_or(1), 0);

  VirtualMachine restored(scenario, scenario.GetGateway(kSecondGateway), volume,
                          {.is_incoming = true});
  scenario.WaitUntil("the VM connects", [&] { return restored.IsAttached(); });
  restored.Load(guest.value());
  scenario.RunFor(15s);
  EXPECT_FALSE(restored.IsAttached());
  EXPECT_THAT(restored.GetLastError().value_or(Error()).message,
              testing::HasSubstr("state is outdated"));
  restored.Exit();
  scenario.WaitUntil("the attachment ends", [&] { return restored.IsReleased(); });
}

}  // namespace
}  // namespace walbd::sim
