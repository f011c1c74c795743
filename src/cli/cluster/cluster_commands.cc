#include "cli/cluster/cluster_commands.h"

#include <memory>
#include <string>
#include <vector>

#include "cli/cluster/issuing.h"

namespace walbd {
namespace {

// The CA is valid for longer.
constexpr uint32_t kMaxValidityDays = 25 * 365;

struct ClusterArguments {
  ClusterDirectoryOptions options;
  std::vector<std::string> etcd_members;
  std::string role_name;
  IssueOptions issue;
  std::vector<std::string> renewed_names;
};

CLI::App& AddClusterSubcommand(CLI::App& cluster, const std::string& name,
                               const std::string& description, ClusterDirectoryOptions& options) {
  CLI::App& command = *cluster.add_subcommand(name, description);
  command.add_option("--dir", options.directory, "Directory of the CA and of what it has issued")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--days", options.validity_days, "Validity of the certificates")
      ->check(CLI::Range(1U, kMaxValidityDays))
      ->capture_default_str();
  return command;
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
                  "also serves NBD over TLS there")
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
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& cluster = *command_line.GetRoot().add_subcommand(
      "cluster", "Create certificates and configuration for separate machines");

  CLI::App& init = AddClusterSubcommand(
      cluster, "init", "Create the CA, an administrator and etcd's files", arguments->options);
  init.add_option("--etcd", arguments->etcd_members, "The 3 or 5 members of etcd")
      ->type_name("HOST[:PORT]")
      ->delimiter(',')
      ->allow_extra_args(false)  // CLI11 would take the brackets of an IPv6 address for a list.
      ->required();
  SetUsageCheck(init, [arguments] { return ValidateEtcdMembers(arguments->etcd_members); });
  command_line.SetAction(init, [arguments] {
    return InitializeClusterDirectory(arguments->options, arguments->etcd_members);
  });

  CLI::App& issue = AddClusterSubcommand(cluster, "issue",
                                         "Write a key, certificate and configuration for each name",
                                         arguments->options);
  AddIssueOptions(issue, *arguments);
  SetUsageCheck(issue, [arguments] {
    arguments->issue.role = ParseRole(arguments->role_name).value_or(Role::kNbdClient);
    return arguments->issue.Validate();
  });
  command_line.SetAction(
      issue, [arguments] { return IssueCertificates(arguments->options, arguments->issue); });

  CLI::App& renew = AddClusterSubcommand(
      cluster, "renew", "Replace certificates by newer ones for the same keys", arguments->options);
  renew.add_option("NAME", arguments->renewed_names, "Names that were issued (default: all)");
  command_line.SetAction(renew, [arguments] {
    return RenewCertificates(arguments->options, arguments->renewed_names);
  });
}

}  // namespace walbd
