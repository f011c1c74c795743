#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Replaces the file atomically, with mode 0600, and returns when it is durable. It blocks.
Status WriteDurableFile(const std::filesystem::path& path, std::string_view content);

}  // namespace walbd
