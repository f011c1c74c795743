// The token's way from process 1 to the incoming process 3.

#include "tests/unit/gateway/vm_registry_fixture.h"

namespace walbd::nbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class VmMigrationTest : public VmRegistryFixture {
 protected:
  VmMigrationTest() {
    ConnectToRelay(1);
    ConnectToRelay(3);
    EXPECT_TRUE(Open(1));
  }

  static std::optional<ErrorCode> GetErrorCode(const Status& status) {
    return status ? std::nullopt : std::optional(status.error().code);
  }
  static ExportClient MakeDevice(uint32_t process_id) { return {kDiskName, process_id, true}; }
  void AddDevice(uint32_t process_id) {
    const ExportInfo info = simulation.RunTask(registry->GetInfo(MakeDevice(process_id))).value();
    ASSERT_TRUE(registry->AddDevice(MakeDevice(process_id), info));
  }
  std::unique_ptr<DeviceRecord> ConnectDevice() {
    return registry->OpenDeviceRecord(MakeDevice(1)).value();
  }
};

TEST_F(VmMigrationTest, NbdDiskJoinsAtLoad) {
  const auto source = Open(1);
  const auto destination = Open(3);
  ASSERT_TRUE(destination);
  EXPECT_THAT(ListHolders(), ElementsAre(1));
  EXPECT_TRUE(Load(3, Save(1).value()));
  EXPECT_EQ(disk.saved_guest_count, 1);
  EXPECT_THAT(ListHolders(0s), ElementsAre(1, 3));
}

TEST_F(VmMigrationTest, VhostUserDiskIsServedOnlyAfterLoad) {
  AddDevice(3);
  EXPECT_FALSE(simulation.RunTask(registry->Open(MakeDevice(3))));
  EXPECT_TRUE(Load(3, Save(1).value()));
  EXPECT_THAT(ListHolders(0s), ElementsAre(1, 3));
  EXPECT_TRUE(simulation.RunTask(registry->Open(MakeDevice(3))));
}

TEST_F(VmMigrationTest, VhostUserDestinationNeedsNoCatalogAfterItsHandshake) {
  AddDevice(3);
  key_value_store.SetFaults({.is_partitioned = true});
  EXPECT_TRUE(Load(3, Save(1).value()));
  EXPECT_TRUE(simulation.RunTask(registry->Open(MakeDevice(3))));
}

TEST_F(VmMigrationTest, TokenDoesNotReachAnEmptyVolumeInPlaceOfItsOwn) {
  CreateVolume("other").version = {};
  const ExportClient device{"other", 3, /*is_vhost_user=*/true};
  ASSERT_TRUE(registry->AddDevice(device, simulation.RunTask(registry->GetInfo(device)).value()));
  EXPECT_THAT(Load(3, Save(1).value()).error().message, HasSubstr("another volume"));
  EXPECT_FALSE(simulation.RunTask(registry->Open(device)));
}

TEST_F(VmMigrationTest, OutdatedTokenFailsLoad) {
  const std::string token = Save(1).value();
  ReplaceVersion();
  const auto destination = Open(3);
  EXPECT_THAT(Load(3, token).error().message, HasSubstr("outdated"));
  EXPECT_FALSE(Open(3));
}

TEST_F(VmMigrationTest, TokenWithoutTheDiskFailsLoadAndEveryOpen) {
  ReplaceVersion();
  const auto destination = Open(3);
  EXPECT_THAT(Load(3, "not a token").error().message, HasSubstr("--unverified"));
  EXPECT_FALSE(Open(3));
  EXPECT_THAT(ListHolders(), IsEmpty());
}

TEST_F(VmMigrationTest, IncomingProcessWithoutTheRelayIsRefused) {
  relay_locks.erase(3);
  EXPECT_THAT(GetRefusal(3), HasSubstr("enable-vmstate"));
}

