#include "hypervisor/qemu_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>
#include <cstdio>
#include <string>
#include <vector>

namespace walbd {

std::optional<QemuVersion> ParseQemuVersion(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '.');
  QemuVersion version;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &version.major) ||
      !absl::SimpleAtoi(fields[1], &version.minor)) {
    return std::nullopt;
  }
  return version;
}

std::optional<QemuVersion> DetectQemuVersion() {
  // Red Hat's distributions have only the second executable.
  constexpr const char* kCommand =
      "exec </dev/null 2>/dev/null; qemu-system-x86_64 --version || /usr/libexec/qemu-kvm "
      "--version";
  constexpr std::string_view kPrefix = "QEMU emulator version ";
  FILE* pipe = ::popen(kCommand, "re");  // NOLINT(cert-env33-c): the command is constant.
  if (pipe == nullptr) return std::nullopt;
  std::array<char, 1024> buffer{};
  const std::string_view output(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), pipe));
  ::pclose(pipe);
  if (!output.starts_with(kPrefix)) return std::nullopt;
  return ParseQemuVersion(output.substr(kPrefix.size()));
}

}  // namespace walbd
