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
  std::string_view description;
};

// Indexed by ErrorCode.
inline constexpr auto kErrorContracts = std::to_array<ErrorContract>({
    {"invalid_argument", 3, 400, "The request can never succeed, such as shrinking a volume"},
    {"not_found", 4, 404, "The named object does not exist"},
    {"already_exists", 5, 409, "The name is taken"},
    {"conflict", 6, 409, "The object is in use, or has changed meanwhile"},
    {"unavailable", 7, 503, "etcd or too many nodes are unreachable"},
    {"timeout", 8, 504, "etcd or a node did not answer in time"},
    {"no_space", 9, 507, "The cluster is full"},
    {"corruption", 10, 500, "Data or a record is damaged"},
    {"unsupported", 11, 501, "The request needs a later release or format version"},
    {"io_error", 12, 500, "A local file or device failed"},
    {"read_only", 13, 409, "The volume refuses writes"},
    {"permission_denied", 14, 403, "The certificate does not permit the request"},
});
static_assert(kErrorContracts.size() == std::to_underlying(ErrorCode::kLast) + 1);

inline const ErrorContract& GetErrorContract(ErrorCode code) {
  return kErrorContracts.at(std::to_underlying(code));
}

}  // namespace walbd
