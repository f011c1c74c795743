// Guests that move between processes, read-only VMs and named attachments (P7).

#include "controller/settings_update.h"
#include "tests/sim/scenarios/vm_scenario.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

// A VM at the first gateway has written block 0.
class MigrationTest : public VmScenarioTest {
 protected:
  MigrationTest() : VmScenarioTest({.volume_block_counts = {8}}) {}

  void OpenUnverifiedHandover() {
    OpenHandover(kSecondGateway);
    const SettingsEditor edit = [](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
      if (settings.handover) settings.handover->is_unverified = true;
      return Status();
    };
    ASSERT_TRUE(Run(UpdateSettings(GetAccess(), volume.name, edit)));
  }

  VirtualMachine& source = StartVm(kFirstGateway);
  const uint64_t first_write_id = Write(source);
};
INSTANTIATE_TEST_SUITE_P(Seeds, MigrationTest, ScenarioTest::GetSeeds());

TEST_P(MigrationTest, P7DestinationsFirstWriteFencesTheSourceWithoutAStall) {
  VirtualMachine* vm = &source;
  for (const size_t gateway_index : {kFirstGateway, kSecondGateway}) {
    VirtualMachine& destination = StartVm(gateway_index, {.is_incoming = true});
    const uint64_t write_id = Write(*vm);
    destination.Load(Save(*vm));
    EXPECT_EQ(Read(destination), write_id);
    EXPECT_EQ(Read(*vm), write_id);
    Write(destination);
    EXPECT_LT(destination.GetClient()->session.GetMaxLatency(), kMaxStall);
    ExpectRefusal(*vm, ErrorCode::kPermissionDenied, "another process of the same guest");
    vm = &destination;
  }
}

TEST_P(MigrationTest, P7ResumedSourceFencesAnIdleDestination) {
  VirtualMachine& destination = Migrate(source, kSecondGateway);
  Write(source);
  EXPECT_FALSE(source.GetLastError());
  ExpectFenced(destination);
  StopVm(source);
  ExpectFenced(destination);
}

TEST_P(MigrationTest, P7WriteAfterASaveOutdatesTheSavedState) {
  const SavedGuest guest = Save(source);
  Write(source);
  StopVm(source);
  ExpectFenced(Restore(guest, kFirstGateway));
}

TEST_P(MigrationTest, P7OnlyOneOfTwoConcurrentWritersSucceeds) {
  VirtualMachine& destination = Migrate(source, kSecondGateway);
  scenario.BeginWrite(*source.GetClient(), 0);
  scenario.BeginWrite(*destination.GetClient(), 0);
  scenario.RunFor(15s);
  ASSERT_NE(source.IsAttached(), destination.IsAttached());
  EXPECT_EQ((source.IsAttached() ? source : destination).GetClient()->session.GetPendingCount(), 0);
}

TEST_P(MigrationTest, P7SavedGuestIsRestoredUnlessAnotherClientHasWritten) {
  const SavedGuest guest = Save(source);
  StopVm(source);
  Client& inspector =
      scenario.GetGateway(kSecondGateway)
          .AddWriterClient(volume, AttachMode::kClient, {}, /*expects_writes=*/false);
  scenario.WaitUntil("it attaches", [&inspector] { return inspector.session.IsAttached(); });
  scenario.ReadBlock(inspector, 0);
  inspector.session.Close();
  VirtualMachine& restored_vm = Restore(guest, kSecondGateway);
  EXPECT_EQ(Read(restored_vm), first_write_id);
  StopVm(restored_vm);
  scenario.WriteAndDetach();
  ExpectFenced(Restore(guest, kSecondGateway));
}

TEST_P(MigrationTest, P7PlainClientsFirstWriteOutdatesTheSavedState) {
  const SavedGuest guest = Save(source);
  StopVm(source);
  Client& client = scenario.GetGateway(kSecondGateway).AddNbdClient(volume, {});
  scenario.WaitUntil("it attaches", [&client] { return client.session.IsAttached(); });
  scenario.WriteBlock(client, 0);
  client.session.Close();
  ExpectFenced(Restore(guest, kFirstGateway));
}

TEST_P(MigrationTest, DestinationWritesWhileTheSourcesGatewayIsCutOff) {
  const SavedGuest guest = Save(source);
  scenario.GetNetwork().Isolate(source.GetGateway().GetName());
  VirtualMachine& destination = Restore(guest, kSecondGateway);
  Write(destination);
  EXPECT_LT(destination.GetClient()->session.GetMaxLatency(), kMaxStall);
}

TEST_P(MigrationTest, LoadWithoutAQuorumJoinsWhenItReturns) {
  VirtualMachine& destination = StartVm(kSecondGateway, {.is_incoming = true});
  const SavedGuest guest = Save(source);
  scenario.Partition(kSecondGateway, {kA, kB});
  destination.Load(guest);
  scenario.RunFor(1min);
  scenario.GetNetwork().HealAll();
  Write(destination);
  EXPECT_FALSE(destination.GetLastError());
}

// The gateway crashes at each point of a first write, and the guest then migrates without a
// session.
TEST_P(MigrationTest, P7CrashWhileAVersionIsCommittedDoesNotLockTheGuestOut) {
  VirtualMachine* vm = &source;
  for (Duration delay = 100us; delay < 20ms; delay += delay / 2) {
    GatewayHost& gateway = vm->GetGateway();
    WaitUntilAttached(*vm);
    Save(*vm);
    scenario.BeginWrite(*vm->GetClient(), 0);
    scenario.RunFor(delay);
    gateway.Kill(KillMode::kCrash);
    gateway.Start();
    const SavedGuest guest = Save(*vm);
    StopVm(*vm);
    vm = &Restore(guest, kSecondGateway);
    Read(*vm);
    EXPECT_FALSE(vm->GetLastError());
  }
}

