#include "cli/volume/grant_commands.h"

#include <fmt/format.h>

#include <optional>

#include "cli/cluster_command.h"
#include "cli/volume/commands.h"

namespace walbd {
namespace {

struct GrantArguments {
  std::string name;
  std::optional<std::string> gateway_name;
  bool is_forced = false;
};

void NoteIfGrantIsUnneeded(ClusterClient& client, const std::string& gateway_name) {
  const Result<GatewayAccess> access = client.Run(GetGatewayAccess, gateway_name);
  if (!access || *access <= GatewayAccess::kConfined) return;
  fmt::print(stderr, "note: gateway {} is not confined, and reaches every volume without a grant\n",
             gateway_name);
}

Status RunGrant(ClusterClient& client, const GrantArguments& arguments) {
  const GrantVolumeOperation grant{arguments.name, arguments.gateway_name.value_or("")};
  const Result<VolumeLayout> layout = client.Execute(grant);
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, [](const VolumeLayout& granted) {
    return fmt::format("Volume {} is granted to {}\n", granted.name,
                       fmt::join(granted.settings.granted_gateways, ", "));
  });
  NoteIfGrantIsUnneeded(client, grant.gateway_name);
  return {};
}

Status RunDetach(ClusterClient& client, const GrantArguments& arguments) {
  const DetachVolumeOperation detach{arguments.name, {arguments.gateway_name, arguments.is_forced}};
  if (arguments.gateway_name) NoteIfGrantIsUnneeded(client, *arguments.gateway_name);
  const Result<VolumeLayout> layout = client.Execute(detach);
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, [&](const VolumeLayout&) {
    return fmt::format("Detached {}\n", detach.DescribeSubject());
  });
  return {};
}

}  // namespace

void AddGrantCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<GrantArguments>();
  CLI::App& grant = *volume.add_subcommand("grant", "Let a confined gateway use a volume");
  grant.alias("attach");  // Its name up to release 0.3.
  CLI::App& detach = *volume.add_subcommand("detach", "End a volume's grants");
  SetClusterAction(command_line, grant, arguments, RunGrant);
  SetClusterAction(command_line, detach, arguments, RunDetach);
  for (CLI::App* command : {&grant, &detach}) {
    AddVolumeName(*command, arguments->name);
  }
  grant.add_option("--to", arguments->gateway_name, "The gateway that may use the volume")
      ->type_name("GATEWAY")
      ->required();
  detach.add_option("--from", arguments->gateway_name, "Only this gateway (default: all)")
      ->type_name("GATEWAY");
  detach.add_flag("--force", arguments->is_forced,
                  "Also disconnect a client, or take the volume from a VM for good");
}

}  // namespace walbd
