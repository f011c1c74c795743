#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/stream.h"
#include "io/tls/credentials.h"
#include "io/tls/openssl.h"
#include "io/tls/session.h"

namespace walbd::tls {

// One side of a mutually authenticated TLS 1.3 handshake on a non-blocking socket. It reads nothing
// beyond its own records.
//
// If both sides allow it and find the other on their own host, they agree by ALPN to continue in
// plaintext. The server then ends TLS with close_notify, which tells the client that its
// certificate was accepted.
class Handshake {
 public:
  // `socket` outlives the handshake.
  Handshake(Credentials& credentials, const AuthenticationOptions& options,
            const FileDescriptor& socket);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  // Returns true on completion, or false if it must be called again when the socket is readable.
  // A certificate that either side refuses is kPermissionDenied.
  Result<bool> Advance();

  // These follow completion. The session is null if the connection continues in plaintext.
  const PeerIdentity& GetPeerIdentity() const;
  std::unique_ptr<Session> CreateSession() const;

 private:
  static void SetCallbacks(SSL_CTX& context);
  static void RecordSecret(const SSL* connection, const char* line);
  static int VerifyPeer(int is_verified, X509_STORE_CTX* verification);
  static int SelectProtocol(SSL* connection, const uint8_t** selected, uint8_t* selected_size,
                            const uint8_t* offered, unsigned offered_size, void* unused);

  bool ContinuesInPlaintext() const;
  // Classifies the failure of the last call on `connection_`, which returned `result`.
  Result<bool> HandleFailure(int result) const;

  const AuthenticationOptions options_;
  SslPointer connection_;
  std::string protocols_;  // In ALPN's wire format, in order of preference.
  std::optional<PeerIdentity> peer_;
  std::optional<TrafficSecret> client_secret_;
  std::optional<TrafficSecret> server_secret_;
};

}  // namespace walbd::tls
