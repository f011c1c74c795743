#include "config/config_text.h"

#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/cluster_directory.h"
#include "config/config.h"
#include "io/endpoint.h"

namespace walbd {
namespace {

std::string FormatUrl(const std::string& host, uint32_t port) {
  return "https://" + FormatHostPort(host, port);
}

std::string FormatEtcdSecurity(std::string_view directory) {
  return fmt::format(
      "  cert-file: {0}/{1}\n  key-file: {0}/{2}\n  trusted-ca-file: {0}/{3}\n"
      "  client-cert-auth: true",
      directory, kCertificateFileName, kKeyFileName, kCaCertificateFileName);
}

}  // namespace

std::string FormatHostPort(const std::string& host, uint32_t port) {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

std::string GetListenHost(const std::string& host, const std::string& wildcard) {
  if (host == "localhost") return "127.0.0.1";
  return ResolveAddress({.host = host}, NameLookup::kForbidden) ? host : wildcard;
}

std::string QuoteForToml(const std::string& text) {
  std::ostringstream stream;
  const toml::value<std::string> value(text);
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string FormatClusterSection(uint64_t cluster_id, uint32_t initial_format_version,
                                 const std::vector<std::string>& endpoints) {
  return fmt::format(
      "[cluster]\nid = \"{}\"\netcd_endpoints = [\"{}\"]\ninitial_format_version = {}\n",
      FormatId(cluster_id), absl::StrJoin(endpoints, "\", \""),
      std::max(initial_format_version, kMinRunningFormatVersion));
}

std::string GetEtcdMemberName(size_t index) { return fmt::format("etcd{}", index); }

std::vector<std::string> ListEtcdEndpoints(const std::vector<Address>& members) {
  std::vector<std::string> endpoints;
  endpoints.reserve(members.size());
  for (const Address& member : members) endpoints.push_back(FormatUrl(member.host, member.port));
  return endpoints;
}

std::string FormatEtcdConfig(uint64_t cluster_id, const std::vector<Address>& members, size_t index,
                             std::string_view data_directory) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const Address& member : members) {
    peers.push_back(GetEtcdMemberName(peers.size()) + "=" +
                    FormatUrl(member.host, member.port + 1));
  }
  const Address& own = members[index];
  const std::string listen_host = GetListenHost(own.host, "0.0.0.0");  // etcd adds IPv6.
  return fmt::format(R"(# Run `etcd --config-file etcd.yml` in this directory.
name: {}
data-dir: {}
listen-client-urls: {}
advertise-client-urls: {}
listen-peer-urls: {}
initial-advertise-peer-urls: {}
initial-cluster: {}
initial-cluster-token: walbd-{}
client-transport-security:
{}
peer-transport-security:
{}
# The JSON gateway would run every request as this member's own user.
enable-grpc-gateway: false
enable-v2: false
pre-vote: true
auto-compaction-mode: periodic
auto-compaction-retention: 5m
logger: zap
)",
                     GetEtcdMemberName(index), data_directory, FormatUrl(listen_host, own.port),
                     FormatUrl(own.host, own.port), FormatUrl(listen_host, own.port + 1),
                     FormatUrl(own.host, own.port + 1), absl::StrJoin(peers, ","),
                     FormatId(cluster_id), FormatEtcdSecurity("."),
                     FormatEtcdSecurity(kEtcdPeerDirectoryName));
}

}  // namespace walbd
