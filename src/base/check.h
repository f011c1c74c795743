#pragma once

#include <source_location>
#include <string_view>

namespace walbd {

// Logs the violated condition and aborts the process.
[[noreturn]] void AbortOnFailedCheck(
    std::string_view condition, std::source_location location = std::source_location::current());

}  // namespace walbd

// Asserts an invariant of the program's own state, in every build type. Bytes from a disk, a peer
// or a client are validated with an Error instead.
#define WALBD_CHECK(condition)                                \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() \
                                                     : ::walbd::AbortOnFailedCheck(#condition))
