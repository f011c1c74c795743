// Validates the options of issuing.h, and derives each holder's configuration from them.

#include <set>
#include <utility>

#include "cli/cluster/issuing.h"
#include "config/config.h"
#include "config/config_text.h"
#include "metadata/gateway_certificates.h"
#include "metadata/records.h"

namespace walbd {
namespace {

constexpr uint16_t kDefaultEtcdPort = 2379;
constexpr uint16_t kDefaultNbdPort = 10809;
constexpr uint16_t kDefaultApiPort = 7380;

// Accepts "HOST", "HOST:PORT", "[IPV6]" and "[IPV6]:PORT".
Result<Address> ParseHost(const std::string& text, uint16_t default_port) {
  const bool has_port = text.contains(':') && !text.ends_with(']');
  Result<Address> address =
      ParseAddress(has_port ? text : fmt::format("{}:{}", text, default_port));
  if (!address) return address;
  if (address->IsUnix() || address->IsWildcard()) {
    return MakeError(ErrorCode::kInvalidArgument, "other machines cannot connect to '{}'", text);
  }
  if (Status valid = tls::ValidateHost(address->host); !valid)
    return std::unexpected(valid.error());
  return address;
}

Status CheckRoleOptions(const IssueOptions& issue) {
  const bool has_node_option =
      !issue.store_paths.empty() || issue.store_size || issue.journal_size || issue.rack;
  if (issue.role != Role::kNode && has_node_option) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--store, --store-size, --journal-size and --rack apply only to nodes");
  }
  if (issue.role != Role::kGateway && (issue.socket_path || issue.vhost_user_directory)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--socket and --vhost-user-directory apply only to gateways");
  }
  if (issue.role != Role::kGateway && issue.reaches_all_volumes) {
    return MakeError(ErrorCode::kInvalidArgument, "--all-volumes applies only to gateways");
  }
  if (issue.role == Role::kNode && issue.store_paths.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "a node needs at least one --store");
  }
  return issue.rack ? ValidateName("rack", *issue.rack) : Status();
}

std::string FormatNodeSection(const IssueOptions& issue, const std::string& name,
                              const Address& address) {
  std::string text = fmt::format("\n[node]\nname = \"{}\"\n", name);
  if (issue.rack) text += fmt::format("rack = \"{}\"\n", *issue.rack);
  uint32_t port = address.port;
  for (const std::string& path : issue.store_paths) {
    text += fmt::format("\n[[node.stores]]\npath = {}\nlisten = \"{}\"\nadvertise = \"{}\"\n",
                        QuoteForToml(path), FormatHostPort(GetListenHost(address.host, "::"), port),
                        FormatHostPort(address.host, port));
    if (issue.store_size) text += fmt::format("size = {}\n", *issue.store_size);
    if (issue.journal_size) text += fmt::format("journal_size = {}\n", *issue.journal_size);
    ++port;
  }
  return text;
}

std::string FormatGatewaySection(const IssueOptions& issue, const std::string& name,
                                 const std::optional<Address>& address) {
  std::string addresses =
      QuoteForToml(issue.socket_path ? "unix:" + *issue.socket_path : kDefaultNbdAddress);
  if (address) addresses += ", " + QuoteForToml(FormatHostPort(address->host, address->port));
  std::string text = fmt::format("\n[gateway]\nname = \"{}\"\nlisten = [{}]\n", name, addresses);
  if (issue.vhost_user_directory) {
    text += fmt::format("vhost_user_directory = {}\n", QuoteForToml(*issue.vhost_user_directory));
  }
  return text;
}

std::string FormatControllerSection(const std::string& name,
                                    const std::optional<Address>& address) {
  std::string text = fmt::format("\n[controller]\nname = \"{}\"\n", name);
  if (!address) return text;
  return text + fmt::format("api_listen = \"{}\"\napi_advertise = \"{}\"\n",
                            FormatHostPort(GetListenHost(address->host, "::"), address->port),
                            FormatHostPort(address->host, address->port));
}

