#pragma once

#include <CLI/CLI.hpp>

#include "admin/settings_change.h"

namespace walbd {

// The options of `volume create`, `volume import` and `volume set`.
struct SettingsOptions : SettingsChange {
  // The object outlives the parsing of `command`.
  void AddTo(CLI::App& command);

  bool operator==(const SettingsOptions&) const = default;
};

}  // namespace walbd
