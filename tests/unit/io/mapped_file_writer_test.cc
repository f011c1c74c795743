#include "io/mapped_file_writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "io/file_device.h"
#include "tests/unit/io/device_operations.h"
#include "tests/unit/io/loop_fixture.h"

namespace walbd {
namespace {

class SharedTmpfsTest : public LoopFixture {
 protected:
  static constexpr uint64_t kSize = kGiB;

  std::vector<uint8_t> ReadBytes(uint64_t offset, size_t size) {
    const Buffer destination = Buffer::Allocate(size);
    EXPECT_TRUE(loop_->RunTask(ReadDevice(*device_, offset, destination)));
    return CopyToVector(destination);
  }

  TemporaryDirectory tmpfs_directory_{"/dev/shm"};
  const std::string path_ = tmpfs_directory_.GetPath("device");
  const DeviceFactory create_device_ = OpenFileDevice(*loop_, path_, kSize).value()->Share();
  std::unique_ptr<Device> device_ = create_device_(*loop_).value();
};

TEST_F(SharedTmpfsTest, WriterStopsAtTheEndOfTheFile) {
  const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  std::filesystem::resize_file(path_, 3 * kBlockSize);
  const Buffer data = MakePattern(2 * kBlockSize, 1);
  const iovec source{data.data(), data.size()};
  MappedFileWriter writer(file.Get());
  ASSERT_TRUE(writer.TryQueueWrite(0, data.size(), {&source, 1}));
  ASSERT_TRUE(writer.TryQueueWrite(data.size(), data.size(), {&source, 1}));
  EXPECT_EQ(writer.WriteQueued(), 3 * kBlockSize);
  EXPECT_EQ(ReadBytes(0, data.size()), CopyToVector(data));
  EXPECT_EQ(writer.WriteQueued(), 0);
}

// The second write ends beyond the truncated file, and the third spans two mappings.
TEST_F(SharedTmpfsTest, WritesThatTheMappingCannotCompleteUseSystemCalls) {
  std::filesystem::resize_file(path_, kMiB + kBlockSize);
  const std::vector<uint64_t> offsets = {0, kMiB, kSize / 2 - kBlockSize, 2 * kMiB};
  size_t success_count = 0;
  for (const uint64_t offset : offsets) {
    const Buffer data = MakePattern(2 * kBlockSize, offset);
    device_->Write(
        offset,
        {Buffer::CopyFrom(data.span().first(kBlockSize)), data.Slice(kBlockSize, kBlockSize)},
        Device::Durability::kAfterSync,
        [&](const Status& status) { success_count += status.has_value(); });
  }
  ASSERT_TRUE(RunUntil([&] { return success_count == offsets.size(); }));
  for (const uint64_t offset : offsets) {
    EXPECT_EQ(ReadBytes(offset, 2 * kBlockSize), CopyToVector(MakePattern(2 * kBlockSize, offset)));
  }
}

TEST_F(SharedTmpfsTest, WriteHasMoreBuffersThanOneSystemCallAccepts) {
  const Buffer data = MakePattern(1500 * kBlockSize, 2);
  BufferList blocks;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    blocks.push_back(Buffer::Allocate(2 * kBlockSize).Slice(0, kBlockSize));
    std::copy_n(data.data() + offset, kBlockSize, blocks.back().data());
  }
  ASSERT_TRUE(loop_->RunTask(WriteDevice(*device_, 0, std::move(blocks))));
  EXPECT_TRUE(ReadBytes(0, data.size()) == CopyToVector(data));
}

TEST_F(SharedTmpfsTest, ThreadsWriteInterleavedSectorsAndRewriteDiscardedOnes) {
  constexpr size_t kThreadCount = 4;
  const Buffer data = MakePattern(kMiB, 3);
  const auto write_sectors = [&](size_t thread_index) {
    const auto loop = UringLoop::Create().value();
    const auto device = create_device_(*loop).value();
    const uint64_t own_offset = (thread_index + 1) * data.size();
    for (size_t offset = thread_index * kMinSectorSize; offset < data.size();
         offset += kThreadCount * kMinSectorSize) {
      EXPECT_TRUE(loop->RunTask(DiscardDevice(*device, own_offset, kBlockSize)));
      EXPECT_TRUE(loop->RunTask(WriteDevice(*device, own_offset, {data.Slice(0, kBlockSize)})));
      EXPECT_TRUE(loop->RunTask(WriteDevice(*device, offset, {data.Slice(offset, kMinSectorSize)},
                                            Device::Durability::kOnCompletion)));
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread(write_sectors, index);
  }
  threads.clear();
  EXPECT_TRUE(ReadBytes(0, data.size()) == CopyToVector(data));
  EXPECT_EQ(ReadBytes(data.size(), kBlockSize), CopyToVector(data.Slice(0, kBlockSize)));
}

}  // namespace
}  // namespace walbd
