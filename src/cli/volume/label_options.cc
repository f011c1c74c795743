#include "cli/volume/label_options.h"

#include <functional>
#include <string>
#include <utility>
#include <vector>

namespace walbd {
namespace {

// Calls `parse` for each occurrence of the option.
CLI::Option* AddRepeatedOption(CLI::App& command, const std::string& name,
                               const std::string& description,
                               std::function<Status(const std::string&)> parse) {
  const auto parse_all = [name, parse = std::move(parse)](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Status parsed = parse(text);
      if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, parse_all, description)
      ->allow_extra_args(false);
}

}  // namespace

void AddLabelOptions(CLI::App& command, SettingsChange& change) {
  const auto set_label = [&change](const std::string& text) -> Status {
    const size_t separator_index = text.find('=');
    if (separator_index == std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "'{}' is not KEY=VALUE", text);
    }
    change.labels[text.substr(0, separator_index)] = text.substr(separator_index + 1);
    return {};
  };
  const auto remove_label = [&change](const std::string& key) -> Status {
    if (!change.labels[key]) return {};
    return MakeError(ErrorCode::kInvalidArgument, "--label also sets '{}'", key);
  };
  AddRepeatedOption(command, "--label", "Set a label; may be repeated", set_label)
      ->type_name("KEY=VALUE");
  AddRepeatedOption(command, "--remove-label", "Remove a label; may be repeated", remove_label)
      ->type_name("KEY");
}

void AddLabelFilterOption(CLI::App& command, LabelFilter& filter) {
  AddRepeatedOption(command, "--label",
                    "Only volumes with KEY=VALUE, KEY!=VALUE or KEY; may be repeated",
                    std::bind_front(&LabelFilter::AddConditions, &filter))
      ->type_name("CONDITION");
}

}  // namespace walbd
