#include <filesystem>
#include <iostream>
#include <iterator>
#include <memory>

#include "cli/commands.h"
#include "cli/volume/attach_command.h"
#include "hypervisor/domain_setup.h"
#include "hypervisor/domain_xml.h"
#include "hypervisor/relay.h"
#include "hypervisor/vmstate_object.h"

namespace walbd {
namespace {

struct HypervisorArguments {
  std::string relay_directory = kDefaultRelayDirectory;
  std::string domain;
  std::string connection_uri;
  std::string hook_operation;
};

// A domain may also have vhost-user disks of other programs.
Status CreateDomainSockets(const CommandLine& command_line, std::string_view xml) {
  const auto paths = ListVhostUserSockets(xml);
  if (!paths) return std::unexpected(paths.error());
  if (paths->empty()) return {};
  const Result<Config> config = command_line.LoadSelectedConfig();
  if (!config) return std::unexpected(config.error());
  if (!config->gateway) return {};
  for (const std::filesystem::path& path : *paths) {
    std::error_code error;
    if (!std::filesystem::equivalent(path.parent_path(), config->gateway->vhost_user_directory,
                                     error)) {
      continue;
    }
    if (Status created = RequestVhostUserSocket(path, config->gateway->name); !created) {
      return created;
    }
  }
  return {};
}

// libvirt replaces the XML of a migrated or restored domain with the output, unless that is empty.
Status RunLibvirtHook(const CommandLine& command_line, std::string_view operation) {
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  if (operation == "prepare") return CreateDomainSockets(command_line, xml);
  if (operation != "migrate" && operation != "restore") return {};
  const Result<std::string> edited_xml = AddMarkedVmstateObject(xml);
  if (!edited_xml) return std::unexpected(edited_xml.error());
  PrintResult({{"xml", *edited_xml}}, *edited_xml);
  return {};
}

Status RunEnableVmstate(const HypervisorArguments& arguments) {
  Status enabled = EnableVmstate(arguments.connection_uri, arguments.domain,
                                 std::filesystem::absolute(arguments.relay_directory));
  if (!enabled) return enabled;
  PrintResult({{"domain", arguments.domain}},
              fmt::format("Domain {} can migrate and be saved\n", arguments.domain));
  return {};
}

}  // namespace

void AddHypervisorCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();
  auto arguments = std::make_shared<HypervisorArguments>();

  CLI::App& relay = *root.add_subcommand(
      "vmstate-relay", "Connect the VMs of this host to its gateway, for their migration");
  relay.add_option("--directory", arguments->relay_directory, "The gateway's relay_directory")
      ->capture_default_str();
  command_line.SetAction(relay,
                         [arguments] { return relay::RunRelay(arguments->relay_directory); });

  CLI::App& domain = *root.add_subcommand("domain", "Prepare libvirt domains");
  CLI::App& enable = *domain.add_subcommand(
      "enable-vmstate", "Let a domain migrate and be saved, without restarting it");
  enable.add_option("DOMAIN", arguments->domain, "The domain's name or id")->required();
  enable.add_option("--connect", arguments->connection_uri, "libvirt's URI (default: virsh's)")
      ->type_name("URI");
  enable.add_option("--relay-directory", arguments->relay_directory, "The relay's directory")
      ->capture_default_str();
  command_line.SetAction(enable, [arguments] { return RunEnableVmstate(*arguments); });

  CLI::App& hook = *domain.add_subcommand(
      "hook", "Handle an event of libvirt's QEMU hook, with the domain's XML on stdin");
  hook.add_option("OPERATION", arguments->hook_operation, "The hook's second argument")->required();
  command_line.AddConfigOption(hook);
  command_line.SetAction(hook, [&command_line, arguments] {
    return RunLibvirtHook(command_line, arguments->hook_operation);
  });
}

}  // namespace walbd
