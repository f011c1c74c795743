#include "cli/completion.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

namespace walbd {
namespace {

// An option or a positional argument is recognized by its name or its type name, ignoring case. A
// positional argument NAME has the kind of its top-level command.
constexpr auto kKindsByName = std::to_array<std::pair<std::string_view, ValueKind>>({
    {"volume", ValueKind::kVolume},
    {"node", ValueKind::kNode},
    {"gateway", ValueKind::kGateway},
    {"to", ValueKind::kGateway},
    {"file", ValueKind::kPath},
    {"path", ValueKind::kPath},
    {"dir", ValueKind::kPath},
    {"image", ValueKind::kPath},
    {"volumes", ValueKind::kVolume},
});

ValueKind GetValueKind(const CLI::App& command, const CLI::Option& option) {
  std::string name = option.get_single_name();
  if (name == "NAME" && command.get_name() != "create" && command.get_parent() != nullptr) {
    const CLI::App* group = &command;
    while (group->get_parent()->get_parent() != nullptr) group = group->get_parent();
    name = group->get_name();
  }
  for (const std::string& text : {option.get_type_name(), name}) {
    const std::string key = CLI::detail::to_lower(text.substr(0, text.find(':')));
    for (const auto& [candidate, kind] : kKindsByName) {
      if (candidate == key) return kind;
    }
  }
  return ValueKind::kOther;
}

void CompleteValue(const CLI::App& command, const CLI::Option& option, Completion& completion) {
  completion.value_kind = GetValueKind(command, option);
  // CLI::IsMember lists its choices in the type name, as "{first,second}".
  const std::string type_name = option.get_type_name();
  const size_t start = type_name.find('{');
  if (start == std::string::npos) return;
  completion.words =
      absl::StrSplit(type_name.substr(start), absl::ByAnyChar("{,}"), absl::SkipEmpty());
}

const CLI::App* FindSubcommand(const CLI::App& command, const std::string& name) {
  const std::vector<const CLI::App*> found =
      command.get_subcommands([&](const CLI::App* other) { return other->check_name(name); });
  return found.empty() ? nullptr : found.front();
}

void CompleteArgument(const CLI::App& command, size_t positional_index, std::string_view prefix,
                      Completion& completion) {
  std::vector<const CLI::Option*> positionals;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_positional()) positionals.push_back(option);
  }
  const bool is_repeated = !positionals.empty() && positionals.back()->get_expected_max() > 1;
  if (!prefix.starts_with('-')) {
    if (positional_index < positionals.size() || is_repeated) {
      CompleteValue(command, *positionals[std::min(positional_index, positionals.size() - 1)],
                    completion);
      return;
    }
    for (const CLI::App* subcommand : command.get_subcommands({})) {
      if (!subcommand->get_group().empty()) completion.words.push_back(subcommand->get_name());
    }
    if (!completion.words.empty()) return;
  }
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) completion.words.push_back("--" + name);
  }
}

}  // namespace

Completion FindCompletion(const CLI::App& root, std::span<const std::string> words) {
  Completion completion;
  if (words.empty()) return completion;
  const CLI::App* command = &root;
  const CLI::Option* pending_option = nullptr;  // The next word is its value.
  size_t positional_index = 0;
  for (const std::string& word : words.first(words.size() - 1)) {
    if (pending_option != nullptr) {
      if (word == "=") continue;  // Bash splits --name=value into three words.
      if (pending_option->check_lname("config")) completion.config_path = word;
      pending_option = nullptr;
    } else if (word.starts_with('-')) {
      const CLI::Option* option = command->get_option_no_throw(word);
      if (option != nullptr && option->get_items_expected_min() > 0) pending_option = option;
    } else if (const CLI::App* subcommand = FindSubcommand(*command, word)) {
      command = subcommand;
    } else {
      ++positional_index;
    }
  }
  if (pending_option != nullptr) {
    CompleteValue(*command, *pending_option, completion);
  } else {
    CompleteArgument(*command, positional_index, words.back(), completion);
  }
  return completion;
}

}  // namespace walbd
