#include "gateway/vm_admission.h"

#include <utility>

namespace walbd {
namespace {

bool IsOutdated(const VmDisk& disk, const ExportClient& client) {
  return !client.is_vhost_user && disk.outdated_export_names.contains(client.export_name);
}

}  // namespace

VmConditions GetVmConditions(const VmDisk& disk, const ExportClient& client) {
  if (disk.is_released) {
    return {.resumes_attachment = true,
            .handover_generation = 0,
            .known_writer_session_id = disk.known_writer_session_id};
  }
  const SwitchoverRule rule =
      client.is_vhost_user ? SwitchoverRule::kRequiredIfConnected : SwitchoverRule::kRequired;
  if (disk.is_unrecorded_destination && !disk.is_recorded) {
    return {.requires_handover = true,
            .handover_generation = disk.handover_generation,
            .switchover_rule = rule};
  }
  if (disk.has_attached) return {.resumes_attachment = true, .switchover_rule = rule};
  // A device whose queues have not started may yet receive a migration.
  const bool may_be_migrated = client.is_vhost_user && !client.has_started_queues;
  const bool is_nbd_guest_incoming =
      !client.is_vhost_user && disk.is_incoming && !disk.is_replugged;
  return {.requires_handover = disk.was_migrated || may_be_migrated || is_nbd_guest_incoming,
          // The source of an NBD guest may be a plain client, as on a remote gateway.
          .excludes_plain_source =
              disk.was_migrated || may_be_migrated || disk.handover_generation == 0,
          .handover_generation = disk.handover_generation,
          .switchover_rule = rule};
}

bool IsIncomingReader(const VmDisk& disk, const ExportClient& client) {
  if (disk.last_writer_session_id) return false;
  return disk.was_migrated ||
         (disk.is_incoming && !disk.is_replugged && !client.has_started_queues);
}

bool IsNumberedDisk(const ExportClient& client, const ExportName& name) {
  return !client.is_vhost_user && name.disk_number != 0;
}

bool IsNewDisk(const VmDisk& disk, const ExportClient& client, const ExportName& name) {
  if (IsOutdated(disk, client)) return false;
  const bool is_other_volume = name.volume_id != 0 && name.volume_id != disk.volume_id;
  if (!disk.has_attached) return is_other_volume;
  if (!disk.is_released) return false;
  if (client.is_vhost_user) return client.has_started_queues && !client.has_completed_requests;
  if (is_other_volume || disk.export_names.empty()) return true;
  return IsNumberedDisk(client, name) && !disk.export_names.contains(client.export_name);
}

VmDisk ReplaceDisk(const VmDisk& disk, uint64_t volume_id) {
  VmDisk new_disk{disk.vm, disk.volume_name, volume_id, disk.is_read_only};
  new_disk.has_lost_pages = disk.has_lost_pages;
  new_disk.is_incoming = disk.is_incoming;
  new_disk.is_replugged = disk.has_attached || disk.is_replugged;
  new_disk.outdated_export_names = disk.outdated_export_names;
  new_disk.outdated_export_names.insert(disk.export_names.begin(), disk.export_names.end());
  if (!disk.export_names.empty()) {
    ExportName unnumbered_name{.volume_name = disk.volume_name, .volume_id = disk.volume_id};
    if (disk.is_read_only) unnumbered_name.access = ExportAccess::kReadOnly;
    new_disk.outdated_export_names.insert(unnumbered_name.Format());
  }
  return new_disk;
}

VmDisk RestoreDisk(VmDisk disk, const VolumeLayout& layout, const ExportClient& client,
                   ExportName name) {
  if (disk.is_read_only || layout.settings.is_read_only) {
    disk.last_writer_session_id = 0;
    return disk;
  }
  // A vhost-user guest shows by its rings that it has run. A destination needs its handover.
  if (client.is_vhost_user || (disk.is_incoming && disk.handover_generation != 0)) return disk;
  disk.has_attached = disk.is_released = true;
  disk.known_writer_session_id = 0;
  const bool is_numbered = std::exchange(name.disk_number, 0) != 0;
  disk.export_names = {name.Format()};
  return is_numbered ? ReplaceDisk(disk, disk.volume_id) : disk;
}

Status CheckDiskIsCurrent(const VmDisk& disk, const ExportClient& client) {
  if (disk.has_lost_pages) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "process {} was migrated or saved while the source's gateway was down, so its "
                     "guest memory may lack data of completed requests; stop this VM and resume "
                     "the source, or boot the guest in a new QEMU",
                     disk.vm.process_id);
  }
  if (IsOutdated(disk, client)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "process {} has replaced its disk '{}' of volume {} with a new one",
                     disk.vm.process_id, client.export_name, disk.volume_name);
  }
  if (disk.is_released && client.is_vhost_user && !client.has_started_queues) {
    return MakeError(ErrorCode::kConflict,
                     "process {} has unplugged volume {}, and its guest has not started the device",
                     disk.vm.process_id, disk.volume_name);
  }
  return {};
}

std::string DescribeRemedy(const VmDisk& disk, const ExportClient& client, ExportName name,
                           bool has_started_with_volume) {
  if (!client.is_vhost_user && disk.is_incoming && !disk.has_attached && !disk.is_replugged &&
      !has_started_with_volume) {
    return fmt::format(
        "; to add the volume as a new disk instead, wait until this QEMU with `-incoming defer` "
        "has run for {} s",
        kDeferredSetupSeconds);
  }
  const bool may_be_new = disk.is_incoming && !disk.has_attached && name.disk_number == 0;
  if (client.is_vhost_user || !(may_be_new || disk.is_released || IsOutdated(disk, client))) {
    return "";
  }
  if (name.volume_id == 0) name.volume_id = disk.volume_id;
  for (name.disk_number = 1; name.disk_number != 0; ++name.disk_number) {
    const std::string text = name.Format();
    if (disk.export_names.contains(text) || disk.outdated_export_names.contains(text)) continue;
    return fmt::format("; to add the volume as a new disk instead, use the export name '{}'", text);
  }
  return "";
}

}  // namespace walbd
