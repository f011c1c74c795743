#pragma once

// Reads and formats certificates and keys in PEM.

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "io/peer_identity.h"
#include "io/tls/openssl.h"

namespace walbd::tls {

// Returns the first certificate of a PEM file.
Result<CertificatePointer> ReadCertificate(const std::filesystem::path& path);
// Fails with kPermissionDenied if the file's mode gives its group or others any access.
Result<KeyPointer> ReadPrivateKey(const std::filesystem::path& path);

// A symmetric key.
using Secret = std::array<uint8_t, 32>;
std::string GenerateSecretPem();
// Reads what GenerateSecretPem returned. It requires the same file mode as ReadPrivateKey.
Result<Secret> ReadSecret(const std::filesystem::path& path);

// Returns a nonzero hash of the certificate's public key.
uint64_t ComputeKeyId(const X509& certificate);
// Returns nothing unless `certificate` has exactly one common name, which GetCommonName can return.
std::optional<PeerIdentity> GetIdentity(const X509& certificate);
std::chrono::sys_seconds GetExpiryTime(const X509& certificate);
// The time from the start of its validity to the end.
std::chrono::days GetLifetime(const X509& certificate);

std::string FormatPem(const X509& certificate);
std::string FormatPem(const EVP_PKEY& private_key);

}  // namespace walbd::tls
