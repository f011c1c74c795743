#include "config/inventory.h"

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <set>
#include <sstream>

#include "config/config_reader.h"
#include "config/config_text.h"
#include "config/toml_reader.h"
#include "metadata/records.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

constexpr std::array kServerRoles{Role::kController, Role::kNode, Role::kGateway};
constexpr uint32_t kMaxRangeSize = 10'000;
// The packaged unit's state directory.
constexpr const char* kVhostUserDirectory = "/var/lib/walbd-vhost-user";

// The machines of one [[machines]] table.
struct MachineGroup {
  std::vector<std::string> hosts;
  std::set<Role> roles;
  bool reaches_all_volumes = false;
};

// Appends `text`, or one host for each number of its range, as in "store{00..19}".
Status ExpandHosts(const std::string& text, std::vector<std::string>& hosts) {
  static const std::regex kRangePattern(R"(([^{]*)\{(\d{1,9})\.\.(\d{1,9})\}(.*))");
  std::smatch match;
  if (text.size() > kMaxNameLength || !std::regex_match(text, match, kRangePattern)) {
    return tls::ValidateHost(hosts.emplace_back(text));
  }
  const uint32_t first = std::stoul(match[2]);
  const uint32_t last = std::stoul(match[3]);
  if (last < first || last - first >= kMaxRangeSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the range of '{}' must have 1 to {} numbers",
                     text, kMaxRangeSize);
  }
  for (uint32_t number = first; number <= last; ++number) {
    hosts.push_back(fmt::format("{}{:0{}}{}", match.str(1), number, match.length(2), match.str(4)));
    if (Status valid = tls::ValidateHost(hosts.back()); !valid) return valid;
  }
  return {};
}

void ReadGroup(TomlReader& table, MachineGroup& group) {
  table.RequireKeys({"hosts"});
  table.ReadStringArray("hosts",
                        [&](const std::string& text) { return ExpandHosts(text, group.hosts); });
  table.ReadBoolean("all_volumes", group.reaches_all_volumes);
  for (const Role role : kServerRoles) {
    if (table.SkipTable(GetRoleName(role))) group.roles.insert(role);
  }
  if (group.roles.empty())
    table.RejectKey("node", "the machines need a controller, node or gateway table");
}

// Fills in what the role's table leaves out and the host determines. Returns whether clients
// verify the host's name in the server's certificate.
bool CompleteSection(Role role, const std::string& host, toml::table& section) {
  section.insert("name",
                 role == Role::kGateway ? host : fmt::format("{}-{}", GetRoleName(role), host));
  if (role == Role::kController) {
    const Result<Address> address = ParseAddress(section["api_listen"].value_or(""));
    if (address) section.insert("api_advertise", FormatHostPort(host, address->port));
    return address.has_value();
  }
  if (role == Role::kGateway) {
    section.insert("vhost_user_directory", kVhostUserDirectory);
    const toml::array* addresses = section["listen"].as_array();
    return addresses != nullptr && std::ranges::any_of(*addresses, [](const toml::node& address) {
             return !address.value_or(std::string()).starts_with("unix:");
           });
  }
  toml::array* stores = section["stores"].as_array();
  for (size_t index = 0; stores != nullptr && index < stores->size(); ++index) {
    toml::table* store = stores->at(index).as_table();
    if (store == nullptr) continue;
    store->is_inline(false);
    store->insert("listen", FormatHostPort(GetListenHost(host, "::"), kDefaultStorePort + index));
    const Result<Address> address = ParseAddress((*store)["listen"].value_or(""));
    if (address) store->insert("advertise", FormatHostPort(host, address->port));
  }
  return false;
}

Result<InventoryServer> MakeServer(const fs::path& path, Role role, const std::string& host,
                                   toml::table section) {
  const bool has_host_name = CompleteSection(role, host, section);
  InventoryServer server{.host = host, .subject = {role, section["name"].value_or("")}};
  if (has_host_name) server.subject.hosts = {host};
  section.is_inline(false);
  toml::table root;
  root.insert(GetRoleName(role), std::move(section));
  std::ostringstream stream;
  stream << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings);
  server.sections = "\n" + stream.str() + "\n";
  // The real [cluster] may not exist yet.
  root.insert("cluster",
              toml::table{{"id", "1"}, {"etcd_endpoints", toml::array{"https://etcd:2379"}}});
  const Result<Config> config = ReadConfig(root, path);
  if (!config) {
    return MakeError(config.error().code, "{}, for the machine {}", config.error().message, host);
  }
  for (const NodeStoreOptions& store : config->node.value_or(NodeOptions()).stores) {
    if (store.path.starts_with("/dev/") && !store.path.starts_with("/dev/shm/"))
      server.device_paths.push_back(store.path);
  }
  return server;
}

// A name selects a subdirectory of the cluster directory, and a machine has one unit for each role.
Status CheckDistinctServers(const fs::path& path, const std::vector<InventoryServer>& servers) {
  std::map<std::string, std::string> hosts_by_name;
  std::set<std::pair<std::string, Role>> hosts_and_roles;
  for (const InventoryServer& server : servers) {
    if (!hosts_and_roles.emplace(server.host, server.subject.role).second) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: the machine {} has more than one {}",
                       path.string(), server.host, GetRoleName(server.subject.role));
    }
    const auto [entry, is_new] = hosts_by_name.emplace(server.subject.name, server.host);
    if (is_new) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{}: servers on {} and {} have the name {}",
                     path.string(), entry->second, server.host, server.subject.name);
  }
  return {};
}

}  // namespace

Result<Inventory> LoadInventory(const fs::path& path) {
  const Result<toml::table> root = ParseTomlFile(path);
  if (!root) return std::unexpected(root.error());
  Inventory inventory;
  std::vector<MachineGroup> groups;
  Status status = TomlReader::ReadRoot(*root, path, [&](TomlReader& table) {
    table.RequireKeys({"etcd", "machines"});
    table.ReadStringArray("etcd", [&](const std::string& text) {
      inventory.etcd_members.push_back(text);
      return Status();
    });
    for (const Role role : kServerRoles) table.SkipTable(GetRoleName(role));
    table.ReadTableArray("machines",
                         [&](TomlReader& group) { ReadGroup(group, groups.emplace_back()); });
  });
  if (!status) return std::unexpected(status.error());
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const Role role : groups[index].roles) {
      toml::table section = *(*root)["machines"][index][GetRoleName(role)].as_table();
      // An insertion keeps an existing value.
      if (const toml::table* defaults = (*root)[GetRoleName(role)].as_table())
        section.insert(defaults->begin(), defaults->end());
      for (const std::string& host : groups[index].hosts) {
        Result<InventoryServer> server = MakeServer(path, role, host, section);
        if (!server) return std::unexpected(server.error());
        server->subject.gateway_trust = groups[index].reaches_all_volumes && role == Role::kGateway
                                            ? tls::GatewayTrust::kAllVolumes
                                            : tls::GatewayTrust::kConfined;
        inventory.servers.push_back(std::move(*server));
      }
    }
  }
  if (status = CheckDistinctServers(path, inventory.servers); !status)
    return std::unexpected(status.error());
  return inventory;
}

}  // namespace walbd
