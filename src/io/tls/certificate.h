#pragma once

// The cluster's X.509 certificates and P-256 keys. A subject is "OU=<name>, CN=<role>".

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/role.h"
#include "io/tls/openssl.h"

namespace walbd::tls {

struct Subject {
  Role role = Role::kAdmin;
  std::string name;
  std::vector<std::string> hosts;  // The DNS names and IP addresses that other programs verify.
};

// Accepts an IP address or a DNS name.
Status ValidateHost(const std::string& host);

// Returns the first certificate of a PEM file.
Result<CertificatePointer> ReadCertificate(const std::filesystem::path& path);
// Fails with kPermissionDenied if the file's mode gives its group or others any access.
Result<KeyPointer> ReadPrivateKey(const std::filesystem::path& path);

// A symmetric key.
using Secret = std::array<uint8_t, 32>;
std::string GenerateSecretPem();
// Reads what GenerateSecretPem returned. It requires the same file mode as ReadPrivateKey.
Result<Secret> ReadSecret(const std::filesystem::path& path);

// Returns nothing unless `certificate` has exactly one common name, which is a role.
std::optional<Role> GetRole(const X509& certificate);
std::chrono::sys_seconds GetExpiryTime(const X509& certificate);

KeyPointer GenerateKey();
std::string FormatPem(const X509& certificate);
std::string FormatPem(const EVP_PKEY& private_key);

// Signs certificates. They are valid from one day ago, which tolerates clock skew.
class CertificateAuthority {
 public:
  static CertificateAuthority Generate(const std::string& name);
  static Result<CertificateAuthority> Load(const std::filesystem::path& certificate_path,
                                           const std::filesystem::path& key_path);

  const X509& GetCertificate() const { return *certificate_; }
  const EVP_PKEY& GetKey() const { return *key_; }

  // Fails if a host is malformed, or if `validity` ends after that of the authority.
  Result<CertificatePointer> Issue(const Subject& subject, EVP_PKEY& key,
                                   std::chrono::days validity) const;
  // Returns a certificate with the subject, hosts and key of `previous`, which this authority must
  // have signed.
  Result<CertificatePointer> Renew(X509& previous, std::chrono::days validity) const;

 private:
  CertificateAuthority(CertificatePointer certificate, KeyPointer key)
      : certificate_(std::move(certificate)), key_(std::move(key)) {}

  Result<CertificatePointer> Sign(CertificatePointer certificate, std::chrono::days validity) const;

  CertificatePointer certificate_;
  KeyPointer key_;
};

}  // namespace walbd::tls
