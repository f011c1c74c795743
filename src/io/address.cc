#include "io/address.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <charconv>

namespace walbd {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr size_t kMaxUnixPathSize = sizeof(sockaddr_un::sun_path) - 1;

std::unexpected<Error> MakeAddressError(std::string_view text, std::string_view reason) {
  return MakeError(ErrorCode::kInvalidArgument, "invalid address '{}': {}", text, reason);
}

Result<Address> ParseUnixAddress(std::string_view text) {
  const std::string_view path = text.substr(kUnixPrefix.size());
  if (path.empty()) return MakeAddressError(text, "the path is empty");
  if (path.size() > kMaxUnixPathSize) {
    return MakeAddressError(text, fmt::format("the path has {} bytes, and a Unix socket allows {}",
                                              path.size(), kMaxUnixPathSize));
  }
  return Address{.unix_path = std::string(path)};
}

}  // namespace

bool Address::IsLoopback() const {
  if (IsUnix() || absl::EqualsIgnoreCase(host, "localhost")) return true;
  if (in_addr ipv4{}; ::inet_pton(AF_INET, host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  in6_addr ipv6{};
  return ::inet_pton(AF_INET6, host.c_str(), &ipv6) == 1 && IN6_IS_ADDR_LOOPBACK(&ipv6);
}

Result<Address> ParseAddress(std::string_view text) {
  if (text.contains('\0')) return MakeAddressError(text, "it contains a NUL byte");
  if (text.starts_with(kUnixPrefix)) return ParseUnixAddress(text);

  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos) {
    return MakeAddressError(text, "expected HOST:PORT or unix:PATH");
  }
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.contains(':')) {
    return MakeAddressError(text, "expected HOST:PORT, with an IPv6 host in brackets");
  }
  if (host.empty() || host.find_first_of("[]/ \t\r\n") != std::string_view::npos) {
    return MakeAddressError(text, "the host is not a name or an IP address");
  }

  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + separator + 1, end, port);
  if (error != std::errc() || parsed_end != end || port == 0) {
    return MakeAddressError(text, "the port is not a number from 1 to 65535");
  }
  return Address{.host = std::string(host), .port = port};
}

}  // namespace walbd
