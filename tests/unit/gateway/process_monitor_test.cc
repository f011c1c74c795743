#include "gateway/process_monitor.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace walbd {
namespace {

class ProcessMonitorTest : public testing::Test {
 protected:
  std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  std::unique_ptr<ProcessMonitor> monitor = ProcessMonitor::Create(*loop);
  const VmIdentity self = monitor->Identify(::getpid()).value();
};

TEST_F(ProcessMonitorTest, ExitIsSeenBeforeAndAfterTheProcessIsReaped) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::pause());
  const VmIdentity vm = monitor->Identify(child).value();
  const auto watch = monitor->WatchExit(vm, [&] { loop->Stop(); });
  EXPECT_FALSE(monitor->HasExited(vm));
  ::kill(child, SIGKILL);
  loop->Run();
  EXPECT_TRUE(monitor->HasExited(vm));
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_TRUE(monitor->HasExited(vm));
}

TEST_F(ProcessMonitorTest, ReusedIdProvesAnExitOnlyIfTheTokenWasKnown) {
  VmIdentity earlier = self;
  --earlier.process_token;
  EXPECT_TRUE(monitor->HasExited(earlier));
  earlier.process_token = 0;
  EXPECT_FALSE(monitor->HasExited(earlier));
}

TEST_F(ProcessMonitorTest, OtherBootProvesAnExitOnlyOnThisHost) {
  VmIdentity vm = self;
  ++vm.boot_id;
  EXPECT_EQ(monitor->HasExited(vm), self.host_id != 0);
  ++vm.host_id;
  EXPECT_FALSE(monitor->HasExited(vm));
  EXPECT_EQ(monitor->WatchExit(vm, [] {}), nullptr);
}

TEST_F(ProcessMonitorTest, AgeDoesNotDependOnTheToken) {
  const ProcessStart start = monitor->GetGatewayStart();
  EXPECT_FALSE(monitor->IsOlderThan({.process_id = self.process_id, .process_token = 1}, start));
  EXPECT_TRUE(monitor->IsOlderThan({.process_id = 1, .process_token = UINT64_MAX}, start));
  EXPECT_FALSE(monitor->IsOlderThan({.process_id = 0}, start));
}

TEST_F(ProcessMonitorTest, PeerWithoutAProcessIdIsNotIdentified) {
  EXPECT_EQ(monitor->Identify(0).error().code, ErrorCode::kPermissionDenied);
  EXPECT_FALSE(monitor->ReadCommandLine(0));
}

TEST_F(ProcessMonitorTest, CommandLineShowsAnIncomingEmulator) {
  const std::array<const char*, 7> arguments{
      "/usr/bin/qemu-system-x86_64", "-c", "kill -STOP $$; :", "sh", "-incoming", "defer", nullptr};
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::execv("/bin/sh", const_cast<char* const*>(arguments.data())));
  ASSERT_EQ(::waitpid(child, nullptr, WUNTRACED), child);
  const CommandLine command_line = monitor->ReadCommandLine(child).value();
  ::kill(child, SIGKILL);
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_TRUE(command_line.is_emulator && command_line.is_incoming);
  const CommandLine own_command_line = monitor->ReadCommandLine(self.process_id).value();
  EXPECT_FALSE(own_command_line.is_emulator || own_command_line.is_incoming);
}

}  // namespace
}  // namespace walbd
