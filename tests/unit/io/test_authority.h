#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string>

#include "base/check.h"
#include "io/tls/certificate_authority.h"
#include "io/tls/credentials.h"

namespace walbd {

// A CA whose certificates are files in a temporary directory.
class TestAuthority {
 public:
  TestAuthority() : directory_(testing::TempDir() + "walbd-ca-XXXXXX") {
    WALBD_CHECK(::mkdtemp(directory_.data()) != nullptr);
    WriteFile("ca.pem", tls::FormatPem(authority_.GetCertificate()));
  }
  TestAuthority(const TestAuthority&) = delete;
  TestAuthority& operator=(const TestAuthority&) = delete;
  ~TestAuthority() { std::filesystem::remove_all(directory_); }

  // Replaces the role's earlier files. A negative `validity` makes an expired certificate.
  tls::CredentialOptions Issue(Role role, std::chrono::days validity = std::chrono::days(365)) {
    const std::string name(GetRoleName(role));
    const tls::KeyPointer key = tls::GenerateKey();
    const tls::Subject subject{role, name, {"127.0.0.1"}, tls::GatewayTrust::kLegacy};
    const auto certificate = authority_.Issue(subject, *key, validity).value();
    return {.ca_file = directory_ + "/ca.pem",
            .certificate_file = WriteFile(name + "-cert.pem", tls::FormatPem(*certificate)),
            .key_file = WriteFile(name + "-key.pem", tls::FormatPem(*key))};
  }

  // Gives the process a new certificate, for the streams that authenticate from now on.
  void AssumeRole(Role role, bool encrypts_local_connections = false) {
    tls::CredentialOptions options = Issue(role);
    options.encrypts_local_connections = encrypts_local_connections;
    tls::SetProcessCredentials(tls::Credentials::Load(options).value());
  }

 private:
  std::string WriteFile(const std::string& name, const std::string& content) {
    const std::string path = directory_ + "/" + name;
    std::ofstream(path) << content;
    std::filesystem::permissions(
        path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    return path;
  }

  std::string directory_;
  tls::CertificateAuthority authority_ = tls::CertificateAuthority::Generate("test");
};

}  // namespace walbd
