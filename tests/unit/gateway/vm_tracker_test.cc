#include "gateway/vm_tracker.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <unistd.h>

#include <map>

#include "gateway/vhost_user/device.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

using testing::HasSubstr;

// The running processes are the keys of `tokens`.
class FakeProcessMonitor final : public ProcessMonitor {
 public:
  Result<VmIdentity> Identify(uint32_t process_id) const override {
    return VmIdentity{.process_id = process_id, .process_token = tokens.at(process_id)};
  }
  Result<bool> IsEmulator(uint32_t /*process_id*/) const override { return true; }
  Result<DiskOrigin> GetDiskOrigin(uint32_t /*process_id*/, std::string_view /*volume_name*/,
                                   uint32_t /*disk_number*/) const override {
    return DiskOrigin::kUnknown;
  }
  Result<bool> HasStartedWithVolume(uint32_t /*process_id*/,
                                    std::string_view /*volume_name*/) const override {
    return false;
  }
  ProcessStart GetGatewayStart() const override { return {}; }
  bool IsOlderThan(const VmIdentity& /*vm*/, ProcessStart /*start*/) const override {
    return is_older_than_gateway;
  }
  bool HasExited(const VmIdentity& vm) const override {
    return !tokens.contains(vm.process_id) || !MayBeSameProcess(vm, *Identify(vm.process_id));
  }
  std::unique_ptr<Watch> WatchExit(const VmIdentity& vm,
                                   std::move_only_function<void()> on_exit) override {
    exit_handlers_[vm.process_id] = std::move(on_exit);
    return std::make_unique<Watch>();
  }

  void Exit(uint32_t process_id) {
    tokens.erase(process_id);
    exit_handlers_.at(process_id)();
  }

  std::map<uint32_t, uint64_t> tokens = {{1, 101}, {2, 102}};
  bool is_older_than_gateway = false;

 private:
  std::map<uint32_t, std::move_only_function<void()>> exit_handlers_;
};

class VmTrackerTest : public GatewayFixture {
 public:
  ~VmTrackerTest() override { std::filesystem::remove(list_path); }

 protected:
  VmTrackerTest() { RestartTracker(); }

  void RestartTracker() {
    simulation.RunFor(1s);
    VmTracker::Options options{.list_path = list_path};
    options.on_waiting_changed = [this](auto vms) { waiting_vms = std::move(vms); };
    options.get_log_group = [this](uint32_t) { return log_group; };
    tracker.emplace(gateway_process, *router, processes, std::move(options));
    simulation.RunFor(1s);
  }

  Result<std::unique_ptr<ExportHandle>> Open(uint32_t process_id) {
    return simulation.RunTask(tracker->Open({.export_name = "disk",
                                             .process_id = process_id,
                                             .is_vhost_user = true,
                                             .has_started_queues = true}));
  }

  uint32_t GetRecordedProcessId(Duration delay = 1s) {
    simulation.RunFor(delay);
    return disk.recorded_vm.value_or(VmIdentity()).process_id;
  }

  std::filesystem::path list_path = fmt::format("{}vms-{}", testing::TempDir(), ::getpid());
  FakeProcessMonitor processes;
  std::shared_ptr<vhost_user::DirtyLogGroup> log_group =
      std::make_shared<vhost_user::DirtyLogGroup>(std::make_shared<std::atomic<bool>>(true));
  std::vector<WaitingVm> waiting_vms;
  std::optional<VmTracker> tracker;
};

TEST_F(VmTrackerTest, AttachmentOutlastsItsProcessWhileAnotherHoldsTheConnection) {
  auto handle = Open(1).value();
  processes.Exit(1);
  EXPECT_EQ(GetRecordedProcessId(), 1);
  handle.reset();
  EXPECT_EQ(GetRecordedProcessId(), 0);
}

TEST_F(VmTrackerTest, EndOfAnAttachmentIsRetriedUntilEtcdAndAQuorumReturn) {
  ASSERT_TRUE(Open(1));
  simulation.RunFor(1s);
  key_value_store.SetFaults({.is_partitioned = true});
  disk.has_quorum = false;
  processes.Exit(1);
  simulation.RunFor(30s);
  key_value_store.SetFaults({});
  EXPECT_EQ(GetRecordedProcessId(3 * Export::kDrainTimeout), 1);
  disk.has_quorum = true;
  EXPECT_EQ(GetRecordedProcessId(30s), 0);
  EXPECT_TRUE(LoadVmList(list_path)->disks.empty());
}

TEST_F(VmTrackerTest, EndOfAnAttachmentIsRetriedWhileEtcdDeniesTheLookup) {
  ASSERT_TRUE(Open(1));
  simulation.RunFor(1s);
  key_value_store.SetFaults({.is_denied = true});
  processes.Exit(1);
  EXPECT_EQ(GetRecordedProcessId(30s), 1);
  key_value_store.SetFaults({});
  EXPECT_EQ(GetRecordedProcessId(30s), 0);
}

TEST_F(VmTrackerTest, ReusedProcessIdIsAnotherVm) {
  ASSERT_TRUE(Open(1));
  processes.tokens[1] = 201;
  RestartTracker();
  EXPECT_EQ(GetRecordedProcessId(), 0);
  ASSERT_TRUE(Open(1));
  EXPECT_EQ(disk.recorded_vm->process_token, 201);
}

TEST_F(VmTrackerTest, VmKeepsItsIdentityWhenItsTokenBecomesVisibleOrHidden) {
  processes.tokens[1] = 0;
  for (const uint64_t token : {0, 101, 0}) {
    processes.tokens[1] = token;
    RestartTracker();
    EXPECT_TRUE(Open(1));
    EXPECT_FALSE(Open(2));
  }
}

