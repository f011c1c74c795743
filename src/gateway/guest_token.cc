#include "gateway/guest_token.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace walbd {
namespace {

// An unplugged disk of the token counts if it is the one that the process has opened. Otherwise the
// newest disk of the volume counts, because an older one may be a named attachment that was fenced.
const DiskState* FindSourceDisk(const ProcessState& token, const ExportName& name) {
  if (const DiskState* disk = FindDisk(token, name)) return disk;
  for (const DiskState& disk : std::views::reverse(token.disks)) {
    if (disk.name.volume_id == name.volume_id && disk.plug_state == PlugState::kPlugged) {
      return &disk;
    }
  }
  return nullptr;
}

Error DescribeMissingDisk(const DiskState& disk) {
  return {ErrorCode::kPermissionDenied,
          fmt::format("the migrated or restored guest has no record of using volume {}, so the "
                      "gateway cannot check that its state is current; if you know that it is, run "
                      "`walbd volume handover start {} --unverified` first",
                      disk.name.volume_name, disk.name.volume_name)};
}

// A token lacks the disk if the migration copies another volume into it, or if release 0.4 made it.
// The creator of the attachment then vouches for the guest.
Status ApplyToNamedDisk(DiskState& disk, const DiskState* source) {
  if (source != nullptr && source->HasUsedVolume()) {
    disk.guest.versions = source->guest.versions;
    disk.origin = GuestOrigin::kLoaded;
  } else if (disk.origin == GuestOrigin::kIncoming) {
    disk.origin = GuestOrigin::kKnown;
  }
  return {};
}

// The process has booted, and now loads a snapshot. It may be a holder, with a later guest.
Status ApplyToBootedDisk(DiskState& disk, const DiskState* source) {
  disk.guest =
      source != nullptr ? source->guest : GuestState{disk.guest.attachment_id, {kUnknownVersion}};
  disk.origin = GuestOrigin::kLoaded;
  return {};
}

// Returns a disk that the guest has used and the process has not opened, or null.
const DiskState* FindUnopenedDisk(const ProcessState& token, const ProcessState& state) {
  const auto disk = std::ranges::find_if(token.disks, [&](const DiskState& candidate) {
    return candidate.plug_state == PlugState::kPlugged && candidate.HasUsedVolume() &&
           FindSourceDisk(state, candidate.name) == nullptr;
  });
  return disk != token.disks.end() ? &*disk : nullptr;
}

// The token lacks `disk`, and no block migration has written it. So it does not have the content of
// `unopened_disk`, which it may stand for.
Status RefuseEmptyReplacement(DiskState& disk, const DiskState& unopened_disk) {
  disk.plug_state = PlugState::kLeaving;
  disk.origin = GuestOrigin::kLost;
  return MakeError(ErrorCode::kPermissionDenied,
                   "the migrated or restored guest has used '{}', but this process has another "
                   "volume, '{}'; boot the guest again",
                   unopened_disk.name.Format(), disk.name.Format());
}

Status ApplyToDisk(DiskState& disk, const DiskState* source, bool is_incoming) {
  if (disk.IsNamed()) return ApplyToNamedDisk(disk, source);
  if (!is_incoming && (source != nullptr || disk.HasUsedVolume())) {
    return ApplyToBootedDisk(disk, source);
  }
  if (disk.origin == GuestOrigin::kKnown && disk.HasUsedVolume()) {
    // The disk has joined an unwritten volume, or under an unverified handover.
    if (source != nullptr && source->HasUsedVolume()) disk.guest = source->guest;
    return {};
  }
  if (source != nullptr) {
    disk.guest = source->guest;
    disk.origin = GuestOrigin::kKnown;
    return {};
  }
  // A vhost-user disk has not tried to join yet, and is not served while it is incoming.
  if (disk.is_vhost_user && disk.origin == GuestOrigin::kIncoming) return {};
  disk.origin = GuestOrigin::kLost;
  return std::unexpected(DescribeMissingDisk(disk));
}

}  // namespace

Status CheckGuestIsComplete(const ProcessState& state) {
  for (const auto& [name, device] : state.devices) {
    if (device.has_lost_dirty_log) {
      return MakeError(ErrorCode::kConflict,
                       "the vhost-user disk {} was disconnected during this migration, so QEMU has "
                       "lost track of guest memory that it changed; repeat the migration",
                       name);
    }
    if (device.has_running_queues) {
      return MakeError(ErrorCode::kConflict,
                       "QEMU has not stopped the queues of the vhost-user disk {} at the gateway, "
                       "so the guest's memory may be incomplete; let the guest run its driver, and "
                       "try again. If "
                       "the disk was removed while the gateway was down, add and remove it again",
                       name);
    }
  }
  for (const DiskState& disk : state.disks) {
    if (disk.plug_state != PlugState::kPlugged || disk.IsNamed() ||
        (disk.origin != GuestOrigin::kLost && disk.origin != GuestOrigin::kLostNamedById)) {
      continue;
    }
    return MakeError(ErrorCode::kConflict,
                     "the gateway does not know which version of volume {} the guest has used; try "
                     "again after the guest's next request to that disk",
                     disk.name.volume_name);
  }
  return {};
}

std::string MakeToken(const ProcessState& state) {
  ProcessState token{.disks = state.disks};
  for (DiskState& disk : token.disks) {
    if (disk.IsNamed() || disk.origin == GuestOrigin::kLoaded) disk.origin = GuestOrigin::kKnown;
    // A destination that opens the volume without a named attachment needs this id.
    if (disk.guest.attachment_id == 0) disk.guest.attachment_id = 1;
  }
  std::erase_if(token.disks,
                [](const DiskState& disk) { return disk.origin != GuestOrigin::kKnown; });
  return EncodeProcessState(token);
}

Status ApplyToken(ProcessState& state, std::string_view token) {
  const ProcessState source = DecodeProcessState(token).value_or(ProcessState());
  const DiskState* unopened_disk = state.is_incoming ? FindUnopenedDisk(source, state) : nullptr;
  Status status;
  for (DiskState& disk : state.disks) {
    if (disk.plug_state != PlugState::kPlugged) continue;
    const DiskState* source_disk = FindSourceDisk(source, disk.name);
    Status applied = source_disk == nullptr && unopened_disk != nullptr && !disk.IsNamed() &&
                             std::ranges::all_of(disk.guest.versions, &VolumeVersion::IsUnwritten)
                         ? RefuseEmptyReplacement(disk, *unopened_disk)
                         : ApplyToDisk(disk, source_disk, state.is_incoming);
    if (status) status = std::move(applied);
  }
  state.is_incoming = false;
  return status;
}

}  // namespace walbd
