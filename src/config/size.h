#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Parses a byte count such as "4096", "4k", "100G", "100 GB", "100GiB" or "1.5T". Every unit is a
// power of 1024. A value that is negative, fractional in bytes, or above 2^63 - 1 is an error.
Result<uint64_t> ParseSize(std::string_view text);

// Formats a byte count for display, rounded to one decimal: "100 GiB", "1.5 TiB".
std::string FormatSize(uint64_t size_bytes);

}  // namespace walbd
