#pragma once

// What a gateway knows about one VM process. It is the content of that process's file, and the
// source of the token that migrates with the guest (guest_token.h).

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "gateway/export_name.h"
#include "protocol/attachment.h"
#include "writer/ownership_request.h"

namespace walbd {

enum class PlugState : uint8_t {
  kPlugged,
  kLeaving,    // The disk is unplugged, and the volume's record may still name the VM.
  kUnplugged,  // The disk has left, but the VM may still have it, disconnected.
};

// No volume has this version, because GenerateVersion sets the lowest bit.
inline constexpr VolumeVersion kUnknownVersion{.high = 1, .low = 0};

// One disk of a VM. Of the unnamed disks of one volume, all but one are kUnplugged.
//
// The session of a named attachment does not save its versions. `guest.attachment_id` of such a
// disk is that of the attachment that it first opened, and 0 before. Its versions are those of the
// last token, or else kUnknownVersion from that first open.
struct DiskState {
  ExportName name;            // It has a volume id, and identifies the disk within its process.
  bool is_read_only = false;  // By `name`, or by the volume's setting when the disk was added.
  bool is_vhost_user = false;
  PlugState plug_state = PlugState::kPlugged;
  GuestOrigin origin = GuestOrigin::kKnown;
  GuestState guest;

  bool IsNamed() const { return !name.attachment_name.empty(); }
  bool HasUsedVolume() const { return !guest.versions.empty(); }
  bool operator==(const DiskState&) const = default;
};

// Whether QEMU has all that the gateway has stored in the guest's memory for one vhost-user device.
struct DeviceState {
  bool has_running_queues = false;  // A queue has started, and not all have stopped in order.
  bool has_dirty_log = false;       // The current connection has VHOST_F_LOG_ALL.
  bool has_lost_dirty_log = false;  // Such a connection has ended, and QEMU has discarded its log.
  uint64_t stop_count = 0;          // How often all queues have stopped in order.
  uint64_t stopped_token_hash = 0;  // ProcessState::token_hash at the last of those stops.

  void EndConnection() { has_lost_dirty_log |= std::exchange(has_dirty_log, false); }
  bool operator==(const DeviceState&) const = default;
};

struct ProcessState {
  VmIdentity vm;
  bool is_incoming = false;     // It has `-incoming`, and its token has not arrived.
  bool has_lost_disks = false;  // It is older than the directory, so `disks` may lack some.
  bool has_used_relay = false;
  uint64_t token_hash = 0;  // Identifies the last `Load`, also among those of equal tokens.
  std::vector<DiskState> disks;
  std::map<std::string, DeviceState> devices;  // By GetDeviceKey.

  bool operator==(const ProcessState&) const = default;
};

// `state` is a ProcessState. Returns null if it has no disk of that name.
auto* FindDisk(auto& state, const ExportName& name) {
  const auto disk = std::ranges::find(state.disks, name, &DiskState::name);
  return disk != state.disks.end() ? &*disk : nullptr;
}

// The key of a vhost-user device in ProcessState::devices.
std::string GetDeviceKey(const ExportName& name);

// Returns one line of JSON.
std::string EncodeProcessState(const ProcessState& state);
// `text` is untrusted. Fails with kCorruption.
Result<ProcessState> DecodeProcessState(std::string_view text);

}  // namespace walbd