TEST_F(VmMigrationTest, LoadSucceedsOnlyOnceTheGuestIsAHolder) {
  const auto destination = Open(3);
  const std::string token = Save(1).value();
  disk.has_quorum = false;
  EXPECT_EQ(GetErrorCode(Load(3, token)), ErrorCode::kUnavailable);
  disk.has_quorum = true;
  EXPECT_THAT(ListHolders(), ElementsAre(1, 3));
  EXPECT_TRUE(simulation.RunTask(registry->LoadToken(3)));
}

TEST_F(VmMigrationTest, RepeatedLoadJoinsAfterARestart) {
  ASSERT_TRUE(Open(3));
  const std::string token = Save(1).value();
  disk.has_quorum = false;
  ASSERT_FALSE(Load(3, token));
  RestartRegistry();
  ReplaceVersion();
  disk.has_quorum = true;
  EXPECT_EQ(GetErrorCode(simulation.RunTask(registry->LoadToken(3))), ErrorCode::kPermissionDenied);
}

TEST_F(VmMigrationTest, HolderLoadsOnlyATokenWithThePresentVersion) {
  const std::string token = Save(1).value();
  EXPECT_TRUE(Load(1, token));
  simulation.RunFor(1s);
  ++disk.version.low;  // The holder has written, and its file still has the earlier version.
  EXPECT_EQ(GetErrorCode(Load(1, token)), ErrorCode::kPermissionDenied);
  RestartRegistry();
  EXPECT_THAT(GetRefusal(1), HasSubstr("outdated"));
  --disk.version.low;
  EXPECT_TRUE(Load(1, token));
  EXPECT_TRUE(Open(1));
}

TEST_F(VmMigrationTest, TokenHasTheVersionThatACommandGaveAnIdleHolder) {
  RestartRegistry();
  ++disk.version.low;
  const auto destination = Open(3);
  EXPECT_TRUE(Load(3, Save(1).value()));
}

TEST_F(VmMigrationTest, ProcessThatGotTheObjectAfterItsArrivalJoinsAtAHotPlug) {
  processes.Exit(1);
  simulation.RunFor(1s);
  processes.ids_without_object = {3};
  EXPECT_TRUE(Open(3));
  EXPECT_THAT(ListHolders(), ElementsAre(3));
}

TEST_F(VmMigrationTest, ProcessWhoseGuestHasStartedAQueueJoinsAtAHotPlug) {
  processes.Exit(1);
  simulation.RunFor(1s);
  const auto device = registry->OpenDeviceRecord({"other", 3, /*is_vhost_user=*/true}).value();
  device->SetQueuesRunning(true);
  EXPECT_TRUE(Open(3));
  EXPECT_THAT(ListHolders(), ElementsAre(3));
}

TEST_F(VmMigrationTest, UnwritableStateDirectoryLosesNoState) {
  const auto destination = Open(3);
  const std::filesystem::path moved_directory = root / "moved";
  std::filesystem::rename(directory, moved_directory);
  std::ofstream(directory).close();
  auto crashed_device = ConnectDevice();
  crashed_device->SetDirtyLogEnabled(true);
  EXPECT_TRUE(Load(3, Save(1).value()));
  EXPECT_THAT(ListHolders(), ElementsAre(1, 3));
  EXPECT_TRUE(registry->CollectReport().has_failed_save);

  std::filesystem::remove(directory);
  std::filesystem::rename(moved_directory, directory);
  RestartRegistry();
  EXPECT_THAT(Save(1).error().message, HasSubstr("repeat the migration"));
  EXPECT_FALSE(registry->CollectReport().has_failed_save);
  EXPECT_FALSE(std::filesystem::exists(relay::GetFallbackStatePath(relay_directory, 1)));
}

TEST_F(VmMigrationTest, StateThatCannotBeSavedAnywhereFailsTheMigration) {
  const auto destination = Open(3);
  const std::string token = Save(1).value();
  std::filesystem::remove_all(directory);
  std::ofstream(directory).close();
  for (const uint32_t process_id : {1, 3}) {
    std::filesystem::create_directory(
        relay::GetFallbackStatePath(relay_directory, process_id).concat(".spare"));
  }
  const auto device = ConnectDevice();
  device->SetDirtyLogEnabled(true);
  EXPECT_THAT(Save(1).error().message, HasSubstr("cannot save the state"));
  EXPECT_EQ(GetErrorCode(Load(3, token)), ErrorCode::kUnavailable);
  simulation.RunFor(1s);
  EXPECT_TRUE(Open(1));
}

