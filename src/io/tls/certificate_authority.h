#pragma once

// Issues the cluster's X.509 certificates and P-256 keys. A subject is "OU=<name>, CN=<role>".

#include <chrono>
#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/role.h"
#include "io/tls/certificate.h"

namespace walbd::tls {

struct Subject {
  Role role = Role::kAdmin;
  std::string name;
  std::vector<std::string> hosts;  // The DNS names and IP addresses that other programs verify.
};

// Accepts an IP address or a DNS name.
Status ValidateHost(const std::string& host);

KeyPointer GenerateKey();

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