TEST_P(MigrationTest, P7VmWhoseStateIsLostContinuesOnlyAsAHolder) {
  source.LoseGatewayState(GuestOrigin::kLost);
  Write(source);
  RunRevocation(RevokeAttachment(GetAccess(), volume.name, std::nullopt));
  source.LoseGatewayState(GuestOrigin::kLostNamedById);
  ExpectRefusal(source, ErrorCode::kPermissionDenied, "has lost its state");
}

TEST_P(MigrationTest, P7IncomingVmWithoutItsStateNeverWrites) {
  StopVm(source);
  VirtualMachine& vm = StartVm(kSecondGateway, {.is_incoming = true});
  EXPECT_EQ(Read(vm), first_write_id);
  scenario.BeginWrite(*vm.GetClient(), 0);
  scenario.RunFor(15s);
  EXPECT_THAT(vm.GetClient()->session.DescribeState(), HasSubstr("waits for the guest's state"));
  EXPECT_EQ(CountHolders(), 0);
}

TEST_P(MigrationTest, UnverifiedVmWithoutAStateWritesAfterTheSourceHasLeft) {
  OpenUnverifiedHandover();
  VirtualMachine& vm = StartVm(kSecondGateway, {.is_incoming = true, .predecessor = &source});
  StartVm(kSecondGateway, {.is_incoming = true});  // The handover admits only one process.
  const uint64_t source_write_id = Write(source);
  EXPECT_EQ(Read(vm), source_write_id);
  EXPECT_EQ(CountHolders(), 2);
  const uint64_t write_id = scenario.BeginWrite(*vm.GetClient(), 0);
  scenario.RunFor(15s);
  EXPECT_EQ(Read(source), source_write_id);
  StopVm(source);
  scenario.WaitUntilIdle(*vm.GetClient());
  EXPECT_EQ(Read(vm), write_id);
  CloseHandover();
}

TEST_P(MigrationTest, UnverifiedVmSurvivesAWriteAfterTheSave) {
  OpenUnverifiedHandover();
  VirtualMachine& vm = StartVm(kSecondGateway, {.is_incoming = true, .predecessor = &source});
  const SavedGuest guest = Save(source);
  Write(source);
  vm.Load(guest);
  Read(vm);
  Write(source);
  Write(vm);
  ExpectFenced(source);
  CloseHandover();
}

TEST_P(MigrationTest, P7ReadOnlyVmsShareAVolumeAndKeepWritersOut) {
  StopVm(source);
  std::deque<VirtualMachine*> readers;
  for (size_t index = 0; index < 6; ++index) {
    readers.push_back(&LaunchVm(index % 2, {.is_read_only = true}));
  }
  for (VirtualMachine* reader : readers) EXPECT_EQ(Read(*reader), first_write_id);
  readers.push_back(&Migrate(*readers.front(), kSecondGateway));
  scenario.GetGateway(kSecondGateway).Kill(KillMode::kCrash);
  scenario.GetGateway(kSecondGateway).Start();
  VirtualMachine& writer = LaunchVm(kFirstGateway);
  ExpectRefusal(writer, ErrorCode::kConflict, "is attached by");
  for (VirtualMachine* reader : readers) {
    EXPECT_EQ(Read(*reader), first_write_id);
    EXPECT_FALSE(reader->GetLastError());
    StopVm(*reader);
  }
  Write(writer);
}

TEST_P(MigrationTest, P7MoreReadOnlyVmsThanTheRecordHoldsReadUntilATakeover) {
  constexpr size_t kReaderCount = 80;
  StopVm(source);
  volume.attachments.SuspendReaderRecords();
  for (size_t index = 0; index < kReaderCount; ++index) {
    EXPECT_EQ(Read(LaunchVm(index % 2, {.is_read_only = true})), first_write_id);
  }
  ASSERT_LT(CountHolders(), kReaderCount);
  RunRevocation(RevokeAttachment(GetAccess(), volume.name, std::nullopt));
  ExpectFenced(vms[1]);
  ExpectFenced(vms.back());
}

TEST_P(MigrationTest, P7NamedSuccessorSurvivesItsPredecessorsWritesAndThenFencesIt) {
  VirtualMachine& first = LaunchVm(kFirstGateway, {.is_named = true});
  ExpectRefusal(first, ErrorCode::kConflict, "(VM process 0)");
  StopVm(source);
  Write(first);
  VirtualMachine& second = StartVm(kSecondGateway, {.is_named = true, .predecessor = &first});
  first.GetGateway().Kill(KillMode::kCrash);
  first.GetGateway().Start();
  const uint64_t write_id = Write(first);
  EXPECT_EQ(Read(second), write_id);
  Write(second);
  ExpectRefusal(first, ErrorCode::kPermissionDenied, "has no attachment name1");
}

TEST_P(MigrationTest, P7DeletionFencesANamedAttachmentBehindAPartition) {
  StopVm(source);
  VirtualMachine& client = StartVm(kFirstGateway, {.is_named = true});
  const uint64_t write_id = Write(client);
  scenario.Partition(kFirstGateway, {kA, kB, kC});
  client.Exit({}, /*keeps_session=*/true);
  WaitUntilReleased(client);
  scenario.BeginWrite(*client.GetClient(), 0);
  scenario.GetNetwork().HealAll();
  ExpectRefusal(client, ErrorCode::kPermissionDenied, "has no attachment");
  EXPECT_EQ(Read(StartVm(kSecondGateway)), write_id);
}

}  // namespace
}  // namespace walbd::sim
