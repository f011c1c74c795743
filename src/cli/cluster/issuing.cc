#include "cli/cluster/issuing.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <sstream>
#include <utility>

#include "cli/cluster/deferred_audit.h"
#include "cli/cluster/enrollment.h"
#include "cli/output.h"
#include "config/certificate_files.h"
#include "config/config.h"
#include "config/config_text.h"
#include "config/files.h"
#include "metadata/gateway_certificates.h"
#include "metadata/records.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

// A name may be issued again once its certificate is revoked.
Status CheckNameIsFree(const fs::path& directory, Role role, const CertificateList& list) {
  std::error_code ignored;
  if (!fs::exists(fs::symlink_status(directory, ignored))) {
    const std::string name = directory.filename();
    if (std::ranges::all_of(kRevocableRoles, [&](Role listed) {
          return list.ListUnrevoked(name, listed).empty();
        })) {
      return {};
    }
    return MakeError(ErrorCode::kAlreadyExists,
                     "a certificate of {0} is still valid, and nothing was written; first run "
                     "`walbd cluster revoke {0}`",
                     name);
  }
  const Result<PeerIdentity> previous = ReadIdentity(directory);
  const bool has_role = previous && previous->role == role;
  if (has_role && list.IsRevoked(*previous)) return {};
  return MakeError(ErrorCode::kAlreadyExists, "'{}' already exists, and nothing was written{}",
                   directory.string(),
                   has_role && role == Role::kGateway
                       ? "; `walbd cluster reissue` replaces a gateway's certificate"
                       : "");
}

Status WriteHolder(const Issuer& issuer, const ClusterDirectoryOptions& options,
                   const CertificateHolder& holder, const std::string& cluster_section) {
  const fs::path directory = options.directory / holder.subject.name;
  const Result<bool> is_new = CreatePrivateDirectory(directory);
  if (!is_new) return std::unexpected(is_new.error());
  Status status;
  if (holder.sections) {
    const fs::path path = directory / kConfigFileName;
    fs::remove(path);
    status = CreatePrivateFile(path, cluster_section + *holder.sections);
    // The loader is the one judge of sizes, ports and paths.
    if (const Result<Config> config = LoadConfig(path); status && !config) {
      status = std::unexpected(config.error());
    }
  }
  const std::chrono::days validity = options.GetValidity().value_or(kDefaultCertificateValidity);
  if (status) {
    status = *is_new ? issuer.Issue(holder.subject, validity, directory)
                     : issuer.Reissue(holder.subject, validity, directory);
  }
  if (!status && *is_new) fs::remove_all(directory);
  return status;
}

// A new CA issues no legacy certificate, and a confined one would lack the grants of its volumes.
Status CheckAuthorityIsReplaceable(const Config& config) {
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  const Result<GatewayCertificates> gateways =
      (*client)->GetLoop().RunTask(ReadGatewayCertificates((*client)->GetAccess().metadata));
  if (!gateways) return std::unexpected(gateways.error());
  for (const std::string& name : gateways->registered_names) {
    if (gateways->reports.contains(name) || gateways->GetAccess(name) != GatewayAccess::kUnconfined)
      continue;
    return MakeError(
        ErrorCode::kConflict,
        "gateway {} has a certificate of release 0.1, and would lose its volumes under "
        "a new CA; first replace it with `walbd cluster reissue`",
        name);
  }
  return {};
}

// Returns the `data-dir` of an etcd member in the directory of `replaced`, or else `default_path`.
std::string FindEtcdDataDirectory(const Config* replaced, const std::string& member_name,
                                  std::string_view default_path) {
  constexpr std::string_view kKey = "data-dir: ";
  if (replaced == nullptr) return std::string(default_path);
  const std::string text =
      ReadTextFile(replaced->path.parent_path() / member_name / kEtcdConfigFileName).value_or("");
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kKey)) return line.substr(kKey.size());
  }
  return std::string(default_path);
}

// Only etcd has a revocation that was made without the cluster directory. It may be unreachable.
void MergeRecordedCertificates(const Config& config, CertificateList& list) {
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return;
  const Result<RecordedCertificates> recorded =
      (*client)->GetLoop().RunTask(ReadCertificates((*client)->GetAccess().metadata));
  if (recorded) list.Merge(recorded->list);
}

