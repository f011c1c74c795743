#include "cli/cluster/applying.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/output.h"
#include "config/certificate_files.h"
#include "config/config_text.h"
#include "config/files.h"
#include "config/inventory.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMachinesDirectoryName = "machines";
constexpr const char* kDeviceListFileName = "devices";
// The state directory of walbd-etcd.service.
constexpr const char* kEtcdDataDirectory = "/var/lib/walbd-etcd/data";
constexpr const char* kGeneratedComment =
    "# `walbd cluster apply` rewrites this file. Edit the inventory instead.\n";

using HostSet = std::set<std::string>;

// Refuses to replace a configuration that was written by hand, or to change what a key permits.
Status CheckIssuedServer(const fs::path& directory, const tls::Subject& subject) {
  const Result<PeerIdentity> identity = ReadIdentity(directory);
  if (!identity || identity->role != subject.role) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' exists, and is not the directory of a {}",
                     directory.string(), GetRoleName(subject.role));
  }
  if (subject.role == Role::kGateway &&
      identity->is_confined != (subject.gateway_trust == tls::GatewayTrust::kConfined)) {
    return MakeError(ErrorCode::kConflict,
                     "all_volumes differs from the certificate of gateway {0}; first run `walbd "
                     "cluster reissue {0}`{1}",
                     subject.name, identity->is_confined ? " with --all-volumes" : "");
  }
  const Result<std::string> text = ReadTextFile(directory / kConfigFileName);
  if (!text || text->contains(kGeneratedComment)) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "'{}' was not written from an inventory; move its settings to the inventory, "
                   "and delete the file",
                   (directory / kConfigFileName).string());
}

Status CheckEtcdMembers(const Config& config, const std::vector<Address>& members) {
  if (config.etcd.endpoints == ListEtcdEndpoints(members)) return {};
  return MakeError(ErrorCode::kConflict,
                   "the inventory's etcd members differ from the etcd_endpoints of '{}', which are "
                   "{}; change the members in etcd first, and then both files",
                   config.path.string(), fmt::join(config.etcd.endpoints, ", "));
}

// Gateways come last, because their certificates are recorded in the controllers' directories.
Status IssueMissingServers(const ClusterDirectoryOptions& options, const Config& config,
                           const Inventory& inventory, bool is_new_cluster) {
  for (const Role role : {Role::kController, Role::kNode, Role::kGateway}) {
    std::vector<CertificateHolder> holders;
    for (const InventoryServer& server : inventory.servers) {
      if (server.subject.role == role && !fs::exists(options.directory / server.subject.name))
        holders.push_back({server.subject, kGeneratedComment + server.sections});
    }
    if (holders.empty()) continue;
    Status issued =
        IssueHolders(options, config, {.role = role, .is_offline = is_new_cluster}, holders);
    if (!issued) return issued;
  }
  return {};
}

Status UpdateFile(const fs::path& path, const std::string& text, const std::string& host,
                  HostSet& changed_hosts) {
  if (ReadTextFile(path).value_or("") == text) return {};
  changed_hosts.insert(host);
  fs::remove(path);
  return text.empty() ? Status() : CreatePrivateFile(path, text);
}

// Makes machines/HOST/ROLE a link to the directory of each server, and removes other such links.
void UpdateLinks(const fs::path& machines_directory, const std::map<fs::path, fs::path>& targets,
                 HostSet& changed_hosts) {
  for (const auto& [link, target] : targets) {
    if (fs::is_symlink(link) && fs::read_symlink(link) == target) continue;
    fs::create_directories(link.parent_path());
    fs::remove(link);
    fs::create_directory_symlink(target, link);
    changed_hosts.insert(link.parent_path().filename());
  }
  const std::vector<fs::path> paths(fs::recursive_directory_iterator(machines_directory), {});
  for (const fs::path& path : paths) {
    if (!fs::is_symlink(path) || targets.contains(path)) continue;
    fmt::print(stderr,
               "note: the inventory no longer has the {} of {}; its certificate {} stays valid\n",
               path.filename().string(), path.parent_path().filename().string(),
               fs::read_symlink(path).filename().string());
    fs::remove(path);
    if (path.filename() == GetRoleName(Role::kNode))
      fs::remove(path.parent_path() / kDeviceListFileName);
    if (fs::is_empty(path.parent_path())) fs::remove(path.parent_path());
  }
}

