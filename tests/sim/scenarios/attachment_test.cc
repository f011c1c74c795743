// The ownership record of a VM's volume (P7).

#include "admin/node_admin.h"
#include "tests/sim/scenarios/vm_scenario.h"

namespace walbd::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A VM at the first gateway has written block 0.
class AttachmentTest : public VmScenarioTest {
 protected:
  AttachmentTest() : VmScenarioTest({.node_count = 4, .volume_block_counts = {8}}) {}

  NodeHost& GetMemberNode(size_t member_index) {
    return scenario.GetMemberNode(scenario.GetLayout(volume).members.at(member_index));
  }

  void RecoverFromFirstMember() {
    for (NodeHost* node : {&GetMemberNode(1), &GetMemberNode(2)}) {
      node->Kill();
      node->GetDisk().Wipe();
    }
    for (NodeHost& node : scenario.GetNodes()) node.Start();
    scenario.RunFor(20s);
    const RecoveryPlan plan = Run(PlanForcedRecovery(GetAccess(), volume.name)).value();
    RunRevocation(ForceRecovery(GetAccess(), plan));
  }

  // Only the first member saves the record of the release. The second is down afterwards, and the
  // owner's gateway has restarted. Requires that the gateway cannot reach the third member.
  void ExitOwnerAndInterruptRelease() {
    GetMemberNode(1).GetDisk().GetOptions().get_extra_delay = [](DiskOperation, uint64_t,
                                                                 uint64_t) { return 100ms; };
    owner.Exit();
    const Member member = scenario.GetLayout(volume).members.front();
    while (
        scenario.FetchMemberStatus(member).value().ownership.NamesGateway(owner_gateway.GetName()))
      scenario.RunFor(1ms);
    GetMemberNode(1).Kill(KillMode::kPowerCut);
    GetMemberNode(1).GetDisk().GetOptions().get_extra_delay = nullptr;
    owner_gateway.Kill(KillMode::kPowerCut);
    owner_gateway.Start();
  }

  void ExpectReleaseSurvivesLossOfFirstMember() {
    WaitUntilReleased(owner);
    GetMemberNode(0).Kill(KillMode::kCrash);
    GetMemberNode(1).Start();
    scenario.RunFor(1s);
    EXPECT_FALSE(GetStatus().ownership.NamesGateway(owner_gateway.GetName()));
  }

  VirtualMachine& owner = StartVm(kFirstGateway);
  GatewayHost& owner_gateway = owner.GetGateway();
  const uint64_t first_write_id = Write(owner);
};
INSTANTIATE_TEST_SUITE_P(Seeds, AttachmentTest, ScenarioTest::GetSeeds());

TEST_P(AttachmentTest, P7SecondVmsAreRefusedWithoutAnEpochAcrossARestartOfEverything) {
  VirtualMachine& local_vm = LaunchVm(kFirstGateway);
  VirtualMachine& remote_vm = LaunchVm(kSecondGateway);
  const uint64_t epoch = GetStatus().ownership.epoch;
  ExpectRefusal(local_vm, ErrorCode::kConflict, "attached by gateway0 (VM process 0)");
  owner_gateway.Kill(KillMode::kCrash);
  ExpectRefusal(remote_vm, ErrorCode::kConflict, "attached by gateway0 (VM process 0)");
  EXPECT_EQ(GetStatus().ownership.epoch, epoch);
  scenario.CutAllPower();
  scenario.ClearFaults();
  EXPECT_EQ(Read(owner), first_write_id);
  StopVm(local_vm);
  StopVm(owner);
  EXPECT_EQ(Read(remote_vm), first_write_id);
}

TEST_P(AttachmentTest, P7PlainClientsAreRefusedEvenByForce) {
  owner_gateway.Kill(KillMode::kCrash);
  for (const AttachMode mode : {AttachMode::kClient, AttachMode::kForced}) {
    Client& client = scenario.BeginAttach(kSecondGateway, mode);
    scenario.WaitUntil("it is refused", [&client] { return client.session.HasEnded(); });
  }
  EXPECT_EQ(scenario.GetEventCount("client.session_refused"), 2);
}

TEST_P(AttachmentTest, P7OwnerWaitsForTheClaimOfItsDeadSession) {
  owner_gateway.Kill(KillMode::kPowerCut);
  owner_gateway.Start();
  EXPECT_EQ(Read(owner), first_write_id);
  EXPECT_FALSE(owner.GetLastError());
}

