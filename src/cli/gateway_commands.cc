#include "cli/cluster/revoking.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "controller/admin.h"

namespace walbd {
namespace {

struct GatewayArguments {
  std::string name;
};

// The removal is no proof that the gateway's VMs have exited, so their records remain.
void NoteRecordedVms(ClusterClient& client, const std::string& gateway_name) {
  const Result<ClusterStatus> cluster = client.Run(GetClusterStatus);
  if (!cluster) {
    fmt::print(stderr, "note: cannot list the volumes that record a VM on {}: {}\n", gateway_name,
               cluster.error().message);
    return;
  }
  for (const VolumeStatus& volume : cluster->volumes) {
    if (!volume.ownership.NamesGateway(gateway_name)) continue;
    fmt::print(stderr,
               "note: volume {0} still records a VM on {1}; to free it, run `walbd volume detach "
               "{0} --from {1} --force`\n",
               volume.record.layout.name, gateway_name);
  }
}

Status RunRemove(ClusterClient& client, const GatewayArguments& arguments) {
  if (Status removed = RemoveAndRevokeGateway(client, arguments.name); !removed) return removed;
  if (IsJsonOutput()) {
    PrintJson({{"name", arguments.name}});
  } else {
    fmt::print("Removed: {}\n", arguments.name);
  }
  NoteRecordedVms(client, arguments.name);
  return {};
}

}  // namespace

void AddGatewayCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<GatewayArguments>();
  CLI::App& remove = *command_line.GetRoot().get_subcommand("gateway")->add_subcommand(
      "remove", "Forget a stopped gateway, and revoke its certificate");
  remove.add_option("NAME", arguments->name, "Gateway name")->required();
  SetClusterAction(command_line, remove, arguments, RunRemove);
}

}  // namespace walbd
