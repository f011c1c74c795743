#include "io/tls/certificate.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <ctime>

#include "base/check.h"
#include "io/system_error.h"

namespace walbd::tls {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSecretLabel = "WALBD SECRET";

Result<BioPointer> OpenFile(const fs::path& path) {
  BioPointer file(BIO_new_file(path.c_str(), "re"));
  if (file) return file;
  const int error_number = errno;
  ERR_clear_error();
  return MakeSystemError(error_number, fmt::format("cannot open '{}'", path.string()));
}

std::string WriteToString(auto write) {
  const BioPointer memory(BIO_new(BIO_s_mem()));
  WALBD_CHECK(write(memory.get()) > 0);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

Result<BioPointer> OpenPrivateFile(const fs::path& path) {
  Result<BioPointer> file = OpenFile(path);
  if (!file) return file;
  FILE* stream = nullptr;
  struct stat status{};
  WALBD_CHECK(BIO_get_fp(file->get(), &stream) == 1 && ::fstat(::fileno(stream), &status) == 0);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the private key '{}' has mode {:04o}, which gives other users access; "
                     "change it with chmod 600",
                     path.string(), status.st_mode & ALLPERMS);
  }
  return file;
}

int RefusePassword(char* /*text*/, int /*size*/, int /*mode*/, void* /*data*/) { return -1; }

// Returns an empty string unless the subject has exactly one field of type `field_id`.
std::string GetSubjectField(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field_id, index) >= 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace

Result<CertificatePointer> ReadCertificate(const fs::path& path) {
  const Result<BioPointer> file = OpenFile(path);
  if (!file) return std::unexpected(file.error());
  CertificatePointer certificate(PEM_read_bio_X509(file->get(), nullptr, nullptr, nullptr));
  if (certificate) return certificate;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' holds no PEM certificate: {}", path.string(),
                   TakeOpenSslError());
}

std::string GenerateSecretPem() {
  Secret secret{};
  WALBD_CHECK(RAND_priv_bytes(secret.data(), sizeof(secret)) == 1);
  return WriteToString([&](BIO* output) {
    return PEM_write_bio(output, kSecretLabel, "", secret.data(), sizeof(secret));
  });
}

Result<Secret> ReadSecret(const fs::path& path) {
  const Result<BioPointer> file = OpenPrivateFile(path);
  if (!file) return std::unexpected(file.error());
  Secret secret{};
  uint8_t* bytes = nullptr;
  int64_t size = 0;
  const bool is_valid = PEM_bytes_read_bio(&bytes, &size, nullptr, kSecretLabel, file->get(),
                                           RefusePassword, nullptr) == 1 &&
                        size == std::ssize(secret);
  if (is_valid) std::copy_n(bytes, size, secret.begin());
  OPENSSL_free(bytes);
  ERR_clear_error();
  if (is_valid) return secret;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' holds no PEM block \"{}\" of {} bytes",
                   path.string(), kSecretLabel, secret.size());
}

Result<KeyPointer> ReadPrivateKey(const fs::path& path) {
  const Result<BioPointer> file = OpenPrivateFile(path);
  if (!file) return std::unexpected(file.error());
  KeyPointer key(PEM_read_bio_PrivateKey(file->get(), nullptr, RefusePassword, nullptr));
  if (key) return key;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' holds no unencrypted PEM private key: {}",
                   path.string(), TakeOpenSslError());
}

uint64_t ComputeKeyId(const X509& certificate) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr);
  uint64_t key_id = 0;
  for (size_t index = 0; index < sizeof(key_id); ++index) key_id = key_id << 8 | digest.at(index);
  return std::max<uint64_t>(key_id, 1);
}

std::optional<PeerIdentity> GetIdentity(const X509& certificate) {
  const std::string common_name = GetSubjectField(certificate, NID_commonName);
  const std::optional<Role> role = ParseRole(common_name);
  if (!role) {
    std::optional<PeerIdentity> identity = ParseCertificateId(common_name);
    return identity && identity->IsNamedGateway() ? identity : std::nullopt;
  }
  return PeerIdentity{.role = *role,
                      .name = GetSubjectField(certificate, NID_organizationalUnitName),
                      .key_id = *role == Role::kGateway ? 0 : ComputeKeyId(certificate)};
}

std::chrono::sys_seconds GetExpiryTime(const X509& certificate) {
  std::tm time{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&time)));
}

std::chrono::days GetLifetime(const X509& certificate) {
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, X509_get0_notBefore(&certificate),
                 X509_get0_notAfter(&certificate));
  return std::chrono::days(day_count);
}

std::string FormatPem(const X509& certificate) {
  return WriteToString([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

std::string FormatPem(const EVP_PKEY& private_key) {
  return WriteToString([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &private_key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace walbd::tls
