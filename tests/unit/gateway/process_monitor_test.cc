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
  EXPECT_FALSE(monitor->IsOlderThanGateway({.process_id = self.process_id, .process_token = 1}));
  EXPECT_TRUE(monitor->IsOlderThanGateway({.process_id = 1, .process_token = UINT64_MAX}));
  EXPECT_FALSE(monitor->IsOlderThanGateway({.process_id = 0}));
}

TEST_F(ProcessMonitorTest, PeerWithoutAProcessIdIsNotIdentified) {
  EXPECT_EQ(monitor->Identify(0).error().code, ErrorCode::kPermissionDenied);
  EXPECT_FALSE(monitor->IsEmulator(0).value());
}

class DiskOriginTest : public ProcessMonitorTest {
 protected:
  // Runs a shell with the command line of a QEMU that has `-incoming`, `option` and `value`.
  DiskOrigin GetOrigin(std::string_view volume_name, const char* option, const char* value) {
    const std::array<const char*, 9> arguments{"qemu-system-x86_64",
                                               "-c",
                                               "kill -STOP $$; :",
                                               "sh",
                                               "-incoming",
                                               "tcp:0:4444",
                                               option,
                                               value,
                                               nullptr};
    const pid_t child = ::fork();
    if (child == 0) ::_exit(::execv("/bin/sh", const_cast<char* const*>(arguments.data())));
    EXPECT_EQ(::waitpid(child, nullptr, WUNTRACED), child);
    const DiskOrigin origin = monitor->GetDiskOrigin(child, volume_name, 0).value();
    ::kill(child, SIGKILL);
    EXPECT_EQ(::waitpid(child, nullptr, 0), child);
    return origin;
  }
};

TEST_F(DiskOriginTest, EachSyntaxOfADiskIsIncoming) {
  for (const char* disk :
       {"driver=nbd,server.type=unix,server.path=/run/nbd.sock,export=db@0123456789abcdef,x=y",
        "driver=raw,file.driver=nbd,file.server.path=/run/s,file.export=db",
        R"({"driver":"nbd","server":{"type":"unix","path":"/run/s"},"export":"db@ro"})",
        R"(file=json:{"driver": "nbd",, "export" : "db"})", R"({'driver':'nbd','export':'db'})",
        "file=nbd+unix:///db?socket=/run/s,format=raw", "nbd://host:10809/db",
        "nbd+unix:///db%400123456789abcdef?socket=/run/s", "file=nbd:unix:/run/s:exportname=db",
        "socket,id=c,path=/vhost/db@0123456789abcdef.sock,reconnect=1",
        "socket,id=c,path=db.sock,server=off"}) {
    const char* option = std::string_view(disk).starts_with("socket") ? "-chardev" : "-drive";
    EXPECT_EQ(GetOrigin("db", option, disk), DiskOrigin::kIncoming) << disk;
  }
}

TEST_F(DiskOriginTest, NameInAnotherDisksOptionsIsNotIncoming) {
  for (const char* name : {"nbd", "unix", "run", "walbd", "unmap", "db", "export", "driver"}) {
    EXPECT_EQ(GetOrigin(name, "-blockdev",
                        "driver=nbd,node-name=db,server.type=unix,server.path=/run/walbd/nbd.sock,"
                        "export=other@0123456789abcdef,discard=unmap"),
              DiskOrigin::kNew)
        << name;
  }
  EXPECT_EQ(GetOrigin("db", "-drive", "file=nbd+unix:///other?socket=/db/db.sock"),
            DiskOrigin::kNew);
}

TEST_F(DiskOriginTest, NameOfAnotherSocketIsNotIncoming) {
  EXPECT_EQ(GetOrigin("db", "-qmp", "unix:/run/db.sock"), DiskOrigin::kNew);
  EXPECT_EQ(GetOrigin("db", "-chardev", "socket,id=c,path=/run/db.sock,server=on"),
            DiskOrigin::kNew);
  EXPECT_EQ(GetOrigin("db", "-chardev", "socket,id=db,path=/run/db/agent.sock"), DiskOrigin::kNew);
}

}  // namespace
}  // namespace walbd
