#include "cli/volume/settings_options.h"

#include <string_view>

#include "base/units.h"
#include "cli/command_line.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxRequestCount = 1'000'000'000;
// A lower limit is almost certainly a missing unit, and would stall the guest for minutes.
constexpr uint64_t kMinBytesPerSecond = 64 * kKiB;

Status ApplyLimit(const SettingsOptions::Limit& option, std::string_view name, RateLimit& limit) {
  limit.per_second = option.per_second.value_or(limit.per_second);
  limit.burst = option.burst.value_or(limit.per_second != 0 ? limit.burst : 0);
  if (limit.per_second != 0 || limit.burst == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{0}-burst requires a limit: pass {0}", name);
}

}  // namespace

void SettingsOptions::AddTo(CLI::App& command) {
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
}

Status SettingsOptions::Validate() const {
  if (const uint64_t rate = byte_limit.per_second.value_or(0);
      rate != 0 && rate < kMinBytesPerSecond) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--bandwidth of {} bytes per second is below the minimum of {}", rate,
                     FormatSize(kMinBytesPerSecond));
  }
  return {};
}

Status SettingsOptions::ValidateForNewVolume() const {
  VolumeSettings settings;
  const Status valid = Validate();
  return valid ? ApplyTo(settings) : valid;
}

Status SettingsOptions::ApplyTo(VolumeSettings& settings) const {
  settings.is_read_only = is_read_only.value_or(settings.is_read_only);
  if (Status applied = ApplyLimit(request_limit, "--iops", settings.request_limit); !applied) {
    return applied;
  }
  return ApplyLimit(byte_limit, "--bandwidth", settings.byte_limit);
}

}  // namespace walbd
