#include "gateway/vm_list_conversion.h"

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <utility>

namespace walbd {
namespace {

// Returns the `+N` of the NBD export names in the array `key`, with 0 for a name that has none.
std::set<uint8_t> ListDiskNumbers(const nlohmann::json& entry, const char* key) {
  std::set<uint8_t> numbers;
  for (const std::string& name : entry.value(key, std::vector<std::string>())) {
    numbers.insert(ExportName::Parse(name).value().disk_number);
  }
  return numbers;
}

// In a record of format version 3, the volume's version is its last writer's session id.
DiskState ConvertListEntry(const nlohmann::json& entry, uint64_t attachment_id) {
  DiskState disk{
      .name = {.volume_name = entry.at("volume_name"), .volume_id = entry.at("volume_id")},
      .guest = {.attachment_id = attachment_id}};
  if (entry.at("read_only")) disk.name.access = ExportAccess::kReadOnly;
  disk.is_read_only = disk.name.IsReadOnly() || entry.contains("last_writer_session_id");
  disk.is_vhost_user = !entry.contains("export_names");
  if (entry.value("released", false)) disk.plug_state = PlugState::kUnplugged;
  if (entry.value("unplugged", false)) disk.plug_state = PlugState::kLeaving;
  const char* key = disk.is_read_only ? "last_writer_session_id" : "known_writer_session_id";
  if (entry.value("lost_pages", false)) {
    // The guest's memory is incomplete, so the VM must not stay a holder.
    disk.plug_state = PlugState::kLeaving;
    disk.origin = GuestOrigin::kLost;
  } else if (entry.contains(key)) {
    disk.guest.versions = {{.low = entry.at(key)}};
  } else if (entry.at("attached") || entry.at("migrated") || entry.value("incoming", false)) {
    disk.origin = GuestOrigin::kLostNamedById;
  }
  return disk;
}

void AddListEntry(ProcessState& process, const nlohmann::json& entry, uint64_t attachment_id) {
  DiskState disk = ConvertListEntry(entry, attachment_id);
  std::set<uint8_t> numbers = ListDiskNumbers(entry, "export_names");
  if (numbers.empty()) numbers.insert(0);
  disk.name.disk_number = *numbers.rbegin();
  process.disks.push_back(disk);
  if (disk.is_vhost_user && disk.plug_state == PlugState::kPlugged && entry.at("attached")) {
    process.devices[GetDeviceKey(disk.name)].has_running_queues = true;
  }
  disk.plug_state = PlugState::kUnplugged;
  const auto add_unplugged_disk = [&](uint8_t number) {
    disk.name.disk_number = number;
    if (FindDisk(process, disk.name) == nullptr) process.disks.push_back(disk);
  };
  std::ranges::for_each(numbers, add_unplugged_disk);
  disk.origin = GuestOrigin::kLost;
  std::ranges::for_each(ListDiskNumbers(entry, "outdated_export_names"), add_unplugged_disk);
}

}  // namespace

Result<ProcessDirectory> ConvertVmList(std::string_view text, EventLoop& loop) {
  ProcessDirectory directory;
  std::vector<ProcessState>& processes = directory.processes;
  try {
    const auto list = nlohmann::json::parse(text);
    directory.creator_start = {list.value("creator_boot_id", uint64_t{0}),
                               list.value("creator_start_ticks", uint64_t{0})};
    for (const nlohmann::json& entry : list.at("disks")) {
      const VmIdentity vm{entry.at("host_id"), entry.at("boot_id"), entry.at("process_id"),
                          entry.at("process_token")};
      const auto known = std::ranges::find(processes, vm, &ProcessState::vm);
      AddListEntry(known != processes.end() ? *known : processes.emplace_back(vm), entry,
                   loop.GenerateRandom() | 1);
    }
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kCorruption, "{}", error.what());
  }
  return directory;
}

}  // namespace walbd
