#pragma once

#include <expected>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Returns "`action`: description of `error_number`", with the closest ErrorCode.
std::unexpected<Error> MakeSystemError(int error_number, std::string_view action);

}  // namespace walbd
