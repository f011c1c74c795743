// VMs on confined gateways that follow the protocol, while replicas and commands are cut off.

#include "controller/member_requests.h"
#include "controller/settings_update.h"
#include "io/concurrency.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/volume_commands.h"
#include "tests/sim/scenarios/vm_scenario.h"

namespace walbd::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ConfinedVmTest : public VmScenarioTest {
 protected:
  ConfinedVmTest()
      : VmScenarioTest({.gateway_access = GatewayAccess::kConfined, .volume_block_counts = {8}}) {}

  const std::string& GetGatewayName(size_t index) { return scenario.GetGateway(index).GetName(); }

  void OpenHandoverThatAddsGrant(size_t gateway_index) {
    ASSERT_TRUE(Run(EndGrants(scenario, volume, GetGatewayName(gateway_index))));
    ASSERT_TRUE(Run(sim::OpenHandover(scenario, volume, NameDestination(gateway_index),
                                      /*is_takeover=*/false)));
  }

  // Runs a detach of all gateways until etcd has its first change, which no replica has yet.
  void StartDetach(TaskGroup& command, Status& detached) {
    const uint64_t generation = scenario.GetLayout(volume).generation;
    command.Spawn(AssignResult(DetachIdleVolume(scenario, volume, std::nullopt), detached));
    scenario.WaitUntil("etcd has the change",
                       [&] { return scenario.GetLayout(volume).generation > generation; });
  }

  // Returns a VM of the first gateway that attaches after the detach has found the volume unused.
  // The command has then run up to its first change of etcd.
  VirtualMachine& AttachVmDuringDetach(TaskGroup& command, Status& detached) {
    scenario.GetControllers().front().Kill();
    scenario.Partition(kFirstGateway, {kA, kB, kC});
    VirtualMachine& vm = LaunchVm(kFirstGateway);  // Its layout precedes the detach.
    scenario.RunFor(20ms);
    StartDetach(command, detached);
    scenario.GetAdmin().Pause();
    scenario.GetNetwork().HealAll();
    WaitUntilAttached(vm);
    scenario.GetAdmin().Resume();
    return vm;
  }

  // Grants the volume to the first gateway while a detach runs. Returns the result of the detach.
  Status GrantDuringDetach(bool waits_for_confirmation) {
    scenario.GetControllers().front().Kill();
    StopVm(StartVm(kFirstGateway));
    // The command then waits for C, before it can commit an epoch.
    scenario.GetNode(kC).Kill();
    scenario.GetNode(kA).Kill();
    scenario.StartNodes({kA});
    TaskGroup command;
    Status detached;
    StartDetach(command, detached);
    while (waits_for_confirmation && command.GetTaskCount() == 1 &&
           scenario.FetchReplicaStatus(kA).value().owner_session_id == 0) {
      scenario.RunFor(10ms);
    }
    EXPECT_EQ(command.GetTaskCount(), 1);
    const SettingsEditor grant = [&](const VolumeStatus& status, VolumeSettings& settings) {
      settings = status.record.layout.settings;  // As if the outcome were not final yet.
      AddGrant(settings, GetGatewayName(kFirstGateway));
      return Status();
    };
    EXPECT_TRUE(Run(UpdateSettings(GetAccess(), volume.name, grant)));
    scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
    return detached;
  }

