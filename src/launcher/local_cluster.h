#pragma once

// Starts and stops a cluster on this machine. The functions print their progress to stdout.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "launcher/layout.h"

namespace walbd {

// An absent value is the existing cluster's, or the default for a new cluster.
struct DevUpOptions {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> nodes_per_rack;
  std::optional<uint32_t> stores_per_node;
  std::optional<uint32_t> gateway_count;
  std::optional<uint32_t> etcd_member_count;
  std::optional<uint32_t> controller_count;
  std::optional<uint32_t> base_port;
  std::optional<uint64_t> journal_size;
  std::optional<uint64_t> store_size;
  std::optional<bool> volatile_cache;
  std::optional<bool> encrypt_local;
  std::optional<bool> connection_per_volume;
  std::optional<bool> nbd_tcp;
};

// On failure it stops the processes that it started, and removes a cluster that it created.
Status StartLocalCluster(const std::filesystem::path& directory, const DevUpOptions& options,
                         bool starts_processes);
Status StopLocalCluster(const std::filesystem::path& directory);

Status StartLocalProcess(const std::filesystem::path& directory, const std::string& name,
                         bool waits_until_ready);
Status StopLocalProcess(const std::filesystem::path& directory, const std::string& name);

}  // namespace walbd
