#pragma once

#include <array>
#include <chrono>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"
#include "io/peer_identity.h"
#include "io/tls/openssl.h"

namespace walbd::tls {

struct CredentialOptions {
  std::string ca_file;  // Every certificate in it is trusted.
  std::string certificate_file;
  std::string key_file;
  // Encrypts connections within one host too, as if they crossed a network. Without it, a local
  // user who takes a stopped store's port can relay a handshake and then use the connection.
  bool encrypts_local_connections = true;
};

// A certificate with its key and trusted authorities. Thread-safe.
class Credentials {
 public:
  // Fails unless the certificate has a role, matches the key, is valid now and is signed by a
  // trusted authority. The error is kUnavailable if the clock is before the start of its validity.
  static Result<std::shared_ptr<Credentials>> Load(CredentialOptions options);

  // Of the certificate that Load found. A later one has the same role.
  const PeerIdentity& GetIdentity() const { return identity_; }
  Role GetRole() const { return identity_.role; }
  bool EncryptsLocalConnections() const { return options_.encrypts_local_connections; }
  // Of the certificate that the next connection will use. Like CreateConnection, they read files.
  std::chrono::sys_seconds GetExpiryTime();
  PeerIdentity GetCurrentIdentity();

  // Returns the state of a new connection. If a file has changed, it first loads all three again,
  // and keeps the previous ones on failure. It therefore blocks on the file system.
  // `set_callbacks` sets a key log callback among others, and runs once for each new context.
  SslPointer CreateConnection(void (*set_callbacks)(SSL_CTX&) = nullptr);

 private:
  using FileTimes = std::array<std::chrono::nanoseconds, 3>;

  explicit Credentials(CredentialOptions options) : options_(std::move(options)) {}

  FileTimes ReadFileTimes() const;
  Status LoadFiles();
  // Reloads changed files, and warns once a day of an expiry that is near.
  void Refresh();

  const CredentialOptions options_;
  PeerIdentity identity_;  // Constant after Load.

  std::mutex mutex_;  // Guards the members below.
  SslContextPointer context_;
  FileTimes file_times_{};
  PeerIdentity current_identity_;
  std::chrono::sys_seconds expiry_time_;
  std::chrono::sys_seconds next_warning_time_;
};

// A process has one identity, which Stream::Authenticate presents on every loop. Thread-safe.
void SetProcessCredentials(std::shared_ptr<Credentials> credentials);
// Null before SetProcessCredentials.
std::shared_ptr<Credentials> GetProcessCredentials();

}  // namespace walbd::tls