TEST_F(VmTrackerTest, VmThatHasLostTheRecordIsRefusedAfterARestart) {
  ASSERT_TRUE(Open(1));
  disk.recorded_vm.reset();
  RestartTracker();
  EXPECT_FALSE(Open(1));
  ASSERT_EQ(waiting_vms.size(), 1);
  EXPECT_THAT(waiting_vms.front().reason, HasSubstr("another client"));
  processes.Exit(1);
  simulation.RunFor(1s);
  EXPECT_TRUE(waiting_vms.empty());
}

TEST_F(VmTrackerTest, ReconnectCancelsAPossibleUnplug) {
  ASSERT_TRUE(Open(1));
  for (const bool reconnects : {true, false}) {
    simulation.RunFor(1s);
    tracker->OnDisconnected({"disk", 1}, Disconnection::kUnpluggedUnlessReconnected);
    simulation.RunFor(VmTracker::kReconnectTimeout / 2);
    ASSERT_TRUE(!reconnects || Open(1));
    EXPECT_EQ(GetRecordedProcessId(VmTracker::kReconnectTimeout), reconnects ? 1 : 0);
  }
}

TEST_F(VmTrackerTest, GuestThatReconnectsWhileItsAttachmentEndsIsRefusedLater) {
  const ExportClient guest{"disk", 1, /*is_vhost_user=*/true, /*has_completed_requests=*/true,
                           /*has_started_queues=*/true};
  ASSERT_TRUE(Open(1));
  simulation.RunFor(1s);
  disk.has_quorum = false;
  tracker->OnDisconnected(guest, Disconnection::kUnpluggedUnlessReconnected);
  simulation.RunFor(VmTracker::kReconnectTimeout + 1s);
  ASSERT_TRUE(simulation.RunTask(tracker->GetInfo(guest)));
  disk.has_quorum = true;
  ASSERT_EQ(GetRecordedProcessId(), 0);

  ASSERT_TRUE(Open(2));
  processes.Exit(2);
  ASSERT_EQ(GetRecordedProcessId(), 0);
  EXPECT_FALSE(simulation.RunTask(tracker->Open(guest)));
}

// The NBD disk of a VM that also has a vhost-user disk. A simulated stream has the process id 0.
class MixedDisksTest : public VmTrackerTest {
 public:
  ~MixedDisksTest() override { server.reset(); }

 protected:
  MixedDisksTest() { processes.tokens[0] = 100; }

  void AttachNbdDisk() {
    server.emplace(gateway_process, *tracker);
    ASSERT_TRUE(server->Listen("unix:/run/nbd.sock"));
    client = Attach();
  }
  void ReconnectOnlyNbdDisk() {
    const VmDisk device{.vm = *processes.Identify(0), .volume_name = "other", .is_incoming = true};
    ASSERT_TRUE(SaveVmList(list_path, {{device}}));
    RestartTracker();
    AttachNbdDisk();
  }
  void SendWaitingWrite() {
    client->SendWrite(0, "data");
    simulation.RunFor(1s);
    EXPECT_EQ(client->GetReceivedSize(), 0);
  }

  std::unique_ptr<TestClient> client;
};

TEST_F(MixedDisksTest, WriteWaitsForAnUnreadVhostUserMessage) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
  vhost_user::Device device(FileDescriptor{sockets[0]}, {"other"}, log_group);
  vhost_user::MessageSocket front_end(FileDescriptor{sockets[1]});
  AttachNbdDisk();
  EXPECT_EQ(client->Write(0, "data"), ReplyError::kNone);
  ASSERT_TRUE(front_end.Send({vhost_user::RequestType::kGetFeatures}, {}));
  SendWaitingWrite();
  ASSERT_TRUE(device.HandleMessages());
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
}

TEST_F(MixedDisksTest, WriteNeverRunsIfAReconnectShowsLostPages) {
  ReconnectOnlyNbdDisk();
  SendWaitingWrite();
  log_group->RecordQueueStart(/*has_lost_pages=*/true);
  simulation.RunFor(2 * VmTracker::kReconnectTimeout);
  EXPECT_EQ(client->GetReceivedSize(), 0);
}

TEST_F(MixedDisksTest, WriteRunsWhenAnIntactQueueStarts) {
  ReconnectOnlyNbdDisk();
  SendWaitingWrite();
  log_group->RecordQueueStart(/*has_lost_pages=*/false);
  simulation.RunFor(100ms);
  EXPECT_GT(client->GetReceivedSize(), 0);
}

TEST_F(VmTrackerTest, ListKeepsItsOptionalFields) {
  const std::vector<VmDisk> disks = {{.volume_name = "without"},
                                     {.is_incoming = true,
                                      .is_replugged = true,
                                      .is_unrecorded_destination = true,
                                      .last_writer_session_id = 0,
                                      .is_released = true,
                                      .is_unplugged = true,
                                      .known_writer_session_id = 0,
                                      .handover_generation = 7,
                                      .export_names = {"a", "b"},
                                      .outdated_export_names = {"c"}}};
  ASSERT_TRUE(SaveVmList(list_path, {disks}));
  EXPECT_EQ(LoadVmList(list_path).value().disks, disks);
}

TEST_F(VmTrackerTest, ListThatCannotBeSavedStopsOnlyANewVmWithoutAVolumeId) {
  list_path /= "missing";
  RestartTracker();
  EXPECT_EQ(Open(2).error().code, ErrorCode::kPermissionDenied);
  processes.is_older_than_gateway = true;
  EXPECT_TRUE(Open(1));
  processes.Exit(1);
  EXPECT_EQ(GetRecordedProcessId(), 0);
}

}  // namespace
}  // namespace walbd::nbd
