#include "admin/settings_change.h"

#include <algorithm>
#include <string_view>

#include "base/units.h"
#include "metadata/records.h"

namespace walbd {
namespace {

// A lower limit is almost certainly a missing unit, and would stall the guest for minutes.
constexpr uint64_t kMinBytesPerSecond = 64 * kKiB;

Status ApplyLimit(const SettingsChange::Limit& option, std::string_view name, RateLimit& limit) {
  limit.per_second = option.per_second.value_or(limit.per_second);
  limit.burst = option.burst.value_or(limit.per_second != 0 ? limit.burst : 0);
  if (limit.per_second != 0 || limit.burst == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{0}-burst requires a limit: pass {0}", name);
}

}  // namespace

Status SettingsChange::Validate() const {
  for (const auto& [key, value] : labels) {
    if (Status valid = Label{key, value.value_or("")}.Validate(); !valid) return valid;
  }
  if (std::max(request_limit.per_second, request_limit.burst) > kMaxRequestCount) {
    return MakeError(ErrorCode::kInvalidArgument, "--iops or --iops-burst exceeds {}",
                     kMaxRequestCount);
  }
  if (const uint64_t rate = byte_limit.per_second.value_or(0);
      rate != 0 && rate < kMinBytesPerSecond) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--bandwidth of {} bytes per second is below the minimum of {} KiB", rate,
                     kMinBytesPerSecond / kKiB);
  }
  if (device_class && !device_class->empty()) return ValidateName("device class", *device_class);
  return {};
}

Status SettingsChange::ValidateForNewVolume() const {
  VolumeSettings settings;
  const Status valid = Validate();
  return valid ? ApplyTo(settings) : valid;
}

Status SettingsChange::ApplyTo(VolumeSettings& settings) const {
  for (const auto& [key, value] : labels) SetLabel(settings.labels, key, value);
  if (Status valid = ValidateLabels(settings.labels); !valid) return valid;
  settings.is_read_only = is_read_only.value_or(settings.is_read_only);
  settings.device_class = device_class.value_or(settings.device_class);
  if (Status applied = ApplyLimit(request_limit, "--iops", settings.request_limit); !applied) {
    return applied;
  }
  return ApplyLimit(byte_limit, "--bandwidth", settings.byte_limit);
}

}  // namespace walbd
