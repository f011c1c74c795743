// What a device saves for the check of a migration, and how it notices an unplug.

#include <gmock/gmock.h>

#include "gateway/vhost_user/device.h"
#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

struct RecordedFlags {
  bool are_queues_running = false;
  bool is_dirty_log_enabled = false;
  bool may_migrate = true;
};

class FakeDeviceRecord final : public DeviceRecord {
 public:
  explicit FakeDeviceRecord(RecordedFlags& flags) : flags_(flags) {}

  void SetQueuesRunning(bool are_running) override { flags_.are_queues_running = are_running; }
  void SetDirtyLogEnabled(bool is_enabled) override { flags_.is_dirty_log_enabled = is_enabled; }
  Status CheckLoadedGuest() override { return {}; }
  bool MayMigrate() const override { return flags_.may_migrate; }

 private:
  RecordedFlags& flags_;
};

// A Device without a server or a volume, and its front end with two queues.
class VhostUserMigrationTest : public testing::Test {
 protected:
  VhostUserMigrationTest() {
    auto [device_end, front_end_end] = CreateSocketPair();
    device.emplace(std::move(device_end), ExportName{"disk"},
                   std::make_unique<FakeDeviceRecord>(flags));
    EXPECT_TRUE(front_end->Connect(std::move(front_end_end)));
  }

  static std::pair<FileDescriptor, FileDescriptor> CreateSocketPair() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
  }
  void StopQueue(uint64_t index) {
    ASSERT_TRUE(front_end->Call(RequestType::kGetQueueBase, GetBytes(index)));
  }
  void OpenAndCloseBackendChannel() {
    const auto [device_end, front_end_end] = CreateSocketPair();
    ASSERT_TRUE(front_end->Call(RequestType::kSetBackendChannel, {}, std::array{device_end.Get()}));
  }
  bool OffersDirtyLog() {
    const auto features = front_end->Call(RequestType::kGetFeatures, {})->GetPayload<uint64_t>();
    return (features & kFeatureLogAll) != 0;
  }

  RecordedFlags flags;
  std::optional<Device> device;
  const std::unique_ptr<FrontEnd> front_end =
      FrontEnd::Create(
          {.queue_count = 2, .wait_for_input = [this](int) { return device->HandleMessages(); }})
          .value();
};

TEST_F(VhostUserMigrationTest, QueuesRunUntilTheLastHasStopped) {
  EXPECT_FALSE(flags.are_queues_running);
  ASSERT_TRUE(front_end->StartQueues());
  StopQueue(0);
  EXPECT_TRUE(flags.are_queues_running);
  StopQueue(1);
  EXPECT_FALSE(flags.are_queues_running);
}

TEST_F(VhostUserMigrationTest, DirtyLogFollowsTheFeatures) {
  for (const bool is_enabled : {true, false}) {
    const uint64_t features = FrontEnd::Options().features | (is_enabled ? kFeatureLogAll : 0);
    ASSERT_TRUE(front_end->Call(RequestType::kSetFeatures, GetBytes(features)));
    EXPECT_EQ(flags.is_dirty_log_enabled, is_enabled);
  }
}

TEST_F(VhostUserMigrationTest, DeviceWhoseMigrationIsUncheckedOffersNoDirtyLog) {
  EXPECT_TRUE(OffersDirtyLog());
  flags.may_migrate = false;
  EXPECT_FALSE(OffersDirtyLog());
}

TEST_F(VhostUserMigrationTest, ClosedChannelIsAnUnplugOnlyBetweenAHandshakeAndTheSocketsClose) {
  OpenAndCloseBackendChannel();
  EXPECT_FALSE(device->PollUnplug());
  for (const bool closes_socket : {false, true}) {
    ASSERT_TRUE(front_end->StartQueues());
    OpenAndCloseBackendChannel();
    EXPECT_FALSE(device->PollUnplug());
    StopQueue(0);
    StopQueue(1);
    OpenAndCloseBackendChannel();
    if (closes_socket) front_end->Disconnect();
    EXPECT_EQ(device->PollUnplug(), !closes_socket);
  }
}

}  // namespace
}  // namespace walbd::vhost_user
