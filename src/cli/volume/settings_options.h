#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>

#include "base/result.h"
#include "protocol/volume_settings.h"

namespace walbd {

// The options of `volume create`, `volume import` and `volume set`. One that is absent leaves its
// setting as it is.
struct SettingsOptions {
  struct Limit {
    std::optional<uint64_t> per_second;
    std::optional<uint64_t> burst;

    bool operator==(const Limit&) const = default;
  };

  // The object outlives the parsing of `command`.
  void AddTo(CLI::App& command);
  Status Validate() const;
  // Also checks that ApplyTo accepts the default settings.
  Status ValidateForNewVolume() const;
  Status ApplyTo(VolumeSettings& settings) const;

  bool operator==(const SettingsOptions&) const = default;

  Limit request_limit;
  Limit byte_limit;
  std::optional<bool> is_read_only;
};

}  // namespace walbd
