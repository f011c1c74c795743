#pragma once

// The actions of `walbd cluster`. Each checks all its input before it writes a file, replaces no
// key that is not revoked, and prints what it has written.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/cluster_directory.h"
#include "config/config.h"
#include "io/address.h"
#include "io/role.h"

namespace walbd {

struct ClusterDirectoryOptions {
  std::filesystem::path directory;
  std::optional<uint32_t> validity_days;

  std::optional<std::chrono::days> GetValidity() const {
    return validity_days ? std::optional(std::chrono::days(*validity_days)) : std::nullopt;
  }
};

struct IssueOptions {
  Role role = Role::kAdmin;
  std::vector<std::string> holders;  // "NAME" or "NAME=HOST[:PORT]".
  // For nodes.
  std::vector<std::string> store_paths;
  std::optional<uint64_t> store_size;
  std::optional<uint64_t> journal_size;
  std::optional<std::string> rack;
  // For gateways.
  std::optional<std::string> socket_path;
  std::optional<std::string> vhost_user_directory;
  bool reaches_all_volumes = false;
  bool is_offline = false;  // etcd is not contacted.

  Status Validate() const;
};

inline tls::GatewayTrust GetGatewayTrust(bool reaches_all_volumes) {
  return reaches_all_volumes ? tls::GatewayTrust::kAllVolumes : tls::GatewayTrust::kConfined;
}

// etcd's members are "HOST" or "HOST:PORT".
Result<std::vector<Address>> ParseEtcdMembers(const std::vector<std::string>& texts);
Status ValidateEtcdMembers(const std::vector<std::string>& etcd_members);
// InitializeClusterDirectory without its output. Returns the cluster's id.
Result<uint64_t> CreateClusterDirectory(const ClusterDirectoryOptions& options,
                                        const std::vector<Address>& members,
                                        std::string_view etcd_data_directory,
                                        const Config* replaced = nullptr);
// `replaced` is the configuration in the directory of a running cluster, whose id and etcd peer CA
// the new directory keeps.
Status InitializeClusterDirectory(const ClusterDirectoryOptions& options,
                                  const std::vector<std::string>& etcd_members,
                                  const Config* replaced = nullptr);
// `config` is the cluster directory's, or the failure to load it.
Status IssueCertificates(const ClusterDirectoryOptions& options, const Result<Config>& config,
                         const IssueOptions& issue);

struct CertificateHolder {
  tls::Subject subject;
  std::optional<std::string> sections;  // Of its configuration after [cluster], if it has one.
};

Result<std::vector<CertificateHolder>> ParseHolders(const IssueOptions& issue);

// IssueCertificates without its output. Of `issue` it uses only `role` and `is_offline`.
Status IssueHolders(const ClusterDirectoryOptions& options, const Result<Config>& config,
                    const IssueOptions& issue, const std::vector<CertificateHolder>& holders,
                    const std::function<void(const std::filesystem::path&)>& on_written = {});
// Without `names`, it renews every certificate in the directory.
Status RenewCertificates(const ClusterDirectoryOptions& options,
                         const std::vector<std::string>& names);

}  // namespace walbd
