// The life of a VM's disks: exits, unplugs, restarts of the gateway and lost files.

#include "io/concurrency.h"
#include "tests/unit/gateway/vm_registry_fixture.h"

namespace walbd::nbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class VmRegistryTest : public VmRegistryFixture {
 protected:
  // A simulated stream has the process id 0.
  VmRegistryTest() { processes.tokens[0] = 100; }

  void AttachAndUnplug(const std::string& name = kDiskName) {
    const auto client = Attach(name);
    client->SendRequest({.command = Command::kDisconnect});
    ASSERT_TRUE(client->WaitUntilClosed());
    ASSERT_THAT(ListHolders(), IsEmpty());
  }
};

TEST_F(VmRegistryTest, HolderOutlastsItsProcessWhileAnotherHoldsTheConnection) {
  auto handle = Open(1).value();
  processes.Exit(1);
  EXPECT_THAT(ListHolders(), ElementsAre(1));
  handle.reset();
  EXPECT_THAT(ListHolders(), IsEmpty());
}

TEST_F(VmRegistryTest, LeaveIsRetriedUntilEtcdAndAQuorumReturn) {
  ASSERT_TRUE(Open(1));
  simulation.RunFor(1s);
  const std::filesystem::path path = GetProcessFilePath(directory, *processes.Identify(1));
  key_value_store.SetFaults({.is_partitioned = true});
  disk.has_quorum = false;
  processes.Exit(1);
  simulation.RunFor(30s);
  key_value_store.SetFaults({});
  EXPECT_THAT(ListHolders(3 * Export::kDrainTimeout), ElementsAre(1));
  EXPECT_TRUE(std::filesystem::exists(path));
  disk.has_quorum = true;
  EXPECT_THAT(ListHolders(30s), IsEmpty());
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(VmRegistryTest, LeaveIsRetriedWhileEtcdDeniesTheLookup) {
  ASSERT_TRUE(Open(1));
  simulation.RunFor(1s);
  key_value_store.SetFaults({.is_denied = true});
  processes.Exit(1);
  EXPECT_THAT(ListHolders(30s), ElementsAre(1));
  key_value_store.SetFaults({});
  EXPECT_THAT(ListHolders(30s), IsEmpty());
}

TEST_F(VmRegistryTest, ReusedProcessIdIsAnotherVm) {
  ASSERT_TRUE(Open(1));
  processes.tokens[1] = 201;
  RestartRegistry();
  EXPECT_THAT(ListHolders(), IsEmpty());
  ReplaceVersion();
  EXPECT_TRUE(Open(1));
}

TEST_F(VmRegistryTest, VmKeepsItsIdentityWhenItsProcessTokenBecomesVisibleOrHidden) {
  for (const uint64_t token : {0, 101, 0}) {
    processes.tokens[1] = token;
    RestartRegistry();
    EXPECT_TRUE(Open(1));
    EXPECT_FALSE(Open(2));
  }
}

TEST_F(VmRegistryTest, FencedVmIsRefusedAndReportedAfterARestart) {
  ASSERT_TRUE(Open(1));
  ReplaceVersion();
  RestartRegistry();
  EXPECT_FALSE(Open(1));
  const std::vector<WaitingVm> waiting_vms = registry->CollectReport().waiting_vms;
  ASSERT_EQ(waiting_vms.size(), 1);
  EXPECT_THAT(waiting_vms.front().reason, HasSubstr("outdated"));
  processes.Exit(1);
  EXPECT_THAT(registry->CollectReport().waiting_vms, IsEmpty());
}

TEST_F(VmRegistryTest, ClosedConnectionKeepsTheHolderWithoutATimeout) {
  Attach(kDiskName);
  EXPECT_THAT(ListHolders(600s), ElementsAre(0));
}

TEST_F(VmRegistryTest, UnpluggedDiskIsForgotten) {
  AttachAndUnplug();
  ReplaceVersion();
  EXPECT_TRUE(Open(0));
}

TEST_F(VmRegistryTest, InterruptedDiskNeedsANumberAfterAnotherWriter) {
  Attach(kDiskName);
  AttachAndUnplug();
  AttachAndUnplug();
  ReplaceVersion();
  const std::string numbered_name = fmt::format("{}+1", kDiskName);
  EXPECT_THAT(GetRefusal(0), HasSubstr(numbered_name));
  simulation.RunFor(1s);
  EXPECT_TRUE(Open(0, numbered_name));
  RestartRegistry();
  EXPECT_THAT(GetRefusal(0), HasSubstr("already has volume disk"));
  EXPECT_TRUE(Open(0, numbered_name));
}

TEST_F(VmRegistryTest, NumberedDiskWaitsForTheReconnectOfAFencedDisk) {
  ASSERT_TRUE(Open(1));
  ReplaceVersion();
  RestartRegistry();
  ASSERT_FALSE(Open(1));
  simulation.RunFor(1s);
  disk.has_quorum = false;
  Result<std::unique_ptr<ExportHandle>> fenced_handle;
  TaskGroup reconnect;
  reconnect.Spawn(AssignResult(registry->Open({kDiskName, 1}), fenced_handle));
  simulation.RunFor(1s);
  Timer quorum_timer(gateway_process, [this] { disk.has_quorum = true; });
  quorum_timer.Start(1s);
  EXPECT_EQ(GetRefusal(1, fmt::format("{}+1", kDiskName)), "");
  EXPECT_FALSE(fenced_handle);
}

TEST_F(VmRegistryTest, NumberedDiskDoesNotReplaceAConnectedDisk) {
  const auto handle = Open(1).value();
  EXPECT_THAT(GetRefusal(1, fmt::format("{}+1", kDiskName)), HasSubstr("already has volume disk"));
}

TEST_F(VmRegistryTest, VmOlderThanALostDirectoryGetsOnlyTheVolumeThatNamesIt) {
  ASSERT_TRUE(Open(1));
  std::filesystem::remove_all(directory);
  RestartRegistry();
  EXPECT_TRUE(Open(1));
  ReplaceVersion();
  std::filesystem::remove_all(directory);
  RestartRegistry();
  EXPECT_FALSE(Open(1));
  RestartRegistry();
  EXPECT_FALSE(Open(1));
}

TEST_F(VmRegistryTest, DamagedFileDoesNotMakeItsVmNew) {
  ASSERT_TRUE(Open(1));
  ReplaceVersion();
  std::ofstream(GetProcessFilePath(directory, *processes.Identify(1))) << "{\"vm\":";
  RestartRegistry();
  RestartRegistry();
  EXPECT_FALSE(Open(1));
}

TEST_F(VmRegistryTest, DiskThatCannotBeSavedIsRefused) {
  std::filesystem::remove_all(directory);
  std::ofstream(directory) << "not a directory";
  EXPECT_THAT(GetRefusal(1), HasSubstr("state_directory"));
  EXPECT_TRUE(registry->CollectReport().has_failed_save);
  EXPECT_THAT(ListHolders(), IsEmpty());
  std::filesystem::remove(directory);
  EXPECT_FALSE(registry->CollectReport().has_failed_save);
  EXPECT_TRUE(Open(1));
}

TEST_F(VmRegistryTest, ListOfRelease03KeepsItsVmsVersions) {
  const auto make_entry = [](uint32_t process_id, uint64_t session_id) {
    return fmt::format(
        R"({{"host_id":0,"boot_id":0,"process_id":{},"process_token":{},"volume_name":"disk",)"
        R"("volume_id":1,"read_only":false,"migrated":false,"attached":true,"recorded":true,)"
        R"("duplicate_count":0,"known_writer_session_id":{},"export_names":["disk"]}})",
        process_id, 100 + process_id, session_id);
  };
  std::ofstream(list_path) << fmt::format(R"({{"disks":[{},{}]}})", make_entry(2, 5),
                                          make_entry(3, 7));
  disk.version = {.low = 7};
  RestartRegistry();
  EXPECT_FALSE(std::filesystem::exists(list_path));
  RestartRegistry();
  EXPECT_THAT(GetRefusal(2, "disk"), HasSubstr("outdated"));
  EXPECT_TRUE(Open(3, "disk"));
  EXPECT_THAT(ListHolders(), ElementsAre(3));
}

TEST_F(VmRegistryTest, UnidentifiableVmIsToldToUseANamedAttachment) {
  EXPECT_THAT(GetRefusal(9), HasSubstr("`walbd attachment create`"));
  EXPECT_TRUE(Open(9, fmt::format("{}:pod", kDiskName)));
}

TEST_F(VmRegistryTest, NewConnectionClosesTheOlderOneAndFollowsItsWrites) {
  for (const std::string& name : {fmt::format("{}:pod", kDiskName), std::string(kDiskName)}) {
    const auto old_client = Attach(name);
    disk.has_quorum = false;
    disk.is_newest_first = true;
    old_client->SendWrite(0, "old");
    const auto new_client = Attach(name);
    new_client->SendWrite(0, "new");
    EXPECT_TRUE(old_client->WaitUntilClosed());
    simulation.RunFor(1s);
    disk.has_quorum = true;
    EXPECT_EQ(new_client->ReceiveReply().error, ReplyError::kNone);
    EXPECT_EQ(new_client->Read(0, 3), "new");
    disk.writer->Stop({ErrorCode::kConflict, "the test continues with the next name"});
  }
}

TEST_F(GatewayFixture, SingleNameReplacesOnlyItsOwnConnections) {
  const auto shared_client = Attach("disk");
  const auto old_client = Attach("disk@single");
  const auto new_client = Attach("disk@single");
  EXPECT_TRUE(old_client->WaitUntilClosed());
  EXPECT_EQ(new_client->Write(0, "new"), ReplyError::kNone);
  EXPECT_EQ(shared_client->Read(0, 3), "new");
}

TEST_F(VmRegistryTest, SupersededSourceGetsErrorsAndCanFlush) {
  ASSERT_TRUE(Open(0));
  ReplaceVersion();
  disk.refusal_reason = RefusalReason::kSuperseded;
  const auto client = Attach(kDiskName);
  EXPECT_EQ(client->Write(0, std::string(100'000, 'a')), ReplyError::kIo);
  EXPECT_EQ(client->Call({.size = 512}).error, ReplyError::kIo);
  EXPECT_EQ(client->Call({.command = Command::kFlush}).error, ReplyError::kNone);
  EXPECT_EQ(disk.bytes[0], 0);
  EXPECT_EQ(registry->CollectReport().waiting_vms.size(), 1);
  client->SendRequest({.command = Command::kDisconnect});
  ASSERT_TRUE(client->WaitUntilClosed());
  EXPECT_THAT(registry->CollectReport().waiting_vms, IsEmpty());
}

}  // namespace
}  // namespace walbd::nbd
