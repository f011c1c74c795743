// io_uring at the kernel's limits. A test that lowers a limit does so in a child process.

#include "io/ring.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>

#include "io/clock.h"
#include "io/file_device.h"
#include "tests/unit/io/device_operations.h"
#include "tests/unit/io/loop_fixture.h"

namespace {

// The failures that the next calls of io_uring_submit produce.
struct InjectedFailures {
  int refused_submission_count = 0;
  int canceled_operation_count = 0;
};

InjectedFailures& GetInjectedFailures() {
  thread_local InjectedFailures failures;
  return failures;
}

}  // namespace

// Replaces liburing's function in this executable.
extern "C" int io_uring_submit(io_uring* ring) {
  InjectedFailures& failures = GetInjectedFailures();
  if (failures.refused_submission_count > 0) {
    --failures.refused_submission_count;
    return -EAGAIN;
  }
  const int result = io_uring_submit_and_wait(ring, 0);
  if (failures.canceled_operation_count > 0) {
    --failures.canceled_operation_count;
    io_uring_cqe* completion = nullptr;
    while (const int error = io_uring_wait_cqe(ring, &completion)) WALBD_CHECK(error == -EINTR);
    completion->res = -ECANCELED;
  }
  return result;
}

namespace walbd {
namespace {

[[noreturn]] void ExitWithResult(const auto& result) {
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  std::_Exit(result ? 0 : 1);
}

Result<std::unique_ptr<Ring>> CreateRingUnderSeccompFilter() {
  std::array<sock_filter, 4> instructions = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  WALBD_CHECK(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
              ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  return Ring::Create();
}

Status SyncWhileThreadLimitIsReached(const std::string& path) {
  constexpr uid_t kNobodyId = 65534;  // RLIMIT_NPROC does not apply to root.
  const auto loop = UringLoop::Create().value();
  const auto device = OpenFileDevice(*loop, path, kMiB).value();
  WALBD_CHECK(::getuid() != 0 || ::setuid(kNobodyId) == 0);
  rlimit original_limit{};
  WALBD_CHECK(::getrlimit(RLIMIT_NPROC, &original_limit) == 0);
  const rlimit lowered_limit{0, original_limit.rlim_max};
  WALBD_CHECK(::setrlimit(RLIMIT_NPROC, &lowered_limit) == 0);
  Timer restore_timer(*loop, [&] { ::setrlimit(RLIMIT_NPROC, &original_limit); });
  restore_timer.Start(200ms);
  return loop->RunTask(SyncDevice(*device));
}

Duration MeasureSyncDuration(InjectedFailures failures) {
  const TemporaryDirectory directory("/var/tmp");
  const auto loop = UringLoop::Create().value();
  const auto device = OpenFileDevice(*loop, directory.GetPath("device"), kMiB).value();
  GetInjectedFailures() = failures;
  const TimePoint start_time = ReadClock();
  EXPECT_TRUE(loop->RunTask(SyncDevice(*device)));
  return ReadClock() - start_time;
}

TEST(RingTest, ForbiddenSetupNamesTheCause) {
  EXPECT_EXIT(ExitWithResult(CreateRingUnderSeccompFilter()), testing::ExitedWithCode(1),
              "io_uring_disabled, a seccomp filter");
}

TEST(RingTest, SyncWaitsUntilAWorkerThreadCanStart) {
  const TemporaryDirectory directory("/var/tmp");
  EXPECT_EXIT(ExitWithResult(SyncWhileThreadLimitIsReached(directory.GetPath("device"))),
              testing::ExitedWithCode(0), "");
}

TEST(RingTest, RefusedSubmissionIsRetriedAfterADelay) {
  EXPECT_GE(MeasureSyncDuration({.refused_submission_count = 100}), 100ms);
}

TEST(RingTest, CanceledOperationIsRetriedAfterADelay) {
  EXPECT_GE(MeasureSyncDuration({.canceled_operation_count = 10}), 100ms);
}

TEST(RingTest, DeviceIsDestroyedWithoutWaitingForARetry) {
  const TemporaryDirectory directory("/var/tmp");
  const auto loop = UringLoop::Create().value();
  auto device = OpenFileDevice(*loop, directory.GetPath("device"), kMiB).value();
  GetInjectedFailures() = {.canceled_operation_count = 1};
  device->Sync([](const Status&) { ADD_FAILURE() << "the sync completed"; });
  loop->GetRing().value()->Submit();
  EXPECT_EQ(GetInjectedFailures().canceled_operation_count, 0);
  device.reset();
  loop->RunTask(Sleep(*loop, 20ms));
}

TEST(RingTest, CompletionQueueOverflowLosesNothing) {
  constexpr int kRequestCount = 5000;
  struct CountingRequest final : Ring::Request {
    void OnCompletion(int result) override { success_count += result == 0 ? 1 : 0; }
    int success_count = 0;
  } request;
  const auto ring = Ring::Create().value();
  io_uring_sqe submission{};
  io_uring_prep_nop(&submission);
  for (int index = 0; index < kRequestCount; ++index) ring->Enqueue(submission, request);
  ring->Submit();
  ring->DispatchCompletions();
  EXPECT_EQ(request.success_count, kRequestCount);
}

}  // namespace
}  // namespace walbd
