#include "cli/cluster/revoking.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"

namespace walbd {
namespace {

struct GatewayArguments {
  std::string name;
  bool prints_json = false;
};

Status RunRemove(ClusterClient& client, const GatewayArguments& arguments) {
  if (Status removed = RemoveAndRevokeGateway(client, arguments.name); !removed) return removed;
  if (arguments.prints_json) {
    PrintJson({{"name", arguments.name}});
  } else {
    fmt::print("Removed: {}\n", arguments.name);
  }
  return {};
}

}  // namespace

void AddGatewayCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<GatewayArguments>();
  CLI::App& remove = *command_line.GetRoot().get_subcommand("gateway")->add_subcommand(
      "remove", "Forget a stopped gateway, and revoke its certificate");
  remove.add_option("NAME", arguments->name, "Gateway name")->required();
  AddJsonFlag(remove, arguments->prints_json);
  SetClusterAction(command_line, remove, arguments, RunRemove);
}

}  // namespace walbd
