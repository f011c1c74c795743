#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

// "HOST:PORT", "[IPV6]:PORT" or "unix:PATH".
struct Address {
  std::string unix_path;  // Empty for TCP.
  std::string host;       // Without brackets.
  uint16_t port = 0;

  bool IsUnix() const { return !unix_path.empty(); }
  // True if only this machine can reach it: a Unix socket, "localhost", 127.0.0.0/8 or ::1.
  bool IsLoopback() const;
  bool IsWildcard() const { return host == "0.0.0.0" || host == "::"; }
};

// Checks the syntax only. It does not resolve names.
Result<Address> ParseAddress(std::string_view text);

}  // namespace walbd
