#pragma once

// The directory that `walbd cluster init` creates. It holds the CA, the first administrator's
// files, and one subdirectory for each certificate that has been issued (docs/security.md).

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/tls/certificate_authority.h"

namespace walbd {

inline constexpr std::chrono::days kDefaultCertificateValidity(10 * 365);

inline constexpr const char* kConfigFileName = "walbd.toml";
inline constexpr const char* kEtcdConfigFileName = "etcd.yml";
inline constexpr const char* kCaKeyFileName = "ca-key.pem";
// Holds the CA for etcd's peers in the cluster directory, and what it signed in a member's.
inline constexpr const char* kEtcdPeerDirectoryName = "etcd-peer";

uint64_t GenerateClusterId();

// Like mkdir -p. It gives `path` itself mode 0700 if it creates it, and returns whether it did.
Result<bool> CreatePrivateDirectory(const std::filesystem::path& path);
// Creates the file with mode 0600. It fails if the file exists.
Status CreatePrivateFile(const std::filesystem::path& path, std::string_view content);

// Returns the certificate file in `directory`, of whichever role.
Result<std::filesystem::path> FindCertificate(const std::filesystem::path& directory);
// Returns the directories that have a certificate, the cluster directory itself included.
std::vector<std::filesystem::path> ListCertificateDirectories(
    const std::filesystem::path& directory);

// The two CAs of a cluster directory. One signs every role. The other signs only what etcd's
// members present to each other, because etcd's peer port admits every certificate of the CA it
// trusts.
class Issuer {
 public:
  // Generates and syncs the CAs and the layout key. It fails if `directory` has them. The CA of
  // etcd's peers is copied from `replaced_directory`, unless that is empty.
  static Result<Issuer> Create(const std::filesystem::path& directory, uint64_t cluster_id,
                               const std::filesystem::path& replaced_directory = {});
  static Result<Issuer> Load(const std::filesystem::path& directory);

  // Writes a new key, its certificate and the CA's to `directory`, which it creates if necessary.
  // It adds the layout key for kLayoutKeyRoles. It fails if a key is there. An NBD client's files
  // get the names that QEMU and libnbd expect.
  Status Issue(const tls::Subject& subject, std::chrono::days validity,
               const std::filesystem::path& directory) const;
  // Like Issue, but replaces the key and the certificate in `directory`. The role is not kEtcd.
  Status Reissue(const tls::Subject& subject, std::chrono::days validity,
                 const std::filesystem::path& directory) const;
  // Replaces the certificates that Issue wrote to `directory`, and returns their paths. Without
  // `validity`, each is valid for as long as the previous one was.
  Result<std::vector<std::filesystem::path>> Renew(const std::filesystem::path& directory,
                                                   std::optional<std::chrono::days> validity) const;

 private:
  using AuthorityResult = Result<tls::CertificateAuthority>;

  Issuer(std::filesystem::path directory, tls::CertificateAuthority cluster,
         tls::CertificateAuthority etcd_peers)
      : directory_(std::move(directory)),
        cluster_(std::move(cluster)),
        etcd_peers_(std::move(etcd_peers)) {}

  static Result<Issuer> Combine(const std::filesystem::path& directory, AuthorityResult cluster,
                                AuthorityResult etcd_peers);
  Status CopyLayoutKey(const std::filesystem::path& directory) const;

  std::filesystem::path directory_;
  tls::CertificateAuthority cluster_;
  tls::CertificateAuthority etcd_peers_;
};

}  // namespace walbd
