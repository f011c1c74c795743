#include "io/device_relay.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <tuple>

#include "io/file_device.h"
#include "tests/unit/io/device_operations.h"
#include "tests/unit/io/relay_fixture.h"

namespace walbd {
namespace {

using Durability = Device::Durability;
using testing::HasSubstr;

constexpr uint64_t kDeviceSize = 64 * kMiB;

// The parameters are the file's directory, and whether the executor has its own thread.
class DeviceRelayTest : public RelayFixture,
                        public testing::WithParamInterface<std::tuple<const char*, bool>> {
 protected:
  void SetUp() override {
    if (std::get<bool>(GetParam())) StartRemoteThread();
  }

  std::unique_ptr<Device> OpenDevice() {
    return relay_.CreateDevice(OpenDeviceFile(path_, kDeviceSize).value()).value();
  }

  void CloseDevice() {
    device_.reset();
    ASSERT_TRUE(RunLoopsUntil([this] { return !IsLocked(); }));
  }

  bool IsLocked() const {
    const FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    return ::flock(file.Get(), LOCK_EX | LOCK_NB) != 0;
  }

  static Task<> StoreStatus(Task<Status> operation, std::optional<Status>& status) {
    status = co_await std::move(operation);
  }

  Status RunOperation(Task<Status> operation) {
    std::optional<Status> status;
    TaskGroup group;
    group.Spawn(StoreStatus(std::move(operation), status));
    WALBD_CHECK(RunLoopsUntil([&] { return status.has_value(); }));
    return *status;
  }

  std::vector<uint8_t> ReadBytes(uint64_t offset, size_t size) {
    const Buffer destination = Buffer::AllocateZeroed(size);
    EXPECT_TRUE(RunOperation(ReadDevice(*device_, offset, destination)));
    return CopyToVector(destination);
  }

  uint64_t GetAllocatedBytes() const {
    struct stat status{};
    EXPECT_EQ(::stat(path_.c_str(), &status), 0);
    return status.st_blocks * 512;
  }

  TemporaryDirectory device_directory_{std::get<const char*>(GetParam())};
  const std::string path_ = device_directory_.GetPath("device");
  DeviceRelay relay_{*loop_, *remote_loop_};
  std::unique_ptr<Device> device_ = OpenDevice();
};

INSTANTIATE_TEST_SUITE_P(, DeviceRelayTest,
                         testing::Combine(testing::Values("/var/tmp", "/dev/shm"), testing::Bool()),
                         [](const auto& parameter) {
                           return fmt::format(
                               "{}{}", parameter.index < 2 ? "Disk" : "Tmpfs",
                               std::get<bool>(parameter.param) ? "TwoThreads" : "OneThread");
                         });

TEST_P(DeviceRelayTest, CompletedWritesAreReadableAndHaveReleasedTheirBuffers) {
  constexpr uint64_t kWriteCount = 2000;
  const Buffer data = MakePattern(kWriteCount * kBlockSize, 1);
  uint64_t success_count = 0;
  for (uint64_t offset = 0; offset < data.size(); offset += kBlockSize) {
    device_->Write(offset, {data.Slice(offset, kBlockSize)},
                   offset % kMiB == 0 ? Durability::kOnCompletion : Durability::kAfterSync,
                   [&, caller = std::this_thread::get_id()](const Status& status) {
                     success_count += status && std::this_thread::get_id() == caller;
                   });
  }
  ASSERT_TRUE(RunLoopsUntil([&] { return success_count == kWriteCount; }));
  EXPECT_TRUE(data.IsUnique());
  EXPECT_TRUE(RunOperation(SyncDevice(*device_)));
  EXPECT_TRUE(ReadBytes(0, data.size()) == CopyToVector(data));
}

TEST_P(DeviceRelayTest, DiscardReleasesSpace) {
  ASSERT_TRUE(RunOperation(WriteDevice(*device_, 0, {MakePattern(2 * kMiB, 1)})));
  EXPECT_GE(GetAllocatedBytes(), 2 * kMiB);
  ASSERT_TRUE(RunOperation(DiscardDevice(*device_, 0, 2 * kMiB)));
  EXPECT_LT(GetAllocatedBytes(), kMiB);
}

TEST_P(DeviceRelayTest, FailuresOfRelayedOperationsReachTheCaller) {
  ASSERT_NO_FATAL_FAILURE(CloseDevice());
  DeviceFile file = OpenDeviceFile(path_, std::nullopt).value();
  file.descriptor = FileDescriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  device_ = relay_.CreateDevice(std::move(file)).value();
  const Status written = RunOperation(WriteDevice(*device_, kMiB, {MakePattern(kBlockSize, 1)}));
  ASSERT_FALSE(written);
  EXPECT_THAT(written.error().message,
              HasSubstr("cannot write 4096 bytes at offset 1048576 of " + path_));
  EXPECT_FALSE(RunOperation(DiscardDevice(*device_, 0, kBlockSize)));
}

TEST_P(DeviceRelayTest, CallbackMayDestroyTheDeviceAndIsTheLast) {
  const Buffer data = MakePattern(16 * kKiB, 1);
  int callback_count = 0;
  for (uint64_t index = 0; index < 600; ++index) {
    device_->Write(index * data.size(), {data}, Durability::kAfterSync, [&](const Status&) {
      ++callback_count;
      device_.reset();
    });
  }
  ASSERT_TRUE(RunLoopsUntil([this] { return !device_ && !IsLocked(); }));
  device_ = OpenDevice();
  EXPECT_TRUE(RunOperation(SyncDevice(*device_)));  // It follows every earlier completion.
  EXPECT_EQ(callback_count, 1);
  EXPECT_TRUE(data.IsUnique());
}

TEST_P(DeviceRelayTest, FileStaysLockedWhileAWriteOfTheDestroyedDeviceCanLand) {
  const Buffer old_data = MakePattern(4 * kMiB, 1);
  for (uint64_t offset = 0; offset < old_data.size(); offset += kBlockSize) {
    device_->Write(offset, {old_data.Slice(offset, kBlockSize)}, Durability::kAfterSync,
                   [](const Status&) { ADD_FAILURE(); });
  }
  device_.reset();
  EXPECT_TRUE(IsLocked());
  ASSERT_NO_FATAL_FAILURE(CloseDevice());
  device_ = OpenDevice();
  const Buffer new_data = MakePattern(old_data.size(), 2);
  ASSERT_TRUE(RunOperation(WriteDevice(*device_, 0, {new_data}, Durability::kOnCompletion)));
  ASSERT_TRUE(RunLoopsUntil([&] { return old_data.IsUnique(); }));
  EXPECT_TRUE(ReadBytes(0, new_data.size()) == CopyToVector(new_data));
}

// A node joins its threads first, and then destroys the store and the relay.
TEST_P(DeviceRelayTest, RelayIsDestroyedAfterItsThreadHasExitedWithWritesInFlight) {
  ASSERT_NO_FATAL_FAILURE(CloseDevice());
  const Buffer data = MakePattern(64 * kKiB, 1);
  {
    const auto executor = UringLoop::Create().value();
    DeviceRelay relay(*loop_, *executor);
    const auto device = relay.CreateDevice(OpenDeviceFile(path_, std::nullopt).value()).value();
    for (uint64_t index = 0; index < 600; ++index) {
      device->Write(index * data.size(), {data}, Durability::kAfterSync, [](const Status&) {});
    }
    loop_->HandleEvents();
    std::thread([&] { executor->HandleEvents(); }).join();
  }
  EXPECT_TRUE(data.IsUnique());
  EXPECT_TRUE(RunLoopsUntil([this] { return !IsLocked(); }));
}

}  // namespace
}  // namespace walbd