TEST_P(AttachmentTest, P7OnlyTheSameGatewayCanProveThatTheOwnerHasExited) {
  owner.Exit(1min);
  VirtualMachine& remote_vm = LaunchVm(kSecondGateway);
  ExpectRefusal(remote_vm, ErrorCode::kConflict, "attached by gateway0");
  VirtualMachine& local_vm = StartVm(kFirstGateway);
  const uint64_t write_id = Write(local_vm);
  WaitUntilReleased(owner);
  EXPECT_EQ(DescribeOwner(GetStatus()), "gateway0 (VM process 2)");
  EXPECT_EQ(Read(local_vm), write_id);
}

TEST_P(AttachmentTest, P7RecordFollowsTheVolumeToNewReplicas) {
  owner_gateway.Kill(KillMode::kCrash);
  const std::vector<Member> first_members = scenario.GetLayout(volume).members;
  for (const Member& member : first_members) {
    const NodeNames node_names(1, scenario.GetMemberNode(member).GetName());
    ASSERT_TRUE(Run(StartDrain(GetAccess(), node_names, /*is_forced=*/true)));
    scenario.WaitUntil("the replica has moved", [&] {
      return scenario.GetLayout(volume).FindMember(member.replica_id) == nullptr;
    });
    ASSERT_TRUE(Run(CancelDrain(GetAccess(), node_names)));
  }
  ExpectRefusal(LaunchVm(kSecondGateway), ErrorCode::kConflict, "attached by gateway0");
}

TEST_P(AttachmentTest, P7ReleaseRemovesARecordThatReachedOnlyOneReplica) {
  StopVm(owner);
  NodeHost& minority_node = GetMemberNode(0);
  GetMemberNode(2).Kill(KillMode::kCrash);
  VirtualMachine& vm = LaunchVm(kSecondGateway);
  scenario.WaitUntil("the VM has a quorum of promises", [&vm] {
    return vm.GetClient()->session.DescribeState().contains("starting an epoch");
  });
  GetMemberNode(1).Kill(KillMode::kPowerCut);
  scenario.RunFor(100ms);
  ASSERT_EQ(DescribeOwner(GetStatus()), "gateway1 (VM process 1)");
  minority_node.Kill(KillMode::kCrash);
  for (const size_t index : {1, 2}) GetMemberNode(index).Start();
  StopVm(vm);
  minority_node.Start();
  GetMemberNode(1).Kill(KillMode::kCrash);
  EXPECT_EQ(Read(StartVm(kFirstGateway)), first_write_id);
}

TEST_P(AttachmentTest, AttachmentThatACommittedStatusOmitsStaysDeleted) {
  StopVm(owner);
  scenario.GetControllers().front().Kill();
  scenario.RunFor(15s);
  const VolumeLayout layout = scenario.GetLayout(volume);
  const auto run_command = [&](OwnershipCommand command) {
    return RunOwnershipCommand(GetAccess(), layout, std::move(command));
  };
  ASSERT_TRUE(Run(run_command(CreateAttachmentCommand{"pod", owner_gateway.GetName()})));
  // The deletion reaches only the first member.
  GetMemberNode(2).Kill(KillMode::kCrash);
  auto& get_extra_delay = GetMemberNode(1).GetDisk().GetOptions().get_extra_delay;
  get_extra_delay = [](DiskOperation, uint64_t, uint64_t) { return 100ms; };
  TaskResult<Status> result;
  TaskGroup deletion;
  deletion.Spawn(StoreResult(run_command(DeleteAttachmentCommand{"pod"}), result));
  while (scenario.FetchMemberStatus(layout.members.front()).value().ownership.HasHolders())
    scenario.RunFor(1ms);
  GetMemberNode(1).Kill(KillMode::kPowerCut);
  deletion.CancelAll();
  get_extra_delay = nullptr;
  GetMemberNode(2).Start();
  scenario.RunFor(15s);

  EXPECT_FALSE(
      Run(GetCommittedVolumeStatus(GetAccess(), volume.name)).value().ownership.HasHolders());
  GetMemberNode(0).Kill(KillMode::kCrash);
  GetMemberNode(1).Start();
  scenario.RunFor(15s);
  EXPECT_EQ(CountHolders(), 0);
  ASSERT_TRUE(Run(run_command(DeleteAttachmentCommand{"pod"})));
}

