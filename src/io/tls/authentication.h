#pragma once

// Runs handshakes on threads of their own, so that a burst of connections costs the I/O threads
// no public-key operation.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/file_descriptor.h"
#include "io/poller.h"
#include "io/stream.h"
#include "io/tls/credentials.h"
#include "io/tls/session.h"

namespace walbd::tls {

inline constexpr Duration kHandshakeTimeout = 5s;
// One more ends the oldest, so that silent connections cannot lock out the cluster's own.
inline constexpr size_t kMaxServerHandshakeCount = 1024;

struct AuthenticationRequest {
  AuthenticationOptions options;
  std::shared_ptr<Credentials> credentials;
  std::vector<uint8_t> plaintext_prefix;  // Sent before the handshake. It fits the socket's buffer.
};

struct AuthenticatedSocket {
  FileDescriptor socket;
  PeerIdentity peer;
  std::unique_ptr<Session> session;  // Null if the connection continues in plaintext.
};

// `poller` is the caller's. Destroying the task ends the connection.
Task<Result<AuthenticatedSocket>> AuthenticateSocket(Poller& poller, FileDescriptor socket,
                                                     AuthenticationRequest request);

}  // namespace walbd::tls
