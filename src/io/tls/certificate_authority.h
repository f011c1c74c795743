#pragma once

// Issues the cluster's X.509 certificates and P-256 keys. A subject is "OU=<name>, CN=<common
// name>" (io/peer_identity.h).

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/role.h"
#include "io/tls/certificate.h"

namespace walbd::tls {

enum class GatewayTrust : uint8_t {
  kConfined,
  kAllVolumes,
  kLegacy,  // As release 0.1 issued it.
};

struct Subject {
  Role role = Role::kAdmin;
  std::string name;
  std::vector<std::string> hosts;  // The DNS names and IP addresses that other programs verify.
  GatewayTrust gateway_trust = GatewayTrust::kAllVolumes;
};

// Accepts an IP address or a DNS name.
Status ValidateHost(const std::string& host);

KeyPointer GenerateKey();

// Returns the `hosts` with which `certificate` was issued.
std::vector<std::string> ListHosts(const X509& certificate);
// Returns the `validity` with which `certificate` was issued.
std::chrono::days GetValidity(const X509& certificate);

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
