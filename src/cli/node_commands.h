#pragma once

#include "cli/command_line.h"

namespace walbd {

// `walbd node drain`, `undrain`, `remove`, `maintenance` and `safe-to-stop`. It follows
// AddServerCommands.
void AddNodeCommands(CommandLine& command_line);

}  // namespace walbd
