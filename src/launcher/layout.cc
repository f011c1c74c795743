#include "launcher/layout.h"

#include <fmt/format.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <utility>

#include "config/certificate_files.h"
#include "config/cluster_directory.h"
#include "config/config.h"
#include "config/config_text.h"
#include "config/files.h"
#include "config/toml_reader.h"
#include "gateway/relay_protocol.h"
#include "launcher/nbd_port.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHost = "127.0.0.1";
constexpr uint32_t kPortsPerEtcdMember = 2;

uint32_t GetEtcdPortCount(const DevLayout& layout) {
  return kPortsPerEtcdMember * layout.etcd_member_count;
}

std::string GetControllerName(uint32_t index) { return fmt::format("controller{}", index); }
std::string GetNodeName(uint32_t index) { return fmt::format("node{}", index); }
std::string GetGatewayName(uint32_t index) { return fmt::format("gateway{}", index); }
std::string GetRelayName(uint32_t index) { return fmt::format("relay{}", index); }
std::string GetStoreFileName(uint32_t index) { return fmt::format("store{}.img", index); }

bool FitsUnixSocket(const fs::path& path) {
  return path.native().size() < sizeof(sockaddr_un::sun_path);
}

std::string GetAddress(const DevLayout& layout, uint32_t port_index) {
  return FormatHostPort(kHost, layout.base_port + port_index);
}

std::vector<Address> ListEtcdMembers(const DevLayout& layout) {
  std::vector<Address> members(layout.etcd_member_count, {.host = kHost});
  for (uint32_t index = 0; index < members.size(); ++index) {
    members[index].port = layout.base_port + index * kPortsPerEtcdMember;
  }
  return members;
}

// Omits a false value, which is the default.
std::string FormatFlag(std::string_view key, bool value) {
  return value ? fmt::format("{} = true\n", key) : "";
}

std::string MakeClusterSection(const DevLayout& layout) {
  return FormatClusterSection(layout.cluster_id, layout.initial_format_version,
                              ListEtcdEndpoints(ListEtcdMembers(layout))) +
         fmt::format("encrypt_local = {}\n", layout.encrypt_local);
}

// A single member elects itself, so the short election timeout only shortens the start.
std::string MakeEtcdConfig(const DevLayout& layout, uint32_t index) {
  return FormatEtcdConfig(layout.cluster_id, ListEtcdMembers(layout), index) +
         "log-level: error\n" +
         (layout.etcd_member_count == 1 ? "heartbeat-interval: 20\nelection-timeout: 200\n" : "");
}

std::string MakeControllerConfig(const DevLayout& layout, uint32_t index) {
  return fmt::format("{}\n[controller]\nname = \"{}\"\n", MakeClusterSection(layout),
                     GetControllerName(index));
}

std::string MakeNodeConfig(const DevLayout& layout, uint32_t node_index) {
  std::string text = fmt::format("{}\n[node]\nname = \"{}\"\n", MakeClusterSection(layout),
                                 GetNodeName(node_index));
  if (layout.nodes_per_rack != 0) {
    text += fmt::format("rack = \"rack{}\"\n", node_index / layout.nodes_per_rack);
  }
  const uint32_t first_port_index =
      GetEtcdPortCount(layout) + layout.gateway_count + node_index * layout.stores_per_node;
  for (uint32_t index = 0; index < layout.stores_per_node; ++index) {
    text += fmt::format(
        "\n[[node.stores]]\npath = \"{}\"\nsize = {}\njournal_size = {}\nlisten = \"{}\"\n",
        GetStoreFileName(index), layout.store_size, layout.journal_size,
        GetAddress(layout, first_port_index + index));
  }
  return text;
}

std::string GetNbdTcpAddress(const DevLayout& layout, uint32_t gateway_index) {
  return GetAddress(layout, GetEtcdPortCount(layout) + gateway_index);
}

std::string MakeGatewayConfig(const DevLayout& layout, uint32_t index) {
  const std::string name = GetGatewayName(index);
  std::vector<std::string> addresses;
  if (layout.FitsNbdSocket(index)) addresses.emplace_back("unix:nbd.sock");
  if (layout.nbd_tcp) addresses.push_back(GetNbdTcpAddress(layout, index));
  return fmt::format(
      "{}\n[gateway]\nname = \"{}\"\nlisten = [\"{}\"]\nvhost_user_directory = \"vhost\"\n{}",
      MakeClusterSection(layout), name, fmt::join(addresses, "\", \""),
      FormatFlag("connection_per_volume", layout.connection_per_volume));
}

// A process, the administrator, or a client of the API.
struct DevIdentity {
  tls::Subject subject;
  fs::path config_path;
  std::string config;  // Empty if the role has no file.
};

