#pragma once

// How `walbd vmstate-relay` and a gateway exchange the token that migrates with a guest. They share
// one directory, GatewayOptions::relay_directory, which only they may write:
//
//   vmstate.sock  The relay's socket for QEMU's dbus-vmstate object.
//   gateway.sock  The gateway's socket for the relay. It listens before the gateway serves a VM.
//   PID.lock      The relay holds LOCK_EX on it while process PID is connected. At a new connection
//                 it first removes PID.token, then takes the lock (blocking, because the gateway
//                 tests it with LOCK_SH), and only then answers QEMU.
//   PID.token     The argument of QEMU's `Load`. The relay creates it by a rename before it sends
//                 "load". The gateway removes it once the process's file has its content.
//   PID.saved     The gateway's copy of the current token, absent while the process has a
//                 vhost-user device or a named attachment. It answers `GetAll` only while
//                 gateway.sock refuses connections, because a running gateway must give up the
//                 token's version.
//   PID.state     The gateway's file of the process, while its state_directory cannot be written.
//
// A connection to gateway.sock carries one request line and one reply line:
//
//   "save PID"  For `GetAll`. The reply is "ok TOKEN" or "error MESSAGE". If the gateway does not
//               answer, `GetAll` fails. A refusal may be given only once, so the relay does not
//               repeat a request that the gateway may have read, unless PID.saved exists.
//   "load PID"  For `Load`. The reply comes within kLoadTimeout. It is "ok " if the guest holds its
//               volumes, "error MESSAGE" if it is refused, and "ok MESSAGE" if the gateway cannot
//               tell yet. The relay repeats the request until it has one of the first two, and
//               fails `Load` after 20 s. In post-copy that would lose the guest, so `Load`
//               succeeds: the gateway reads PID.token before it serves that process.
//
// A destination calls `GetAll` too, before `Load`. That call must not fail because of an outage, so
// it succeeds without the gateway if the process has `-incoming` and has not called `Load` yet.

#include <fmt/format.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/units.h"

namespace walbd::relay {

inline constexpr std::string_view kQemuSocketName = "vmstate.sock";
inline constexpr std::string_view kGatewaySocketName = "gateway.sock";

inline constexpr std::string_view kSaveRequest = "save ";
inline constexpr std::string_view kLoadRequest = "load ";
inline constexpr std::string_view kSuccessReply = "ok ";
inline constexpr std::string_view kErrorReply = "error ";

// QEMU's limit for the state of one helper. A token is one line of text.
inline constexpr size_t kMaxTokenSize = size_t{1} << 20;
// How long the gateway waits for the joins of a "load". QEMU's calls time out after 25 s.
inline constexpr Duration kLoadTimeout = 5s;

inline std::filesystem::path GetLockPath(const std::filesystem::path& directory,
                                         uint32_t process_id) {
  return directory / fmt::format("{}.lock", process_id);
}

inline std::filesystem::path GetTokenPath(const std::filesystem::path& directory,
                                          uint32_t process_id) {
  return directory / fmt::format("{}.token", process_id);
}

inline std::filesystem::path GetSavedTokenPath(const std::filesystem::path& directory,
                                               uint32_t process_id) {
  return directory / fmt::format("{}.saved", process_id);
}

inline std::filesystem::path GetFallbackStatePath(const std::filesystem::path& directory,
                                                  uint32_t process_id) {
  return directory / fmt::format("{}.state", process_id);
}

}  // namespace walbd::relay
