#include "io/tls/handshake.h"

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "io/local_peer.h"
#include "io/tls/certificate.h"
#include "io/tls/revocation.h"

namespace walbd::tls {
namespace {

constexpr std::string_view kPlaintextProtocol = "walbd-local";

void AppendProtocol(std::string& protocols, std::string_view name) {
  protocols.append(1, static_cast<char>(name.size())).append(name);
}

}  // namespace

Handshake::Handshake(Credentials& credentials, const AuthenticationOptions& options,
                     const FileDescriptor& socket)
    : options_(options), connection_(credentials.CreateConnection(SetCallbacks)) {
  if (options.allows_local_plaintext && !credentials.EncryptsLocalConnections() &&
      IsPeerOnThisHost(socket)) {
    AppendProtocol(protocols_, kPlaintextProtocol);
  }
  AppendProtocol(protocols_, options.protocol);

  SSL* connection = connection_.get();
  SSL_set_app_data(connection, this);
  SSL_set_verify(connection, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, VerifyPeer);
  WALBD_CHECK(SSL_set_fd(connection, socket.Get()) == 1);
  if (options.is_server) {
    SSL_set_accept_state(connection);
  } else {
    WALBD_CHECK(SSL_set_alpn_protos(connection, reinterpret_cast<const uint8_t*>(protocols_.data()),
                                    protocols_.size()) == 0);
    SSL_set_connect_state(connection);
  }
}

void Handshake::SetCallbacks(SSL_CTX& context) {
  SSL_CTX_set_keylog_callback(&context, RecordSecret);
  SSL_CTX_set_alpn_select_cb(&context, SelectProtocol, nullptr);
}

Result<bool> Handshake::Advance() {
  ERR_clear_error();
  errno = 0;
  SSL* connection = connection_.get();
  if (const int result = SSL_do_handshake(connection); result != 1) return HandleFailure(result);
  if (!ContinuesInPlaintext()) return true;
  if (options_.is_server) {
    const int result = SSL_shutdown(connection);
    return result >= 0 ? true : HandleFailure(result);
  }
  uint8_t byte = 0;
  const int result = SSL_read(connection, &byte, 1);
  return SSL_get_error(connection, result) == SSL_ERROR_ZERO_RETURN ? true : HandleFailure(result);
}

std::unique_ptr<Session> Handshake::CreateSession() const {
  if (ContinuesInPlaintext()) return nullptr;
  WALBD_CHECK(client_secret_ && server_secret_);
  SessionOptions options{.is_server = options_.is_server};
  // OpenSSL grants every client's max_fragment_length. Code 1 means 512 bytes, and each doubles it.
  if (const int code = SSL_SESSION_get_max_fragment_length(SSL_get_session(connection_.get()))) {
    options.max_content_size = size_t{256} << code;
  }
  return options_.is_server ? std::make_unique<Session>(*server_secret_, *client_secret_, options)
                            : std::make_unique<Session>(*client_secret_, *server_secret_, options);
}

// OpenSSL exports traffic secrets only as the lines of a key log: "LABEL CLIENT_RANDOM SECRET".
void Handshake::RecordSecret(const SSL* connection, const char* line) {
  auto& self = *static_cast<Handshake*>(SSL_get_app_data(connection));
  const std::string_view text(line);
  const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  TrafficSecret& secret = (is_clients ? self.client_secret_ : self.server_secret_).emplace();
  size_t size = 0;
  WALBD_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1,
                                    '\0') == 1 &&
              size == secret.size());
}

const PeerIdentity& Handshake::GetPeerIdentity() const {
  WALBD_CHECK(peer_.has_value());
  return *peer_;
}

int Handshake::VerifyPeer(int is_verified, X509_STORE_CTX* verification) {
  if (is_verified == 0 || X509_STORE_CTX_get_error_depth(verification) != 0) return is_verified;
  const auto* connection = static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& self = *static_cast<Handshake*>(SSL_get_app_data(connection));
  self.peer_ = GetIdentity(*X509_STORE_CTX_get_current_cert(verification));
  const bool is_accepted = self.peer_ && self.options_.accepted_roles.Contains(self.peer_->role);
  if (is_accepted && !IsRevokedInProcess(*self.peer_)) return 1;
  X509_STORE_CTX_set_error(verification,
                           is_accepted ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_CERT_REJECTED);
  return 0;
}

int Handshake::SelectProtocol(SSL* connection, const uint8_t** selected, uint8_t* selected_size,
                              const uint8_t* offered, unsigned offered_size, void* /*unused*/) {
  const std::string& own = static_cast<Handshake*>(SSL_get_app_data(connection))->protocols_;
  uint8_t* match = nullptr;
  const int result =
      SSL_select_next_proto(&match, selected_size, reinterpret_cast<const uint8_t*>(own.data()),
                            own.size(), offered, offered_size);
  *selected = match;
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

bool Handshake::ContinuesInPlaintext() const {
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(connection_.get(), &name, &size);
  return protocols_.contains(kPlaintextProtocol) &&
         std::string_view(reinterpret_cast<const char*>(name), size) == kPlaintextProtocol;
}

Result<bool> Handshake::HandleFailure(int result) const {
  const int error_number = errno;
  const int error = SSL_get_error(connection_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return false;
  const long verification = SSL_get_verify_result(connection_.get());
  if (verification == X509_V_ERR_CERT_REJECTED && peer_) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the peer's certificate has the role '{}', which is not accepted here",
                     GetRoleName(peer_->role));
  }
  if (verification == X509_V_ERR_CERT_REVOKED && peer_) {
    return MakeError(ErrorCode::kPermissionDenied, "the peer's certificate {} is revoked",
                     FormatCertificateId(*peer_));
  }
  if (verification != X509_V_OK) {
    return MakeError(ErrorCode::kPermissionDenied, "the peer's certificate is not valid: {}",
                     X509_verify_cert_error_string(verification));
  }
  if (error != SSL_ERROR_SSL) {
    return MakeError(ErrorCode::kUnavailable, "the TLS handshake failed: {}",
                     std::generic_category().message(error_number != 0 ? error_number : EPROTO));
  }
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  if (alert >= 0 && alert <= UINT8_MAX) return std::unexpected(DescribeAlert(alert));
  return MakeError(ErrorCode::kUnavailable, "the TLS handshake failed: {}", TakeOpenSslError());
}

}  // namespace walbd::tls
