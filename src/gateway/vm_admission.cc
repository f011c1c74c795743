#include "gateway/vm_admission.h"

namespace walbd {
namespace {

bool IsOutdated(const VmDisk& disk, const ExportClient& client) {
  return !client.is_vhost_user && disk.outdated_export_names.contains(client.export_name);
}

}  // namespace

VmConditions GetVmConditions(const VmDisk& disk, bool may_be_destination) {
  if (disk.is_released) {
    return {.resumes_attachment = true,
            .declines_handover = true,
            .known_writer_session_id = disk.known_writer_session_id};
  }
  if (disk.has_attached) return {.resumes_attachment = true};
  // The caches of a migrated guest are older than the writes of any client since the handshake. A
  // refused guest that was not migrated was started by mistake, so a handover must not admit it.
  const bool may_have_missed_writes =
      disk.was_refused || disk.saw_other_vm || disk.known_writer_session_id;
  return {.requires_handover = disk.was_migrated && may_have_missed_writes,
          .declines_handover = !may_be_destination || (disk.was_refused && !disk.was_migrated),
          .known_writer_session_id = disk.known_writer_session_id,
          .migration_source = disk.migration_source};
}

bool IsNewDisk(const VmDisk& disk, const ExportClient& client, const ExportName& name) {
  if (IsOutdated(disk, client)) return false;
  if (!disk.has_attached) return name.volume_id != 0 && name.volume_id != disk.volume_id;
  if (!disk.is_released) return false;
  return client.is_vhost_user ? client.has_started_queues && !client.has_completed_requests
                              : !disk.export_names.contains(client.export_name);
}

VmDisk ReplaceDisk(const VmDisk& disk, uint64_t volume_id) {
  VmDisk new_disk{disk.vm, disk.volume_name, volume_id, disk.is_read_only};
  new_disk.outdated_export_names = disk.outdated_export_names;
  new_disk.outdated_export_names.insert(disk.export_names.begin(), disk.export_names.end());
  return new_disk;
}

Status CheckDiskIsCurrent(const VmDisk& disk, const ExportClient& client) {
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

std::string DescribeRemedy(const VmDisk& disk, const ExportClient& client, ExportName name) {
  if (disk.was_migrated && !disk.has_attached) {
    return "; if it is a migration's destination and nothing has written the volume since the "
           "switchover, run `walbd volume handover start` instead";
  }
  if (client.is_vhost_user || !(disk.is_released || IsOutdated(disk, client))) return "";
  if (name.volume_id == 0) name.volume_id = disk.volume_id;
  for (name.disk_number = 1; name.disk_number != 0; ++name.disk_number) {
    const std::string text = name.Format();
    if (disk.export_names.contains(text) || disk.outdated_export_names.contains(text)) continue;
    return fmt::format("; to add the volume as a new disk instead, use the export name '{}'", text);
  }
  return "";
}

}  // namespace walbd
