#pragma once

// The parts of `walbd volume`, which the parameter `volume` refers to.

#include "cli/command_line.h"
#include "metadata/records.h"

namespace walbd {

// Adds the required argument NAME. `names` is a string or a vector of them.
void AddVolumeName(CLI::App& command, auto& names) {
  const auto validate = [](const std::string& name) {
    const Status valid = ValidateName("volume", name);
    return valid ? "" : valid.error().message;
  };
  command.add_option("NAME", names, "Volume name")->required()->check(validate);
}

// `attach`, `detach`, `set`, `handover start`, `handover end` and `takeover`.
void AddSettingsCommands(CommandLine& command_line, CLI::App& volume);
// `export-doubtful` and `accept-doubtful`.
void AddDoubtfulCommands(CommandLine& command_line, CLI::App& volume);
void AddMoveCommand(CommandLine& command_line, CLI::App& volume);
// `map`, `unmap` and `list-mapped`.
void AddMapCommands(CommandLine& command_line, CLI::App& volume);
void AddFlattenAndRollbackCommands(CommandLine& command_line, CLI::App& volume);
// `import` and `export`.
void AddImageCommands(CommandLine& command_line, CLI::App& volume);

}  // namespace walbd