TEST_P(AttachmentTest, P7ReleaseThatReachedOnlyOneReplicaIsRepeatedDespiteAStaleClaim) {
  scenario.GetControllers().front().Kill();
  scenario.GetNetwork().Partition(owner_gateway.GetName(), GetMemberNode(2).GetName());
  ExitOwnerAndInterruptRelease();
  scenario.GetNetwork().HealAll();
  ExpectReleaseSurvivesLossOfFirstMember();
}

TEST_P(AttachmentTest, P7ReleaseBesideADestinationThatReachedOnlyOneReplicaIsRepeated) {
  OpenHandover(kSecondGateway);
  Migrate(owner, kSecondGateway).GetGateway().Kill(KillMode::kCrash);
  scenario.GetControllers().front().Kill();
  GetMemberNode(2).Kill(KillMode::kCrash);
  ExitOwnerAndInterruptRelease();
  GetMemberNode(2).Start();
  ExpectReleaseSurvivesLossOfFirstMember();
  CloseHandover();
}

TEST_P(AttachmentTest, ReleaseIsRetriedAfterARestoreOfEtcdHasUndoneAResize) {
  Catalog catalog(scenario.GetAdmin().GetMetadata());
  StopVm(owner);
  scenario.GetControllers().front().Kill();
  VolumeRecord record = Run(catalog.GetVolume(volume.name)).value();
  scenario.ChangeLayout();
  scenario.ChangeLayout();
  const VolumeLayout live_layout = scenario.GetLayout(volume);
  Client& client = scenario.Attach(kFirstGateway);  // It delivers `live_layout` to the replicas.
  client.session.Close();
  const auto record_layout = [&](const VolumeLayout& layout) {
    VolumeRecord proposal = Run(catalog.GetVolume(volume.name)).value();
    proposal.layout = layout;
    ASSERT_TRUE(Run(CommitVolumeRecord(GetAccess(), proposal)));
  };
  record.layout.AdvanceMembership();
  record.layout.size_bytes *= 2;
  record_layout(record.layout);
  VirtualMachine& vm = LaunchVm(kSecondGateway);
  scenario.RunFor(1s);
  record_layout(live_layout);
  StopVm(vm);
  EXPECT_EQ(Read(StartVm(kSecondGateway)), first_write_id);
}

TEST_P(AttachmentTest, P7OwnerThatWasCutOffNeverReturnsAfterATakeover) {
  scenario.GetNetwork().Isolate(owner_gateway.GetName());
  scenario.BeginWrite(*owner.GetClient(), 0);
  VirtualMachine& successor = LaunchVm(kSecondGateway);
  ExpectRefusal(successor, ErrorCode::kConflict, "walbd volume takeover");
  TakeOver(kSecondGateway);
  const uint64_t write_id = Write(successor);
  StopVm(successor);
  CloseHandover();
  scenario.GetNetwork().HealAll();
  ExpectFenced(owner);
  EXPECT_THAT(GetGrants(), ElementsAre("gateway1"));
  EXPECT_EQ(Read(StartVm(kFirstGateway)), write_id);
}

TEST_P(AttachmentTest, P7TakeoverReplacesAHungVmAtTheSameGateway) {
  TakeOver(kFirstGateway);
  ExpectFenced(owner);
  Write(StartVm(kFirstGateway));
  ExpectRefusal(LaunchVm(kFirstGateway), ErrorCode::kConflict, "(VM process 1)");
  CloseHandover();
}

TEST_P(AttachmentTest, P7ForcedDetachAffectsOnlyTheNamedGateway) {
  ASSERT_TRUE(Run(RevokeAttachment(GetAccess(), volume.name, "gateway1")));
  Write(owner);
  EXPECT_FALSE(owner.GetLastError());
  RunRevocation(RevokeAttachment(GetAccess(), volume.name, "gateway0"));
  ExpectFenced(owner);
  EXPECT_EQ(DescribeOwner(GetStatus()), std::nullopt);
}