std::vector<DevIdentity> ListDevIdentities(const DevLayout& layout) {
  std::vector<DevIdentity> identities = {
      {{Role::kAdmin, "admin"}, layout.GetClientConfigPath(), MakeClusterSection(layout)},
      {{Role::kProvisioner, "provisioner"},
       layout.directory / "provisioner" / kConfigFileName,
       ""}};
  const auto add_processes = [&](Role role, uint32_t count, auto get_name, auto make_config) {
    for (uint32_t index = 0; index < count; ++index) {
      tls::Subject subject{role, get_name(index)};
      if (role == Role::kEtcd || role == Role::kGateway) subject.hosts = {kHost};
      const char* file_name = role == Role::kEtcd ? kEtcdConfigFileName : kConfigFileName;
      identities.push_back(
          {subject, layout.directory / subject.name / file_name, make_config(layout, index)});
    }
  };
  add_processes(Role::kEtcd, layout.etcd_member_count, GetEtcdMemberName, MakeEtcdConfig);
  add_processes(Role::kController, layout.controller_count, GetControllerName,
                MakeControllerConfig);
  add_processes(Role::kNode, layout.node_count, GetNodeName, MakeNodeConfig);
  add_processes(Role::kGateway, layout.gateway_count, GetGatewayName, MakeGatewayConfig);
  return identities;
}

}  // namespace

uint32_t DevLayout::GetPortCount() const {
  return GetEtcdPortCount(*this) + gateway_count + node_count * stores_per_node;
}

bool DevLayout::FitsNbdSocket(uint32_t gateway_index) const {
  return FitsUnixSocket(directory / GetGatewayName(gateway_index) / "nbd.sock");
}

std::vector<ProcessSpec> DevProcesses::ListAll() const {
  std::vector<ProcessSpec> all = etcd;
  all.insert(all.end(), nodes.begin(), nodes.end());
  all.insert(all.end(), clients.begin(), clients.end());
  return all;
}

Result<DevLayout> LoadDevLayout(const fs::path& directory) {
  DevLayout layout{.directory = directory};
  const Status status = TomlReader::ReadFile(layout.GetLayoutPath(), [&](TomlReader& table) {
    uint32_t version = kFirstFormatVersion;
    table.ReadInteger("version", version, 1);
    if (version > kFormatVersion) {
      table.RejectKey("version", fmt::format("the directory has the newer version {}; this "
                                             "program supports {}",
                                             version, kFormatVersion));
    }
    layout.initial_format_version = version;
    table.RequireKeys({"cluster_id", "base_port"});
    table.ReadString("cluster_id", StoreParsed(ParseClusterId, layout.cluster_id));
    table.ReadInteger("nodes", layout.node_count, 1, kMaxDevNodeCount);
    table.ReadInteger("nodes_per_rack", layout.nodes_per_rack, 0, kMaxDevNodeCount);
    table.ReadInteger("stores_per_node", layout.stores_per_node, 1, kMaxDevStoresPerNode);
    table.ReadInteger("gateways", layout.gateway_count, 0, kMaxDevGatewayCount);
    table.ReadInteger("etcd_members", layout.etcd_member_count, 1, kMaxDevEtcdMemberCount);
    table.ReadInteger("controllers", layout.controller_count, 1, kMaxDevControllerCount);
    table.ReadBoolean("encrypt_local", layout.encrypt_local);
    table.ReadBoolean("connection_per_volume", layout.connection_per_volume);
    std::error_code ignored_error;
    layout.nbd_tcp = fs::exists(layout.GetNbdTcpFlagPath(), ignored_error);
    table.ReadBoolean("nbd_tcp", layout.nbd_tcp);  // Release 0.2 writes it.
    table.ReadInteger("base_port", layout.base_port, 1, UINT16_MAX);
    table.ReadSize("journal_size", layout.journal_size, kMinJournalSize);
    table.ReadSize("store_size", layout.store_size, kMinJournalSize);
    table.ReadBoolean("volatile_cache", layout.volatile_cache);
  });
  if (status) return layout;
  if (status.error().code != ErrorCode::kNotFound) return std::unexpected(status.error());
  return MakeError(ErrorCode::kNotFound, "'{}' holds no local cluster: dev.toml is missing",
                   directory.string());
}

Status SaveDevLayout(const DevLayout& layout) {
  const std::string text = fmt::format(
      "# The options of `walbd dev up`. Each process has its own configuration file.\n"
      "version = {}\n"
      "cluster_id = \"{}\"\nnodes = {}\nstores_per_node = {}\ngateways = {}\nbase_port = {}\n"
      "journal_size = {}\nstore_size = {}\nvolatile_cache = {}\nnodes_per_rack = {}\n"
      "etcd_members = {}\ncontrollers = {}\nencrypt_local = {}\n",
      layout.initial_format_version, FormatId(layout.cluster_id), layout.node_count,
      layout.stores_per_node, layout.gateway_count, layout.base_port, layout.journal_size,
      layout.store_size, layout.volatile_cache, layout.nodes_per_rack, layout.etcd_member_count,
      layout.controller_count, layout.encrypt_local);
  const fs::path flag_path = layout.GetNbdTcpFlagPath();
  if (layout.nbd_tcp) {
    if (Status written = WriteTextFile(flag_path, ""); !written) return written;
  } else if (::unlink(flag_path.c_str()) != 0 && errno != ENOENT) {
    return MakeFileError("remove", flag_path);
  }
  return WriteTextFile(layout.GetLayoutPath(),
                       text + FormatFlag("connection_per_volume", layout.connection_per_volume));
}