  // Only C, which is down afterwards, records a VM of the second gateway.
  void LeaveUnfinishedAttachOnNodeC() {
    scenario.GetControllers().front().Kill();
    GatewayHost& gateway = scenario.GetGateway(kSecondGateway);
    scenario.Partition(kSecondGateway, {kB});
    scenario.GetNetwork().SetPathBandwidth(gateway.GetName(), scenario.GetNode(kA).GetName(),
                                           4 * kKiB);
    LaunchVm(kSecondGateway);
    while (!scenario.FetchReplicaStatus(kC).value().ownership.HasHolders()) scenario.RunFor(1ms);
    scenario.Partition(kSecondGateway, {kA});
    gateway.Kill();
    scenario.RunFor(100ms);  // C reports the record before it is durable.
    scenario.GetNode(kC).Kill();
    scenario.RunFor(10s);
    ASSERT_FALSE(GetStatus().ownership.HasHolders());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ConfinedVmTest, ScenarioTest::GetSeeds());

TEST_P(ConfinedVmTest, SourceReleasesTheReplicaThatMissedATakeover) {
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.GetControllers().front().Kill();
  OpenHandover(kSecondGateway);
  scenario.RunFor(1s);
  scenario.Partition(kFirstGateway, {kA, kC});
  scenario.Partition(kSecondGateway, {kB});
  Client& destination = scenario.Attach(kSecondGateway, AttachMode::kForced);
  scenario.WriteBlock(destination, 0);
  scenario.GetNode(kC).Kill();
  scenario.RunFor(15s);
  scenario.GetNetwork().HealAll();
  const uint64_t write_id = scenario.WriteBlock(destination, 0);
  EXPECT_EQ(scenario.ReadBlock(destination, 0), write_id);
  scenario.StartNodes({kC});
  CloseHandover();
}

TEST_P(ConfinedVmTest, ReplicaThatMissedAGrantFollowsARecordWithItsHolder) {
  ASSERT_TRUE(Run(EndGrants(scenario, volume, GetGatewayName(kSecondGateway))));
  VirtualMachine& source = StartVm(kFirstGateway);
  Write(source);
  scenario.GetNode(kC).Kill();
  ASSERT_TRUE(Run(GrantVolume(scenario, volume, scenario.GetGateway(kSecondGateway))));
  Migrate(source, kSecondGateway);
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  EXPECT_EQ(scenario.FetchReplicaStatus(kC).value().ownership.ListHolders().size(), 2);
}

TEST_P(ConfinedVmTest, P8MigrationNeedsAGrantAndNoHandover) {
  ASSERT_TRUE(Run(EndGrants(scenario, volume, GetGatewayName(kSecondGateway))));
  VirtualMachine& source = StartVm(kFirstGateway);
  const uint64_t write_id = Write(source);
  VirtualMachine& destination = LaunchVm(kSecondGateway, {.is_incoming = true});
  destination.Load(Save(source));
  ExpectRefusal(destination, ErrorCode::kPermissionDenied, "is not granted");
  ASSERT_TRUE(Run(GrantVolume(scenario, volume, destination.GetGateway())));
  EXPECT_EQ(Read(destination), write_id);
  Write(destination);
  ExpectFenced(source);
}

TEST_P(ConfinedVmTest, P7SlowEndOfAHandoverNeverEndsTheGrantOfALaterVm) {
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = Migrate(source, kSecondGateway);
  StopVm(source);
  TaskGroup command;
  Result<VolumeLayout> ended;
  command.Spawn(AssignResult(EndHandover(GetAccess(), volume.name), ended));
  scenario.WaitUntil("etcd has no handover",
                     [&] { return !scenario.GetLayout(volume).settings.handover; });
  scenario.GetNetwork().Partition("admin",
                                  scenario.GetNode(kC).GetName());  // It delays the command.
  scenario.RunFor(200ms);
  StopVm(destination);
  // The handover has completed, so this VM needs a new grant, which the command must keep.
  VirtualMachine& later_vm = LaunchVm(kFirstGateway);
  scenario.RunFor(100ms);
  EXPECT_FALSE(later_vm.IsAttached());
  ASSERT_EQ(command.GetTaskCount(), 1);
  ASSERT_TRUE(Run(GrantVolume(scenario, volume, scenario.GetGateway(kFirstGateway))));
  WaitUntilAttached(later_vm);
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  EXPECT_TRUE(ended);
  Write(later_vm);
}

// The destination's exit starts an epoch, which the command meets at each of its steps.
TEST_P(ConfinedVmTest, EndOfAHandoverWaitsForAnAttachThatBeginsMeanwhile) {
  scenario.GetControllers().front().Kill();
  for (int index = 0; index < 64; ++index) {
    const size_t gateway_index = index % 2 == 0 ? kSecondGateway : kFirstGateway;
    VirtualMachine& source = StartVm(index % 2 == 0 ? kFirstGateway : kSecondGateway);
    OpenHandover(gateway_index);
    VirtualMachine& destination = Migrate(source, gateway_index);
    StopVm(source);
    Write(destination);
    TaskGroup command;
    Result<VolumeLayout> ended;
    command.Spawn(AssignResult(EndHandover(GetAccess(), volume.name), ended));
    scenario.RunFor(50us * (1 << (index % 8)));
    scenario.GetAdmin().Pause();
    destination.Exit();
    scenario.RunFor(100us * (1 << (index / 8)));
    scenario.GetGateway(gateway_index).Pause();
    scenario.GetAdmin().Resume();
    scenario.RunFor(100ms);
    scenario.GetGateway(gateway_index).Resume();
    scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
    ASSERT_TRUE(ended) << ended.error().message;
    WaitUntilReleased(destination);
  }
}

// The source exits after the command has decided on a cancellation, and before the replicas know.
TEST_P(ConfinedVmTest, P7CancellationNeverEndsTheGrantOfAVmThatHasTheVolume) {
  scenario.GetControllers().front().Kill();
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandoverThatAddsGrant(kSecondGateway);
  TaskGroup command;
  Result<VolumeLayout> ended;
  command.Spawn(AssignResult(EndHandover(GetAccess(), volume.name), ended));
  scenario.WaitUntil("etcd has no handover",
                     [&] { return !scenario.GetLayout(volume).settings.handover; });
  scenario.GetAdmin().Pause();
  scenario.Partition(kSecondGateway, {kA, kB, kC});
  VirtualMachine& late_vm = LaunchVm(kSecondGateway);  // Its layout has the grant.
  scenario.RunFor(20ms);
  scenario.GetAdmin().Resume();
  scenario.WaitUntil("etcd has one grant", [&] { return GetGrants().size() == 1; });
  scenario.GetAdmin().Pause();
  StopVm(source);
  scenario.GetNetwork().HealAll();
  scenario.RunFor(2s);
  EXPECT_FALSE(late_vm.IsAttached());
  scenario.GetAdmin().Resume();
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  ExpectRefusal(late_vm, ErrorCode::kPermissionDenied, "is not granted");
  EXPECT_EQ(DescribeOwner(GetStatus()), std::nullopt);
}

TEST_P(ConfinedVmTest, P8CompletedHandoverEndsTheGrantOfTheSource) {
  scenario.GetControllers().front().Kill();
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = Migrate(source, kSecondGateway);
  EXPECT_EQ(Run(EndHandover(GetAccess(), volume.name)).error().code, ErrorCode::kConflict);
  ASSERT_EQ(GetGrants().size(), 2);
  StopVm(source);
  StopVm(destination);
  ExpectRefusal(LaunchVm(kFirstGateway), ErrorCode::kPermissionDenied, "is not granted");
  CloseHandover();
  EXPECT_THAT(GetGrants(), ElementsAre(GetGatewayName(kSecondGateway)));
  Write(StartVm(kSecondGateway));
}

TEST_P(ConfinedVmTest, P8FailedHandoverEndsTheGrantThatItAdded) {
  scenario.GetControllers().front().Kill();
  VirtualMachine& source = StartVm(kFirstGateway);
  OpenHandoverThatAddsGrant(kSecondGateway);
  Migrate(source, kSecondGateway);
  Write(source);
  CloseHandover();
  EXPECT_THAT(GetGrants(), ElementsAre(GetGatewayName(kFirstGateway)));
  Write(source);
}

// A's record does not name the second gateway, so A accepts C's record only with C's proof.
TEST_P(ConfinedVmTest, RecordThatNamesAGatewayWithoutAGrantCommitsWithoutAController) {
  LeaveUnfinishedAttachOnNodeC();
  ASSERT_TRUE(Run(EndGrants(scenario, volume, GetGatewayName(kSecondGateway))));
  scenario.GetNode(kB).Kill();
  scenario.StartNodes({kC});
  VirtualMachine& vm = LaunchVm(kFirstGateway);
  vm.Exit();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.GetEventCount("replica.foreign_record_ignored"), 0);
  EXPECT_TRUE(vm.IsReleased());
  EXPECT_TRUE(scenario.FetchReplicaStatus(kA).value().ownership.NamesGateway(
      GetGatewayName(kSecondGateway)));
  RunRevocation(DetachVolumeByForce(scenario, volume, std::nullopt));
}

