#include "cli/volume/settings_options.h"

#include "cli/command_line.h"
#include "cli/volume/label_options.h"

namespace walbd {

void SettingsOptions::AddTo(CLI::App& command) {
  const std::string previous_group = command.option_defaults()->get_group();
  command.option_defaults()->group("Settings");
  const auto add_count = [&](const char* name, std::optional<uint64_t>& count, const char* text) {
    command.add_option(name, count, text)
        ->check(CLI::Range(uint64_t{0}, kMaxRequestCount).description(""));
  };
  add_count("--iops", request_limit.per_second, "Limit of requests per second (0: unlimited)");
  add_count("--iops-burst", request_limit.burst, "Requests that an idle volume may use at once");
  AddSizeOption(command, "--bandwidth", byte_limit.per_second,
                "Limit of bytes per second, such as 200M (0: unlimited)");
  AddSizeOption(command, "--bandwidth-burst", byte_limit.burst,
                "Bytes that an idle volume may use at once");
  CLI::Option* read_only = command.add_flag_callback(
      "--read-only", [this] { is_read_only = true; }, "Make gateways refuse writes");
  command.add_flag_callback(
             "--writable", [this] { is_read_only = false; }, "Undo --read-only")
      ->excludes(read_only);
  CLI::Option* named_class = command.add_option_function<std::string>(
      "--class", [this](const std::string& name) { device_class = name; },
      "Keep the replicas on stores of this device class");
  command.add_flag_callback(
             "--any-class", [this] { device_class = ""; }, "Undo --class")
      ->excludes(named_class);
  AddLabelOptions(command, *this);
  command.option_defaults()->group(previous_group);
}

}  // namespace walbd
