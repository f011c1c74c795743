#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"

namespace walbd {

using TableRow = std::vector<std::string>;

// The first row is the header. A shorter row leaves the remaining columns empty. The columns from
// `first_right_aligned_column` on are aligned to the right.
std::string FormatTable(const std::vector<TableRow>& rows,
                        size_t first_right_aligned_column = SIZE_MAX);

// Rounds down, and returns "0%" if `total` is zero.
std::string FormatPercentage(uint64_t part, uint64_t total);
// For example "85 us", "1.2 ms", "40 s", "12 min" or "3.5 h".
std::string FormatDuration(Duration duration);

}  // namespace walbd
