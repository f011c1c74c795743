#pragma once

// QEMU's dbus-vmstate object, which carries a guest's token through migrations and saved states.

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "gateway/relay_protocol.h"

namespace walbd {

// The id of the object in QEMU, and of the relay on its bus.
inline constexpr const char* kVmstateId = "walbd";
// The directory of the packaged units.
inline constexpr const char* kDefaultRelayDirectory = "/run/walbd-relay";

// Returns the D-Bus address of the relay in `relay_directory`. It needs no escaping for QEMU's
// options, JSON or XML.
inline std::string FormatRelayAddress(const std::filesystem::path& relay_directory) {
  std::string address = "unix:path=";
  for (const char byte : (relay_directory / relay::kQemuSocketName).string()) {
    const bool is_literal = absl::ascii_isalnum(byte) || std::string_view("-_/.").contains(byte);
    address +=
        is_literal ? std::string(1, byte) : fmt::format("%{:02x}", static_cast<uint8_t>(byte));
  }
  return address;
}

// Returns the value of QEMU's `-object`.
inline std::string FormatVmstateObject(std::string_view relay_address) {
  return fmt::format("dbus-vmstate,id={0},addr={1},id-list={0}", kVmstateId, relay_address);
}

}  // namespace walbd
