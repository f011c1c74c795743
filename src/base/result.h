#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <functional>
#include <string>
#include <utility>

namespace walbd {

// The values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kConflict,     // The operation lost a race, or the object is in use.
  kUnavailable,  // A later attempt may succeed.
  kTimeout,
  kNoSpace,
  kCorruption,
  kUnsupported,
  kIo,
  kReadOnly,
  kPermissionDenied,
  kLast = kPermissionDenied,
};

struct Error {
  ErrorCode code = ErrorCode::kIo;
  std::string message;

  static void VisitFields(auto& self, auto& visit) { visit(self.code, self.message); }
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

// A completion callback. It runs at most once.
template <typename... Args>
using Callback = std::move_only_function<void(Args...)>;

template <typename... Args>
std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace walbd
