#pragma once

// The files, ports and processes of a local cluster. docs/cli.md describes the directory.

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "launcher/process.h"
#include "protocol/format_version.h"

namespace walbd {

inline constexpr uint32_t kMaxDevNodeCount = 2000;
inline constexpr uint32_t kMaxDevStoresPerNode = 64;
inline constexpr uint32_t kMaxDevGatewayCount = 256;
inline constexpr uint32_t kMaxDevEtcdMemberCount = 5;
inline constexpr uint32_t kMaxDevControllerCount = 5;

struct DevLayout {
  std::filesystem::path directory;  // Absolute.
  uint64_t cluster_id = 0;
  // The format version that the cluster was created with. It is the version of dev.toml.
  uint32_t initial_format_version = kFormatVersion;
  uint32_t node_count = 3;
  uint32_t nodes_per_rack = 0;  // 0 if the nodes have no rack.
  uint32_t stores_per_node = 1;
  uint32_t gateway_count = 1;
  uint32_t etcd_member_count = 1;
  uint32_t controller_count = 1;
  uint32_t base_port = 0;
  uint64_t journal_size = 2 * kGiB;
  uint64_t store_size = kTiB;
  bool volatile_cache = false;
  bool encrypt_local = false;
  bool connection_per_volume = false;
  bool nbd_tcp = false;

  uint32_t GetPortCount() const;
  // False if the path of that gateway's NBD socket would be too long.
  bool FitsNbdSocket(uint32_t gateway_index) const;
  std::filesystem::path GetLayoutPath() const { return directory / "dev.toml"; }
  // It exists if `nbd_tcp` is set. Release 0.1 refuses a dev.toml that has such a key.
  std::filesystem::path GetNbdTcpFlagPath() const { return directory / "nbd-tcp"; }
  std::filesystem::path GetClientConfigPath() const { return directory / "walbd.toml"; }
};

// A process may start once those of the earlier stages are ready, and stops before them.
struct DevProcesses {
  std::vector<ProcessSpec> etcd;
  std::vector<ProcessSpec> nodes;
  std::vector<ProcessSpec> clients;  // The controllers, the gateways and their relays.

  std::vector<ProcessSpec> ListAll() const;
};

// Fails with kNotFound if `directory` holds no local cluster.
Result<DevLayout> LoadDevLayout(const std::filesystem::path& directory);
Status SaveDevLayout(const DevLayout& layout);

DevProcesses ListDevProcesses(const DevLayout& layout);

// Creates the directories, certificates and configuration files that are missing, and appends each
// to `created_paths`, also on failure.
Status CreateMissingDevFiles(const DevLayout& layout,
                             std::vector<std::filesystem::path>& created_paths);

// Applies `layout.nbd_tcp` to the configuration of `process`, if that is a gateway. Returns whether
// the configuration changed.
Result<bool> UpdateNbdPort(const DevLayout& layout, const ProcessSpec& process);

// Returns the disk space that the journals of stores that do not exist yet will take.
uint64_t GetUnformattedJournalBytes(const DevLayout& layout);

}  // namespace walbd
