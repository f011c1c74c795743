#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

// Decodes the %XX escapes of a URI component. Fails with kInvalidArgument for any other '%'.
Result<std::string> DecodePercentEscapes(std::string_view text);

}  // namespace walbd
