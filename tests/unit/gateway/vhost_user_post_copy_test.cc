// A device whose guest's pages are still arriving by post-copy.

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include "gateway/vhost_user/post_copy.h"
#include "tests/unit/gateway/vhost_user_device_fixture.h"

namespace walbd::vhost_user {
namespace {

class VhostUserPostCopyTest : public VhostUserDeviceFixture {
 protected:
  void SetUp() override {
    const Status supported = CheckPostCopySupport(::getpid());
    if (!supported) GTEST_SKIP() << supported.error().message;
    ASSERT_TRUE(front_end.Connect(OpenSocket()));
    ASSERT_TRUE(front_end.Call(RequestType::kPostCopyListen, {}));
    for (uint8_t& byte : front_end.GetMemory().first(DriverQueue::kRingBytes)) {
      StoreShared(byte, LoadShared(byte));
    }
  }

  // Makes a hole of the page that contains `pointer`.
  void RemovePage(const void* pointer) {
    page_offset = static_cast<off_t>(guest->GetAddress(pointer) / kLogPageSize * kLogPageSize);
    ASSERT_EQ(::pread(GetFile(), page.data(), page.size(), page_offset), page.size());
    ASSERT_EQ(::fallocate(GetFile(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, page_offset,
                          kLogPageSize),
              0);
  }
  void ExpectHoleAndDeliverPage() {
    const TimePoint deadline = loop->GetTime() + 20ms;  // Several retries.
    RunUntil([&] { return loop->GetTime() > deadline; });
    EXPECT_EQ(::lseek(GetFile(), page_offset, SEEK_HOLE), page_offset);
    EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('\0'));
    ASSERT_EQ(::pwrite(GetFile(), page.data(), page.size(), page_offset), page.size());
  }
  void ExpectWriteCompletes(const TestRequest& request) {
    RunUntil([&] { return !guest->GetCompletions().empty(); });
    EXPECT_EQ(*request.status, VIRTIO_BLK_S_OK);
    EXPECT_EQ(ReadVolume(0, kSectorSize), MakeSector('a'));
  }
  // Returns a write whose data has a page of its own.
  TestRequest BuildWrite() {
    TestRequest request = guest->Build(VIRTIO_BLK_T_OUT, 0, MakeSector('?'));
    request.data = guest->Allocate(3 * kLogPageSize).subspan(kLogPageSize, kSectorSize);
    std::ranges::fill(request.data, 'a');
    request.descriptors[1].addr = guest->GetAddress(request.data.data());
    return request;
  }
  int GetFile() const { return front_end.GetMemoryFile().Get(); }

  off_t page_offset = 0;
  std::array<uint8_t, kLogPageSize> page{};
};

TEST_F(VhostUserPostCopyTest, WriteWaitsForItsData) {
  ASSERT_TRUE(front_end.StartQueues());
  const TestRequest request = BuildWrite();
  RemovePage(request.data.data());
  guest->Submit(request);
  ExpectHoleAndDeliverPage();
  ExpectWriteCompletes(request);
}

TEST_F(VhostUserPostCopyTest, WriteWaitsForItsIndirectTable) {
  ASSERT_TRUE(front_end.StartQueues());
  TestRequest request = BuildWrite();
  RemovePage(&front_end.GetMemory()[guest->MakeIndirect(request).addr]);
  guest->Submit(request);
  ExpectHoleAndDeliverPage();
  ExpectWriteCompletes(request);
}

TEST_F(VhostUserPostCopyTest, QueueStartsWithoutItsDescriptorTable) {
  const TestRequest request = guest->Submit(BuildWrite());
  RemovePage(request.descriptors.data());
  ASSERT_TRUE(front_end.StartQueues());
  ExpectHoleAndDeliverPage();
  ExpectWriteCompletes(request);
}

TEST_F(VhostUserPostCopyTest, HoleIsZerosAfterTheEnd) {
  ASSERT_TRUE(front_end.StartQueues());
  const TestRequest request = BuildWrite();
  RemovePage(request.data.data());
  guest->Submit(request);
  RunIterations();
  EXPECT_TRUE(guest->GetCompletions().empty());
  ASSERT_TRUE(front_end.Call(RequestType::kPostCopyEnd, {}));
  RunUntil([&] { return !guest->GetCompletions().empty(); });
  EXPECT_EQ(*request.status, VIRTIO_BLK_S_OK);
}

TEST(PostCopyThreadTest, DetectsOnlyFaultThreadNames) {
  std::latch exit_latch(1);
  std::jthread thread([&] { exit_latch.wait(); });
  for (const auto& [name, is_expected] : {std::pair{"mig/dst/fault", true},
                                          {"fault-default", true},
                                          {"postcopy/fault", true},
                                          {"mig/dst/recv_0", false}}) {
    EXPECT_EQ(::pthread_setname_np(thread.native_handle(), name), 0);
    EXPECT_EQ(HasPostCopyThread(::getpid()).value_or(!is_expected), is_expected) << name;
  }
  exit_latch.count_down();
}

TEST(PostCopyThreadTest, FailsForProcessOutsideOfProc) {
  const Result<bool> has_thread = HasPostCopyThread(0);
  ASSERT_FALSE(has_thread);
  EXPECT_EQ(has_thread.error().code, ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace walbd::vhost_user
