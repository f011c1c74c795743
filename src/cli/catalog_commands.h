#pragma once

#include "cli/command_line.h"

namespace walbd {

// `walbd catalog rebuild`.
void AddCatalogCommands(CommandLine& command_line);

}  // namespace walbd
