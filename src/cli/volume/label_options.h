#pragma once

#include <CLI/CLI.hpp>

#include "admin/settings_change.h"
#include "protocol/volume_labels.h"

namespace walbd {

// The last parameter of each outlives the parsing of `command`.

// Adds --label KEY=VALUE and --remove-label KEY.
void AddLabelOptions(CLI::App& command, SettingsChange& change);
// Adds --label CONDITION.
void AddLabelFilterOption(CLI::App& command, LabelFilter& filter);

}  // namespace walbd
