#include "cli/suggestion.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <string_view>
#include <vector>

namespace walbd {
namespace {

constexpr size_t kMaxEditDistance = 2;

// The Levenshtein distance.
size_t ComputeEditDistance(std::string_view first, std::string_view second) {
  std::vector<size_t> row(second.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : first) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const size_t substitution = diagonal + (character == second[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({substitution, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

std::vector<std::string> ListSubcommandsAndOptions(const CLI::App& command) {
  std::vector<std::string> words;
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    if (!subcommand->get_group().empty()) words.push_back(subcommand->get_name());
  }
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
  }
  return words;
}

}  // namespace

std::string DescribeUnexpectedArgument(const CLI::App& root) {
  const CLI::App* command = &root;
  while (command->remaining_size() == 0 && !command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  std::vector<std::string> arguments = command->remaining();
  if (arguments.size() > 1) std::erase(arguments, "--");
  if (arguments.empty()) return "unexpected arguments";
  const std::string& argument = arguments.front();
  const auto get_distance = [&](const std::string& word) {
    return ComputeEditDistance(argument.substr(0, argument.find('=')), word);
  };
  // Every command has --help, so the list is not empty.
  const std::string nearest =
      std::ranges::min(ListSubcommandsAndOptions(*command), {}, get_distance);
  std::string text = fmt::format("unexpected argument '{}'", argument);
  if (nearest != argument && get_distance(nearest) <= kMaxEditDistance) {
    text += fmt::format("; did you mean '{}'?", nearest);
  }
  return text;
}

}  // namespace walbd
