#include "gateway/process_monitor.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include "io/host_identity.h"
#include "io/system_error.h"

namespace walbd {
namespace {

constexpr int64_t kPidFileSystemMagic = 0x50494446;  // PID_FS_MAGIC of Linux 6.9.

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

// Returns the command line of a QEMU system emulator, and nothing for another or a hidden process.
std::vector<std::string> ReadEmulatorArguments(uint32_t process_id) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  if (arguments.empty()) return {};
  const std::string program = std::filesystem::path(arguments.front()).filename();
  const bool is_emulator =
      program.starts_with("qemu-system-") || program == "qemu-kvm" || program == "kvm";
  return is_emulator ? arguments : std::vector<std::string>();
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
                       "the VM's process cannot be identified: it must connect to a Unix socket, "
                       "and the gateway must run in its PID namespace or in an enclosing one");
    }
    const FileDescriptor process = OpenProcess(process_id);
    if (!process.IsValid()) {
      return MakeSystemError(errno, fmt::format("cannot open process {}", process_id));
    }
    return MakeIdentity(process, process_id);
  }

  bool IsEmulator(uint32_t process_id) const override {
    return !ReadEmulatorArguments(process_id).empty();
  }

  bool MayBeMigrationDestination(uint32_t process_id) const override {
    const std::vector<std::string> arguments = ReadEmulatorArguments(process_id);
    return arguments.empty() || std::ranges::any_of(arguments, [](const std::string& argument) {
             return argument == "-incoming" || argument == "--incoming";
           });
  }

  // Tokens have no order: the kernel allocates inode numbers from one range per CPU.
  bool IsOlderThanGateway(const VmIdentity& vm) const override {
    const uint64_t start_ticks = ReadStartTicks(vm.process_id);
    return start_ticks != 0 && start_ticks < ReadStartTicks(::getpid());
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
};

}  // namespace

std::unique_ptr<ProcessMonitor> ProcessMonitor::Create(UringLoop& loop) {
  return std::make_unique<LinuxProcessMonitor>(loop);
}

}  // namespace walbd
