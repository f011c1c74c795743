#include "cli/command_line.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <cstdlib>
#include <memory>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "cli/files.h"
#include "cli/suggestion.h"

namespace walbd {
namespace {

constexpr int kUsageExitCode = 2;

}  // namespace

std::string HelpFormatter::make_option_name(const CLI::Option* option, bool is_positional) const {
  // CLI11 appends the value that a negating flag stores.
  return absl::StrReplaceAll(Formatter::make_option_name(option, is_positional), {{"{false}", ""}});
}

std::string HelpFormatter::make_option_opts(const CLI::Option* option) const {
  if (option->get_items_expected_max() == 0) return "";
  // CLI11 appends each validator's description to the type name, after a colon.
  std::string type = option->get_type_name();
  if (const size_t choices_index = type.find(":{"); choices_index != std::string::npos) {
    type.erase(0, choices_index + 1);
  } else if (type.starts_with("UINT") || type.starts_with("INT") || type.starts_with("FLOAT")) {
    type = "N";
  } else if (option->get_positional()) {
    type.clear();
  }
  std::string text = type.empty() ? "" : " " + type;
  if (!option->get_default_str().empty()) text += "=" + option->get_default_str();
  if (option->get_required() && !option->get_positional()) text += " (required)";
  return text;
}

CommandLine::CommandLine() : root_("Replicated block storage for virtual machines", "walbd") {
  root_.formatter(std::make_shared<HelpFormatter>());
  root_.set_version_flag("--version", "walbd " WALBD_VERSION);
  root_.require_subcommand(0, 1);
  root_.failure_message([](const CLI::App* root, const CLI::Error& error) {
    const bool is_unexpected = dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr;
    return fmt::format("walbd: {}\nRun with --help for usage.\n",
                       is_unexpected ? DescribeUnexpectedArgument(*root) : error.what());
  });
  AddConfigOption(root_);
}

void CommandLine::SetAction(CLI::App& command, std::function<Status()> action) {
  // A parent's callback runs after that of its selected subcommand.
  command.callback([this, action = std::move(action)] {
    if (!selected_action_) selected_action_ = action;
  });
}

void CommandLine::SetConfiguredAction(CLI::App& command,
                                      std::function<Status(const Config&)> action) {
  AddConfigOption(command);
  SetAction(command, [this, action = std::move(action)]() -> Status {
    const Result<Config> config = LoadSelectedConfig();
    if (!config) return std::unexpected(config.error());
    return action(*config);
  });
}

void CommandLine::AddConfigOption(CLI::App& command) {
  command.add_option("-c,--config", config_path_, "Configuration file (default: $WALBD_CONFIG)")
      ->type_name("FILE");
}

Result<Config> CommandLine::LoadSelectedConfig() const {
  if (!config_path_.empty()) return LoadConfig(config_path_);
  const char* path = secure_getenv("WALBD_CONFIG");
  if (path == nullptr || *path == '\0') {
    return MakeError(ErrorCode::kInvalidArgument,
                     "no configuration file: pass --config FILE or set WALBD_CONFIG");
  }
  return LoadConfig(path);
}

int CommandLine::Run(int argument_count, const char* const* arguments) {
  std::vector<const char*> words(arguments, arguments + argument_count);
  if (words.size() > 1 && std::string_view(words[1]) == "help") {
    words.erase(words.begin() + 1);
    words.push_back("--help");
  }
  try {
    root_.parse(argument_count, words.data());
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (!selected_action_) {
    fmt::print(stderr, "walbd: a subcommand is required\n\n{}", root_.help());
    return kUsageExitCode;
  }
  Status status;
  try {
    status = selected_action_();
  } catch (const std::filesystem::filesystem_error& error) {
    status = MakeError(ErrorCode::kIo, "'{}': {}", error.path1().string(), error.code().message());
  } catch (const std::system_error& error) {
    status =
        MakeError(ErrorCode::kIo, "{}", error.what());  // fmt::print reports a failed write so.
  }
  if (status && std::fflush(stdout) != 0) status = MakeFileError("write", "stdout");
  if (status) return EXIT_SUCCESS;
  std::fflush(stdout);
  std::fputs(fmt::format("walbd: {}\n", status.error().message).c_str(), stderr);
  return EXIT_FAILURE;
}

}  // namespace walbd
