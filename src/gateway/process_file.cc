#include "gateway/process_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/units.h"
#include "gateway/guest_token.h"
#include "gateway/relay_protocol.h"
#include "io/file_descriptor.h"
#include "io/system_error.h"

namespace walbd {
namespace {

// Room for the versions and flags that later updates add.
constexpr size_t kStateFileGrowthBytes = 2 * kKiB;

std::string GetSparePath(const std::filesystem::path& path) { return path.native() + ".spare"; }

// Returns false and sets `errno` on a failure.
bool WriteAndExchange(const std::filesystem::path& path, std::string text, bool is_durable) {
  const std::string spare_path = GetSparePath(path);
  const FileDescriptor file(
      ::open(spare_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  struct stat spare{};
  if (!file.IsValid() || ::fstat(file.Get(), &spare) != 0) return false;
  text.resize(std::max<size_t>(text.size(), spare.st_size), ' ');
  errno = ENOSPC;  // A short write sets no error.
  if (::write(file.Get(), text.data(), text.size()) != std::ssize(text)) return false;
  if (is_durable && ::fsync(file.Get()) != 0) return false;
  return ::renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0 ||
         ::rename(spare_path.c_str(), path.c_str()) == 0;
}

}  // namespace

Status ReplaceStateFile(const std::filesystem::path& path, std::string text, bool is_durable) {
  ::mkdir(path.parent_path().c_str(), S_IRWXU);  // The open reports a failure.
  if (is_durable) text.append(kStateFileGrowthBytes, ' ');
  bool is_written = WriteAndExchange(path, text, is_durable);
  if (is_written && is_durable) {
    // Either file may have the name after a power loss. The first write has created only one.
    const FileDescriptor directory(
        ::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    is_written = WriteAndExchange(path, text, is_durable) && ::fsync(directory.Get()) == 0;
  }
  if (is_written) return {};
  return MakeSystemError(errno, fmt::format("cannot write '{}'", path.native()));
}

Result<std::string> ReadStateFile(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file && errno == ENOENT) {
    return MakeError(ErrorCode::kNotFound, "'{}' does not exist", path.native());
  }
  if (!file) return MakeSystemError(errno, fmt::format("cannot open '{}'", path.native()));
  std::ostringstream text;
  text << file.rdbuf();
  return std::move(text).str();
}

ProcessFile::ProcessFile(std::filesystem::path path, const std::filesystem::path& relay_directory,
                         ProcessState state)
    : path_(std::move(path)), state_(std::move(state)) {
  if (!relay_directory.empty()) {
    token_copy_path_ = relay::GetSavedTokenPath(relay_directory, state_.vm.process_id);
    fallback_path_ = relay::GetFallbackStatePath(relay_directory, state_.vm.process_id);
    Result<ProcessState> fallback = DecodeProcessState(ReadStateFile(fallback_path_).value_or(""));
    has_failed_save_ = fallback && fallback->vm == state_.vm;
    if (has_failed_save_) state_ = std::move(*fallback);
  }
  for (auto& [name, device] : state_.devices) device.EndConnection();
  UpdateTokenCopy(state_);
}

ProcessState ProcessFile::GetState() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

Status ProcessFile::Update(SaveMode mode, absl::FunctionRef<void(ProcessState&)> change) {
  const std::scoped_lock lock(mutex_);
  ProcessState state = state_;
  change(state);
  const bool is_durable = mode == SaveMode::kDurable;
  Status status = state != state_ || is_durable ? Save(state, is_durable) : Status();
  if (status || mode == SaveMode::kBestEffort) state_ = std::move(state);
  if (!status && mode == SaveMode::kBestEffort) {
    has_unsaved_state_ = true;
    ::unlink(token_copy_path_.c_str());
  }
  return status;
}

Status ProcessFile::RequireSavedState() {
  const std::scoped_lock lock(mutex_);
  return has_unsaved_state_ ? Save(state_, /*is_durable=*/false) : Status();
}

bool ProcessFile::RetryFailedSave() {
  const std::scoped_lock lock(mutex_);
  return !has_failed_save_ || Save(state_, /*is_durable=*/true);
}

void ProcessFile::Remove() {
  const std::scoped_lock lock(mutex_);
  is_removed_ = true;
  ::unlink(GetSparePath(path_).c_str());
  ::unlink(path_.c_str());
  RemoveFallback();
  ::unlink(token_copy_path_.c_str());
}

// Without the copy, a migration only needs a running gateway.
void ProcessFile::UpdateTokenCopy(const ProcessState& state) const {
  if (token_copy_path_.empty()) return;
  if (state.has_used_relay && state.devices.empty() && CheckGuestIsComplete(state) &&
      std::ranges::none_of(state.disks, &DiskState::is_vhost_user) &&
      std::ranges::none_of(state.disks, &DiskState::IsNamed)) {
    const std::string new_path = token_copy_path_.native() + ".new";
    std::ofstream file(new_path);
    file << MakeToken(state) << std::flush;
    if (file && ::rename(new_path.c_str(), token_copy_path_.c_str()) == 0) return;
  }
  ::unlink(token_copy_path_.c_str());
}

Status ProcessFile::Save(const ProcessState& state, bool is_durable) {
  if (is_removed_) return {};
  Status status;
  if (has_failed_save_) {
    // The fallback file overrides the other one, so it is removed while both have the same state.
    status = ReplaceStateFile(path_, EncodeProcessState(state_), /*is_durable=*/true);
    if (status) RemoveFallback();
  }
  if (status) status = ReplaceStateFile(path_, EncodeProcessState(state), is_durable);
  if (!std::exchange(has_failed_save_, !status) && !status) {
    spdlog::warn("the state of VM process {} is not saved: {}", state.vm.process_id,
                 status.error().message);
  }
  if (!status && (is_durable || fallback_path_.empty() ||
                  !ReplaceStateFile(fallback_path_, EncodeProcessState(state), false))) {
    return MakeError(
        ErrorCode::kPermissionDenied,
        "the gateway cannot save the state of VM process {} in its state_directory: {}",
        state.vm.process_id, status.error().message);
  }
  has_unsaved_state_ = false;
  UpdateTokenCopy(state);
  return {};
}

void ProcessFile::RemoveFallback() const {
  if (fallback_path_.empty()) return;
  ::unlink(fallback_path_.c_str());
  ::unlink(GetSparePath(fallback_path_).c_str());
}

}  // namespace walbd
