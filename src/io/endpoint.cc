#include "io/endpoint.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <cstddef>
#include <cstring>
#include <string>
#include <string_view>

#include "base/units.h"

namespace walbd {
namespace {

// The default of 208 KiB splits a batch of writes. The kernel caps this at net.core.wmem_max.
constexpr int kUnixSendBufferBytes = 1 * kMiB;

// A TCP peer that disappears without closing, such as an NBD client, is dropped after a minute.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
// Keepalives cover only an idle connection. With unacknowledged data, the default is 15 minutes.
constexpr int kUnacknowledgedTimeoutMs = 60'000;

// Loopback has no congestion, and the pacing timers of a system default such as BBR halve the
// throughput of large messages (journal/socket-io.md). Every user may select Reno.
constexpr std::string_view kLoopbackCongestionControl = "reno";

Endpoint MakeEndpoint(const void* address, socklen_t size) {
  Endpoint endpoint{.size = size};
  std::memcpy(&endpoint.storage, address, size);
  return endpoint;
}

}  // namespace

void Endpoint::SetPort(uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in&>(storage).sin_port = htons(port);
}

FileDescriptor Endpoint::CreateSocket() const {
  FileDescriptor socket(::socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.IsValid()) ConfigureConnection(socket);
  return socket;
}

void Endpoint::ConfigureConnection(const FileDescriptor& socket) const {
  if (storage.ss_family == AF_UNIX) {
    SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
    return;
  }
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  if (is_loopback) {
    ::setsockopt(socket.Get(), IPPROTO_TCP, TCP_CONGESTION, kLoopbackCongestionControl.data(),
                 kLoopbackCongestionControl.size());
  } else {
    SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  }
}

Result<std::vector<Endpoint>> ResolveAddress(const Address& address, NameLookup name_lookup) {
  if (address.IsUnix()) {
    sockaddr_un unix_address{.sun_family = AF_UNIX};
    address.unix_path.copy(unix_address.sun_path, sizeof(unix_address.sun_path) - 1);
    return std::vector{MakeEndpoint(&unix_address, sizeof(unix_address))};
  }
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (name_lookup == NameLookup::kForbidden ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results);
  if (error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve the host '{}': {}", address.host,
                     ::gai_strerror(error));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    endpoints.push_back(MakeEndpoint(result->ai_addr, result->ai_addrlen));
    endpoints.back().is_loopback = address.IsLoopback();
  }
  ::freeaddrinfo(results);
  return endpoints;
}

void SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  // It fails only on a socket that has already failed, which the next transfer reports.
  ::setsockopt(socket.Get(), level, name, &value, sizeof(value));
}

}  // namespace walbd
