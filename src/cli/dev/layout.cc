#include "cli/dev/layout.h"

#include <sys/un.h>

#include <string>
#include <utility>

#include "cli/config.h"
#include "cli/files.h"
#include "cli/toml_reader.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kEtcdPortCount = 2;

std::string GetNodeName(uint32_t index) { return fmt::format("node{}", index); }
std::string GetGatewayName(uint32_t index) { return fmt::format("gateway{}", index); }
std::string GetStoreFileName(uint32_t index) { return fmt::format("store{}.img", index); }

std::string GetAddress(const DevLayout& layout, uint32_t port_index) {
  return fmt::format("127.0.0.1:{}", layout.base_port + port_index);
}

std::string MakeClusterSection(const DevLayout& layout) {
  return fmt::format("[cluster]\nid = \"{}\"\netcd_endpoints = [\"http://{}\"]\n",
                     FormatId(layout.cluster_id), GetAddress(layout, 0));
}

// A single member elects itself, so the short election timeout only shortens the start.
std::string MakeEtcdConfig(const DevLayout& layout) {
  return fmt::format(R"(name: etcd0
data-dir: data
listen-client-urls: http://{0}
advertise-client-urls: http://{0}
listen-peer-urls: http://{1}
initial-advertise-peer-urls: http://{1}
initial-cluster: etcd0=http://{1}
heartbeat-interval: 20
election-timeout: 200
auto-compaction-mode: periodic
auto-compaction-retention: 5m
enable-grpc-gateway: true
enable-v2: false
logger: zap
log-level: error
)",
                     GetAddress(layout, 0), GetAddress(layout, 1));
}

std::string MakeNodeConfig(const DevLayout& layout, uint32_t node_index) {
  std::string text = fmt::format("{}\n[node]\nname = \"{}\"\n", MakeClusterSection(layout),
                                 GetNodeName(node_index));
  if (layout.nodes_per_rack != 0) {
    text += fmt::format("rack = \"rack{}\"\n", node_index / layout.nodes_per_rack);
  }
  const uint32_t first_port_index =
      kEtcdPortCount + layout.gateway_count + node_index * layout.stores_per_node;
  for (uint32_t index = 0; index < layout.stores_per_node; ++index) {
    text += fmt::format(
        "\n[[node.stores]]\npath = \"{}\"\nsize = {}\njournal_size = {}\nlisten = \"{}\"\n",
        GetStoreFileName(index), layout.store_size, layout.journal_size,
        GetAddress(layout, first_port_index + index));
  }
  return text;
}

std::string MakeGatewayConfig(const DevLayout& layout, uint32_t index) {
  const std::string name = GetGatewayName(index);
  const bool socket_path_fits =
      (layout.directory / name / "nbd.sock").native().size() < sizeof(sockaddr_un::sun_path);
  return fmt::format(
      "{}\n[gateway]\nname = \"{}\"\nlisten = [{}\"{}\"]\nvhost_user_directory = \"vhost\"\n",
      MakeClusterSection(layout), name, socket_path_fits ? "\"unix:nbd.sock\", " : "",
      GetAddress(layout, kEtcdPortCount + index));
}

}  // namespace

uint32_t DevLayout::GetPortCount() const {
  return kEtcdPortCount + gateway_count + node_count * stores_per_node;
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
    table.RequireKeys({"cluster_id", "base_port"});
    table.ReadString("cluster_id", StoreParsed(ParseClusterId, layout.cluster_id));
    table.ReadInteger("nodes", layout.node_count, 1, kMaxDevNodeCount);
    table.ReadInteger("nodes_per_rack", layout.nodes_per_rack, 0, kMaxDevNodeCount);
    table.ReadInteger("stores_per_node", layout.stores_per_node, 1, kMaxDevStoresPerNode);
    table.ReadInteger("gateways", layout.gateway_count, 0, kMaxDevGatewayCount);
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
      "cluster_id = \"{}\"\nnodes = {}\nstores_per_node = {}\ngateways = {}\nbase_port = {}\n"
      "journal_size = {}\nstore_size = {}\nvolatile_cache = {}\nnodes_per_rack = {}\n",
      FormatId(layout.cluster_id), layout.node_count, layout.stores_per_node, layout.gateway_count,
      layout.base_port, layout.journal_size, layout.store_size, layout.volatile_cache,
      layout.nodes_per_rack);
  return WriteTextFile(layout.GetLayoutPath(), text);
}

DevProcesses ListDevProcesses(const DevLayout& layout) {
  const std::string executable = fs::read_symlink("/proc/self/exe");
  const auto make_spec = [&](const std::string& name, const std::string& command) {
    const fs::path directory = layout.directory / name;
    return ProcessSpec{
        name, directory, {executable, command, "--config", directory / "walbd.toml"}};
  };
  DevProcesses processes;
  const fs::path etcd_directory = layout.directory / "etcd0";
  processes.etcd.push_back(
      {"etcd0", etcd_directory, {"etcd", "--config-file", etcd_directory / "etcd.yml"}});
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    ProcessSpec& node = processes.nodes.emplace_back(make_spec(GetNodeName(index), "node"));
    if (layout.volatile_cache) node.arguments.emplace_back("--volatile-cache");
  }
  processes.clients.push_back(make_spec("controller0", "controller"));
  for (uint32_t index = 0; index < layout.gateway_count; ++index) {
    processes.clients.push_back(make_spec(GetGatewayName(index), "gateway"));
  }
  return processes;
}

Status CreateMissingDevFiles(const DevLayout& layout, std::vector<fs::path>& created_paths) {
  std::vector<std::pair<fs::path, std::string>> files = {
      {layout.GetClientConfigPath(), MakeClusterSection(layout)},
      {layout.directory / "etcd0/etcd.yml", MakeEtcdConfig(layout)},
      {layout.directory / "controller0/walbd.toml", MakeClusterSection(layout)}};
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    files.emplace_back(layout.directory / GetNodeName(index) / "walbd.toml",
                       MakeNodeConfig(layout, index));
  }
  for (uint32_t index = 0; index < layout.gateway_count; ++index) {
    files.emplace_back(layout.directory / GetGatewayName(index) / "walbd.toml",
                       MakeGatewayConfig(layout, index));
  }
  for (const auto& [path, content] : files) {
    if (fs::exists(path)) continue;
    if (fs::create_directory(path.parent_path())) created_paths.push_back(path.parent_path());
    if (Status status = WriteTextFile(path, content); !status) return status;
    created_paths.push_back(path);
  }
  return {};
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
