#pragma once

#include <expected>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Returns "`action`: description of `error_number`", with the closest ErrorCode.
std::unexpected<Error> MakeSystemError(int error_number, std::string_view action);

// The two ways in which an established connection ends. Both are kUnavailable.
std::unexpected<Error> MakePeerClosedError();
std::unexpected<Error> MakeConnectionError(int error_number);

}  // namespace walbd
