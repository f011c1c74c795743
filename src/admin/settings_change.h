#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/volume_settings.h"

namespace walbd {

// A field that is absent leaves its setting as it is.
struct SettingsChange {
  static constexpr uint64_t kMaxRequestCount = 1'000'000'000;

  struct Limit {
    std::optional<uint64_t> per_second;
    std::optional<uint64_t> burst;

    bool operator==(const Limit&) const = default;
  };

  Status Validate() const;
  // Also checks that ApplyTo accepts the default settings.
  Status ValidateForNewVolume() const;
  Status ApplyTo(VolumeSettings& settings) const;

  bool operator==(const SettingsChange&) const = default;

  Limit request_limit;
  Limit byte_limit;
  std::optional<bool> is_read_only;
  std::optional<std::string> device_class;                   // Empty for any store.
  std::map<std::string, std::optional<std::string>> labels;  // An absent value removes the label.
};

}  // namespace walbd
