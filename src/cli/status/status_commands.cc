#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "cli/status/format_output.h"
#include "cli/status/gateway_access_text.h"
#include "cli/status/status_text.h"

namespace walbd {
namespace {

struct StatusArguments {
  bool checks_health = false;
};

Status ShowStatus(ClusterClient& client, const StatusArguments& arguments) {
  const Result<ClusterStatus> cluster = client.Run(GetVisibleClusterStatus);
  if (!cluster) return std::unexpected(cluster.error());
  const Result<FormatStatus> format =
      client.GetLoop().RunTask(ReadFormatStatus(client.GetAccess().metadata));
  if (!format) return std::unexpected(format.error());
  const Result<GatewayCertificates> certificates =
      client.GetLoop().RunTask(ReadGatewayCertificates(client.GetAccess().metadata));
  if (!certificates) return std::unexpected(certificates.error());
  if (IsJsonOutput()) {
    PrintClusterJson(*cluster, ToJson(*format), ToJson(cluster->gateways, *certificates));
  } else {
    fmt::print("{}\n{}{}", FormatClusterStatus(*cluster), FormatGatewayAccess(*certificates),
               FormatVersions(*format));
  }
  if (!arguments.checks_health) return {};
  if (cluster->health != Health::kOk) {
    return MakeError(ErrorCode::kUnavailable, "health is {}", GetHealthName(cluster->health));
  }
  if (!cluster->controller_name) return MakeError(ErrorCode::kUnavailable, "no controller leads");
  return {};
}

Status ListNodes(ClusterClient& client, const StatusArguments& /*arguments*/) {
  const Result<ClusterStatus> cluster = client.Run(GetVisibleClusterStatus);
  if (!cluster) return std::unexpected(cluster.error());
  PrintValue(cluster->nodes, FormatNodeList);
  return {};
}

}  // namespace

void AddStatusCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& root = command_line.GetRoot();

  CLI::App& status = *root.add_subcommand("status", "Show the health of the cluster");
  status.add_flag("--check", arguments->checks_health,
                  "Exit with 1 unless the health is ok and a controller leads");
  SetClusterAction(command_line, status, arguments, ShowStatus);
  SetUsageCheck(status, [&command_line, &status, arguments] {
    if (arguments->checks_health) command_line.UseGenericExitStatus(status);
    return Status();
  });

  CLI::App& list = *root.get_subcommand("node")->add_subcommand("list", "List nodes and stores");
  SetClusterAction(command_line, list, arguments, ListNodes);
}

}  // namespace walbd