TEST_P(AttachmentTest, P7DeletionOfADisconnectedVmsVolumeNeedsForce) {
  owner_gateway.Kill(KillMode::kCrash);
  scenario.RunFor(1s);
  EXPECT_THAT(Run(DeleteVolume(GetAccess(), volume.name)).error().message,
              HasSubstr("attached by gateway0 (VM process 0)"));
  for (const Member& member : scenario.GetLayout(volume).members) {
    const DeleteReplicaRequest request{.replica_id = member.replica_id, .generation = UINT64_MAX};
    EXPECT_EQ(scenario.CallStore(member.store, request).error().code, ErrorCode::kConflict);
  }
  EXPECT_TRUE(Run(DeleteVolume(GetAccess(), volume.name, {.is_forced = true})));
  vms.clear();
  scenario.GetVolumes().clear();
}

TEST_P(AttachmentTest, StaleRecordOfOneReplicaDoesNotPreventADeletion) {
  NodeHost& stale_node = GetMemberNode(0);
  scenario.GetControllers().front().Kill();
  stale_node.Kill(KillMode::kCrash);
  StopVm(owner);
  stale_node.Start();
  scenario.WaitUntil("the node serves", [&] { return stale_node.IsServing(); });
  GetMemberNode(1).Kill(KillMode::kCrash);
  EXPECT_TRUE(Run(DeleteVolume(GetAccess(), volume.name)));
  scenario.GetVolumes().clear();
}

TEST_P(AttachmentTest, P7NoVmContinuesAfterAForcedRecovery) {
  VirtualMachine* vm = &owner;
  for (const bool restarts_gateway : {false, true}) {
    Write(*vm);
    CheckHealthBecomesOk(scenario);
    if (restarts_gateway) vm->GetGateway().Kill(KillMode::kCrash);
    RecoverFromFirstMember();
    vm->GetGateway().Start();
    ExpectFenced(*vm);
    StopVm(*vm);
    vm = &StartVm(kSecondGateway);
  }
  Write(*vm);
}

TEST_P(AttachmentTest, HandoverEndWaitsForTheReleaseOfTheSource) {
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = Migrate(owner, kSecondGateway);
  owner.Exit(/*release_delay=*/1s);
  CloseHandover();
  OpenHandover(kFirstGateway);
  Write(destination);
  CloseHandover();
}

TEST_P(AttachmentTest, RecoveryFromAReplicaThatMissedAnExitAdmitsANewVm) {
  scenario.RunFor(1s);
  GetMemberNode(0).Kill(KillMode::kCrash);
  StopVm(owner);
  RecoverFromFirstMember();
  EXPECT_EQ(Read(StartVm(kSecondGateway)), first_write_id);
}

TEST_P(AttachmentTest, P7FencedVmWithAnOpenSessionDoesNotReturnAfterARecovery) {
  scenario.RunFor(1s);
  for (const size_t index : {1, 2}) {
    scenario.GetNetwork().Partition(owner_gateway.GetName(), GetMemberNode(index).GetName());
  }
  GetMemberNode(0).Kill(KillMode::kCrash);
  scenario.RunFor(10s);
  RunRevocation(RevokeAttachment(GetAccess(), volume.name, std::nullopt));
  scenario.GetNetwork().Partition(owner_gateway.GetName(), GetMemberNode(0).GetName());
  RecoverFromFirstMember();
  scenario.ClearFaults();
  ExpectFenced(owner);
}

TEST_P(AttachmentTest, P7DestinationDoesNotSucceedItsSourceAfterAForcedRecovery) {
  for (const bool has_lost_join : {false, true}) {
    VirtualMachine& source = has_lost_join ? StartVm(kFirstGateway) : owner;
    CheckHealthBecomesOk(scenario);
    if (has_lost_join) GetMemberNode(0).Kill(KillMode::kCrash);
    VirtualMachine& destination = Migrate(source, kSecondGateway);
    scenario.RunFor(1s);
    RecoverFromFirstMember();
    StopVm(source);
    ExpectFenced(destination);
    StopVm(destination);
  }
}

TEST_P(AttachmentTest, P7NeitherVmResumesAfterARecoveryFromAReplicaThatMissedATakeover) {
  scenario.RunFor(1s);
  GetMemberNode(0).Kill(KillMode::kCrash);
  TakeOver(kSecondGateway);
  VirtualMachine& successor = LaunchVm(kSecondGateway);
  WaitUntilAttached(successor);
  successor.GetGateway().Kill(KillMode::kCrash);
  RecoverFromFirstMember();
  successor.GetGateway().Start();
  ExpectFenced(owner);
  ExpectFenced(successor);
  StopVm(successor);
  TakeOver(kSecondGateway);
  EXPECT_EQ(Read(StartVm(kSecondGateway)), first_write_id);
  CloseHandover();
}