// C signs its OwnershipProof with another key, so A ignores the proof, as release 0.2 does.
TEST_P(ConfinedVmTest, SessionYieldsToTheControllerIfReplicasIgnoreItsRecord) {
  LeaveUnfinishedAttachOnNodeC();
  ASSERT_TRUE(Run(EndGrants(scenario, volume, GetGatewayName(kSecondGateway))));
  scenario.GetNode(kB).Kill();
  scenario.GetNode(kC).SetLayoutKey({});
  scenario.StartNodes({kC});
  // With that key, C accepts no layout from a gateway.
  const VolumeLayout layout = scenario.GetLayout(volume);
  Run(SendLayout(GetAccess().stores, layout.members, layout));
  VirtualMachine& vm = LaunchVm(kFirstGateway);
  vm.Exit();
  scenario.RunFor(30s);
  ASSERT_GT(scenario.GetEventCount("replica.foreign_record_ignored"), 0);
  ASSERT_FALSE(vm.IsReleased());
  scenario.GetControllers().front().Start();
  WaitUntilReleased(vm);
  RunRevocation(DetachVolumeByForce(scenario, volume, std::nullopt));
}

TEST_P(ConfinedVmTest, DetachIsRefusedUntilTheVmHasExited) {
  VirtualMachine& vm = StartVm(kFirstGateway);
  const Result<VolumeLayout> refused = Run(DetachVolume(GetAccess(), volume.name, {}));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kConflict);
  Write(vm);
  vm.Exit(/*release_delay=*/500ms);
  ASSERT_TRUE(Run(DetachVolume(GetAccess(), volume.name, {})));
  EXPECT_THAT(GetGrants(), IsEmpty());
}

