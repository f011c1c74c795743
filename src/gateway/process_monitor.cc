#include "gateway/process_monitor.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "gateway/vhost_user/post_copy.h"
#include "io/host_identity.h"
#include "io/system_error.h"

namespace walbd {
namespace {

constexpr int64_t kPidFileSystemMagic = 0x50494446;  // PID_FS_MAGIC of Linux 6.9.

// Reports `errno`. A lack of resources says nothing about the process, and has its own code.
std::unexpected<Error> MakeProcessError(uint32_t process_id) {
  const bool lacks_resources = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  std::unexpected<Error> error =
      MakeSystemError(errno, fmt::format("cannot open process {}", process_id));
  if (lacks_resources) error.error().code = ErrorCode::kUnavailable;
  return error;
}

FileDescriptor OpenProcess(uint32_t process_id) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
}

// Returns 0 if the process is hidden.
uint64_t ReadStartTicks(uint32_t process_id) {
  uint64_t ticks = 0;
  return absl::SimpleAtoi(ReadProcessStartTime(static_cast<pid_t>(process_id)), &ticks) ? ticks : 0;
}

// Returns the inode number of `process` if the kernel gives each process its own, and otherwise
// the start time. It is 0 if the process is hidden.
uint64_t ReadToken(const FileDescriptor& process, uint32_t process_id) {
  struct statfs file_system{};
  struct stat file{};
  if (::fstatfs(process.Get(), &file_system) == 0 && file_system.f_type == kPidFileSystemMagic) {
    return ::fstat(process.Get(), &file) == 0 ? file.st_ino : 0;
  }
  return ReadStartTicks(process_id);
}

struct ExitWatch final : Watch {
  FileDescriptor process;
  std::unique_ptr<Watch> watch;
};

class LinuxProcessMonitor final : public ProcessMonitor {
 public:
  explicit LinuxProcessMonitor(UringLoop& loop) : loop_(loop) {
    // A process id has a meaning only in its namespace, so each counts as a host of its own.
    struct stat pid_namespace{};
    const bool has_namespace = ::stat("/proc/self/ns/pid", &pid_namespace) == 0;
    const uint64_t boot_id = ReadBootId();
    const uint64_t host_id = ReadHostId();
    boot_id_ = boot_id ^ pid_namespace.st_ino;
    if (has_namespace && boot_id != 0 && host_id != 0) host_id_ = host_id ^ pid_namespace.st_ino;
  }

  Result<VmIdentity> Identify(uint32_t process_id) const override {
    if (process_id == 0) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "it is not connected to a Unix socket, or runs outside the gateway's PID "
                       "namespace");
    }
    const FileDescriptor process = OpenProcess(process_id);
    if (!process.IsValid()) return MakeProcessError(process_id);
    return MakeIdentity(process, process_id);
  }

  Result<CommandLine> ReadCommandLine(uint32_t process_id) const override {
    std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
    if (!file) return MakeProcessError(process_id);
    std::string argument;
    std::getline(file, argument, '\0');
    const std::string program = std::filesystem::path(argument).filename();
    CommandLine command_line{.is_emulator = program.starts_with("qemu-system-") ||
                                            program == "qemu-kvm" || program == "kvm",
                             .lacks_vmstate_object = true};
    while (std::getline(file, argument, '\0')) {
      command_line.is_incoming |= argument == "-incoming" || argument == "--incoming";
      command_line.lacks_vmstate_object &= !argument.contains("dbus-vmstate");
    }
    return command_line;
  }

  Status CheckPostCopyIsDetectable(uint32_t process_id) const override {
    return vhost_user::CheckPostCopyIsDetectable(process_id);
  }

  ProcessStart GetGatewayStart() const override { return {boot_id_, gateway_start_ticks_}; }

  // Tokens have no order: the kernel allocates inode numbers from one range per CPU.
  bool IsOlderThan(const VmIdentity& vm, ProcessStart start) const override {
    const uint64_t start_ticks = ReadStartTicks(vm.process_id);
    return start.boot_id == boot_id_ && start_ticks != 0 && start_ticks < start.ticks;
  }

  bool HasExited(const VmIdentity& vm) const override {
    if (vm.boot_id != boot_id_) return host_id_ != 0 && vm.host_id == host_id_;
    const FileDescriptor process = OpenProcess(vm.process_id);
    // The last two mean that a thread has reused the id.
    if (!process.IsValid()) return errno == ESRCH || errno == EINVAL || errno == ENOENT;
    pollfd request{.fd = process.Get(), .events = POLLIN};
    return ::poll(&request, 1, 0) > 0 ||
           !MayBeSameProcess(vm, MakeIdentity(process, vm.process_id));
  }

  std::unique_ptr<Watch> WatchExit(const VmIdentity& vm,
                                   std::move_only_function<void()> on_exit) override {
    if (vm.boot_id != boot_id_) return nullptr;
    auto exit_watch = std::make_unique<ExitWatch>();
    exit_watch->process = OpenProcess(vm.process_id);
    if (!exit_watch->process.IsValid()) return nullptr;
    auto watch = loop_.WatchReadable(exit_watch->process.Get(), std::move(on_exit));
    if (!watch) return nullptr;
    exit_watch->watch = std::move(*watch);
    return exit_watch;
  }

 private:
  VmIdentity MakeIdentity(const FileDescriptor& process, uint32_t process_id) const {
    return {.host_id = host_id_,
            .boot_id = boot_id_,
            .process_id = process_id,
            .process_token = ReadToken(process, process_id)};
  }

  UringLoop& loop_;
  uint64_t host_id_ = 0;  // 0 if the kernel hides what would prove a reboot.
  uint64_t boot_id_ = 0;
  const uint64_t gateway_start_ticks_ = ReadStartTicks(::getpid());
};

}  // namespace

std::unique_ptr<ProcessMonitor> ProcessMonitor::Create(UringLoop& loop) {
  return std::make_unique<LinuxProcessMonitor>(loop);
}

}  // namespace walbd
