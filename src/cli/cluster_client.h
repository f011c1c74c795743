#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "cli/config.h"

namespace walbd {

// A command's connection to a cluster. Methods block, and belong to the thread that called Connect.
class ClusterClient {
 public:
  static Result<std::unique_ptr<ClusterClient>> Connect(const Config& config);

  // Fails with kAlreadyExists if the name is taken.
  Status CreateVolume(const std::string& name, uint64_t size_bytes);
  Status DeleteVolume(const std::string& name);
  // Returns the NBD URI of an existing volume. An empty `gateway_name` selects the first gateway.
  Result<std::string> GetVolumeUri(const std::string& name, const std::string& gateway_name = "");
};

}  // namespace walbd
