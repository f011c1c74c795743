#include "load_generator/nbd_uri.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/percent_encoding.h"
#include "io/address.h"

namespace walbd::bench {
namespace {

constexpr std::string_view kTcpPrefix = "nbd://";
constexpr std::string_view kUnixPrefix = "nbd+unix://";
constexpr std::string_view kSocketParameter = "socket=";

// Splits at the first `separator`. The second part is empty if there is none.
std::pair<std::string, std::string> SplitOnce(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), absl::MaxSplits(separator, 1));
}

std::string AddDefaultPort(const std::string& authority) {
  const bool has_port = authority.contains(':') && !authority.ends_with(']');
  return has_port ? authority : authority + ":10809";
}

}  // namespace

Result<NbdUri> ParseNbdUri(std::string_view uri) {
  const bool is_unix = uri.starts_with(kUnixPrefix);
  const size_t prefix_size = std::min(uri.size(), (is_unix ? kUnixPrefix : kTcpPrefix).size());
  const auto [location, query] = SplitOnce(uri.substr(prefix_size), '?');
  const auto [authority, export_name] = SplitOnce(location, '/');
  const bool is_valid =
      is_unix ? authority.empty() && query.starts_with(kSocketParameter) && !query.contains('&')
              : uri.starts_with(kTcpPrefix) && query.empty();
  if (!is_valid) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "URI '{}' is neither nbd://HOST[:PORT]/NAME nor nbd+unix:///NAME?socket=PATH",
                     uri);
  }
  const Result<Address> address = ParseAddress(
      is_unix ? "unix:" + DecodePercentEscapes(query.substr(kSocketParameter.size())).text
              : AddDefaultPort(authority));
  if (!address) return std::unexpected(address.error());
  return NbdUri{.export_name = DecodePercentEscapes(export_name).text, .server = *address};
}

Result<NbdExport> ResolveNbdUri(std::string_view uri) {
  const Result<NbdUri> parsed = ParseNbdUri(uri);
  if (!parsed) return std::unexpected(parsed.error());
  const Result<std::vector<Endpoint>> endpoints =
      ResolveAddress(parsed->server, NameLookup::kAllowed);
  if (!endpoints) return std::unexpected(endpoints.error());
  return NbdExport{.name = parsed->export_name, .server = endpoints->front()};
}

}  // namespace walbd::bench
