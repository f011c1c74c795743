#include "cli/reference.h"

#include <string>
#include <utility>

#include "admin/error_contract.h"
#include "config/config_keys.h"
#include "metrics/metric_definitions.h"

namespace walbd {
namespace {

Json DescribeOption(const CLI::Option& option) {
  return {{"name", option.get_single_name()},
          {"type", option.get_items_expected_max() == 0 ? "" : option.get_type_name()},
          {"group", option.get_group()},
          {"is_positional", option.get_positional()},
          {"is_required", option.get_required()},
          {"is_repeatable", option.get_items_expected_max() > 1},
          {"description", option.get_description()}};
}

// Commands and options with an empty group are hidden.
void AppendCommands(const CLI::App& parent, const std::string& prefix, Json& commands) {
  for (const CLI::App* command : parent.get_subcommands({})) {
    if (command->get_group().empty()) continue;
    const std::string path = prefix + command->get_name();
    // CommandLine::SetAction adds --json. A command without it only groups others.
    if (command->get_option_no_throw("--json") != nullptr) {
      Json options = Json::array();
      for (const CLI::Option* option : command->get_options()) {
        if (!option->get_group().empty()) options.push_back(DescribeOption(*option));
      }
      commands.push_back({{"path", path},
                          {"aliases", command->get_aliases()},
                          {"description", command->get_description()},
                          {"options", std::move(options)}});
    }
    AppendCommands(*command, path + " ", commands);
  }
}

}  // namespace

Json BuildReference(const CLI::App& root) {
  Json reference;
  AppendCommands(root, "", reference["commands"]);
  for (const ErrorContract& contract : kErrorContracts) {
    reference["errors"].push_back({{"code", contract.code},
                                   {"exit_status", contract.exit_status},
                                   {"http_status", contract.http_status},
                                   {"description", contract.description}});
  }
  for (const ConfigSection& section : ListConfigSections()) {
    for (const ConfigKey& key : section.keys) {
      reference["configuration"][std::string(section.name)].push_back(
          {{"name", key.name}, {"default", key.default_text}, {"description", key.description}});
    }
  }
  for (const MetricDefinition& metric : kMetricDefinitions) {
    reference["metrics"].push_back(
        {{"name", metric.name}, {"labels", metric.label_names}, {"description", metric.help}});
  }
  return reference;
}

}  // namespace walbd
