#pragma once

#include <filesystem>

#include "base/result.h"
#include "cli/cluster/issuing.h"

namespace walbd {

// Makes the cluster directory match an inventory: it creates the directory and the certificates
// that are missing, rewrites the servers' configurations, and links each machine's files into
// machines/HOST. It replaces no key, so it may be repeated.
Status ApplyInventory(const ClusterDirectoryOptions& options,
                      const std::filesystem::path& inventory_path);

}  // namespace walbd
