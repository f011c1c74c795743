#pragma once

#include "cli/command_line.h"

namespace walbd {

// `walbd node`, `walbd gateway` and `walbd controller`.
void AddServerCommands(CommandLine& command_line);
// `walbd status` and `walbd node list`. It follows AddServerCommands.
void AddStatusCommands(CommandLine& command_line);
// `walbd node drain`, `undrain`, `remove`, `maintenance` and `safe-to-stop`. It follows
// AddServerCommands.
void AddNodeCommands(CommandLine& command_line);
// `walbd gateway remove`. It follows AddServerCommands.
void AddGatewayCommands(CommandLine& command_line);
// `walbd vmstate-relay` and `walbd domain ...`.
void AddHypervisorCommands(CommandLine& command_line);
// `walbd catalog rebuild`.
void AddCatalogCommands(CommandLine& command_line);
// `walbd completion`, and the hidden commands `complete`, `man-page` and `reference`.
void AddHelpCommands(CommandLine& command_line);
// `walbd attachment create`, `delete` and `list`.
void AddAttachmentCommands(CommandLine& command_line);
// `walbd snapshot create`, `delete` and `list`.
void AddSnapshotCommands(CommandLine& command_line);
// `walbd api url`.
void AddApiCommands(CommandLine& command_line);
// `walbd volume ...`.
void AddVolumeCommands(CommandLine& command_line);

}  // namespace walbd