TEST_P(ConfinedVmTest, P7DetachNeverEndsTheGrantOfAVmThatAttachesMeanwhile) {
  TaskGroup command;
  Status detached;
  VirtualMachine& vm = AttachVmDuringDetach(command, detached);
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  ASSERT_FALSE(detached);
  EXPECT_THAT(detached.error().message, testing::HasSubstr("VM process"));
  EXPECT_THAT(GetGrants(), ElementsAre(GetGatewayName(kFirstGateway)));
  Write(vm);
  StopVm(vm);
  Write(StartVm(kFirstGateway));
}

TEST_P(ConfinedVmTest, P7RepeatedDetachSettlesAnInterruptedOneAndKeepsTheGrantInUse) {
  Status detached;
  TaskGroup command;
  VirtualMachine& vm = AttachVmDuringDetach(command, detached);
  command.CancelAll();
  EXPECT_FALSE(Run(DetachIdleVolume(scenario, volume, std::nullopt)));
  EXPECT_THAT(GetGrants(), ElementsAre(GetGatewayName(kFirstGateway)));
  Write(vm);
  StopVm(vm);
  Write(StartVm(kFirstGateway));
}

TEST_P(ConfinedVmTest, InterruptedDetachAdmitsNoVmUntilTheControllerSettlesIt) {
  scenario.GetControllers().front().Kill();
  Status detached;
  TaskGroup command;
  StartDetach(command, detached);
  command.CancelAll();
  VirtualMachine& vm = LaunchVm(kFirstGateway);
  ExpectRefusal(vm, ErrorCode::kConflict, "is being detached");
  scenario.GetControllers().front().Start();
  ExpectRefusal(vm, ErrorCode::kPermissionDenied, "is not granted");
  EXPECT_THAT(GetGrants(), IsEmpty());
}

TEST_P(ConfinedVmTest, P8DetachFailsIfAGrantCancelsIt) {
  EXPECT_FALSE(GrantDuringDetach(/*waits_for_confirmation=*/true));
  Write(StartVm(kFirstGateway));
}

// Until it has confirmed its first change, the command may repeat that after the grant.
TEST_P(ConfinedVmTest, P8DetachThatRacesWithAGrantSucceedsOnlyIfItEndsTheGrant) {
  if (GrantDuringDetach(/*waits_for_confirmation=*/false)) {
    EXPECT_THAT(GetGrants(), IsEmpty());
    ExpectRefusal(LaunchVm(kFirstGateway), ErrorCode::kPermissionDenied, "is not granted");
  } else {
    Write(StartVm(kFirstGateway));
  }
}

