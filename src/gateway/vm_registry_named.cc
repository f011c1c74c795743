// A named attachment belongs to the first VM that writes under it, and that VM belongs to the
// attachment. The replicas know neither, so the VM's file records the attachment's id.

#include <tuple>

#include "gateway/vm_registry.h"

namespace walbd {
namespace {

Status CheckAttachmentId(const ExportName& name, uint64_t expected_id, const ExportInfo& info) {
  if (expected_id == 0 || expected_id == info.attachment_id) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "this client was fenced, and attachment {} of volume {} is a later one of the "
                   "same name; stop the client, or give it the export name that `walbd attachment "
                   "list` shows",
                   name.attachment_name, name.volume_name);
}

}  // namespace

// The attachment holds the volume by itself, so an unsaved disk is served too.
VmRegistry::DiskPointer VmRegistry::PlugNamedDisk(VmProcess& process, const ExportClient& client,
                                                  const ExportName& name, const ExportInfo& info) {
  const bool awaits_token = process.file->GetState().is_incoming && UpdateRelayState(process);
  std::ignore = process.file->Update(SaveMode::kBestEffort, [&](ProcessState& state) {
    state.disks.push_back({.name = name,
                           .is_read_only = info.is_read_only,
                           .is_vhost_user = client.is_vhost_user,
                           .origin = awaits_token ? GuestOrigin::kIncoming : GuestOrigin::kKnown});
  });
  DiskPointer disk = AddVmDisk(process, name);
  disk->layout = info.layout;
  return disk;
}

Status VmRegistry::BindNamedDisk(VmDisk& disk, const ExportInfo& info) {
  const DiskState state = disk.saved->GetState();
  const ExportName& name = state.name;
  if (Status same = CheckAttachmentId(name, state.guest.attachment_id, info); !same) return same;
  if (state.origin == GuestOrigin::kLost) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the guest's loaded state is outdated for volume {}; boot the guest again",
                     name.volume_name);
  }
  if (Status allowed = CheckNamedClient(name, info, &disk); !allowed) return allowed;
  std::ignore = disk.saved->Update(SaveMode::kBestEffort, [&](DiskState& bound) {
    bound.guest.attachment_id = info.attachment_id;
    if (!bound.HasUsedVolume()) bound.guest.versions = {kUnknownVersion};
  });
  return {};
}

Status VmRegistry::CheckNamedClient(const ExportName& name, const ExportInfo& info,
                                    const VmDisk* own_disk) const {
  if (Status same = CheckAttachmentId(name, name.attachment_id, info); !same) return same;
  if (name.attachment_name.empty() || info.is_read_only) return {};
  for (const ProcessPointer& process : processes_) {
    for (const DiskPointer& disk : process->disks) {
      const ExportName& other_name = disk->saved->GetName();
      if (disk.get() == own_disk || other_name.volume_id != name.volume_id ||
          other_name.attachment_name != name.attachment_name) {
        continue;
      }
      const DiskState state = disk->saved->GetState();
      if (state.plug_state != PlugState::kPlugged || state.is_read_only ||
          state.guest.attachment_id != info.attachment_id || monitor_.HasExited(process->vm)) {
        continue;
      }
      return MakeError(ErrorCode::kConflict,
                       "volume {} is attached by VM process {} under the name {}; stop that VM, or "
                       "create another attachment with `--predecessor {}` to migrate it",
                       name.volume_name, process->vm.process_id, name.attachment_name,
                       name.attachment_name);
    }
  }
  return {};
}

}  // namespace walbd
