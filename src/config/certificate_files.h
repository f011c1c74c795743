#pragma once

// The copies of metadata/certificate_list.h in files. The cluster directory has one, and so has
// each controller's subdirectory, which is how gateways that were issued before etcd ran get their
// users.

#include <filesystem>

#include "base/result.h"
#include "io/peer_identity.h"
#include "metadata/certificate_list.h"

namespace walbd {

inline constexpr const char* kCertificateListFileName = "certificates.txt";

// The list is empty if `directory` has no such file.
Result<CertificateList> ReadCertificateFile(const std::filesystem::path& directory);

// Reads the certificate that `walbd cluster issue` wrote to `directory`.
Result<PeerIdentity> ReadIdentity(const std::filesystem::path& directory);

// Returns the file of a cluster directory, plus the gateway certificates in its subdirectories.
Result<CertificateList> ScanClusterDirectory(const std::filesystem::path& directory);

// Adds that and `additions` to the files of a cluster directory.
Status UpdateCertificateFiles(const std::filesystem::path& directory,
                              const CertificateList& additions = {});

}  // namespace walbd
