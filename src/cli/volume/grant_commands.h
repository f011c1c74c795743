#pragma once

// Which confined gateways may use a volume.

#include "cli/command_line.h"

namespace walbd {

// `attach` and `detach`.
void AddGrantCommands(CommandLine& command_line, CLI::App& volume);

}  // namespace walbd