Result<HostSet> UpdateMachines(const fs::path& directory, const Config& config,
                               const Inventory& inventory, const std::vector<Address>& members) {
  const fs::path machines_directory = directory / kMachinesDirectoryName;
  std::map<fs::path, fs::path> targets;
  for (size_t index = 0; index < members.size(); ++index) {
    targets[machines_directory / members[index].host / GetRoleName(Role::kEtcd)] =
        fs::path("../..") / GetEtcdMemberName(index);
  }
  for (const InventoryServer& server : inventory.servers) {
    targets[machines_directory / server.host / GetRoleName(server.subject.role)] =
        fs::path("../..") / server.subject.name;
  }
  HostSet changed_hosts;
  UpdateLinks(machines_directory, targets, changed_hosts);
  const std::string cluster_section =
      kGeneratedComment +
      FormatClusterSection(config.cluster_id, config.initial_format_version, config.etcd.endpoints);
  for (const InventoryServer& server : inventory.servers) {
    Status status = UpdateFile(directory / server.subject.name / kConfigFileName,
                               cluster_section + server.sections, server.host, changed_hosts);
    if (status && server.subject.role == Role::kNode) {
      std::string device_list;
      for (const std::string& path : server.device_paths) device_list += path + "\n";
      status = UpdateFile(machines_directory / server.host / kDeviceListFileName, device_list,
                          server.host, changed_hosts);
    }
    if (!status) return std::unexpected(status.error());
  }
  return changed_hosts;
}

// The directory of a new cluster also gets names of its own.
Status CheckNames(const Inventory& inventory, const std::vector<Address>& members) {
  std::set<std::string> reserved_names{kMachinesDirectoryName, kEtcdPeerDirectoryName};
  HostSet etcd_hosts;
  for (size_t index = 0; index < members.size(); ++index) {
    reserved_names.insert(GetEtcdMemberName(index));
    if (etcd_hosts.insert(members[index].host).second) continue;
    return MakeError(ErrorCode::kInvalidArgument, "the machine {} has more than one etcd member",
                     members[index].host);
  }
  for (const InventoryServer& server : inventory.servers) {
    if (!reserved_names.contains(server.subject.name)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the name {} is reserved; give the {} of {} a `name`", server.subject.name,
                     GetRoleName(server.subject.role), server.host);
  }
  return {};
}

}  // namespace

Status ApplyInventory(const ClusterDirectoryOptions& options, const fs::path& inventory_path) {
  const Result<Inventory> inventory = LoadInventory(inventory_path);
  if (!inventory) return std::unexpected(inventory.error());
  const Result<std::vector<Address>> members = ParseEtcdMembers(inventory->etcd_members);
  if (!members) return std::unexpected(members.error());
  if (Status valid = CheckNames(*inventory, *members); !valid) return valid;
  const fs::path& directory = options.directory;
  const bool is_new_cluster = !fs::exists(directory / kConfigFileName);
  if (is_new_cluster) {
    const Result<uint64_t> id = CreateClusterDirectory(options, *members, kEtcdDataDirectory);
    if (!id) return std::unexpected(id.error());
    fmt::print("Created cluster {}. Keep {} secret, and back it up.\n", FormatId(*id),
               directory.string());
  }
  const Result<Config> config = LoadConfig(directory / kConfigFileName);
  if (!config) return std::unexpected(config.error());
  Status status = CheckEtcdMembers(*config, *members);
  for (const InventoryServer& server : inventory->servers) {
    if (status && fs::exists(directory / server.subject.name))
      status = CheckIssuedServer(directory / server.subject.name, server.subject);
  }
  if (status) status = IssueMissingServers(options, *config, *inventory, is_new_cluster);
  if (!status) return status;
  const Result<HostSet> hosts = UpdateMachines(directory, *config, *inventory, *members);
  if (!hosts) return std::unexpected(hosts.error());
  PrintResult({{"cluster_id", FormatId(config->cluster_id)}, {"changed_hosts", *hosts}},
              hosts->empty() ? "No machine has changed.\n"
                             : fmt::format("Copy {}/HOST to each of these machines, and run "
                                           "`walbd-setup-machine` on it:\n{}\n",
                                           (directory / kMachinesDirectoryName).string(),
                                           fmt::join(*hosts, "\n")));
  return {};
}

}  // namespace walbd
