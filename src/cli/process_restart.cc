#include "cli/process_restart.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "io/system_error.h"

namespace walbd {
namespace {

// Its value is the number of a file descriptor from WriteSavedGateway.
constexpr const char* kSavedConnectionsVariable = "WALBD_SAVED_CONNECTIONS";
constexpr Duration kExecutableCheckTimeout = 10s;
constexpr Duration kExecutableCheckPollInterval = 5ms;

// Unlike /proc/self/exe, the path follows a replaced file or link.
const char* GetStartPath() {
  return reinterpret_cast<const char*>(::getauxval(AT_EXECFN));  // NOLINT(*-int-to-ptr)
}

std::vector<std::string> ReadOwnArguments() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

std::vector<char*> MakeArgumentPointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (size_t index = 0; index < strings.size(); ++index) pointers[index] = strings[index].data();
  return pointers;
}

std::vector<int> ListDescriptorsWithoutCloseOnExec() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    int descriptor = -1;
    if (absl::SimpleAtoi(entry.path().filename().native(), &descriptor) &&
        ::fcntl(descriptor, F_GETFD) == 0) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread uses the environment yet.
Result<std::optional<SavedGateway>> TakeSavedGateway() {
  const char* value = std::getenv(kSavedConnectionsVariable);
  if (value == nullptr) return std::nullopt;
  int descriptor = -1;
  if (!absl::SimpleAtoi(value, &descriptor) || descriptor <= STDERR_FILENO) {
    return MakeError(ErrorCode::kInvalidArgument, "${} is '{}', expected a file descriptor",
                     kSavedConnectionsVariable, value);
  }
  ::unsetenv(kSavedConnectionsVariable);
  return ReadSavedGateway(FileDescriptor(descriptor));
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace

Task<Status> CheckNextExecutable(UringLoop& loop) {
  std::vector<std::string> arguments = ReadOwnArguments();
  arguments.emplace_back("--check");
  const std::string command = fmt::format("`{} gateway --check`", GetStartPath());
  pid_t child = 0;
  if (const int error = ::posix_spawn(&child, GetStartPath(), nullptr, nullptr,
                                      MakeArgumentPointers(arguments).data(), environ)) {
    co_return MakeSystemError(error, "cannot run " + command);
  }
  absl::Cleanup end_child = [child] {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  };
  const TimePoint deadline = loop.GetTime() + kExecutableCheckTimeout;
  int wait_status = -1;
  while (::waitpid(child, &wait_status, WNOHANG) == 0) {
    if (loop.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "{} did not finish within {} s", command,
                          kExecutableCheckTimeout / 1s);
    }
    co_await Sleep(loop, kExecutableCheckPollInterval);
  }
  std::move(end_child).Cancel();
  if (wait_status == 0) co_return Status();
  co_return MakeError(ErrorCode::kInvalidArgument, "{} has failed", command);
}

Error ExecuteNextExecutable(const SavedGateway& saved, std::span<const int> launcher_descriptors) {
  std::vector<std::string> arguments = ReadOwnArguments();
  // Libraries open some descriptors without the flag. Linux has this call since 5.11.
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  for (const int descriptor : launcher_descriptors) ::fcntl(descriptor, F_SETFD, 0);
  const Result<FileDescriptor> file = WriteSavedGateway(saved);
  if (!file) return file.error();
  std::vector<std::string> variables = {
      fmt::format("{}={}", kSavedConnectionsVariable, file->Get())};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.emplace_back(*variable);
  }
  ::execve(GetStartPath(), MakeArgumentPointers(arguments).data(),
           MakeArgumentPointers(variables).data());
  return MakeSystemError(errno, fmt::format("cannot execute '{}'", GetStartPath())).error();
}

Result<InheritedState> TakeInheritedState() {
  auto saved_gateway = TakeSavedGateway();  // It sets FD_CLOEXEC on their descriptors.
  if (!saved_gateway) return std::unexpected(std::move(saved_gateway.error()));
  return InheritedState{std::move(*saved_gateway), ListDescriptorsWithoutCloseOnExec()};
}

}  // namespace walbd
