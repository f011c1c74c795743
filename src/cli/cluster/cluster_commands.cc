#include "cli/cluster/cluster_commands.h"

#include <memory>
#include <string>
#include <vector>

#include "cli/cluster/applying.h"
#include "cli/cluster/issuing.h"
#include "cli/cluster/reissuing.h"
#include "cli/cluster/revoking.h"
#include "cli/cluster_command.h"
#include "metadata/audit_log.h"

namespace walbd {
namespace {

// The CA is valid for longer.
constexpr uint32_t kMaxValidityDays = 25 * 365;

struct ClusterArguments {
  ClusterDirectoryOptions options;
  std::vector<std::string> etcd_members;
  std::filesystem::path replaced_directory;
  std::filesystem::path inventory_path;
  std::string role_name;
  IssueOptions issue;
  std::vector<std::string> names;  // Of `renew` and `reissue`.
  std::string revoked_name;
};

CLI::App& AddClusterSubcommand(
    CLI::App& cluster, const std::string& name, const std::string& description,
    ClusterDirectoryOptions& options,
    const std::string& default_validity = std::to_string(kDefaultCertificateValidity.count())) {
  CLI::App& command = *cluster.add_subcommand(name, description);
  command.add_option("--dir", options.directory, "Directory of the CA and of what it has issued")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--days", options.validity_days, "Validity of the certificates")
      ->check(CLI::Range(1U, kMaxValidityDays))
      ->default_str(default_validity);
  return command;
}

void AddAllVolumesFlag(CLI::App& command, ClusterArguments& arguments) {
  command.add_flag("--all-volumes", arguments.issue.reaches_all_volumes,
                   "Trust a gateway with every volume, without `walbd volume grant`");
}

void AddIssueOptions(CLI::App& command, ClusterArguments& arguments) {
  IssueOptions& issue = arguments.issue;
  const std::vector<std::string> roles(kCertificateRoleNames.begin(), kCertificateRoleNames.end());
  command.add_option("ROLE", arguments.role_name, "What the certificates permit")
      ->check(CLI::IsMember(roles))
      ->required();
  command
      .add_option("NAME", issue.holders,
                  "NAME or NAME=HOST[:PORT]. A node's HOST defaults to NAME. A gateway with a HOST "
                  "also serves NBD over TLS there, and a controller its API")
      ->required();
  command.add_option("--store", issue.store_paths, "Device or file of a node; may be repeated")
      ->type_name("PATH")
      ->allow_extra_args(false);
  AddSizeOption(command, "--store-size", issue.store_size, "Size of a store file to be created",
                kMinJournalSize);
  AddSizeOption(command, "--journal-size", issue.journal_size, "Journal size of each store",
                kMinJournalSize);
  command.add_option("--rack", issue.rack, "Rack of the nodes");
  command.add_option("--socket", issue.socket_path, "Unix socket of a gateway")->type_name("PATH");
  command
      .add_option("--vhost-user-directory", issue.vhost_user_directory,
                  "Directory of a gateway's vhost-user sockets")
      ->type_name("PATH");
  AddAllVolumesFlag(command, arguments);
  command.add_flag("--offline", issue.is_offline, "Do not try to create a gateway's user in etcd");
}

Status PrintAuditLog(ClusterClient& client, const ClusterArguments& /*arguments*/) {
  const Result<RangePage> log = client.GetLoop().RunTask(ReadAuditLog(client.GetAccess().metadata));
  if (!log) return std::unexpected(log.error());
  Json lines = Json::array();
  std::string text;
  for (const KeyValue& entry : log->entries) {
    lines.push_back(entry.value);
    text += entry.value + "\n";
  }
  PrintResult(lines, text);
  return {};
}

// Returns the cluster directory's configuration, with the credentials of the selected configuration
// if that is an administrator's of the same cluster and CA.
Result<Config> LoadConfigForDirectory(const CommandLine& command_line,
                                      const std::filesystem::path& directory) {
  Result<Config> config = LoadConfig(directory / kConfigFileName);
  const Result<Config> selected = command_line.LoadSelectedConfig();
  if (!config || !selected || selected->cluster_id != config->cluster_id) return config;
  tls::CredentialOptions options = selected->credentials;
  options.ca_file = config->credentials.ca_file;
  const auto credentials = tls::Credentials::Load(options);
  if (credentials && (*credentials)->GetRole() == Role::kAdmin) {
    config->credentials = selected->credentials;
  }
  return config;
}

void AddRevokeCommand(CommandLine& command_line, CLI::App& cluster,
                      const std::shared_ptr<ClusterArguments>& arguments) {
  CLI::App& revoke =
      *cluster.add_subcommand("revoke", "End a certificate's access to the stores and to etcd");
  revoke.add_option("NAME", arguments->revoked_name, "Name that was issued")->required();
  revoke
      .add_option("--dir", arguments->options.directory,
                  "Directory of the CA (default: that of the configuration)")
      ->type_name("DIRECTORY");
  command_line.AddConfigOption(revoke);
  command_line.UseGenericExitStatus(revoke);
  command_line.SetAction(revoke, [&command_line, arguments]() -> Status {
    const std::filesystem::path& directory = arguments->options.directory;
    const Result<Config> config = directory.empty()
                                      ? command_line.LoadSelectedConfig()
                                      : LoadConfigForDirectory(command_line, directory);
    if (!config) return std::unexpected(config.error());
    const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(*config);
    if (!client) return std::unexpected(client.error());
    return (*client)->AddRoleHint(RevokeCertificate(**client, arguments->revoked_name));
  });
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& cluster = *command_line.GetRoot().add_subcommand(
      "cluster", "Issue and revoke certificates, with configuration for separate machines");
  command_line.AddConfigOption(cluster);

  CLI::App& apply = AddClusterSubcommand(
      cluster, "apply", "Write the files of every machine in an inventory", arguments->options);
  apply.add_option("INVENTORY", arguments->inventory_path, "TOML file that describes the machines")
      ->required();
  command_line.SetAction(
      apply, [arguments] { return ApplyInventory(arguments->options, arguments->inventory_path); });

  CLI::App& init = AddClusterSubcommand(
      cluster, "init", "Create the CA, an administrator and etcd's files", arguments->options);
  init.add_option("--etcd", arguments->etcd_members, "The 3 or 5 members of etcd")
      ->type_name("HOST[:PORT]")
      ->delimiter(',')
      ->allow_extra_args(false)  // CLI11 would take the brackets of an IPv6 address for a list.
      ->required();
  SetUsageCheck(init, [arguments] { return ValidateEtcdMembers(arguments->etcd_members); });
  init.add_option("--replaces", arguments->replaced_directory,
                  "Directory of the running cluster whose CA the new one replaces")
      ->type_name("DIRECTORY");
  command_line.SetAction(init, [&command_line, arguments]() -> Status {
    if (arguments->replaced_directory.empty()) {
      return InitializeClusterDirectory(arguments->options, arguments->etcd_members);
    }
    const Result<Config> replaced =
        LoadConfigForDirectory(command_line, arguments->replaced_directory);
    if (!replaced) return std::unexpected(replaced.error());
    return InitializeClusterDirectory(arguments->options, arguments->etcd_members, &*replaced);
  });

  CLI::App& issue = AddClusterSubcommand(cluster, "issue",
                                         "Write a key, certificate and configuration for each name",
                                         arguments->options);
  AddIssueOptions(issue, *arguments);
  SetUsageCheck(issue, [arguments] {
    arguments->issue.role = ParseRole(arguments->role_name).value_or(Role::kNbdClient);
    return arguments->issue.Validate();
  });
  command_line.SetAction(issue, [&command_line, arguments] {
    return IssueCertificates(arguments->options,
                             LoadConfigForDirectory(command_line, arguments->options.directory),
                             arguments->issue);
  });

  CLI::App& renew =
      AddClusterSubcommand(cluster, "renew", "Replace certificates by newer ones for the same keys",
                           arguments->options, "as before");
  renew.add_option("NAME", arguments->names, "Names that were issued (default: all)");
  command_line.SetAction(
      renew, [arguments] { return RenewCertificates(arguments->options, arguments->names); });

  CLI::App& reissue = AddClusterSubcommand(
      cluster, "reissue", "Give gateways new keys, which replace their certificates at a restart",
      arguments->options, "as before");
  reissue.add_option("NAME", arguments->names, "Gateways that were issued")->required();
  AddAllVolumesFlag(reissue, *arguments);
  command_line.SetAction(reissue, [&command_line, arguments] {
    return ReissueGateways(arguments->options,
                           LoadConfigForDirectory(command_line, arguments->options.directory),
                           arguments->names, arguments->issue.reaches_all_volumes);
  });

  AddRevokeCommand(command_line, cluster, arguments);
  SetClusterAction(command_line, *cluster.add_subcommand("audit", "Print the audit log"), arguments,
                   PrintAuditLog);
}

}  // namespace walbd