DevProcesses ListDevProcesses(const DevLayout& layout) {
  const std::string executable = fs::read_symlink("/proc/self/exe");
  const auto make_spec = [&](const std::string& name, const std::string& command) {
    const fs::path directory = layout.directory / name;
    return ProcessSpec{
        name, directory, {executable, command, "--config", directory / "walbd.toml"}};
  };
  DevProcesses processes;
  for (uint32_t index = 0; index < layout.etcd_member_count; ++index) {
    const std::string name = GetEtcdMemberName(index);
    const fs::path directory = layout.directory / name;
    processes.etcd.push_back(
        {name,
         directory,
         {"etcd", "--config-file", directory / kEtcdConfigFileName},
         {layout.base_port + index * kPortsPerEtcdMember, kPortsPerEtcdMember}});
  }
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    ProcessSpec& node = processes.nodes.emplace_back(make_spec(GetNodeName(index), "node"));
    if (layout.volatile_cache) node.arguments.emplace_back("--volatile-cache");
  }
  for (uint32_t index = 0; index < layout.controller_count; ++index) {
    processes.clients.push_back(make_spec(GetControllerName(index), "controller"));
  }
  for (uint32_t index = 0; index < layout.gateway_count; ++index) {
    processes.clients.push_back(make_spec(GetGatewayName(index), "gateway"));
    const fs::path shared_directory =
        layout.directory / GetGatewayName(index) / kRelayDirectoryName;
    if (!FitsUnixSocket(shared_directory / relay::kQemuSocketName)) continue;
    processes.clients.push_back({GetRelayName(index),
                                 layout.directory / GetRelayName(index),
                                 {executable, "vmstate-relay", "--directory", shared_directory}});
  }
  return processes;
}

Status CreateMissingDevFiles(const DevLayout& layout, std::vector<fs::path>& created_paths) {
  const bool is_new = !fs::exists(layout.directory / kCaKeyFileName);
  const Result<Issuer> issuer =
      is_new ? Issuer::Create(layout.directory, layout.cluster_id) : Issuer::Load(layout.directory);
  if (!issuer) return std::unexpected(issuer.error());
  if (is_new) {
    for (const char* name : {kCaKeyFileName, kCaCertificateFileName, kLayoutKeyFileName,
                             kEtcdPeerDirectoryName, kCertificateListFileName}) {
      created_paths.push_back(layout.directory / name);
    }
  }
  bool has_issued = false;
  for (const auto& [subject, config_path, config] : ListDevIdentities(layout)) {
    const fs::path directory = config_path.parent_path();
    if (!fs::exists(directory)) created_paths.push_back(directory);
    if (!fs::exists(directory / kKeyFileName)) {
      Status issued = issuer->Issue(subject, kDefaultCertificateValidity, directory);
      if (!issued) return issued;
      has_issued = true;
      created_paths.push_back(directory / kKeyFileName);
      created_paths.push_back(directory / kCertificateFileName);
    }
    if (config.empty() || fs::exists(config_path)) continue;
    if (Status status = WriteTextFile(config_path, config); !status) return status;
    created_paths.push_back(config_path);
  }
  for (uint32_t index = 0; index < layout.gateway_count; ++index) {
    const fs::path directory = layout.directory / GetRelayName(index);
    const Result<bool> is_created = CreatePrivateDirectory(directory);
    if (!is_created) return std::unexpected(is_created.error());
    if (*is_created) created_paths.push_back(directory);
  }
  return has_issued ? UpdateCertificateFiles(layout.directory) : Status();
}

Result<bool> UpdateNbdPort(const DevLayout& layout, const ProcessSpec& process) {
  for (uint32_t index = 0; index < layout.gateway_count; ++index) {
    if (process.name != GetGatewayName(index)) continue;
    const std::string address = GetNbdTcpAddress(layout, index);
    Result<bool> has_changed =
        SetNbdPort(process.directory / kConfigFileName, address, layout.nbd_tcp);
    if (has_changed.value_or(false) && !layout.nbd_tcp) {
      fmt::print("{} no longer listens on {}; `walbd dev up --nbd-tcp` opens that port\n",
                 process.name, address);
    }
    return has_changed;
  }
  return false;
}

uint64_t GetUnformattedJournalBytes(const DevLayout& layout) {
  uint64_t total_bytes = 0;
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    // A node that has started before has its stores, possibly on another file system.
    if (fs::exists(layout.directory / GetNodeName(index) / "log")) continue;
    total_bytes += layout.stores_per_node * layout.journal_size;
  }
  return total_bytes;
}

}  // namespace walbd
