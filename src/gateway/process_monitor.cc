#include "gateway/process_monitor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cerrno>
#include <ctime>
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

// Returns the command line of a QEMU system emulator, and nothing for another or a hidden process.
Result<std::vector<std::string>> ReadEmulatorArguments(uint32_t process_id) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
  if (!file) {
    std::unexpected<Error> error = MakeProcessError(process_id);
    if (error.error().code == ErrorCode::kUnavailable) return error;
  }
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  if (arguments.empty()) return {};
  const std::string program = std::filesystem::path(arguments.front()).filename();
  const bool is_emulator =
      program.starts_with("qemu-system-") || program == "qemu-kvm" || program == "kvm";
  return is_emulator ? arguments : std::vector<std::string>();
}

// Whether an NBD export name follows `prefix`: as an option, a JSON member or the path of a URI.
bool PrecedesExportName(std::string_view prefix) {
  const std::string_view key = prefix.substr(0, prefix.find_last_not_of(" \t\n\"':=") + 1);
  if (key.size() < prefix.size() && (key.ends_with("export") || key.ends_with("exportname"))) {
    return true;
  }
  const size_t scheme_end = prefix.rfind("://");
  return scheme_end != std::string_view::npos && prefix.ends_with('/') &&
         prefix.find_first_of("/?,", scheme_end + 3) == prefix.size() - 1;
}

// Whether `option` and `argument` define a character device that connects to a socket.
bool IsClientSocket(std::string_view option, const std::string& argument) {
  const std::string options = argument + ",";
  return (option == "-chardev" || option == "--chardev") && !options.contains(",server,") &&
         !options.contains(",server=on,");
}

// Whether `argument`, which follows `option`, is an NBD disk or a vhost-user socket of the volume.
bool NamesVolume(std::string_view option, const std::string& argument,
                 std::string_view volume_name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  const bool is_nbd = argument.contains("nbd");
  const bool is_socket = IsClientSocket(option, argument);
  for (size_t index = argument.find(volume_name); index != std::string::npos;
       index = argument.find(volume_name, index + 1)) {
    const std::string_view prefix = std::string_view(argument).substr(0, index);
    const std::string_view rest = std::string_view(argument).substr(index + volume_name.size());
    if (is_nbd && (rest.empty() || !is_name_character(rest.front())) &&
        PrecedesExportName(prefix)) {
      return true;
    }
    if (is_socket && !prefix.empty() && !is_name_character(prefix.back()) &&
        (rest.starts_with(".sock") || rest.starts_with('@'))) {
      return true;
    }
  }
  return false;
}

// A URI may escape the plus sign.
bool HasDiskNumber(std::string_view argument, uint32_t disk_number) {
  return argument.contains(fmt::format("+{}", disk_number)) ||
         absl::AsciiStrToLower(std::string(argument)).contains(fmt::format("%2b{}", disk_number));
}

bool IsLibvirtMonitor(std::string_view argument) { return argument.contains("charmonitor"); }

bool IsInDeferredSetup(uint32_t process_id) {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  const uint64_t start_seconds = ReadStartTicks(process_id) / ::sysconf(_SC_CLK_TCK);
  return std::cmp_less(now.tv_sec, start_seconds + kDeferredSetupSeconds);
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
    if (!process.IsValid()) return MakeProcessError(process_id);
    return MakeIdentity(process, process_id);
  }

  Result<bool> IsEmulator(uint32_t process_id) const override {
    const Result<std::vector<std::string>> arguments = ReadEmulatorArguments(process_id);
    if (!arguments) return std::unexpected(arguments.error());
    return !arguments->empty();
  }

  // `-incoming` stays for the life of the process, so it does not cover a disk that is added later.
  Result<DiskOrigin> GetDiskOrigin(uint32_t process_id, std::string_view volume_name,
                                   uint32_t disk_number) const override {
    const Result<std::vector<std::string>> arguments = ReadEmulatorArguments(process_id);
    if (!arguments) return std::unexpected(arguments.error());
    if (arguments->empty()) return DiskOrigin::kUnknown;
    const auto incoming = std::ranges::find_if(*arguments, [](const std::string& argument) {
      return argument == "-incoming" || argument == "--incoming";
    });
    if (incoming == arguments->end() || incoming + 1 == arguments->end()) return DiskOrigin::kNew;
    bool names_other_disk = false;
    for (auto option = arguments->begin(); option + 1 != arguments->end(); ++option) {
      if (option == incoming || !NamesVolume(*option, option[1], volume_name)) continue;
      if (disk_number == 0 || HasDiskNumber(option[1], disk_number)) return DiskOrigin::kIncoming;
      names_other_disk = true;
    }
    if (incoming[1] != "defer" || !IsInDeferredSetup(process_id)) return DiskOrigin::kNew;
    // libvirt always defers, and puts every disk of the incoming guest in the command line.
    return names_other_disk || std::ranges::any_of(*arguments, IsLibvirtMonitor)
               ? DiskOrigin::kUnknown
               : DiskOrigin::kIncoming;
  }

  Result<bool> HasStartedWithVolume(uint32_t process_id,
                                    std::string_view volume_name) const override {
    const Result<std::vector<std::string>> arguments = ReadEmulatorArguments(process_id);
    if (!arguments) return std::unexpected(arguments.error());
    const auto is_disk = [&](const std::string& option, const std::string& value) {
      return NamesVolume(option, value, volume_name);
    };
    return std::ranges::adjacent_find(*arguments, is_disk) != arguments->end();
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
