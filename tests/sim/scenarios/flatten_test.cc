// A flatten changes no content, whatever its clone's clients do meanwhile (P9).

#include "controller/settings_update.h"
#include "io/concurrency.h"
#include "tests/sim/cluster/virtual_machine.h"
#include "tests/sim/scenarios/clone_scenario.h"

namespace walbd::sim {
namespace {

class FlattenTest : public ScenarioTest {
 protected:
  Status Flatten(std::optional<Duration> lifetime = std::nullopt) {
    return scenario.Run(scenario.GetOperator().Flatten(clone, lifetime));
  }
  // The scenario's destructor then reads the clone.
  void DeleteParent() {
    const Status deleted = scenario.Run(scenario.GetOperator().DeleteVolume(parent));
    EXPECT_TRUE(deleted) << deleted.error().message;
  }

  CloneScenario scenario{GetParam()};
  CheckedVolume& parent = scenario.GetVolume();
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
};
INSTANTIATE_TEST_SUITE_P(Seeds, FlattenTest, ScenarioTest::GetSeeds());

TEST_P(FlattenTest, P9OverwritesNoConcurrentWriteAndStallsNoRequest) {
  Client& client = scenario.AttachVolume(clone, {.queue_depth = 64, .unaligned_probability = 0.1});
  scenario.WriteBlock(client, 0);
  Status status;
  TaskGroup command;
  command.Spawn(AssignResult(scenario.GetOperator().Flatten(clone), status));
  // An earlier load would leave few holes for the later copies.
  scenario.WaitUntil("a copy is appended",
                     [&] { return scenario.GetEventCount("writer.flatten_copied") > 0; });
  scenario.RunWorkload(client, 1000);
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  ASSERT_TRUE(status) << status.error().message;
  DeleteParent();
  EXPECT_GT(scenario.GetEventCount("writer.flatten_yielded_to_write"), 0);
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
}

TEST_P(FlattenTest, P9ContinuesAfterTheCommandIsKilledAndThePowerIsCut) {
  int interruption_count = 0;
  for (Duration lifetime = 2ms; !Flatten(lifetime); lifetime += lifetime / 3) {
    ASSERT_LT(++interruption_count, 50);
    scenario.CutAllPower();
    scenario.ClearFaults();
    Client& client = scenario.AttachVolume(clone);
    scenario.RunWorkload(client, 20);
    client.session.Close();
  }
  EXPECT_GT(interruption_count, 0);
  DeleteParent();
}

TEST_P(FlattenTest, P9SurvivorWithALaterLayoutAndNoCopiesInheritsAgain) {
  scenario.RunFor(1s);
  NodeHost& node = scenario.GetNode(kC);
  const DiskImage image = node.GetDisk().TakeSnapshot();
  const std::vector<uint64_t> inherited_contents = clone.inherited_contents;
  ASSERT_TRUE(Flatten());
  clone.inherited_contents = inherited_contents;  // The checker has dropped them.
  node.Kill();
  node.GetDisk().RestoreSnapshot(image);
  scenario.RecoverFromCWithLatestLayouts();
  scenario.ReadAllBlocks(scenario.AttachVolume(clone));
}

TEST_P(FlattenTest, P9CommandThatResumesAfterAClientDoesNotRepeatItsCopies) {
  Status status;
  TaskGroup command;
  command.Spawn(AssignResult(scenario.GetOperator().Flatten(clone), status));
  scenario.WaitUntil("a copy is appended",
                     [&] { return scenario.GetEventCount("writer.flatten_copied") > 0; });
  // The copy never arrives.
  for (NodeHost& node : scenario.GetNodes()) node.Kill(KillMode::kCrash);
  scenario.GetAdmin().Pause();
  scenario.StartNodes({kA, kB, kC});
  Client& client = scenario.AttachVolume(clone);
  scenario.WriteBlocks(client, 0, kImageBlockCount);
  scenario.Detach(client);
  scenario.GetAdmin().Resume();
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  EXPECT_TRUE(status) << status.error().message;
}

TEST_P(FlattenTest, P9RestoredRecordWithAncestorsExposesNoDiscardedBlock) {
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  ASSERT_TRUE(Flatten());
  Client& client = scenario.AttachVolume(clone);
  scenario.Submit(client, RequestKind::kWriteZeroes, CellRange::FromBlocks(0, 10));
  scenario.Detach(client);
  for (ControllerHost& controller : scenario.GetControllers()) controller.Kill();
  scenario.GetMetadataServer().Restore(backup);
  ASSERT_TRUE(scenario.GetLayout(clone).settings.clone.HasParent());
  EXPECT_TRUE(scenario.GetInheritedContents(clone).empty());
  EXPECT_EQ(scenario.ReadBlock(scenario.AttachVolume(clone), 1), kZeroContent);
}

TEST_P(FlattenTest, P9ReplicaThatHasMissedARollbackProvesNoCopy) {
  CloneOperator& commands = scenario.GetOperator();
  CloneScenario::Snapshot& fresh = scenario.CreateSnapshot(clone);
  Client& client = scenario.AttachVolume(clone);
  scenario.WriteBlocks(client, 0, kImageBlockCount);
  scenario.RunFor(5s);
  scenario.Detach(client);
  for (ControllerHost& controller : scenario.GetControllers()) controller.Kill();
  NodeHost& node = scenario.GetMemberNode(scenario.GetLayout(clone).members.front());
  node.Kill(KillMode::kCrash);
  ASSERT_TRUE(scenario.Run(commands.RollBack(fresh)));
  ASSERT_TRUE(scenario.Run(commands.DeleteSnapshot(fresh)));
  node.Start();
  scenario.WaitUntil("the node serves", [&] { return node.IsServing(); });
  ASSERT_TRUE(Flatten());
  scenario.ReadAllBlocks(scenario.AttachVolume(clone));
}

TEST_P(FlattenTest, P7KeepsASavedGuestCurrent) {
  VirtualMachine source(scenario, scenario.GetGateway(kFirstGateway), clone);
  scenario.WaitUntil("the VM attaches", [&] { return source.IsAttached(); });
  const uint64_t write_id = scenario.WriteBlock(*source.GetClient(), 0);
  std::optional<SavedGuest> guest;
  scenario.WaitUntil("the VM is saved", [&] { return guest || (guest = source.TrySave()); });
  ASSERT_TRUE(Flatten());
  source.Exit();
  scenario.WaitUntil("the attachment ends", [&] { return source.IsReleased(); });
  VirtualMachine restored(scenario, scenario.GetGateway(kSecondGateway), clone,
                          {.is_incoming = true});
  scenario.WaitUntil("the VM attaches", [&] { return restored.IsAttached(); });
  restored.Load(guest.value());
  EXPECT_EQ(scenario.ReadBlock(*restored.GetClient(), 0), write_id);
  restored.Exit();
  scenario.WaitUntil("the attachment ends", [&] { return restored.IsReleased(); });
}

TEST_P(FlattenTest, ExcludesSnapshotsAndWaitsForEveryVoter) {
  CloneOperator& commands = scenario.GetOperator();
  CloneScenario::Snapshot& snapshot = scenario.CreateSnapshot(clone);
  EXPECT_THAT(Flatten(), FailsWith(ErrorCode::kConflict, "its snapshots would still inherit"));
  ASSERT_TRUE(scenario.Run(commands.DeleteSnapshot(snapshot)));
  Status status;
  TaskGroup command;
  command.Spawn(AssignResult(commands.Flatten(clone), status));
  scenario.WaitUntil("the flatten begins",
                     [&] { return scenario.GetLayout(clone).settings.clone.is_flattening; });
  scenario.GetNode(kC).Kill();
  scenario.RunFor(5s);
  EXPECT_THAT(scenario.Run(commands.CreateSnapshot(clone)),
              FailsWith(ErrorCode::kConflict, "is being flattened"));
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  EXPECT_THAT(status, FailsWith(ErrorCode::kTimeout, "lacks the copies"));
  EXPECT_THAT(Flatten(), FailsWith(ErrorCode::kUnavailable, "cannot flatten"));
  // Neither failure keeps the degraded clone from being backed up.
  ASSERT_TRUE(scenario.Run(commands.DeleteSnapshot(scenario.CreateSnapshot(clone))));
  scenario.StartNodes({kC});
  EXPECT_TRUE(Flatten());
  EXPECT_TRUE(Flatten());
  DeleteParent();
}

}  // namespace
}  // namespace walbd::sim
