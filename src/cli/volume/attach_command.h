#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "hypervisor/attach_arguments.h"

namespace walbd {

// Adds `attach-args` to `volume`, which is `walbd volume`.
void AddAttachCommand(CommandLine& command_line, CLI::App& volume);

// Adds --read-only and --live to `command`. `access` outlives it.
void AddAccessFlags(CLI::App& command, ExportAccess& access);
// Adds --attachment. It follows AddAccessFlags.
void AddAttachmentOption(CLI::App& command, std::string& attachment_name);

// Returns where a client on this host reaches an existing volume, through the gateway that
// ClusterClient::FindGateway selects. For vhost-user it has the gateway create the socket.
Result<DiskAttachment> PrepareAttachment(ClusterClient& client, const std::string& volume_name,
                                         const std::string& gateway_name, FrontEnd front_end,
                                         ExportAccess access = ExportAccess::kReadWrite,
                                         const std::string& attachment_name = "");

// Asks the gateway `gateway_name` of this host for the vhost-user socket `path`, and waits for it.
Status RequestVhostUserSocket(const std::filesystem::path& path, const std::string& gateway_name);

}  // namespace walbd