TEST_P(ConfinedVmTest, ForcedDetachOutranksTheRecordOfAnUnfinishedAttach) {
  LeaveUnfinishedAttachOnNodeC();
  RunRevocation(
      DetachVolumeByForce(scenario, volume, scenario.GetGateway(kSecondGateway).GetName()));
  scenario.StartNodes({kC});
  EXPECT_EQ(DescribeOwner(GetStatus()), std::nullopt);
}

TEST_P(ConfinedVmTest, CommittedRecordOutranksTheRecordOfAnUnfinishedAttach) {
  LeaveUnfinishedAttachOnNodeC();
  ASSERT_TRUE(Run(EndGrants(scenario, volume, std::nullopt)));
  ASSERT_TRUE(Run(CommitOwnershipRecord(GetAccess(), scenario.GetLayout(volume))));
  scenario.StartNodes({kC});
  EXPECT_EQ(DescribeOwner(GetStatus()), std::nullopt);
}

TEST_P(ConfinedVmTest, ForcedDetachWaitsForTheEpochOfAnAttachInProgress) {
  LeaveUnfinishedAttachOnNodeC();
  const std::string& detached_name = scenario.GetGateway(kSecondGateway).GetName();
  // After this unclean restart, a new session waits for C before it starts its epoch.
  scenario.GetNode(kA).Kill();
  scenario.StartNodes({kA});
  LaunchVm(kFirstGateway);
  scenario.RunFor(200ms);
  ASSERT_EQ(GetStatus().owner_name, scenario.GetGateway(kFirstGateway).GetName());
  ASSERT_FALSE(GetStatus().ownership.HasHolders());
  RunRevocation(DetachVolumeByForce(scenario, volume, detached_name));
  scenario.GetGateway(kFirstGateway).Kill();
  scenario.StartNodes({kC});
  EXPECT_FALSE(GetStatus().ownership.NamesGateway(detached_name));
}

// One replica has a grant whose command failed, and a restore of etcd hides it from the next one.
TEST_P(ConfinedVmTest, P8EndOfAGrantOutranksAnUnconfirmedGrantThatEtcdHasLost) {
  ASSERT_TRUE(Run(EndGrants(scenario, volume, std::nullopt)));
  scenario.GetControllers().front().Kill();
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  TaskGroup command;
  Status granted;
  command.Spawn(
      AssignResult(GrantVolume(scenario, volume, scenario.GetGateway(kSecondGateway)), granted));
  scenario.WaitUntil("etcd has the grant", [&] { return !GetGrants().empty(); });
  for (const size_t node_index : {kA, kB}) scenario.GetNode(node_index).Kill();
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  ASSERT_FALSE(granted);
  scenario.GetNode(kC).Kill();
  scenario.GetMetadataServer().Restore(backup);
  scenario.StartNodes({kA, kB});
  ASSERT_TRUE(Run(EndGrants(scenario, volume, std::nullopt)));
  scenario.ClearFaults();
  scenario.RunFor(60s);
  EXPECT_THAT(GetGrants(), IsEmpty());
}

TEST_P(ConfinedVmTest, P8ReplicasWithAConflictingLayoutDoNotConfirmTheEndOfAGrant) {
  scenario.GetControllers().front().Kill();
  VolumeLayout fork = scenario.GetLayout(volume);  // Of a command whose record etcd has lost.
  fork.AdvanceSettings();
  fork.signature = ComputeSignature(fork, kLayoutKey);
  scenario.GetAdmin().SetMetadataFaults({.max_delay = 1s});
  TaskGroup command;
  Status ended;
  command.Spawn(AssignResult(EndGrants(scenario, volume, std::nullopt), ended));
  scenario.WaitUntil("etcd has no grant", [&] { return GetGrants().empty(); });
  ASSERT_TRUE(Run(SendLayout(GetAccess().stores, fork.members, fork)).front());
  scenario.WaitUntil("the command ends", [&] { return command.GetTaskCount() == 0; });
  scenario.GetAdmin().SetMetadataFaults({});
  EXPECT_FALSE(ended);
}

}  // namespace
}  // namespace walbd::sim