TEST_F(VmMigrationTest, TokenThatArrivedDuringAnOutageIsCheckedAtTheFirstOpen) {
  ASSERT_TRUE(Open(3));
  StoreToken(3, Save(1).value());
  ReplaceVersion();
  relay_locks.clear();
  RestartRegistry();
  EXPECT_THAT(GetRefusal(3), HasSubstr("outdated"));
}

TEST_F(VmMigrationTest, IdleGuestJoinsAfterAnOutage) {
  ASSERT_TRUE(Open(3));
  StoreToken(3, Save(1).value());
  RestartRegistry();
  registry->CollectReport();
  EXPECT_THAT(ListHolders(), ElementsAre(1, 3));
}

TEST_F(VmMigrationTest, ReadWaitsForAStoredTokenThatTheGatewayHasNotHandled) {
  processes.tokens[0] = 100;  // A simulated stream has the process id 0.
  processes.incoming_ids.insert(0);
  ConnectToRelay(0);
  const auto client = Attach(kDiskName);
  EXPECT_EQ(client->Call({.size = 512}).error, ReplyError::kNone);
  StoreToken(0, Save(1).value());
  client->SendRequest({.size = 512});
  simulation.RunFor(1s);
  EXPECT_EQ(client->GetReceivedSize(), 0);
  EXPECT_TRUE(simulation.RunTask(registry->LoadToken(0)));
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
}

TEST_F(VmMigrationTest, DiskThatIsAddedAfterLoadIsNew) {
  EXPECT_TRUE(Load(3, Save(2).value()));
  ReplaceVersion();
  EXPECT_TRUE(Open(3));
  EXPECT_THAT(ListHolders(), ElementsAre(3));
}

TEST_F(VmMigrationTest, RunningQueuesRefuseTheTokenAcrossARestart) {
  ConnectDevice()->SetQueuesRunning(true);
  RestartRegistry();
  EXPECT_THAT(Save(1).error().message, HasSubstr("has not stopped the queues"));
  EXPECT_FALSE(Save(1));
  ConnectDevice()->SetQueuesRunning(false);
  EXPECT_TRUE(Save(1));
}

TEST_F(VmMigrationTest, CrashUnderTheDirtyLogRefusesOneMigration) {
  auto crashed_device = ConnectDevice();
  crashed_device->SetDirtyLogEnabled(true);
  EXPECT_TRUE(Save(1));
  RestartRegistry();
  const auto device = ConnectDevice();
  device->SetDirtyLogEnabled(true);
  EXPECT_THAT(Save(1).error().message, HasSubstr("repeat the migration"));
  EXPECT_TRUE(Save(1));
}

TEST_F(VmMigrationTest, CancellationForgetsALostDirtyLog) {
  ConnectDevice()->SetDirtyLogEnabled(true);
  EXPECT_FALSE(Save(1));
  ConnectDevice()->SetDirtyLogEnabled(true);
  ConnectDevice()->SetDirtyLogEnabled(false);
  EXPECT_TRUE(Save(1));
}

TEST_F(VmMigrationTest, TokenCopyExistsOnlyWithoutAVhostUserDevice) {
  const std::filesystem::path path = relay::GetSavedTokenPath(relay_directory, 1);
  EXPECT_EQ(ReadStateFile(path).value(), Save(1).value());
  ConnectDevice()->SetQueuesRunning(true);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(VmMigrationTest, VmThatHasLostTheRelayIsReported) {
  EXPECT_THAT(registry->CollectReport().unmigratable_vms, IsEmpty());
  relay_locks.erase(1);
  RestartRegistry();
  EXPECT_EQ(registry->CollectReport().unmigratable_vms.size(), 1);
  ConnectToRelay(1);
  EXPECT_THAT(registry->CollectReport().unmigratable_vms, IsEmpty());
}

}  // namespace
}  // namespace walbd::nbd
