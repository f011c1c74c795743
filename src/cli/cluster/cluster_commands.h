#pragma once

#include "cli/command_line.h"

namespace walbd {

// `walbd cluster init`, `issue` and `renew`.
void AddClusterCommands(CommandLine& command_line);

}  // namespace walbd
