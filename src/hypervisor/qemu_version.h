#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

namespace walbd {

// The default precedes every release.
struct QemuVersion {
  uint32_t major = 0;
  uint32_t minor = 0;

  auto operator<=>(const QemuVersion&) const = default;
};

// Accepts MAJOR.MINOR, and ignores what follows a second dot.
std::optional<QemuVersion> ParseQemuVersion(std::string_view text);

// Runs this host's QEMU to get its version.
std::optional<QemuVersion> DetectQemuVersion();

}  // namespace walbd
