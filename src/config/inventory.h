#pragma once

// The file that describes every machine of a cluster. See docs/deployment.md.

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/tls/certificate_authority.h"

namespace walbd {

// One walbd server of a machine.
struct InventoryServer {
  std::string host;
  tls::Subject subject;
  std::string sections;                   // Its configuration, without [cluster].
  std::vector<std::string> device_paths;  // Of a node's stores that are block devices.
};

struct Inventory {
  std::vector<std::string> etcd_members;  // "HOST" or "HOST:PORT".
  std::vector<InventoryServer> servers;
};

// Checks every server's configuration. An error names the file, and the line and key if it can.
Result<Inventory> LoadInventory(const std::filesystem::path& path);

}  // namespace walbd
