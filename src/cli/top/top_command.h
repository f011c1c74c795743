#pragma once

#include "cli/command_line.h"

namespace walbd {

void AddTopCommand(CommandLine& command_line);

}  // namespace walbd
