#pragma once

// Each function adds subcommands to `volume`, which is `walbd volume`.

#include "cli/command_line.h"

namespace walbd {

// `set`, `handover start`, `handover end` and `takeover`.
void AddSettingsCommands(CommandLine& command_line, CLI::App& volume);
// `import` and `export`.
void AddImageCommands(CommandLine& command_line, CLI::App& volume);

}  // namespace walbd
