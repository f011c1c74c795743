#include <algorithm>
#include <memory>
#include <string>

#include "cli/cluster_command.h"
#include "cli/commands.h"

namespace walbd {
namespace {

// A controller that has just become ready is still registering.
constexpr Duration kApiRegistrationTimeout = 3s;
constexpr Duration kApiPollInterval = 50ms;

struct ApiArguments {
  std::string controller_name;  // Empty for any.
};

// Returns the running controllers that serve the API, the leader first. Its lease is the shortest,
// so it is the least likely to have just died.
Task<Result<std::vector<ProcessRecord>>> ListApiServers(ClusterAccess cluster, std::string name) {
  Catalog catalog(cluster.metadata);
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kApiRegistrationTimeout;
  for (; loop.GetTime() < deadline; co_await Sleep(loop, kApiPollInterval)) {
    const auto controllers = co_await catalog.ListControllers();
    if (!controllers) co_return std::unexpected(controllers.error());
    const Result<std::optional<std::string>> leader_name = co_await catalog.GetLeaderName();
    if (!leader_name) co_return std::unexpected(leader_name.error());
    std::vector<ProcessRecord> servers;
    for (const auto& [record, is_live] : *controllers) {
      if (!is_live || record.api_address.empty() || (!name.empty() && record.name != name))
        continue;
      servers.insert(record.name == *leader_name ? servers.begin() : servers.end(), record);
    }
    if (!servers.empty()) co_return servers;
  }
  co_return MakeError(ErrorCode::kUnavailable, "no running controller{} serves the API",
                      name.empty() ? "" : " named " + name);
}

Status PrintApiUrl(ClusterClient& client, const ApiArguments& arguments) {
  const auto servers = client.Run(ListApiServers, arguments.controller_name);
  if (!servers) return std::unexpected(servers.error());
  Json urls;
  for (const ProcessRecord& server : *servers) urls[server.name] = "https://" + server.api_address;
  const std::string url = urls.front();
  PrintResult({{"url", url}, {"controllers", urls}}, url + "\n");
  return {};
}

}  // namespace

void AddApiCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<ApiArguments>();
  CLI::App& api = *command_line.GetRoot().add_subcommand("api", "Find the controllers' REST API");
  command_line.AddConfigOption(api);
  CLI::App& url = *api.add_subcommand("url", "Print the URL of a running controller's API");
  AddNameOption(url, "--controller", arguments->controller_name, "controller",
                "Its name (default: the leader)")
      ->type_name("NAME");
  SetClusterAction(command_line, url, arguments, PrintApiUrl);
}

}  // namespace walbd
