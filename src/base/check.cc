#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace walbd {

void AbortOnFailedCheck(std::string_view condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace walbd
