#pragma once

// Shell completion. The shell passes each partial command line back to the executable, which finds
// the candidates in its command tree, so the scripts know no command.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace walbd {

enum class ValueKind : uint8_t { kOther, kPath, kVolume, kNode, kGateway };

struct Completion {
  std::vector<std::string> words;  // Subcommands, options or choices, not yet filtered by prefix.
  ValueKind value_kind = ValueKind::kOther;
  std::string config_path;  // The value of --config on the line.
};

// `words` are the arguments up to the cursor. The last one is incomplete, and may be empty.
Completion FindCompletion(const CLI::App& root, std::span<const std::string> words);

}  // namespace walbd
