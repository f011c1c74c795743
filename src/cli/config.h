#pragma once

// The configuration file. docs/configuration.md describes each key.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "node/node_options.h"

namespace walbd {

struct ClusterConfig {
  uint64_t id = 0;
  std::vector<std::string> etcd_endpoints;
};

struct GatewayConfig {
  std::string name;
  std::vector<std::string> listen_addresses;
  uint32_t thread_count = 4;
};

struct Config {
  std::filesystem::path path;  // Of the file that was loaded.
  ClusterConfig cluster;
  std::optional<NodeOptions> node;
  std::optional<GatewayConfig> gateway;
};

// An error names the file, and the line and key where there is one. Relative paths in the file are
// resolved against its directory.
Result<Config> LoadConfig(const std::filesystem::path& path);

}  // namespace walbd