// Returns the address of a holder that is a server. A node's host defaults to its name.
Result<std::optional<Address>> ParseHolderAddress(Role role, const std::string& holder) {
  const size_t separator = holder.find('=');
  const bool has_host = separator != std::string::npos;
  if (!has_host && role != Role::kNode && role != Role::kEtcd) return std::nullopt;
  if (role != Role::kNode && role != Role::kEtcd && role != Role::kGateway &&
      role != Role::kController) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' names a host, but the role {} has none",
                     holder, GetRoleName(role));
  }
  uint16_t default_port = role == Role::kGateway ? kDefaultNbdPort : kDefaultStorePort;
  if (role == Role::kController) default_port = kDefaultApiPort;
  const Result<Address> address =
      ParseHost(has_host ? holder.substr(separator + 1) : holder, default_port);
  if (!address) return std::unexpected(address.error());
  return *address;
}

// Returns the configuration's text after [cluster], or nothing if the role needs no file.
std::optional<std::string> FormatRoleSections(const IssueOptions& issue, const std::string& name,
                                              const std::optional<Address>& address) {
  switch (issue.role) {
    case Role::kNode:
      return FormatNodeSection(issue, name, address.value_or(Address()));
    case Role::kGateway:
      return FormatGatewaySection(issue, name, address);
    case Role::kController:
      return FormatControllerSection(name, address);
    case Role::kAdmin:
      return "";
    case Role::kEtcd:
    case Role::kNbdClient:
    case Role::kProvisioner:
      break;
  }
  return std::nullopt;
}

}  // namespace

Result<std::vector<CertificateHolder>> ParseHolders(const IssueOptions& issue) {
  if (Status valid = CheckRoleOptions(issue); !valid) return std::unexpected(valid.error());
  std::vector<CertificateHolder> holders;
  std::set<std::string> names;
  for (const std::string& text : issue.holders) {
    const std::string name = text.substr(0, text.find('='));
    const Status status = ValidateName(GetRoleName(issue.role), name);
    if (!status) return std::unexpected(status.error());
    if (!names.insert(name).second) {
      return MakeError(ErrorCode::kInvalidArgument, "the name '{}' is given twice", name);
    }
    const Result<std::optional<Address>> address = ParseHolderAddress(issue.role, text);
    if (!address) return std::unexpected(address.error());
    CertificateHolder& holder = holders.emplace_back(tls::Subject{issue.role, name},
                                                     FormatRoleSections(issue, name, *address));
    holder.subject.gateway_trust = GetGatewayTrust(issue.reaches_all_volumes);
    // A node's certificate names no host, so no other program accepts it from a server.
    if (*address && issue.role != Role::kNode) holder.subject.hosts = {(*address)->host};
  }
  return holders;
}

Result<std::vector<Address>> ParseEtcdMembers(const std::vector<std::string>& texts) {
  if (texts.size() != 1 && texts.size() != 3 && texts.size() != 5) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--etcd names {} members; use 3 or 5, or 1 for a trial", texts.size());
  }
  std::vector<Address> members;
  std::set<std::pair<std::string, uint32_t>> used_ports;
  for (const std::string& text : texts) {
    const Result<Address> member = ParseHost(text, kDefaultEtcdPort);
    if (!member) return std::unexpected(member.error());
    if (member->port == UINT16_MAX || !used_ports.emplace(member->host, member->port).second ||
        !used_ports.emplace(member->host, member->port + 1).second) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the etcd member '{}' needs ports {} and {} for itself", text, member->port,
                       member->port + 1);
    }
    members.push_back(*member);
  }
  return members;
}

Status ValidateEtcdMembers(const std::vector<std::string>& etcd_members) {
  const Result<std::vector<Address>> members = ParseEtcdMembers(etcd_members);
  return members ? Status() : std::unexpected(members.error());
}

Status IssueOptions::Validate() const {
  const Result<std::vector<CertificateHolder>> parsed = ParseHolders(*this);
  return parsed ? Status() : std::unexpected(parsed.error());
}

}  // namespace walbd
