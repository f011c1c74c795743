#pragma once

// Describes the keys that LoadConfig accepts. scripts/update-reference.py writes
// docs/configuration.md from these descriptions, and a test compares them with the parser's keys.

#include <string>
#include <string_view>
#include <vector>

namespace walbd {

struct ConfigKey {
  std::string_view name;
  std::string default_text;  // A TOML value in backquotes, or a phrase such as "required".
  std::string_view description;
};

struct ConfigSection {
  std::string_view name;
  std::vector<ConfigKey> keys;
};

std::vector<ConfigSection> ListConfigSections();

}  // namespace walbd