// Returns null if the gateways must be enrolled later, as before etcd's first start.
std::unique_ptr<ClusterClient> ConnectForEnrollment(const Config& config,
                                                    const IssueOptions& issue) {
  if (issue.role != Role::kGateway || issue.is_offline) return nullptr;
  Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (client) return std::move(*client);
  fmt::print(stderr,
             "note: {}\nnote: a controller whose directory is copied from now on creates the "
             "gateways' users in etcd, and so does any later command with --config {}\n",
             client.error().message, config.path.string());
  return nullptr;
}

}  // namespace

Result<uint64_t> CreateClusterDirectory(const ClusterDirectoryOptions& options,
                                        const std::vector<Address>& members,
                                        std::string_view etcd_data_directory,
                                        const Config* replaced) {
  const fs::path& directory = options.directory;
  if (fs::is_directory(directory) && !fs::is_empty(directory)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "'{}' is not empty; a new cluster needs an empty directory, so that no CA is "
                     "overwritten",
                     directory.string());
  }
  if (replaced != nullptr) {
    if (Status is_ready = CheckAuthorityIsReplaceable(*replaced); !is_ready)
      return std::unexpected(is_ready.error());
  }
  if (const Result<bool> created = CreatePrivateDirectory(directory); !created) {
    return std::unexpected(created.error());
  }
  if (::chmod(directory.c_str(), S_IRWXU) != 0) return MakeFileError("protect", directory);

  const uint64_t cluster_id = replaced != nullptr ? replaced->cluster_id : GenerateClusterId();
  const uint32_t format_version =
      replaced != nullptr ? replaced->initial_format_version : kFormatVersion;
  const std::chrono::days validity = options.GetValidity().value_or(kDefaultCertificateValidity);
  const Result<Issuer> issuer = Issuer::Create(
      directory, cluster_id, replaced != nullptr ? replaced->path.parent_path() : fs::path());
  if (!issuer) return std::unexpected(issuer.error());
  Status status = issuer->Issue({Role::kAdmin, "admin"}, validity, directory);
  if (status) {
    status = CreatePrivateFile(
        directory / kConfigFileName,
        FormatClusterSection(cluster_id, format_version, ListEtcdEndpoints(members)));
  }
  for (size_t index = 0; status && index < members.size(); ++index) {
    const std::string name = GetEtcdMemberName(index);
    status = issuer->Issue({Role::kEtcd, name, {members[index].host}}, validity, directory / name);
    if (status) {
      status = CreatePrivateFile(
          directory / name / kEtcdConfigFileName,
          FormatEtcdConfig(cluster_id, members, index,
                           FindEtcdDataDirectory(replaced, name, etcd_data_directory)));
    }
  }
  if (!status) return std::unexpected(status.error());
  return cluster_id;
}

Status InitializeClusterDirectory(const ClusterDirectoryOptions& options,
                                  const std::vector<std::string>& etcd_members,
                                  const Config* replaced) {
  const Result<std::vector<Address>> members = ParseEtcdMembers(etcd_members);
  if (!members) return std::unexpected(members.error());
  const Result<uint64_t> created = CreateClusterDirectory(options, *members, "data", replaced);
  if (!created) return std::unexpected(created.error());
  const uint64_t cluster_id = *created;
  const fs::path& directory = options.directory;
  PrintResult({{"cluster_id", FormatId(cluster_id)}, {"directory", directory.string()}}, "");
  if (replaced != nullptr) {
    fmt::print("Created a new CA for cluster {}. Issue every name again in {}.\n",
               FormatId(cluster_id), directory.string());
    return {};
  }
  fmt::print("Created cluster {}. Keep {} secret, and back it up with {}.\n", FormatId(cluster_id),
             (directory / kCaKeyFileName).string(), kLayoutKeyFileName);
  for (size_t index = 0; index < members->size(); ++index) {
    fmt::print("Copy {} to {}, and run `etcd --config-file {}` in it.\n",
               (directory / GetEtcdMemberName(index)).string(), (*members)[index].host,
               kEtcdConfigFileName);
  }
  fmt::print("Then use `walbd cluster issue` for a controller, the nodes and the gateways.\n");
  return {};
}

