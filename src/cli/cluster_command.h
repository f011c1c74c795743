#pragma once

// Shared by the commands that act on a running cluster.

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/status/status_json.h"

namespace walbd {

// Like CommandLine::SetAction. `action` gets a connected client and the command's `arguments`.
template <typename Arguments>
void SetClusterAction(CommandLine& command_line, CLI::App& command,
                      std::shared_ptr<Arguments> arguments,
                      Status (*action)(ClusterClient&, const Arguments&)) {
  command_line.SetConfiguredAction(
      command, [arguments = std::move(arguments), action](const Config& config) -> Status {
        const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
        if (!client) return std::unexpected(client.error());
        return (*client)->AddRoleHint(action(**client, *arguments));
      });
}

// `kind` is that of ValidateName.
inline CLI::Option* AddNameOption(CLI::App& command, const std::string& option_name,
                                  std::string& value, const std::string& kind,
                                  const std::string& description) {
  return command.add_option(option_name, value, description)
      ->check([kind](const std::string& name) {
        const Status valid = ValidateName(kind, name);
        return valid ? "" : valid.error().message;
      });
}

// Prints `value` as JSON, or as the text that `format_text(value)` returns.
void PrintValue(const auto& value, auto format_text) {
  if (!IsJsonOutput()) {
    fmt::print("{}", format_text(value));
  } else if constexpr (requires { PrintJson(value); }) {
    PrintJson(value);
  } else {
    PrintJson(ToJson(value));
  }
}

}  // namespace walbd
