#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Returns "cannot ACTION 'PATH': " and the description of errno.
std::unexpected<Error> MakeFileError(std::string_view action, const std::filesystem::path& path);

// Returns the content from `offset` to the end. More than 1 MiB is an error.
Result<std::string> ReadTextFile(const std::filesystem::path& path, uint64_t offset = 0);

// Replaces the file by a rename, so that a concurrent reader sees the old or the new content.
Status WriteTextFile(const std::filesystem::path& path, std::string_view content);

}  // namespace walbd
