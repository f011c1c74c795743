#include "config/config_keys.h"

#include <fmt/format.h>

#include <chrono>

#include "config/config.h"
#include "config/size.h"

namespace walbd {
namespace {

constexpr const char* kRequiredKey = "required";
constexpr const char* kNoDefault = "none";

std::string FormatTomlValue(const auto& value) { return fmt::format("`{}`", value); }
std::string FormatTomlString(std::string_view text) { return fmt::format("`\"{}\"`", text); }
std::string FormatTomlSize(uint64_t size_bytes) { return FormatTomlString(FormatSize(size_bytes)); }
std::string FormatTomlSeconds(Duration duration) {
  return FormatTomlValue(std::chrono::ceil<std::chrono::seconds>(duration).count());
}

ConfigKey DescribeMetricsKey() {
  return {"metrics_listen", kNoDefault, "The IPv4 address that serves metrics"};
}

std::vector<ConfigKey> ListClusterKeys() {
  return {
      {"id", kRequiredKey, "1 to 16 hexadecimal digits, not zero, the same on every machine"},
      {"etcd_endpoints", kRequiredKey, "`https://HOST:PORT` of each etcd member"},
      {"initial_format_version", FormatTomlValue(kMinRunningFormatVersion),
       "The format version at which an empty etcd starts. A new cluster's files name the newest. "
       "Do not raise it before the format upgrade"},
      {"ca_file", FormatTomlString(kCaCertificateFileName), "The trusted CA certificates"},
      {"certificate_file", FormatTomlString(kCertificateFileName), "This process's certificate"},
      {"key_file", FormatTomlString(kKeyFileName),
       "The certificate's key. Only the file's owner may have access"},
      {"layout_key_file", FormatTomlString(kLayoutKeyFileName),
       "The secret with which nodes, controllers and administrators sign layouts. Only the file's "
       "owner may have access"},
      {"encrypt_local", FormatTomlValue(tls::CredentialOptions().encrypts_local_connections),
       "Also encrypts connections to stores on the same host"},
  };
}

std::vector<ConfigKey> ListControllerKeys() {
  const ControllerOptions defaults;
  return {
      {"name", FormatTomlString(defaults.name), "Unique among the controllers"},
      {"node_down_timeout_seconds", FormatTomlSeconds(defaults.node_down_timeout),
       "A replica that has been unreachable or too slow for this long is replaced"},
      {"max_repairs_per_node", FormatTomlValue(defaults.max_repairs_per_node),
       "The most volumes of one node that are repaired at once"},
      {"max_moves_per_node", FormatTomlValue(defaults.max_moves_per_node),
       "The most intact replicas of one node that move at once"},
      {"rebalance", FormatTomlValue(defaults.rebalances),
       "Moves replicas to even out the stores and to separate those that share a node or rack"},
      {"rebalance_delay_seconds", FormatTomlSeconds(defaults.rebalance_delay),
       "The time without node changes, outages, maintenance or rebuilds before rebalancing starts"},
      {"api", FormatTomlValue(ApiConfig().is_enabled), "Serves the REST API"},
      {"api_listen", "a port of 127.0.0.1", "The address of the API"},
      {"api_advertise", "as `api_listen`", "The address that `walbd api url` prints"},
      DescribeMetricsKey(),
  };
}

std::vector<ConfigKey> ListNodeKeys() {
  const NodeOptions defaults;
  return {
      {"name", kRequiredKey, "Unique in the cluster"},
      {"rack", kNoDefault, "Placement prefers different racks for a volume's replicas"},
      {"flusher_count", FormatTomlValue(defaults.store.flusher_count),
       "Block-region writes in flight per store. A saturated shard may exceed its share"},
      {"max_shard_count", FormatTomlValue(defaults.store.max_shard_count),
       "The most shards into which a store is split, from 1 to 8. A split store keeps its shards"},
      {"min_shard_journal_size", FormatTomlSize(defaults.store.min_shard_journal_size),
       "The least journal that a split gives each shard. At least 4 MiB"},
      {"overcommit_ratio", FormatTomlValue(defaults.store.overcommit_ratio),
       "Replicas may reserve this multiple of a store's capacity"},
      {"resync_bytes_per_second", kNoDefault,
       "Limits the copies to each store, even for a volume without a quorum. The stores of a node "
       "pool their limits. Without it, copies take what clients leave idle"},
      {"scrub_interval_seconds", FormatTomlSeconds(defaults.replica.scrub_interval),
       "The time between the starts of two scrub passes"},
      {"scrub_bytes_per_second", kNoDefault,
       "A fixed scrub rate for each store, instead of the interval. 0 disables the scrub"},
      {"generation_id_file", FormatTomlString(defaults.generation_id_file),
       "A file whose content changes when a hypervisor restores or clones the machine. A missing "
       "file is ignored"},
      DescribeMetricsKey(),
  };
}

std::vector<ConfigKey> ListStoreKeys() {
  return {
      {"path", kRequiredKey, "A block device with sectors of at most 4 KiB, or a regular file"},
      {"size", kNoDefault,
       "A missing or empty file is created sparse with this size. An existing file is never "
       "resized"},
      {"journal_size", FormatTomlSize(NodeStoreOptions().journal_size),
       "At least 4 MiB. It applies when the store is formatted"},
      {"class", kNoDefault, "The device class, such as `\"nvme\"`"},
      {"restore_label", kNoDefault, "A new value declares that the disk was restored from a copy"},
      {"listen", fmt::format("127.0.0.1, port {} plus the store's index", kDefaultStorePort),
       "The address that the store listens on"},
      {"advertise", "as `listen`", "The address that gateways and other stores connect to"},
  };
}

std::vector<ConfigKey> ListGatewayKeys() {
  const GatewayOptions defaults;
  return {
      {"name", kRequiredKey, "The name in the gateway's certificate"},
      {"listen", fmt::format("`[\"{}\"]`", kDefaultNbdAddress),
       "NBD addresses. One that is neither a Unix socket nor loopback requires TLS, and must name "
       "a host of the certificate"},
      {"vhost_user_directory", kNoDefault, "Enables vhost-user, and holds its sockets"},
      {"state_directory",
       "`$STATE_DIRECTORY`, else this file's directory if writable, else `vhost_user_directory`",
       "Holds the gateway's list of VMs. It should survive a reboot"},
      {"relay_directory", "`$WALBD_RELAY_DIRECTORY`, else `relay` in `state_directory`",
       "The `--directory` of `walbd vmstate-relay`"},
      {"memory_limit", FormatTomlSize(defaults.memory_limit_bytes),
       "Bounds the gateway's memory, apart from a small amount per volume and connection. At least "
       "384 MiB"},
      {"clone_cache_size", FormatTomlSize(defaults.clone_cache_size_bytes),
       "Further memory for the blocks that clones inherit. 0 disables the cache"},
      {"threads", "half of the cores, at most 8", "The most threads that serve I/O"},
      {"connection_per_volume", FormatTomlValue(defaults.connection_per_volume),
       "For benchmarks: gives each volume its own connections, as if it had its own host"},
      DescribeMetricsKey(),
      {"metrics_per_volume", FormatTomlValue(MetricsConfig().exports_volume_series),
       "Also exports six series for each attached volume"},
  };
}

}  // namespace

std::vector<ConfigSection> ListConfigSections() {
  return {{"cluster", ListClusterKeys()},
          {"controller", ListControllerKeys()},
          {"node", ListNodeKeys()},
          {"node.stores", ListStoreKeys()},
          {"gateway", ListGatewayKeys()}};
}

}  // namespace walbd
