#include "cli/bench/nbd_uri.h"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <algorithm>
#include <memory>
#include <utility>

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

std::string DecodePercentEscapes(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), 0, &size), &curl_free);
  return {decoded.get(), static_cast<size_t>(size)};
}

std::string AddDefaultPort(const std::string& authority) {
  const bool has_port = authority.contains(':') && !authority.ends_with(']');
  return has_port ? authority : authority + ":10809";
}

}  // namespace

Result<NbdExport> ResolveNbdUri(std::string_view uri) {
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
  const Result<Address> address =
      ParseAddress(is_unix ? "unix:" + DecodePercentEscapes(query.substr(kSocketParameter.size()))
                           : AddDefaultPort(authority));
  if (!address) return std::unexpected(address.error());
  const Result<std::vector<Endpoint>> endpoints = ResolveAddress(*address, NameLookup::kAllowed);
  if (!endpoints) return std::unexpected(endpoints.error());
  return NbdExport{.name = DecodePercentEscapes(export_name), .server = endpoints->front()};
}

}  // namespace walbd::bench