Status IssueCertificates(const ClusterDirectoryOptions& options, const Result<Config>& config,
                         const IssueOptions& issue) {
  const Result<std::vector<CertificateHolder>> holders = ParseHolders(issue);
  if (!holders) return std::unexpected(holders.error());
  Json directories = Json::array();
  Status status = IssueHolders(options, config, issue, *holders, [&](const fs::path& directory) {
    fmt::print("{}\n", directory.string());
    directories.push_back(directory.string());
  });
  if (status) PrintResult({{"directories", directories}}, "");
  return status;
}

Status IssueHolders(const ClusterDirectoryOptions& options, const Result<Config>& config,
                    const IssueOptions& issue, const std::vector<CertificateHolder>& holders,
                    const std::function<void(const fs::path&)>& on_written) {
  const Result<Issuer> issuer = Issuer::Load(options.directory);
  if (!issuer) return std::unexpected(issuer.error());
  if (!config) return std::unexpected(config.error());
  const std::unique_ptr<ClusterClient> client = ConnectForEnrollment(*config, issue);
  Result<CertificateList> list =
      client ? CollectCertificates(*client) : ReadCertificateFile(options.directory);
  if (!list) return std::unexpected(list.error());
  const auto check_names = [&]() -> Status {
    for (const CertificateHolder& holder : holders) {
      Status is_free = CheckNameIsFree(options.directory / holder.subject.name, issue.role, *list);
      if (!is_free) return is_free;
    }
    return {};
  };
  if (!client && !issue.is_offline && !check_names()) MergeRecordedCertificates(*config, *list);
  if (Status are_free = check_names(); !are_free) return are_free;
  const bool reuses_name = std::ranges::any_of(holders, [&](const CertificateHolder& holder) {
    return std::ranges::any_of(kRevocableRoles, [&](Role role) {
      return !list->ListIssued(holder.subject.name, role).empty();
    });
  });

  const std::string cluster_section = FormatClusterSection(
      config->cluster_id, config->initial_format_version, config->etcd.endpoints);
  std::vector<std::string> issued_names;
  Status status;
  for (const CertificateHolder& holder : holders) {
    const fs::path directory = options.directory / holder.subject.name;
    status = WriteHolder(*issuer, options, holder, cluster_section);
    if (status) issued_names.push_back(holder.subject.name);
    if (status && issue.role != Role::kEtcd) status = RecordReplacement(directory, *list);
    if (!status) break;
    if (on_written) on_written(directory);
  }
  DeferAuditLine(options.directory, fmt::format("issue {} certificates", GetRoleName(issue.role)),
                 issued_names);
  if (!status) return status;
  if (client) return PublishCertificates(*client, *list);
  Status updated = UpdateCertificateFiles(options.directory, *list);
  if (!updated || !reuses_name || issue.is_offline) return updated;
  // Connecting copies the list to etcd, where `cluster revoke` would find only the old certificate.
  if (const auto connected = ClusterClient::Connect(*config); !connected) {
    fmt::print(stderr, "note: the next command with --config {} records the certificate: {}\n",
               config->path.string(), connected.error().message);
  }
  return {};
}

Status RenewCertificates(const ClusterDirectoryOptions& options,
                         const std::vector<std::string>& names) {
  const Result<Issuer> issuer = Issuer::Load(options.directory);
  if (!issuer) return std::unexpected(issuer.error());
  std::vector<fs::path> directories;
  for (const std::string& name : names) {
    if (Status valid = ValidateName("certificate", name); !valid) return valid;
    const Result<fs::path> found =
        FindCertificate(directories.emplace_back(options.directory / name));
    if (!found) return std::unexpected(found.error());
  }
  if (names.empty()) directories = ListCertificateDirectories(options.directory);
  Json paths = Json::array();
  std::vector<std::string> renewed_names;
  const absl::Cleanup audit = [&] {
    DeferAuditLine(options.directory, "renew certificates", renewed_names);
  };
  for (const fs::path& directory : directories) {
    const Result<std::vector<fs::path>> renewed = issuer->Renew(directory, options.GetValidity());
    if (!renewed) return std::unexpected(renewed.error());
    renewed_names.push_back(directory == options.directory ? "admin" : directory.filename());
    for (const fs::path& path : *renewed) {
      fmt::print("{}\n", path.string());
      paths.push_back(path.string());
    }
  }
  PrintResult({{"paths", paths}}, "");
  return {};
}

}  // namespace walbd
