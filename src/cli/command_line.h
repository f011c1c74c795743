#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "cli/output.h"
#include "config/config.h"
#include "config/size.h"

namespace walbd {

// Shows an option's value as "N", "{first,second}" or its own type name, followed by its default.
class HelpFormatter final : public CLI::Formatter {
 public:
  std::string make_option_name(const CLI::Option* option, bool is_positional) const override;
  std::string make_option_opts(const CLI::Option* option) const override;
};

// The subcommand tree of the executable. Each command registers itself in a function such as
//
//   void AddExampleCommand(CommandLine& command_line) {
//     auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = *command_line.GetRoot().add_subcommand("example", "Description");
//     AddSizeOption(command, "--size", options->size_bytes, "Description");
//     command_line.SetConfiguredAction(command, [options](const Config& config) { ... });
//   }
//
// which main.cc calls. An action prints its result through cli/output.h, and returns its failure.
class CommandLine {
 public:
  CommandLine();

  CLI::App& GetRoot() { return root_; }

  // `action` runs after parsing if `command` was selected. It adds --json to `command`.
  void SetAction(CLI::App& command, std::function<Status()> action);
  // Like SetAction. Adds --config to `command` and passes the loaded file to `action`.
  void SetConfiguredAction(CLI::App& command, std::function<Status(const Config&)> action);

  // `command` exits with 1 after any failure, also with --json: it is a check whose exit status
  // scripts test, or its parts can fail for different causes.
  void UseGenericExitStatus(const CLI::App& command) { generic_status_commands_.insert(&command); }

  // For a command that needs the configuration only sometimes.
  void AddConfigOption(CLI::App& command);
  // Loads the file named by --config or, without that option, by $WALBD_CONFIG.
  Result<Config> LoadSelectedConfig() const;

  // Returns the exit status: 0 on success, 2 for a usage error, and otherwise 1, or with --json
  // that of admin/error_contract.h. Errors are printed to stderr.
  int Run(int argument_count, const char* const* arguments);

 private:
  Status RunSelectedAction();

  CLI::App root_;
  std::set<const CLI::App*> generic_status_commands_;
  const CLI::App* selected_command_ = nullptr;
  std::string config_path_;
  std::function<Status()> selected_action_;
};

// `check` examines the parsed arguments if `command` was selected. A failure is a usage error.
void SetUsageCheck(CLI::App& command, std::function<Status()> check);

// Adds an option that takes a whole number with an optional unit s, m or h.
CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name, uint32_t& seconds,
                              const std::string& description);

// Adds an option that ParseSize converts. `size_bytes` is a uint64_t, whose value is shown as the
// default unless it is zero, or an optional one.
template <typename Size>
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, Size& size_bytes,
                           const std::string& description, uint64_t min_bytes = 0) {
  const auto convert = [name, min_bytes, &size_bytes](const std::string& text) {
    const Result<uint64_t> size = ParseSize(text);
    if (!size) throw CLI::ValidationError(name, size.error().message);
    if (*size < min_bytes) {
      throw CLI::ValidationError(
          name, fmt::format("must be at least {}, not {}", FormatSize(min_bytes), text));
    }
    size_bytes = *size;
  };
  CLI::Option* option = command.add_option_function<std::string>(name, convert, description);
  const uint64_t default_bytes = std::optional<uint64_t>(size_bytes).value_or(0);
  if (default_bytes != 0) option->default_str(FormatSize(default_bytes));
  return option->type_name("SIZE");
}

}  // namespace walbd
