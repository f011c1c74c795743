#include "io/tls/credentials.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <atomic>
#include <utility>

#include "base/check.h"
#include "io/tls/certificate.h"
#include "io/tls/record_cipher.h"

namespace walbd::tls {
namespace {

constexpr std::chrono::days kExpiryWarningPeriod(60);

std::atomic<std::shared_ptr<Credentials>>& GetProcessSlot() {
  // OpenSSL has been initialized by the time it is set, so it is destroyed before OpenSSL is.
  static std::atomic<std::shared_ptr<Credentials>> credentials;
  return credentials;
}

// Unlike the modification time, it changes with the mode and the owner. It is 0 for a missing file.
std::chrono::nanoseconds ReadChangeTime(const std::string& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return {};
  return std::chrono::seconds(attributes.st_ctim.tv_sec) +
         std::chrono::nanoseconds(attributes.st_ctim.tv_nsec);
}

// Session implements this one cipher suite, and needs a server that has sent no ticket.
SslContextPointer CreateContext() {
  SslContextPointer context(SSL_CTX_new(TLS_method()));
  WALBD_CHECK(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
              SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1 &&
              SSL_CTX_set_num_tickets(context.get(), 0) == 1);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  // A system's configuration may enable kernel TLS, which would encrypt Session's records again.
  SSL_CTX_clear_options(context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ENABLE_KTLS);
  // The peer has the CA's certificate, and decoding a copy is the slowest step of a handshake.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  // A system's default may put P-384 first, which makes a handshake several times as expensive and
  // is stronger than the P-256 certificates. NBD clients may still choose it.
  WALBD_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256:P-384") == 1);
  return context;
}

// Returns X509_V_OK or the reason why a peer would refuse `certificate`.
int VerifyCertificate(SSL_CTX& context, X509& certificate) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  WALBD_CHECK(X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(&context),
                                  &certificate, nullptr) == 1);
  X509_verify_cert(verification.get());
  ERR_clear_error();
  return X509_STORE_CTX_get_error(verification.get());
}

}  // namespace

Result<std::shared_ptr<Credentials>> Credentials::Load(CredentialOptions options) {
  if (Status supported = CheckCpuFeatures(DetectCpuFeatures()); !supported) {
    return std::unexpected(supported.error());
  }
  std::shared_ptr<Credentials> credentials(new Credentials(std::move(options)));
  if (Status loaded = credentials->LoadFiles(); !loaded) return std::unexpected(loaded.error());
  return credentials;
}

std::chrono::sys_seconds Credentials::GetExpiryTime() {
  const std::scoped_lock lock(mutex_);
  Refresh();
  return expiry_time_;
}

PeerIdentity Credentials::GetCurrentIdentity() {
  const std::scoped_lock lock(mutex_);
  Refresh();
  return current_identity_;
}

SslPointer Credentials::CreateConnection(void (*set_callbacks)(SSL_CTX&)) {
  const std::scoped_lock lock(mutex_);
  Refresh();
  if (set_callbacks != nullptr && SSL_CTX_get_keylog_callback(context_.get()) == nullptr) {
    set_callbacks(*context_);
  }
  SslPointer connection(SSL_new(context_.get()));
  WALBD_CHECK(connection != nullptr);
  return connection;
}

Credentials::FileTimes Credentials::ReadFileTimes() const {
  return {ReadChangeTime(options_.ca_file), ReadChangeTime(options_.certificate_file),
          ReadChangeTime(options_.key_file)};
}

Status Credentials::LoadFiles() {
  file_times_ = ReadFileTimes();
  const Result<CertificatePointer> certificate = ReadCertificate(options_.certificate_file);
  if (!certificate) return std::unexpected(certificate.error());
  const Result<KeyPointer> key = ReadPrivateKey(options_.key_file);
  if (!key) return std::unexpected(key.error());
  SslContextPointer context = CreateContext();
  if (SSL_CTX_load_verify_file(context.get(), options_.ca_file.c_str()) != 1) {
    ERR_clear_error();
    return MakeError(ErrorCode::kInvalidArgument, "cannot read CA certificates from '{}'",
                     options_.ca_file);
  }
  if (SSL_CTX_use_cert_and_key(context.get(), certificate->get(), key->get(), nullptr, 1) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot use '{}' with the key '{}': {}",
                     options_.certificate_file, options_.key_file, TakeOpenSslError());
  }
  if (const int result = VerifyCertificate(*context, **certificate); result != X509_V_OK) {
    return MakeError(result == X509_V_ERR_CERT_NOT_YET_VALID ? ErrorCode::kUnavailable
                                                             : ErrorCode::kPermissionDenied,
                     "'{}' is not valid under the CA in '{}': {}", options_.certificate_file,
                     options_.ca_file, X509_verify_cert_error_string(result));
  }
  const std::optional<PeerIdentity> identity = tls::GetIdentity(**certificate);
  if (!identity || (context_ && identity->role != GetRole())) {
    return MakeError(ErrorCode::kInvalidArgument, "the common name of '{}' is not {}",
                     options_.certificate_file, context_ ? GetRoleName(GetRole()) : "a role");
  }
  if (!context_) identity_ = *identity;
  current_identity_ = *identity;
  context_ = std::move(context);
  expiry_time_ = tls::GetExpiryTime(**certificate);
  return {};
}

void Credentials::Refresh() {
  if (ReadFileTimes() != file_times_) {
    if (const Status loaded = LoadFiles()) {
      spdlog::info("loaded the certificate '{}' again", options_.certificate_file);
    } else {
      spdlog::warn("the previous certificate stays in use: {}", loaded.error().message);
    }
  }
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (now < next_warning_time_ || expiry_time_ - now > kExpiryWarningPeriod) return;
  next_warning_time_ = now + std::chrono::days(1);
  spdlog::warn("the certificate '{}' expires in {} days; run `walbd cluster renew`",
               options_.certificate_file,
               std::chrono::ceil<std::chrono::days>(expiry_time_ - now).count());
}

void SetProcessCredentials(std::shared_ptr<Credentials> credentials) {
  GetProcessSlot() = std::move(credentials);
}

std::shared_ptr<Credentials> GetProcessCredentials() { return GetProcessSlot(); }

}  // namespace walbd::tls
