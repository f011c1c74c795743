#pragma once

// How a failed operation appears to programs: docs/cli.md and docs/api.md publish these values, so
// none of them may change.

#include <array>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace walbd {

struct ErrorContract {
  std::string_view code;
  int exit_status = 0;  // Of a command with --json.
  int http_status = 0;
};

inline const ErrorContract& GetErrorContract(ErrorCode code) {
  // Indexed by ErrorCode.
  static constexpr auto kContracts = std::to_array<ErrorContract>({
      {"invalid_argument", 3, 400},
      {"not_found", 4, 404},
      {"already_exists", 5, 409},
      {"conflict", 6, 409},
      {"unavailable", 7, 503},
      {"timeout", 8, 504},
      {"no_space", 9, 507},
      {"corruption", 10, 500},
      {"unsupported", 11, 501},
      {"io_error", 12, 500},
      {"read_only", 13, 409},
      {"permission_denied", 14, 403},
  });
  static_assert(kContracts.size() == std::to_underlying(ErrorCode::kLast) + 1);
  return kContracts.at(std::to_underlying(code));
}

}  // namespace walbd
