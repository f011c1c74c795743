#include "cli/command_line.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <memory>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "admin/error_contract.h"
#include "cli/suggestion.h"

namespace walbd {
namespace {

constexpr int kUsageExitCode = 2;
constexpr const char* kDurationTypeName = "N[s|m|h]";

bool IsNumberType(std::string_view type_name) {
  return type_name.starts_with("UINT") || type_name.starts_with("INT") ||
         type_name.starts_with("FLOAT");
}

// CLI11 reads a number with a leading zero as octal, and its range check accepts NaN.
std::string NormalizeNumber(std::string& text) {
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  return absl::AsciiStrToLower(text).contains("nan") ? text + " is not a number" : "";
}

// An empty value is usually an unset shell variable. It must not select a default, such as the
// cluster of $WALBD_CONFIG.
std::string RejectEmptyValue(const std::string& text) {
  return text.empty() ? "must not be empty" : "";
}

// In a list of positionals, CLI11 expands "[a,b]" into two values and "[]" into none, before any
// validator runs. Either would select other volumes.
void RejectBracketedPositionals(const CLI::App& command, const std::vector<const char*>& words) {
  bool is_option_value = false;
  bool has_separator = false;
  for (const std::string word : words) {
    if (std::exchange(is_option_value, false)) continue;
    has_separator |= word == "--";
    const CLI::Option* option = command.get_option_no_throw(word);
    is_option_value = !has_separator && word.starts_with('-') && option != nullptr &&
                      option->get_items_expected_min() > 0;
    if (word.starts_with('[') && word.ends_with(']')) {
      throw CLI::ValidationError(word, "must not be enclosed in brackets");
    }
  }
}

void AddCommonValidators(CLI::App& command, const std::vector<const char*>& words) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type_name = option->get_type_name();
    if (IsNumberType(type_name) || type_name == kDurationTypeName) {
      option->transform(CLI::Validator(NormalizeNumber, ""));
    }
    if (!option->get_positional()) option->transform(CLI::Validator(RejectEmptyValue, ""));
    if (option->get_positional() && option->get_allow_extra_args()) {
      command.preparse_callback([&command, &words](size_t /*word_count*/) {
        RejectBracketedPositionals(command, words);
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) AddCommonValidators(*subcommand, words);
}

// The parser may fail before it reaches the flag.
bool HasJsonWord(const std::vector<const char*>& words) {
  const auto end = std::ranges::find(words, std::string_view("--"));
  return std::find(words.begin(), end, std::string_view("--json")) != end;
}

// Returns `exit_status`.
int PrintJsonError(std::string_view code, const std::string& message, int exit_status) {
  const Json json = {{"error", {{"code", code}, {"message", message}}}};
  std::fputs((FormatJson(json) + "\n").c_str(), stderr);
  return exit_status;
}

}  // namespace

void SetUsageCheck(CLI::App& command, std::function<Status()> check) {
  command.parse_complete_callback([&command, check = std::move(check)] {
    if (command.remaining_size() > 0) return;  // An unexpected argument is the likelier cause.
    if (const Status status = check(); !status) throw CLI::ValidationError(status.error().message);
  });
}

CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name, uint32_t& seconds,
                              const std::string& description) {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"h", 3600}};
  return command.add_option(name, seconds, description)
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->type_name(kDurationTypeName);
}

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
  } else if (IsNumberType(type)) {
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
  AddConfigOption(root_);
}

void CommandLine::SetAction(CLI::App& command, std::function<Status()> action) {
  command.add_flag_callback("--json", SelectJsonOutput, "Print the result or the error as JSON");
  // A parent's callback runs after that of its selected subcommand.
  command.callback([this, &command, action = std::move(action)] {
    if (selected_action_) return;
    selected_action_ = action;
    selected_command_ = &command;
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
  const auto select_path = [this](const std::string& path) {
    if (!config_path_.empty() && config_path_ != path) {
      throw CLI::ValidationError("--config",
                                 fmt::format("names two files, '{}' and '{}'", config_path_, path));
    }
    config_path_ = path;
  };
  command
      .add_option_function<std::string>("-c,--config", select_path,
                                        "Configuration file (default: $WALBD_CONFIG)")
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
  AddCommonValidators(root_, words);
  try {
    root_.parse(argument_count, words.data());
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return root_.exit(error);
    const bool is_unexpected = dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr;
    const std::string message = is_unexpected ? DescribeUnexpectedArgument(root_) : error.what();
    if (HasJsonWord(words)) return PrintJsonError("usage", message, kUsageExitCode);
    fmt::print(stderr, "walbd: {}\nRun with --help for usage.\n", message);
    return kUsageExitCode;
  }
  if (!selected_action_) {
    fmt::print(stderr, "walbd: a subcommand is required\n\n{}", root_.help());
    return kUsageExitCode;
  }
  const Status status = FinishOutput(RunSelectedAction());
  if (status) return EXIT_SUCCESS;
  if (!IsJsonOutput()) {
    std::fputs(fmt::format("walbd: {}\n", status.error().message).c_str(), stderr);
    return EXIT_FAILURE;
  }
  const ErrorContract& contract = GetErrorContract(status.error().code);
  return PrintJsonError(
      contract.code, status.error().message,
      generic_status_commands_.contains(selected_command_) ? EXIT_FAILURE : contract.exit_status);
}

Status CommandLine::RunSelectedAction() {
  if (Status begun = BeginOutput(); !begun) return begun;
  try {
    return selected_action_();
  } catch (const std::filesystem::filesystem_error& error) {
    return MakeError(ErrorCode::kIo, "'{}': {}", error.path1().string(), error.code().message());
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kIo, "{}", error.what());  // fmt::print reports a failed write so.
  }
}

}  // namespace walbd
