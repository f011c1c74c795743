#pragma once

#include "cli/command_line.h"

namespace walbd {

// `walbd dev up|start|stop|down`: a whole cluster on this machine.
void AddDevCommand(CommandLine& command_line);

}  // namespace walbd
