#include "cli/dev/dev_command.h"

#include <memory>
#include <string>

#include "launcher/local_cluster.h"
#include "protocol/layout.h"

namespace walbd {
namespace {

struct DevArguments {
  std::string directory;
  std::string process_name;
  bool skips_start = false;
  bool skips_wait = false;
  DevUpOptions up;
};

CLI::App& AddDevSubcommand(CLI::App& dev, const std::string& name, const std::string& description,
                           DevArguments& arguments) {
  CLI::App& command = *dev.add_subcommand(name, description);
  command.add_option("--dir", arguments.directory, "Directory of the cluster's data and logs")
      ->type_name("DIRECTORY")
      ->required();
  return command;
}

void AddProcessName(CLI::App& command, DevArguments& arguments) {
  command
      .add_option("NAME", arguments.process_name, "etcdN, controllerN, nodeN, gatewayN or relayN")
      ->required();
}

// CLI11 takes an optional for a counter, and would set it to false without the flag.
void AddOptionalFlag(CLI::App& command, const std::string& names, std::optional<bool>& value,
                     const std::string& description) {
  command.add_flag_function(names, [&value](int64_t count) { value = count > 0; }, description);
}

void AddUpOptions(CLI::App& command, DevArguments& arguments) {
  const DevLayout defaults;
  DevUpOptions& options = arguments.up;
  command.add_option("--nodes", options.node_count, "Number of storage nodes")
      ->check(CLI::Range(uint32_t{kReplicaCount}, kMaxDevNodeCount))
      ->default_str(std::to_string(defaults.node_count));
  command.add_option("--nodes-per-rack", options.nodes_per_rack, "Rack size (default: no racks)")
      ->check(CLI::Range(1U, kMaxDevNodeCount));
  command.add_option("--stores-per-node", options.stores_per_node, "Number of stores on each node")
      ->check(CLI::Range(1U, kMaxDevStoresPerNode))
      ->default_str(std::to_string(defaults.stores_per_node));
  command.add_option("--gateways", options.gateway_count, "Number of gateways")
      ->check(CLI::Range(0U, kMaxDevGatewayCount))
      ->default_str(std::to_string(defaults.gateway_count));
  command.add_option("--etcd-members", options.etcd_member_count, "Number of etcd members")
      ->check(CLI::IsMember({1U, 3U, kMaxDevEtcdMemberCount}))
      ->default_str(std::to_string(defaults.etcd_member_count));
  command.add_option("--controllers", options.controller_count, "Number of controllers")
      ->check(CLI::Range(1U, kMaxDevControllerCount))
      ->default_str(std::to_string(defaults.controller_count));
  AddSizeOption(command, "--journal-size", options.journal_size, "Journal size of each store",
                kMinJournalSize)
      ->default_str(FormatSize(defaults.journal_size));
  AddSizeOption(command, "--store-size", options.store_size, "Size of each sparse store file",
                kMinJournalSize)
      ->default_str(FormatSize(defaults.store_size));
  command.add_option("--base-port", options.base_port, "First port (default: a free range)")
      ->check(CLI::Range(1, UINT16_MAX));
  AddOptionalFlag(command, "--volatile-cache,!--no-volatile-cache", options.volatile_cache,
                  "Keep unsynced writes in process memory, so that SIGKILL is a power cut");
  AddOptionalFlag(command, "--encrypt-local", options.encrypt_local,
                  "Encrypt the connections to stores; the default, unless it is set to false");
  AddOptionalFlag(command, "--connection-per-volume", options.connection_per_volume,
                  "Give each volume its own connections to the stores, as on separate hosts");
  AddOptionalFlag(command, "--nbd-tcp,!--no-nbd-tcp", options.nbd_tcp,
                  "Serve NBD on a loopback port too, where every local user can use every volume");
  command.add_flag("--no-start", arguments.skips_start, "Only write the configuration files");
}

}  // namespace

void AddDevCommand(CommandLine& command_line) {
  auto arguments = std::make_shared<DevArguments>();
  CLI::App& dev = *command_line.GetRoot().add_subcommand("dev", "Run a cluster on this machine");

  CLI::App& up = AddDevSubcommand(
      dev, "up", "Start a local cluster, and reuse its data and options", *arguments);
  AddUpOptions(up, *arguments);
  command_line.SetAction(up, [arguments] {
    Status started =
        StartLocalCluster(arguments->directory, arguments->up, !arguments->skips_start);
    if (!started) return started;
    const DevLayout layout{.directory = std::filesystem::canonical(arguments->directory)};
    PrintResult({{"config", layout.GetClientConfigPath().string()}}, "");
    return Status();
  });

  CLI::App& start = AddDevSubcommand(dev, "start", "Start one stopped process", *arguments);
  AddProcessName(start, *arguments);
  start.add_flag("--no-wait", arguments->skips_wait, "Do not wait until the process is ready");
  command_line.SetAction(start, [arguments] {
    return StartLocalProcess(arguments->directory, arguments->process_name, !arguments->skips_wait);
  });

  CLI::App& stop = AddDevSubcommand(dev, "stop", "Stop one process", *arguments);
  AddProcessName(stop, *arguments);
  command_line.SetAction(stop, [arguments] {
    return StopLocalProcess(arguments->directory, arguments->process_name);
  });

  CLI::App& down =
      AddDevSubcommand(dev, "down", "Stop every process and keep the data", *arguments);
  command_line.SetAction(down, [arguments] { return StopLocalCluster(arguments->directory); });
}

}  // namespace walbd
