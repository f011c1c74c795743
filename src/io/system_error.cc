#include "io/system_error.h"

#include <cerrno>
#include <system_error>

namespace walbd {
namespace {

ErrorCode GetErrorCode(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    case EADDRINUSE:
    case EBUSY:
      return ErrorCode::kConflict;
    case EOPNOTSUPP:
    case ENOSYS:
      return ErrorCode::kUnsupported;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

std::unexpected<Error> MakeSystemError(int error_number, std::string_view action) {
  return MakeError(GetErrorCode(error_number), "{}: {}", action,
                   std::generic_category().message(error_number));
}

std::unexpected<Error> MakePeerClosedError() {
  return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
}

std::unexpected<Error> MakeConnectionError(int error_number) {
  return MakeError(ErrorCode::kUnavailable, "the connection failed: {}",
                   std::generic_category().message(error_number));
}

}  // namespace walbd
