#pragma once

#include <string>

#include "base/result.h"
#include "cli/attach_arguments.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"

namespace walbd {

// `walbd volume attach-args`. It follows AddVolumeCommands.
void AddAttachCommand(CommandLine& command_line);

// Returns where a client on this host reaches an existing volume, through the gateway that
// ClusterClient::FindGateway selects. For vhost-user it has the gateway create the socket.
Result<DiskAttachment> PrepareAttachment(ClusterClient& client, const std::string& volume_name,
                                         const std::string& gateway_name, FrontEnd front_end,
                                         bool is_read_only = false);

}  // namespace walbd
