#include "config/config.h"

#include <simdjson.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <cstring>
#include <functional>

#include "base/checksum.h"
#include "config/config_reader.h"
#include "config/toml_reader.h"
#include "io/address.h"
#include "metadata/records.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

TomlReader::StringVisitor StoreName(std::string_view kind, std::string& name) {
  return [kind, &name](const std::string& text) {
    name = text;
    return ValidateName(kind, text);
  };
}

void ReadSeconds(TomlReader& table, std::string_view key, Duration& duration) {
  int64_t seconds = std::chrono::ceil<std::chrono::seconds>(duration).count();
  table.ReadInteger(key, seconds, 1);
  duration = std::chrono::seconds(seconds);
}

void ReadMetricsAddress(TomlReader& table, std::string& output) {
  table.ReadString("metrics_listen", [&](const std::string& text) -> Status {
    const Result<Address> address = ParseAddress(text);
    if (!address) return std::unexpected(address.error());
    output = text;
    // Debian builds prometheus-cpp's HTTP server without IPv6.
    if (!address->IsUnix() && !address->host.contains(':')) return {};
    return MakeError(ErrorCode::kInvalidArgument, "'{}' must be HOST:PORT with an IPv4 host", text);
  });
}

// The records in etcd are JSON, and would name another path.
Status ValidatePublishedPath(const std::string& path) {
  if (simdjson::validate_utf8(path)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the path '{}' is not valid UTF-8", path);
}

// Reads the sections of a file in `directory`.
class SectionReader {
 public:
  SectionReader(fs::path directory, Config& config)
      : directory_(std::move(directory)), config_(config) {}

  void ReadRoot(TomlReader& table) {
    table.RequireKeys({"cluster"});
    table.ReadTable("cluster", std::bind_front(&SectionReader::ReadCluster, this));
    config_.controller_state_directory = GetSystemdStateDirectory().value_or(directory_);
    table.ReadTable("controller", std::bind_front(&SectionReader::ReadController, this));
    table.ReadTable("node", std::bind_front(&SectionReader::ReadNode, this));
    table.ReadTable("gateway", std::bind_front(&SectionReader::ReadGateway, this));
  }

 private:
  void ReadCluster(TomlReader& table) {
    table.RequireKeys({"id", "etcd_endpoints"});
    table.ReadString("id", StoreParsed(ParseClusterId, config_.cluster_id));
    table.ReadInteger("initial_format_version", config_.initial_format_version, kFirstFormatVersion,
                      kFormatVersion);
    table.ReadStringArray("etcd_endpoints", [this](const std::string& url) -> Status {
      config_.etcd.endpoints.push_back(url);
      const Result<std::string> address = ParseEtcdEndpoint(url);
      return address ? Status() : std::unexpected(address.error());
    });
    tls::CredentialOptions& credentials = config_.credentials;
    credentials = {.ca_file = directory_ / kCaCertificateFileName,
                   .certificate_file = directory_ / kCertificateFileName,
                   .key_file = directory_ / kKeyFileName};
    table.ReadString("ca_file", StorePath(credentials.ca_file));
    table.ReadString("certificate_file", StorePath(credentials.certificate_file));
    table.ReadString("key_file", StorePath(credentials.key_file));
    config_.layout_key_file = directory_ / kLayoutKeyFileName;
    table.ReadString("layout_key_file", StorePath(config_.layout_key_file));
    table.ReadBoolean("encrypt_local", credentials.encrypts_local_connections);
  }

  void ReadController(TomlReader& table) {
    ControllerOptions& controller = config_.controller;
    table.ReadString("name", StoreName("controller", controller.name));
    ReadMetricsAddress(table, config_.metrics.controller_address);
    ReadSeconds(table, "node_down_timeout_seconds", controller.node_down_timeout);
    table.ReadInteger("max_repairs_per_node", controller.max_repairs_per_node, 1);
    table.ReadInteger("max_moves_per_node", controller.max_moves_per_node, 1);
    table.ReadBoolean("rebalance", controller.rebalances);
    ReadSeconds(table, "rebalance_delay_seconds", controller.rebalance_delay);
    ApiConfig& api = config_.api;
    table.ReadBoolean("api", api.is_enabled);
    table.ReadString("api_listen", StoreAddressText(api.listen_address));
    table.ReadString("api_advertise", StoreAddressText(api.advertised_address));
    const Result<Address> advertised =
        ParseAddress(api.advertised_address.empty() ? api.listen_address : api.advertised_address);
    if (advertised &&
        (advertised->IsWildcard() || advertised->IsUnix() || api.listen_address.empty())) {
      table.RejectKey("api_advertise", "must be a HOST:PORT at which clients reach api_listen");
    }
  }

  void ReadNode(TomlReader& table) {
    NodeOptions& node = config_.node.emplace();
    table.RequireKeys({"name", "stores"});
    table.ReadString("name", StoreName("node", node.name));
    table.ReadString("rack", StoreName("rack", node.rack));
    ReadMetricsAddress(table, config_.metrics.node_address);
    table.ReadInteger("flusher_count", node.store.flusher_count, 1, 4096);
    table.ReadInteger("max_shard_count", node.store.max_shard_count, 1, kMaxShardCount);
    table.ReadSize("min_shard_journal_size", node.store.min_shard_journal_size, kMinJournalSize);
    table.ReadNumber("overcommit_ratio", node.store.overcommit_ratio, 1, 1000);
    table.ReadSize("resync_bytes_per_second", node.replica.resync_bytes_per_second, kMiB);
    table.ReadSize("scrub_bytes_per_second", node.replica.scrub_bytes_per_second, 0);
    ReadSeconds(table, "scrub_interval_seconds", node.replica.scrub_interval);
    table.ReadString("generation_id_file", StorePath(node.generation_id_file));
    table.ReadTableArray("stores", std::bind_front(&SectionReader::ReadStore, this));
    // One etcd transaction registers all of them.
    if (node.stores.size() >= kMaxTransactionSize) {
      table.RejectKey("stores", fmt::format("a node has at most {} stores, not {}",
                                            kMaxTransactionSize - 1, node.stores.size()));
    }
  }

  void ReadStore(TomlReader& table) {
    std::vector<NodeStoreOptions>& stores = config_.node->stores;
    NodeStoreOptions store;
    table.RequireKeys({"path"});
    table.ReadString("path", StorePath(store.path));
    table.ReadString("restore_label", StoreName("restore label", store.restore_label));
    table.ReadString("class", StoreName("device class", store.device_class));
    table.ReadSize("size", store.create_size, kMinJournalSize);
    table.ReadSize("journal_size", store.journal_size, kMinJournalSize);
    store.listen_address = fmt::format("127.0.0.1:{}", kDefaultStorePort + stores.size());
    table.ReadString("listen", StoreAddressText(store.listen_address));
    store.advertised_address = store.listen_address;
    table.ReadString("advertise", StoreAddressText(store.advertised_address));

    const Address advertised = ParseAddress(store.advertised_address).value_or(Address());
    if (advertised.IsWildcard()) {
      table.RejectKey(
          "advertise",
          fmt::format("must be set to an address that peers can reach, not {}", advertised.host));
    }
    for (const NodeStoreOptions& other : stores) {
      if (table.HasKey("path") && other.path == store.path) {
        table.RejectKey("path", "another store has the same path");
      }
      if (other.listen_address == store.listen_address) {
        table.RejectKey("listen", "another store has the same address");
      }
    }
    stores.push_back(std::move(store));
  }

  void ReadGateway(TomlReader& table) {
    GatewayOptions& gateway = config_.gateway.emplace();
    table.RequireKeys({"name"});
    table.ReadString("name", StoreName("gateway", gateway.name));
    ReadMetricsAddress(table, config_.metrics.gateway_address);
    table.ReadBoolean("metrics_per_volume", config_.metrics.exports_volume_series);
    table.ReadStringArray("listen", [&](const std::string& text) {
      return StoreAddressText(gateway.nbd_addresses.emplace_back())(text);
    });
    if (gateway.nbd_addresses.empty()) gateway.nbd_addresses.emplace_back(kDefaultNbdAddress);
    table.ReadString("vhost_user_directory", [&](const std::string& text) {
      gateway.vhost_user_directory = directory_ / text;
      return ValidatePublishedPath(gateway.vhost_user_directory);
    });
    gateway.state_directory = SelectStateDirectory(gateway);
    table.ReadString("state_directory", StorePath(gateway.state_directory));
    gateway.relay_directory = SelectRelayDirectory(gateway);
    table.ReadString("relay_directory", [&](const std::string& text) {
      gateway.relay_directory = directory_ / text;
      return ValidatePublishedPath(gateway.relay_directory);
    });
    table.ReadInteger("threads", gateway.thread_count, 1, 256);
    table.ReadSize("memory_limit", gateway.memory_limit_bytes, MemoryBudget::kMinLimitBytes);
    table.ReadSize("clone_cache_size", gateway.clone_cache_size_bytes, 0);
    table.ReadBoolean("connection_per_volume", gateway.connection_per_volume);
  }

  static std::optional<std::string> GetSystemdStateDirectory() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
    const char* directories = std::getenv("STATE_DIRECTORY");
    if (directories == nullptr) return std::nullopt;
    return std::string(directories, std::strcspn(directories, ":"));
  }

  std::string SelectStateDirectory(const GatewayOptions& gateway) const {
    if (const std::optional<std::string> directory = GetSystemdStateDirectory()) return *directory;
    const bool is_writable = ::access(directory_.c_str(), W_OK) == 0;
    return is_writable || gateway.vhost_user_directory.empty() ? directory_.native()
                                                               : gateway.vhost_user_directory;
  }

  static std::string SelectRelayDirectory(const GatewayOptions& gateway) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
    if (const char* unit_directory = std::getenv("WALBD_RELAY_DIRECTORY")) return unit_directory;
    const std::string path = fs::path(gateway.state_directory) / kRelayDirectoryName;
    return ValidatePublishedPath(path) ? path : "";
  }

  TomlReader::StringVisitor StorePath(std::string& path) const {
    return [this, &path](const std::string& text) {
      path = directory_ / text;
      return Status();
    };
  }

  TomlReader::StringVisitor StoreAddressText(std::string& output) const {
    return [this, &output](const std::string& text) -> Status {
      Result<Address> address = ParseAddress(text);
      if (!address) return std::unexpected(address.error());
      output = address->IsUnix() ? "unix:" + (directory_ / address->unix_path).string() : text;
      return ValidatePublishedPath(output);
    };
  }

  fs::path directory_;
  Config& config_;
};

