#include "hypervisor/unix_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "config/files.h"
#include "io/clock.h"
#include "io/endpoint.h"

namespace walbd {
namespace {

// Calls `attach`, which is bind or connect, on a new socket.
Result<FileDescriptor> OpenUnixSocket(const std::filesystem::path& path, int flags, auto attach,
                                      std::string_view action) {
  const auto endpoints = ResolveAddress({.unix_path = path}, NameLookup::kForbidden);
  if (!endpoints) return std::unexpected(endpoints.error());
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
  // Linux gives the file that bind creates this mode.
  if (!socket.IsValid() || ::fchmod(socket.Get(), S_IRUSR | S_IWUSR) != 0 ||
      attach(socket.Get(), endpoints->front().GetAddress(), endpoints->front().size) != 0) {
    const bool is_refused = errno == ECONNREFUSED;
    std::unexpected<Error> error = MakeFileError(action, path);
    if (is_refused) error.error().code = ErrorCode::kNotFound;
    return error;
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> ListenOnUnixSocket(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::is_socket(path, error)) {
    if (!IsListenerAbsent(path)) {
      return MakeError(ErrorCode::kConflict, "another process listens on '{}'", path.native());
    }
    ::unlink(path.c_str());
  }
  Result<FileDescriptor> socket = OpenUnixSocket(path, 0, ::bind, "listen on");
  if (socket && ::listen(socket->Get(), SOMAXCONN) != 0) return MakeFileError("listen on", path);
  return socket;
}

Result<FileDescriptor> ConnectToUnixSocket(const std::filesystem::path& path) {
  return OpenUnixSocket(path, SOCK_NONBLOCK, ::connect, "connect to");
}

bool IsListenerAbsent(const std::filesystem::path& path) {
  const Result<FileDescriptor> socket = ConnectToUnixSocket(path);
  return !socket && socket.error().code == ErrorCode::kNotFound;
}

Result<std::string> ExchangeLine(const std::filesystem::path& path, std::string_view request,
                                 size_t max_reply_size, TimePoint deadline) {
  const Result<FileDescriptor> socket = ConnectToUnixSocket(path);
  if (!socket) return std::unexpected(socket.error());
  const std::string line = fmt::format("{}\n", request);
  if (::send(socket->Get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
    return MakeFileError("send to", path);
  }
  std::string reply;
  while (reply.size() <= max_reply_size) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - ReadClock());
    pollfd descriptor = {.fd = socket->Get(), .events = POLLIN};
    if (::poll(&descriptor, 1, static_cast<int>(std::max<int64_t>(remaining.count(), 0))) == 0) {
      return MakeError(ErrorCode::kTimeout, "'{}' has sent no reply", path.native());
    }
    std::array<char, 4 * kKiB> chunk{};
    const ssize_t size = ::recv(socket->Get(), chunk.data(), chunk.size(), 0);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (size <= 0) {
      return MakeError(ErrorCode::kUnavailable, "'{}' has closed the connection", path.native());
    }
    reply.append(chunk.data(), size);
    if (const size_t end = reply.find('\n'); end != std::string::npos) return reply.substr(0, end);
  }
  return MakeError(ErrorCode::kInvalidArgument, "the reply of '{}' exceeds {} bytes", path.native(),
                   max_reply_size);
}

}  // namespace walbd
