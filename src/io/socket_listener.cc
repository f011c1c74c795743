#include "io/socket_listener.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <optional>
#include <utility>

#include "io/address.h"
#include "io/endpoint.h"
#include "io/system_error.h"

namespace walbd {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

std::optional<ino_t> GetSocketInode(const std::string& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return std::nullopt;
  return status.st_ino;
}

// Serializes the listeners of a directory, so that none removes a socket that another has bound
// and is about to listen on.
FileDescriptor LockParentDirectory(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::path(path).parent_path() / ".";
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The wait is bounded because an unrelated program may hold a lock on the directory.
  for (int attempt = 0; attempt < 100 && lock.IsValid(); ++attempt) {
    if (::flock(lock.Get(), LOCK_EX | LOCK_NB) == 0) break;
    ::usleep(1000);
  }
  return lock;
}

void RemoveStaleSocket(const std::string& path, const Endpoint& endpoint) {
  if (!GetSocketInode(path)) return;
  const FileDescriptor probe = endpoint.CreateSocket();
  if (::connect(probe.Get(), endpoint.GetAddress(), endpoint.size) != 0 && errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

// The highest quarter of the descriptor numbers is reserved for the process's own connections and
// files. The kernel always assigns the lowest free number.
bool HasUnreservedDescriptor(const FileDescriptor& open_file) {
  const FileDescriptor lowest_free(::fcntl(open_file.Get(), F_DUPFD_CLOEXEC, 0));
  rlimit limit{};
  return lowest_free.IsValid() &&
         (::getrlimit(RLIMIT_NOFILE, &limit) != 0 ||
          std::cmp_less(lowest_free.Get(), limit.rlim_cur - limit.rlim_cur / 4));
}

class SocketListener final : public Listener {
 public:
  SocketListener(SocketContext& context, std::string address, const Endpoint& endpoint,
                 EventLoop::AcceptHandler on_accept)
      : context_(context),
        address_(std::move(address)),
        endpoint_(endpoint),
        on_accept_(std::move(on_accept)),
        registration_(context.poller, [this](uint32_t /*events*/) { Accept(); }),
        retry_timer_(context.loop, [this] {
          if (!WatchSocket()) retry_timer_.Start(kAcceptRetryDelay);
        }) {}

  ~SocketListener() override {
    if (unix_inode_ && GetSocketInode(unix_path_) == unix_inode_) ::unlink(unix_path_.c_str());
  }

  Status Start(const std::string& unix_path) {
    const std::string action = "cannot listen on " + address_;
    socket_ = endpoint_.CreateSocket();
    if (!socket_.IsValid()) return MakeSystemError(errno, action);
    FileDescriptor directory_lock;
    if (unix_path.empty()) {
      SetSocketOption(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
      if (endpoint_.storage.ss_family == AF_INET6) {
        SetSocketOption(socket_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
      }
    } else {
      directory_lock = LockParentDirectory(unix_path);
      RemoveStaleSocket(unix_path, endpoint_);
      // The file that bind creates takes the mode of the socket.
      if (::fchmod(socket_.Get(), S_IRUSR | S_IWUSR) != 0) return MakeSystemError(errno, action);
    }
    if (::bind(socket_.Get(), endpoint_.GetAddress(), endpoint_.size) != 0) {
      return MakeSystemError(errno, action);
    }
    unix_path_ = unix_path;
    unix_inode_ = GetSocketInode(unix_path);
    if (::listen(socket_.Get(), SOMAXCONN) != 0) return MakeSystemError(errno, action);
    return WatchSocket();
  }

 private:
  Status WatchSocket() { return registration_.SetEvents(socket_.Get(), EPOLLIN); }

  void Accept() {
    if (!HasUnreservedDescriptor(socket_)) return SuspendAccepting(EMFILE);
    FileDescriptor socket(::accept4(socket_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.IsValid()) {
      if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) SuspendAccepting(errno);
      return;
    }
    is_failing_ = false;
    endpoint_.ConfigureConnection(socket);
    auto stream = std::make_unique<SocketStream>(context_);
    stream->Adopt({.socket = std::move(socket)});
    on_accept_(std::move(stream));
  }

  // Without descriptors or memory the socket stays readable, and retrying at once would spin.
  void SuspendAccepting(int error_number) {
    context_.loop.CountEvent("io.accept_failed");
    if (!std::exchange(is_failing_, true)) {
      const Error error =
          MakeSystemError(error_number, "cannot accept a connection on " + address_).error();
      spdlog::warn("{}; retrying", error.message);
    }
    registration_.Remove();
    retry_timer_.Start(kAcceptRetryDelay);
  }

  SocketContext& context_;
  const std::string address_;
  const Endpoint endpoint_;
  EventLoop::AcceptHandler on_accept_;
  FileDescriptor socket_;
  std::string unix_path_;
  std::optional<ino_t> unix_inode_;
  bool is_failing_ = false;
  Poller::Registration registration_;
  Timer retry_timer_;
};

}  // namespace

Result<std::unique_ptr<Listener>> CreateSocketListener(SocketContext& context,
                                                       const std::string& address,
                                                       EventLoop::AcceptHandler on_accept) {
  Result<Address> parsed = ParseAddress(address);
  if (!parsed) return std::unexpected(parsed.error());
  // "::" stands for both families, of which the kernel may have only one.
  if (parsed->host == "::" &&
      !FileDescriptor(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)).IsValid()) {
    parsed->host = "0.0.0.0";
  }
  const Result<std::vector<Endpoint>> endpoints = ResolveAddress(*parsed, NameLookup::kAllowed);
  if (!endpoints) return std::unexpected(endpoints.error());
  auto listener =
      std::make_unique<SocketListener>(context, address, endpoints->front(), std::move(on_accept));
  if (Status started = listener->Start(parsed->unix_path); !started) {
    return std::unexpected(std::move(started.error()));
  }
  return listener;
}

}  // namespace walbd
