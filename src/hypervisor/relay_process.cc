#include "hypervisor/relay_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "config/files.h"
#include "gateway/relay_protocol.h"
#include "gateway/vhost_user/post_copy.h"
#include "hypervisor/unix_socket.h"
#include "io/clock.h"

namespace walbd::relay {
namespace {

namespace fs = std::filesystem;

// QEMU's calls time out after 25 s.
constexpr Duration kCallTimeout = 20s;
constexpr Duration kPostCopyLoadTimeout = 2 * kLoadTimeout;
constexpr Duration kReconnectInterval = 20ms;
constexpr std::string_view kLoadedSuffix = " loaded";

Result<std::string> ReadStartTime(uint32_t process_id) {
  constexpr size_t kStartTimeIndex = 19;  // Among the fields that follow the program's name.
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/stat", process_id));
  if (!text) return text;
  const std::vector<std::string> fields =
      absl::StrSplit(text->substr(text->rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() > kStartTimeIndex) return fields[kStartTimeIndex];
  return MakeError(ErrorCode::kNotFound, "process {} has exited", process_id);
}

// A process that got the object through its monitor has `-incoming` from an earlier migration.
bool HasStartedAsDestination(uint32_t process_id) {
  const std::vector<std::string> arguments =
      absl::StrSplit(ReadTextFile(fmt::format("/proc/{}/cmdline", process_id)).value_or(""), '\0');
  const auto is_incoming = [](const auto& text) {
    return text == "-incoming" || text == "--incoming";
  };
  const auto is_object = [](const auto& text) { return text.contains("dbus-vmstate"); };
  return std::ranges::any_of(arguments, is_incoming) && std::ranges::any_of(arguments, is_object);
}

// The file gets the owner of its directory, because the gateway may run as another user.
Result<FileDescriptor> OpenSharedFile(const fs::path& path, int flags) {
  FileDescriptor file(
      ::open(path.c_str(), flags | O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat directory{};
  if (!file.IsValid() || ::stat(path.parent_path().c_str(), &directory) != 0 ||
      (::geteuid() != directory.st_uid &&
       ::fchown(file.Get(), directory.st_uid, directory.st_gid) != 0)) {
    return MakeFileError("create", path);
  }
  return file;
}

Status ReplaceContent(const FileDescriptor& file, const fs::path& path, std::string_view content) {
  if (::pwrite(file.Get(), content.data(), content.size(), 0) == std::ssize(content) &&
      ::ftruncate(file.Get(), std::ssize(content)) == 0) {
    return {};
  }
  return MakeFileError("write", path);
}

void RemoveFilesOfExitedProcesses(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    pid_t process_id = 0;
    if (absl::SimpleAtoi(entry->path().stem().native(), &process_id) && process_id > 0 &&
        ::kill(process_id, 0) != 0 && errno == ESRCH) {
      ::unlink(entry->path().c_str());
    }
  }
}

// The outer result fails if the gateway has not answered, and the inner one if it has refused.
Result<Result<std::string>> CallGateway(const fs::path& directory, std::string_view request,
                                        uint32_t process_id, TimePoint deadline) {
  const Result<std::string> reply =
      ExchangeLine(directory / kGatewaySocketName, fmt::format("{}{}", request, process_id),
                   kSuccessReply.size() + kMaxTokenSize, deadline);
  if (!reply) return std::unexpected(reply.error());
  if (reply->starts_with(kSuccessReply)) {
    return Result<std::string>(reply->substr(kSuccessReply.size()));
  }
  const size_t offset = reply->starts_with(kErrorReply) ? kErrorReply.size() : 0;
  return Result<std::string>(MakeError(ErrorCode::kConflict, "{}", reply->substr(offset)));
}

// Returns the gateway's copy of the token, if the gateway is still absent after it has been read.
// An arrived token that the gateway has not read yet is newer than that copy.
std::optional<std::string> ReadSavedToken(const fs::path& directory, uint32_t process_id) {
  if (::access(GetTokenPath(directory, process_id).c_str(), F_OK) == 0) return std::nullopt;
  Result<std::string> token = ReadTextFile(GetSavedTokenPath(directory, process_id));
  if (!token || !IsListenerAbsent(directory / kGatewaySocketName)) return std::nullopt;
  return std::move(*token);
}

}  // namespace

Result<std::shared_ptr<RelayProcess>> RelayProcess::Open(const fs::path& directory,
                                                         uint32_t process_id) {
  static std::mutex mutex;
  static std::map<uint32_t, std::weak_ptr<RelayProcess>> processes;

  if (process_id == 0) {
    return MakeError(ErrorCode::kUnsupported, "the client is outside the relay's PID namespace");
  }
  Result<std::string> start_time = ReadStartTime(process_id);
  if (!start_time) return std::unexpected(start_time.error());
  const std::scoped_lock guard(mutex);
  std::erase_if(processes, [](const auto& entry) { return entry.second.expired(); });
  if (std::shared_ptr<RelayProcess> process = processes[process_id].lock()) {
    if (process->start_time_ == *start_time) return process;
    // The lock's holder is an earlier process with this id, whose connection is still open.
    ::unlink(GetLockPath(directory, process_id).c_str());
  }
  RemoveFilesOfExitedProcesses(directory);
  std::shared_ptr<RelayProcess> process(
      new RelayProcess(directory, process_id, std::move(*start_time)));
  if (Status locked = process->Lock(); !locked) return std::unexpected(locked.error());
  processes[process_id] = process;
  return process;
}

Status RelayProcess::Lock() {
  const fs::path path = GetLockPath(directory_, process_id_);
  Result<FileDescriptor> file = OpenSharedFile(path, 0);
  if (!file) return std::unexpected(file.error());
  lock_ = std::move(*file);
  const bool has_loaded =
      ReadTextFile(path).value_or("") == fmt::format("{}{}", start_time_, kLoadedSuffix);
  if (!has_loaded) ::unlink(GetTokenPath(directory_, process_id_).c_str());
  awaits_load_ = !has_loaded && HasStartedAsDestination(process_id_);
  if (::flock(lock_.Get(), LOCK_EX) != 0) return MakeFileError("lock", path);
  return WriteLockFile(has_loaded);
}

Status RelayProcess::WriteLockFile(bool has_loaded) const {
  return ReplaceContent(lock_, GetLockPath(directory_, process_id_),
                        fmt::format("{}{}", start_time_, has_loaded ? kLoadedSuffix : ""));
}

Result<std::string> RelayProcess::FetchToken() const {
  const TimePoint deadline = ReadClock() + kCallTimeout;
  while (true) {
    const auto reply = CallGateway(directory_, kSaveRequest, process_id_, deadline);
    if (reply) return *reply;
    if (reply.error().code == ErrorCode::kNotFound) {
      if (std::optional<std::string> token = ReadSavedToken(directory_, process_id_)) return *token;
    } else if (reply.error().code != ErrorCode::kTimeout &&
               ::access(GetSavedTokenPath(directory_, process_id_).c_str(), F_OK) != 0) {
      return MakeError(ErrorCode::kUnavailable, "the gateway's reply is lost: {}",
                       reply.error().message);
    }
    if (ReadClock() + kReconnectInterval >= deadline) {
      return MakeError(ErrorCode::kUnavailable, "the gateway has not answered within {} s: {}",
                       kCallTimeout / 1s, reply.error().message);
    }
    std::this_thread::sleep_for(kReconnectInterval);
  }
}

Status RelayProcess::LoadToken(std::string_view token) {
  if (token.size() > kMaxTokenSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the state has {} bytes, but the limit is {}",
                     token.size(), kMaxTokenSize);
  }
  const fs::path path = GetTokenPath(directory_, process_id_);
  const fs::path temporary_path = fs::path(path).replace_extension("new-token");
  const Result<FileDescriptor> file = OpenSharedFile(temporary_path, O_TRUNC);
  if (!file) return std::unexpected(file.error());
  if (Status written = ReplaceContent(*file, temporary_path, token); !written) return written;
  if (Status written = WriteLockFile(/*has_loaded=*/true); !written) return written;
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return MakeFileError("create", path);
  awaits_load_ = false;

  // QEMU never resumes the source of a post-copy, and that source still holds the volumes.
  const bool is_post_copy = vhost_user::IsReceivingPostCopy(process_id_).value_or(false);
  const TimePoint deadline = ReadClock() + (is_post_copy ? kPostCopyLoadTimeout : kCallTimeout);
  for (;; std::this_thread::sleep_for(kReconnectInterval)) {
    const auto reply = CallGateway(directory_, kLoadRequest, process_id_, deadline);
    if (reply && !*reply) return std::unexpected(reply->error());
    const std::string cause = reply ? **reply : reply.error().message;
    if (cause.empty()) return {};
    if (is_post_copy) {
      spdlog::warn("VM process {}: the gateway checks the guest at its first request instead: {}",
                   process_id_, cause);
      return {};
    }
    if (ReadClock() + kReconnectInterval >= deadline) {
      return MakeError(ErrorCode::kUnavailable,
                       "the gateway has not attached the guest's volumes within {} s: {}",
                       kCallTimeout / 1s, cause);
    }
  }
}

}  // namespace walbd::relay
