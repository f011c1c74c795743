#pragma once

// Which confined gateways may use a volume.

#include <string>

#include "base/result.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"

namespace walbd {

// `attach` and `detach`.
void AddGrantCommands(CommandLine& command_line, CLI::App& volume);

// Adds the grant, and an audit line.
Result<VolumeLayout> GrantVolume(ClusterClient& client, const std::string& volume_name,
                                 const std::string& gateway_name);

// Fails unless the gateway `name` has registered, and is not revoked.
Status CheckGatewayExists(ClusterClient& client, const std::string& name);

}  // namespace walbd
