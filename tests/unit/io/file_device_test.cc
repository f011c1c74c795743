#include "io/file_device.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <set>

#include "tests/unit/io/device_operations.h"
#include "tests/unit/io/loop_fixture.h"

namespace {

std::set<std::filesystem::path>& GetSyncedPaths() {
  thread_local std::set<std::filesystem::path> paths;
  return paths;
}

}  // namespace

// Replaces the C library's function in this executable.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  GetSyncedPaths().insert(
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

namespace walbd {
namespace {

using Durability = Device::Durability;
using std::filesystem::perms;
using testing::HasSubstr;

constexpr uint64_t kFileDeviceSize = 64 * kMiB;

// The parameter is the directory that holds the file. /var/tmp is on a disk where /tmp may not be.
class FileDeviceTest : public LoopFixture, public testing::WithParamInterface<const char*> {
 protected:
  std::vector<uint8_t> ReadBytes(uint64_t offset, size_t size) {
    const Buffer destination = MakePattern(size, 99);
    EXPECT_TRUE(loop_->RunTask(ReadDevice(*device_, offset, destination)));
    return CopyToVector(destination);
  }

  uint64_t GetAllocatedBytes() const {
    struct stat status{};
    EXPECT_EQ(::stat(path_.c_str(), &status), 0);
    return status.st_blocks * 512;
  }

