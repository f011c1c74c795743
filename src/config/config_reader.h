#pragma once

#include <toml++/toml.h>

#include "config/config.h"

namespace walbd {

// Like LoadConfig, for the parsed content of `path`.
Result<Config> ReadConfig(const toml::table& root, const std::filesystem::path& path);

}  // namespace walbd
