#pragma once

#include <CLI/CLI.hpp>

#include "cli/output.h"

namespace walbd {

// Describes the commands under `root`, the error codes, the configuration keys and the metrics.
// scripts/update-reference.py formats the result as the manual's reference tables.
Json BuildReference(const CLI::App& root);

}  // namespace walbd