  TemporaryDirectory device_directory_{GetParam()};
  const std::string path_ = device_directory_.GetPath("device");
  std::unique_ptr<Device> device_ = OpenFileDevice(*loop_, path_, kFileDeviceSize).value();
};

INSTANTIATE_TEST_SUITE_P(, FileDeviceTest, testing::Values("/var/tmp", "/dev/shm"),
                         [](const auto& parameter) {
                           return parameter.index == 0 ? "Disk" : "Tmpfs";
                         });

TEST_P(FileDeviceTest, CreatesPrivateSparseFile) {
  EXPECT_EQ(device_->GetSize(), kFileDeviceSize);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_LT(GetAllocatedBytes(), kMiB);
  EXPECT_THAT(ReadBytes(kFileDeviceSize - kBlockSize, kBlockSize), testing::Each(0));
}

TEST_P(FileDeviceTest, ReopeningKeepsSizeAndContent) {
  const Buffer data = MakePattern(2 * kBlockSize, 1);
  ASSERT_TRUE(loop_->RunTask(WriteDevice(*device_, kMiB, {data}, Durability::kOnCompletion)));
  device_.reset();
  device_ = OpenFileDevice(*loop_, path_, kMiB).value();
  EXPECT_EQ(device_->GetSize(), kFileDeviceSize);
  EXPECT_EQ(ReadBytes(kMiB, data.size()), CopyToVector(data));
}

TEST_P(FileDeviceTest, SyncsTheDirectoryOfAnExistingFileBehindASymbolicLink) {
  device_.reset();
  const TemporaryDirectory link_directory(GetParam());
  std::filesystem::create_symlink(path_, link_directory.GetPath("link"));
  GetSyncedPaths().clear();
  ASSERT_TRUE(OpenFileDevice(*loop_, link_directory.GetPath("link")));
  EXPECT_TRUE(GetSyncedPaths().contains(std::filesystem::canonical(path_).parent_path()));
}

TEST(DevicePathTest, MissingBlockDeviceIsNotCreatedAsAFile) {
  const auto loop = UringLoop::Create().value();
  EXPECT_THAT(OpenFileDevice(*loop, "/dev/walbd-missing/disk", kMiB).error().message,
              HasSubstr("there is no such block device"));
}

TEST_P(FileDeviceTest, RefusesSecondOpener) {
  const auto second = OpenFileDevice(*loop_, path_);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().code, ErrorCode::kConflict);
  EXPECT_THAT(second.error().message, HasSubstr(path_));
}

TEST_P(FileDeviceTest, RefusesMissingFileAndOtherFileTypes) {
  const std::string other_path = device_directory_.GetPath("other");
  EXPECT_EQ(OpenFileDevice(*loop_, other_path).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(OpenFileDevice(*loop_, device_directory_.GetPath(""), kMiB).error().message,
              HasSubstr("directory"));
  ASSERT_EQ(::mkfifo(other_path.c_str(), 0600), 0);
  EXPECT_EQ(OpenFileDevice(*loop_, other_path, kMiB).error().code, ErrorCode::kInvalidArgument);
}

TEST_P(FileDeviceTest, WritesMoreBuffersThanOneSystemCallAccepts) {
  BufferList blocks;
  std::vector<uint8_t> expected;
  for (uint64_t index = 0; index < 2500; ++index) {
    blocks.push_back(MakePattern(2 * kBlockSize, index).Slice(0, kBlockSize));
    std::ranges::copy(blocks.back().span(), std::back_inserter(expected));
  }
  ASSERT_TRUE(loop_->RunTask(WriteDevice(*device_, kBlockSize, std::move(blocks))));
  ASSERT_TRUE(loop_->RunTask(SyncDevice(*device_)));
  EXPECT_TRUE(ReadBytes(kBlockSize, expected.size()) == expected);
}

TEST_P(FileDeviceTest, CompletesMoreOperationsThanTheRingHolds) {
  constexpr uint64_t kWriteCount = 2000;
  const Buffer data = MakePattern(kWriteCount * kBlockSize, 2);
  uint64_t success_count = 0;
  for (uint64_t offset = 0; offset < data.size(); offset += kBlockSize) {
    device_->Write(offset, {data.Slice(offset, kBlockSize)}, Durability::kAfterSync,
                   [&](const Status& status) { success_count += status.has_value(); });
  }
  EXPECT_EQ(success_count, 0);
  ASSERT_TRUE(RunUntil([&] { return success_count == kWriteCount; }));
  EXPECT_TRUE(data.IsUnique());
  EXPECT_TRUE(ReadBytes(0, data.size()) == CopyToVector(data));
}

TEST_P(FileDeviceTest, DiscardReleasesSpace) {
  ASSERT_TRUE(loop_->RunTask(WriteDevice(*device_, 0, {MakePattern(4 * kMiB, 3)})));
  EXPECT_GE(GetAllocatedBytes(), 4 * kMiB);
  ASSERT_TRUE(loop_->RunTask(DiscardDevice(*device_, 0, 4 * kMiB)));
  EXPECT_LT(GetAllocatedBytes(), kMiB);
  EXPECT_EQ(std::filesystem::file_size(path_), kFileDeviceSize);
}

TEST_P(FileDeviceTest, FailsBeyondTheEndAndAfterTruncation) {
  const Buffer data = MakePattern(2 * kBlockSize, 4);
  EXPECT_EQ(
      loop_->RunTask(WriteDevice(*device_, kFileDeviceSize - kBlockSize, {data})).error().code,
      ErrorCode::kInvalidArgument);
  std::filesystem::resize_file(path_, kBlockSize);
  const Status status = loop_->RunTask(ReadDevice(*device_, 0, data));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("cannot read 8192 bytes at offset 0 of " + path_));
}

TEST_P(FileDeviceTest, CallbackMayDestroyTheDeviceWithOperationsInFlight) {
  const Buffer data = MakePattern(64 * kKiB, 5);
  int callback_count = 0;
  for (uint64_t index = 0; index < 600; ++index) {
    device_->Write(index * data.size(), {data}, Durability::kOnCompletion, [&](const Status&) {
      ++callback_count;
      device_.reset();
    });
  }
  ASSERT_TRUE(RunUntil([&] { return !device_; }));
  RunFor(5ms);
  EXPECT_EQ(callback_count, 1);
  EXPECT_TRUE(data.IsUnique());
  EXPECT_TRUE(OpenFileDevice(*loop_, path_));
}

TEST_P(FileDeviceTest, EndlessChainOfReadsDoesNotStarveTimers) {
  const Buffer destination = Buffer::Allocate(kBlockSize);
  int read_count = 0;
  std::function<void(Status)> read_next = [&](const Status& status) {
    ASSERT_TRUE(status);
    ++read_count;
    device_->Read(0, destination, read_next);
  };
  read_next({});
  EXPECT_TRUE(RunUntil([&] { return read_count > 1000; }));
  device_.reset();
}

TEST_P(FileDeviceTest, MisalignedRequestAborts) {
  const Buffer data = MakePattern(2 * kBlockSize, 6);
  EXPECT_DEATH(device_->Read(512, data, nullptr), "check failed");
  EXPECT_DEATH(device_->Read(0, data.Slice(0, 512), nullptr), "check failed");
  EXPECT_DEATH(device_->Read(0, data.Slice(512, kBlockSize), nullptr), "check failed");
}

}  // namespace
}  // namespace walbd