TEST_P(AttachmentTest, P7SavedGuestIsNotRestoredAfterAForcedRecovery) {
  const SavedGuest guest = Save(owner);
  StopVm(owner);
  CheckHealthBecomesOk(scenario);
  RecoverFromFirstMember();
  ExpectFenced(Restore(guest, kSecondGateway));
}

TEST_P(AttachmentTest, P7UnacknowledgedWriteOfADeletedAttachmentOutdatesASavedGuest) {
  const SavedGuest guest = Save(owner);
  StopVm(owner);
  VirtualMachine& named_vm = StartVm(kSecondGateway, {.is_named = true});
  const auto count_appended_blocks = [this] {
    uint64_t count = 0;
    for (size_t index = 0; index < scenario.GetNodes().size(); ++index)
      count += scenario.FetchStatistics(index).appended_blocks;
    return count;
  };
  const uint64_t block_count = count_appended_blocks();
  for (NodeHost& node : scenario.GetNodes())
    node.GetDisk().GetOptions().get_extra_delay = [](auto...) { return 50ms; };
  bool is_acknowledged = false;
  named_vm.GetClient()->session.Submit({RequestKind::kWrite, CellRange::FromBlocks(0)},
                                       [&is_acknowledged] { is_acknowledged = true; });
  while (count_appended_blocks() < block_count + 3) scenario.RunFor(1ms);
  named_vm.GetGateway().Kill(KillMode::kCrash);
  for (NodeHost& node : scenario.GetNodes()) node.GetDisk().GetOptions().get_extra_delay = nullptr;
  StopVm(named_vm);
  ASSERT_FALSE(is_acknowledged);
  VirtualMachine& restored_vm = Restore(guest, kFirstGateway);
  ExpectFenced(restored_vm);
  StopVm(restored_vm);
  EXPECT_NE(Read(StartVm(kFirstGateway)), first_write_id);
}

TEST_P(AttachmentTest, HandoverMovesTheGrantWithTheDestinationsFirstWrite) {
  OpenHandover(kSecondGateway);
  Write(Migrate(owner, kSecondGateway));
  CloseHandover();
  EXPECT_THAT(GetGrants(), ElementsAre("gateway1"));
}

TEST_P(AttachmentTest, CancelledHandoverEndsTheGrantThatItAdded) {
  OpenHandover(kSecondGateway);
  EXPECT_THAT(GetGrants(), ElementsAre("gateway1"));
  StopVm(Migrate(owner, kSecondGateway));
  CloseHandover();
  EXPECT_THAT(GetGrants(), IsEmpty());
}

TEST_P(AttachmentTest, P7HandoverAdmitsNoOtherGuestAtItsDestination) {
  OpenHandover(kSecondGateway);
  VirtualMachine& other_vm = LaunchVm(kSecondGateway);
  ExpectRefusal(other_vm, ErrorCode::kConflict, "attached by gateway0 (VM process 0)");
  StopVm(other_vm);
  CloseHandover();
}

TEST_P(AttachmentTest, P7IdleDestinationSucceedsASourceThatExits) {
  OpenHandover(kSecondGateway);
  StopVm(Migrate(owner, kSecondGateway));  // A failed attempt does not block the next.
  VirtualMachine& destination = Migrate(owner, kSecondGateway);
  VirtualMachine& third_vm = LaunchVm(kFirstGateway);
  owner.Exit(500ms);
  CloseHandover();
  EXPECT_THAT(GetGrants(), ElementsAre("gateway1"));
  ExpectRefusal(third_vm, ErrorCode::kConflict, "attached by gateway1");
  Write(destination);
  EXPECT_FALSE(destination.GetLastError());
}

TEST_P(AttachmentTest, P7TakeoverKeepsTheDestinationOfASourceWhoseGatewayIsDown) {
  OpenHandover(kSecondGateway);
  VirtualMachine& destination = Migrate(owner, kSecondGateway);
  owner_gateway.Kill(KillMode::kCrash);
  EXPECT_EQ(Run(EndHandover(GetAccess(), volume.name)).error().code, ErrorCode::kConflict);
  TakeOver(kSecondGateway);
  CloseHandover();
  Write(destination);
  EXPECT_FALSE(destination.GetLastError());
  owner_gateway.Start();
  ExpectFenced(owner);
}

}  // namespace
}  // namespace walbd::sim
