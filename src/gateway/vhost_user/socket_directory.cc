#include "gateway/vhost_user/socket_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <climits>
#include <utility>
#include <vector>

#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSocketExtension = ".sock";
// Neither is a volume's name, and both are shorter than any socket's.
constexpr std::string_view kLockFileName = ".lock";
constexpr std::string_view kNewSocketName = ".new";

void CopyPermissions(const struct stat& source, const fs::path& path) {
  const auto owner = ::geteuid() == 0 ? source.st_uid : static_cast<uid_t>(-1);
  // The mode is meant for the old group, so the socket stays private without that.
  if (::chown(path.c_str(), owner, source.st_gid) != 0 ||
      ::chmod(path.c_str(), source.st_mode & ACCESSPERMS) != 0) {
    spdlog::warn("{}", MakeSystemError(errno, "cannot keep the permissions of a vhost-user socket")
                           .error()
                           .message);
  }
}

}  // namespace

Result<fs::path> GetSocketPath(const fs::path& directory, const std::string& export_name) {
  fs::path path = directory / (export_name + std::string(kSocketExtension));
  if (path.native().size() < sizeof(sockaddr_un::sun_path)) return path;
  return MakeError(ErrorCode::kInvalidArgument, "socket path '{}' exceeds the maximum of {} bytes",
                   path.native(), sizeof(sockaddr_un::sun_path) - 1);
}

Status LinkSocketWithoutId(const fs::path& directory, const ExportName& export_name) {
  const std::string target = export_name.Format().append(kSocketExtension);
  const fs::path path =
      directory /
      ExportName{export_name.volume_name, export_name.access}.Format().append(kSocketExtension);
  std::error_code error;
  if (fs::is_symlink(path, error) && fs::read_symlink(path, error) != target)
    fs::remove(path, error);
  if (::symlink(target.c_str(), path.c_str()) == 0 || errno == EEXIST) return {};
  return MakeSystemError(errno, fmt::format("cannot create '{}'", path.native()));
}

Result<std::unique_ptr<SocketDirectory>> SocketDirectory::Open(UringLoop& loop, fs::path path,
                                                               AcceptHandler on_accept) {
  std::unique_ptr<SocketDirectory> directory(
      new SocketDirectory(loop, std::move(path), std::move(on_accept)));
  if (Status started = directory->Start(); !started) return std::unexpected(started.error());
  return directory;
}

Status SocketDirectory::Start() {
  const std::string action = fmt::format("cannot use vhost-user directory '{}'", path_.native());
  if (::mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return MakeSystemError(errno, action);
  lock_ = FileDescriptor(::open((path_ / kLockFileName).c_str(),
                                O_RDONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  if (!lock_.IsValid()) return MakeSystemError(errno, action);
  if (::flock(lock_.Get(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(ErrorCode::kConflict, "{}: another gateway serves it", action);
  }
  inotify_ = FileDescriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!inotify_.IsValid() ||
      ::inotify_add_watch(inotify_.Get(), path_.c_str(), IN_CREATE | IN_DELETE | IN_MOVE) < 0) {
    return MakeSystemError(errno, action + " with inotify");
  }
  auto watch = loop_.WatchReadable(inotify_.Get(), [this] { ReadChanges(); });
  if (!watch) return std::unexpected(std::move(watch.error()));
  watch_ = std::move(*watch);
  UpdateAllSockets();
  return {};
}

void SocketDirectory::ReadChanges() {
  alignas(inotify_event) std::array<char, 16 * (sizeof(inotify_event) + NAME_MAX + 1)> bytes{};
  const ssize_t size = ::read(inotify_.Get(), bytes.data(), bytes.size());
  for (ssize_t offset = 0; offset < size;) {
    const auto& event = *reinterpret_cast<const inotify_event*>(&bytes[offset]);
    if ((event.mask & IN_Q_OVERFLOW) != 0) UpdateAllSockets();
    if (event.len > 0) UpdateSocket(static_cast<const char*>(event.name));
    offset += sizeof(event) + event.len;
  }
}

void SocketDirectory::UpdateAllSockets() {
  std::vector<fs::path> file_names;
  for (const auto& [name, socket] : sockets_) {
    file_names.emplace_back(name + std::string(kSocketExtension));
  }
  std::error_code error;
  for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    file_names.push_back(entry->path().filename());
  }
  if (error) spdlog::warn("cannot list '{}': {}", path_.native(), error.message());
  for (const fs::path& file_name : file_names) UpdateSocket(file_name);
}

void SocketDirectory::UpdateSocket(const fs::path& file_name) {
  const std::string export_name = file_name.stem();
  const Result<ExportName> name = ExportName::Parse(export_name);
  if (file_name.extension() != kSocketExtension || !name || !name->snapshot_name.empty()) return;
  if (const Status status = UpdateListener(export_name); !status) {
    spdlog::warn("volume {}: no vhost-user socket: {}", export_name, status.error().message);
  }
}

Status SocketDirectory::UpdateListener(const std::string& export_name) {
  const Result<fs::path> path = GetSocketPath(path_, export_name);
  if (!path) return std::unexpected(path.error());
  struct stat old_file{};
  const bool exists = ::lstat(path->c_str(), &old_file) == 0;
  if (const auto socket = sockets_.find(export_name); socket != sockets_.end()) {
    if (exists && socket->second.inode == old_file.st_ino) return {};
    sockets_.erase(socket);
  }
  if (!exists || S_ISLNK(old_file.st_mode)) return {};
  if (!S_ISSOCK(old_file.st_mode) && (!S_ISREG(old_file.st_mode) || old_file.st_size != 0)) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' is neither a socket nor an empty file",
                     path->native());
  }

  // A listener removes the path that it was bound to, so the renamed socket outlasts it.
  const fs::path new_path = path_ / kNewSocketName;
  Result<std::unique_ptr<Listener>> listener = loop_.Listen(
      "unix:" + new_path.native(), [this, export_name](std::unique_ptr<Stream> stream) {
        Result<DetachedStream> detached = loop_.DetachStream(std::move(stream));
        if (detached) on_accept_(export_name, std::move(detached->socket));
      });
  if (!listener) return std::unexpected(std::move(listener.error()));
  if (S_ISSOCK(old_file.st_mode)) CopyPermissions(old_file, new_path);
  struct stat new_file{};
  if (::lstat(new_path.c_str(), &new_file) != 0 || ::rename(new_path.c_str(), path->c_str()) != 0) {
    return MakeSystemError(errno, fmt::format("cannot create '{}'", path->native()));
  }
  sockets_[export_name] = {std::move(*listener), new_file.st_ino};
  return {};
}

}  // namespace walbd::vhost_user