// Spreads nodes and gateways over etcd's members. Other clients keep the configured order.
size_t SelectFirstEtcdEndpoint(const Config& config) {
  if (!config.node && !config.gateway) return 0;
  const std::string& name = config.node ? config.node->name : config.gateway->name;
  return ComputeCrc32c({reinterpret_cast<const uint8_t*>(name.data()), name.size()});
}

}  // namespace

Result<Config> LoadConfig(const fs::path& path) {
  const Result<toml::table> root = ParseTomlFile(path);
  return root ? ReadConfig(*root, path) : std::unexpected(root.error());
}

Result<Config> ReadConfig(const toml::table& root, const fs::path& path) {
  Config config{.path = path};
  SectionReader reader(fs::absolute(path).parent_path(), config);
  const Status status =
      TomlReader::ReadRoot(root, path, std::bind_front(&SectionReader::ReadRoot, &reader));
  if (!status) return std::unexpected(status.error());
  config.etcd.first_endpoint_index = SelectFirstEtcdEndpoint(config);
  return config;
}

std::string FormatId(uint64_t id) { return fmt::format("{:016x}", id); }

Result<uint64_t> ParseClusterId(const std::string& text) {
  uint64_t id = 0;
  const char* end = text.data() + text.size();
  const std::from_chars_result parsed = std::from_chars(text.data(), end, id, 16);
  if (parsed.ec == std::errc() && parsed.ptr == end && id != 0) return id;
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' is not a nonzero number of 1 to 16 hexadecimal digits", text);
}

}  // namespace walbd
