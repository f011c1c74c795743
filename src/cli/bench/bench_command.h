#pragma once

#include "cli/command_line.h"

namespace walbd {

// Registers `walbd bench`, the load generator.
void AddBenchCommand(CommandLine& command_line);

}  // namespace walbd
