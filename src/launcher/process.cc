#include "launcher/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <optional>

#include "config/files.h"
#include "io/clock.h"

namespace walbd {
namespace {

// A process that was sent SIGTERM cannot be told from one that will keep running.
constexpr Duration kTerminationGrace = 1s;
constexpr Duration kKillTimeout = 60s;
constexpr size_t kReportedLogLineCount = 3;

struct RunningProcess {
  pid_t pid = 0;
  FileDescriptor pid_descriptor;
};

FileDescriptor OpenPidDescriptor(pid_t pid) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
}

std::optional<pid_t> FindLockHolder(const ProcessSpec& spec) {
  const FileDescriptor file(open((spec.directory / "lock").c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.Get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

std::optional<RunningProcess> FindRunningProcess(const ProcessSpec& spec) {
  const std::optional<pid_t> pid = FindLockHolder(spec);
  if (!pid) return std::nullopt;
  FileDescriptor pid_descriptor = OpenPidDescriptor(*pid);
  // The holder may have exited, and its pid been reused, before the descriptor was opened.
  if (FindLockHolder(spec) != pid) return std::nullopt;
  return RunningProcess{*pid, std::move(pid_descriptor)};
}

int PollUntil(std::span<pollfd> descriptors, TimePoint deadline) {
  const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - ReadClock());
  return poll(descriptors.data(), descriptors.size(),
              static_cast<int>(std::max<int64_t>(remaining.count(), 0)));
}

bool WaitForExit(const RunningProcess& process, TimePoint deadline) {
  std::array descriptors = {pollfd{.fd = process.pid_descriptor.Get(), .events = POLLIN}};
  return PollUntil(descriptors, deadline) > 0;
}

bool SendSignal(const RunningProcess& process, int signal_number) {
  const int descriptor = process.pid_descriptor.Get();
  return syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0) == 0 ||
         errno == ESRCH;
}

// SIGKILL stays pending while the kernel tears the process down, which can take seconds.
bool IsKillPending(pid_t pid) {
  constexpr std::string_view kField = "ShdPnd:";
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", pid)).value_or("");
  const size_t position = status.find(kField);
  if (position == std::string::npos) return false;
  const uint64_t mask = std::strtoull(status.c_str() + position + kField.size(), nullptr, 16);
  return (mask & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

// Binds a datagram socket to an unused abstract address and returns that as $NOTIFY_SOCKET.
Result<std::string> OpenNotifySocket(StartedProcess& process) {
  process.notify_socket = FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un address = {.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  if (bind(process.notify_socket.Get(), generic_address, sizeof(sa_family_t)) != 0 ||
      getsockname(process.notify_socket.Get(), generic_address, &address_size) != 0) {
    return MakeFileError("create the notification socket of", process.spec.name);
  }
  return fmt::format("@{}", &address.sun_path[1]);
}

// Runs in the forked child of a single-threaded parent. Returns only on failure, with errno set.
void ExecuteDetached(const ProcessSpec& spec, int log_descriptor,
                     const std::string& notify_address) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (setsid() < 0 || sigprocmask(SIG_SETMASK, &no_signals, nullptr) != 0 ||
      chdir(spec.directory.c_str()) != 0 || dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0 ||
      dup2(log_descriptor, STDOUT_FILENO) < 0 || dup2(log_descriptor, STDERR_FILENO) < 0 ||
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0 ||
      setenv("NOTIFY_SOCKET", notify_address.c_str(), 1) != 0) {
    return;
  }
  const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(open("lock", O_WRONLY | O_CREAT, 0644), F_SETLK, &lock) != 0) return;
  std::vector<char*> arguments(spec.arguments.size() + 1);
  std::ranges::transform(spec.arguments, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  execvp(arguments[0], arguments.data());
}

Result<StartedProcess> SpawnProcess(const ProcessSpec& spec) {
  StartedProcess process{.spec = spec};
  const std::filesystem::path log_path = spec.directory / "log";
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.IsValid()) return MakeFileError("open", log_path);
  process.log_offset = std::max<off_t>(lseek(log.Get(), 0, SEEK_END), 0);
  const Result<std::string> notify_address = OpenNotifySocket(process);
  if (!notify_address) return std::unexpected(notify_address.error());

  // The child writes its errno to the pipe. A successful exec closes the pipe instead.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeFileError("start", spec.name);
  const FileDescriptor error_reader(pipe_ends[0]);
  FileDescriptor error_writer(pipe_ends[1]);
  process.pid = fork();
  if (process.pid < 0) return MakeFileError("start", spec.name);
  if (process.pid == 0) {
    ExecuteDetached(spec, log.Get(), *notify_address);
    _exit(static_cast<int>(write(error_writer.Get(), &errno, sizeof(errno))));
  }
  error_writer = FileDescriptor();
  if (int child_errno = 0; read(error_reader.Get(), &child_errno, sizeof(child_errno)) > 0) {
    waitpid(process.pid, nullptr, 0);
    errno = child_errno;
    return MakeFileError(fmt::format("start {} with executable", spec.name), spec.arguments[0]);
  }
  process.pid_descriptor = OpenPidDescriptor(process.pid);
  return process;
}

std::unexpected<Error> MakeStartupError(const StartedProcess& process, ErrorCode code,
                                        std::string_view outcome) {
  const std::filesystem::path log_path = process.spec.directory / "log";
  const std::vector<std::string> lines = absl::StrSplit(
      ReadTextFile(log_path, process.log_offset).value_or(""), '\n', absl::SkipEmpty());
  const auto last_lines = std::span(lines).last(std::min(lines.size(), kReportedLogLineCount));
  return MakeError(code, "{} {}; {} ends with:\n  {}", process.spec.name, outcome,
                   log_path.string(), fmt::join(last_lines, "\n  "));
}

std::unexpected<Error> MakeExitError(const StartedProcess& process) {
  int status = 0;
  waitpid(process.pid, &status, 0);
  if (const Status is_free = CheckPortsAreFree(process.spec.ports); !is_free) {
    return MakeError(ErrorCode::kConflict, "{} {}", process.spec.name, is_free.error().message);
  }
  return MakeStartupError(process, ErrorCode::kIo,
                          WIFSIGNALED(status)
                              ? fmt::format("was killed by signal {}", WTERMSIG(status))
                              : fmt::format("exited with code {}", WEXITSTATUS(status)));
}

bool ReceiveReadiness(const StartedProcess& process) {
  std::array<char, 256> message{};
  const ssize_t size = recv(process.notify_socket.Get(), message.data(), message.size(), 0);
  return size > 0 && std::string_view(message.data(), size).contains("READY=1");
}

}  // namespace

bool IsProcessRunning(const ProcessSpec& spec) {
  const std::optional<pid_t> pid = FindLockHolder(spec);
  return pid && !IsKillPending(*pid);
}

Status StartProcesses(std::span<const ProcessSpec> specs, std::vector<StartedProcess>& started) {
  const TimePoint grace_deadline = ReadClock() + kTerminationGrace;
  for (const ProcessSpec& spec : specs) {
    // Serializes concurrent launchers of this process.
    const FileDescriptor directory(open(spec.directory.c_str(), O_RDONLY | O_CLOEXEC));
    if (!directory.IsValid() || flock(directory.Get(), LOCK_EX) != 0) {
      return MakeFileError("lock", spec.directory);
    }
    if (const std::optional<RunningProcess> running = FindRunningProcess(spec)) {
      const bool is_killed = IsKillPending(running->pid);
      if (!WaitForExit(*running, is_killed ? ReadClock() + kKillTimeout : grace_deadline)) {
        if (!is_killed) continue;
        return MakeError(ErrorCode::kTimeout, "{} (pid {}) was killed but has not exited",
                         spec.name, running->pid);
      }
    }
    Result<StartedProcess> process = SpawnProcess(spec);
    if (!process) return std::unexpected(process.error());
    started.push_back(std::move(*process));
    const std::string pid_text = fmt::format("{}\n", started.back().pid);
    if (Status status = WriteTextFile(spec.directory / "pid", pid_text); !status) return status;
  }
  return {};
}

Status WaitUntilReady(std::span<const StartedProcess> processes, Duration timeout) {
  std::vector<pollfd> exits_and_notifications;
  for (const StartedProcess& process : processes) {
    exits_and_notifications.push_back({.fd = process.pid_descriptor.Get(), .events = POLLIN});
    exits_and_notifications.push_back({.fd = process.notify_socket.Get(), .events = POLLIN});
  }
  for (size_t pending_count = processes.size(); pending_count > 0;) {
    const bool timed_out = PollUntil(exits_and_notifications, ReadClock() + timeout) == 0;
    for (size_t index = 0; index < processes.size(); ++index) {
      const StartedProcess& process = processes[index];
      if (exits_and_notifications[2 * index].revents != 0) return MakeExitError(process);
      pollfd& notification = exits_and_notifications[2 * index + 1];
      if (timed_out && notification.fd >= 0) {
        return MakeStartupError(process, ErrorCode::kTimeout, "did not become ready in time");
      }
      if (notification.revents != 0 && ReceiveReadiness(process)) {
        notification.fd = -1;  // poll ignores it from now on.
        --pending_count;
      }
    }
  }
  return {};
}

void ResumeProcess(const ProcessSpec& spec) {
  if (const auto running = FindRunningProcess(spec)) SendSignal(*running, SIGCONT);
}

Status StopProcesses(std::span<const ProcessSpec> specs, Duration timeout) {
  Status status;
  std::vector<std::pair<const ProcessSpec*, RunningProcess>> stopping;
  for (const ProcessSpec& spec : specs) {
    std::optional<RunningProcess> running = FindRunningProcess(spec);
    if (!running) continue;
    if (SendSignal(*running, SIGTERM) && SendSignal(*running, SIGCONT)) {
      stopping.emplace_back(&spec, std::move(*running));
    } else {
      status = MakeFileError("signal", spec.name);
    }
  }
  const TimePoint deadline = ReadClock() + timeout;
  for (const auto& [spec, running] : stopping) {
    if (WaitForExit(running, deadline)) continue;
    fmt::print(stderr, "walbd: {} did not stop after SIGTERM; sending SIGKILL\n", spec->name);
    if (!SendSignal(running, SIGKILL) || !WaitForExit(running, ReadClock() + kKillTimeout)) {
      status = MakeError(ErrorCode::kTimeout, "{} (pid {}) did not exit", spec->name, running.pid);
    }
  }
  for (const ProcessSpec& spec : specs) {
    if (!FindLockHolder(spec)) unlink((spec.directory / "pid").c_str());
  }
  return status;
}

}  // namespace walbd
