#pragma once

#include <string_view>

#include "base/result.h"

namespace walbd {

// Asks on the terminal whether to do `action`, unless --yes has set `is_confirmed`. Fails if the
// answer is no, or if there is no terminal.
Status Confirm(bool is_confirmed, std::string_view action);

}  // namespace walbd
