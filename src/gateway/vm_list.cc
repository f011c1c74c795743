#include "gateway/vm_list.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>

#include "io/file_descriptor.h"
#include "io/system_error.h"

namespace walbd {
namespace {

using Json = nlohmann::json;

void VisitRequiredFields(auto& disk, auto visit) {
  visit("host_id", disk.vm.host_id);
  visit("boot_id", disk.vm.boot_id);
  visit("process_id", disk.vm.process_id);
  visit("process_token", disk.vm.process_token);
  visit("volume_name", disk.volume_name);
  visit("volume_id", disk.volume_id);
  visit("read_only", disk.is_read_only);
  visit("migrated", disk.was_migrated);
  visit("attached", disk.has_attached);
  visit("recorded", disk.is_recorded);
  visit("duplicate_count", disk.duplicate_count);
}

// These are omitted while they have their default values.
void VisitOptionalFields(auto& disk, auto visit) {
  visit("last_writer_session_id", disk.last_writer_session_id);
  visit("incoming", disk.is_incoming);
  visit("replugged", disk.is_replugged);
  visit("unrecorded_destination", disk.is_unrecorded_destination);
  visit("lost_pages", disk.has_lost_pages);
  visit("released", disk.is_released);
  visit("unplugged", disk.is_unplugged);
  visit("known_writer_session_id", disk.known_writer_session_id);
  visit("handover_generation", disk.handover_generation);
  visit("export_names", disk.export_names);
  visit("outdated_export_names", disk.outdated_export_names);
}

void ReadField(const Json& json, auto& field) { json.get_to(field); }

template <typename T>
void ReadField(const Json& json, std::optional<T>& field) {
  ReadField(json, field.emplace());
}

void WriteField(Json& json, const auto& field) { json = field; }

template <typename T>
void WriteField(Json& json, const std::optional<T>& field) {
  if (field) WriteField(json, *field);
}

}  // namespace

Result<VmList> LoadVmList(const std::filesystem::path& path) {
  VmList vm_list;
  std::ifstream file(path);
  if (!file && errno == ENOENT) {
    return MakeError(ErrorCode::kNotFound, "'{}' does not exist", path.native());
  }
  if (!file) return MakeSystemError(errno, fmt::format("cannot open '{}'", path.native()));
  try {
    const Json list = Json::parse(file);
    vm_list.creator_start = {list.value("creator_boot_id", uint64_t{0}),
                             list.value("creator_start_ticks", uint64_t{0})};
    for (const Json& json : list.at("disks")) {
      VmDisk& disk = vm_list.disks.emplace_back();
      VisitRequiredFields(disk, [&](const char* key, auto& field) { json.at(key).get_to(field); });
      VisitOptionalFields(disk, [&](const char* key, auto& field) {
        if (json.contains(key)) ReadField(json.at(key), field);
      });
    }
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kCorruption, "cannot read '{}': {}", path.native(), error.what());
  }
  return vm_list;
}

Status SaveVmList(const std::filesystem::path& path, const VmList& vm_list) {
  Json list = Json::array();
  for (const VmDisk& disk : vm_list.disks) {
    Json& json = list.emplace_back();
    VisitRequiredFields(disk, [&](const char* key, const auto& field) { json[key] = field; });
    VisitOptionalFields(disk, [&]<typename T>(const char* key, const T& field) {
      if (field != T()) WriteField(json[key], field);
    });
  }
  const Json document{{"disks", std::move(list)},
                      {"creator_boot_id", vm_list.creator_start.boot_id},
                      {"creator_start_ticks", vm_list.creator_start.ticks}};
  const std::string text = document.dump() + "\n";
  const std::string new_path = path.native() + ".new";
  const FileDescriptor directory(
      ::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(::open(
      new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  if (file.IsValid()) errno = ENOSPC;  // A short write sets no error.
  if (!file.IsValid() || ::write(file.Get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(file.Get()) != 0 || ::rename(new_path.c_str(), path.c_str()) != 0 ||
      ::fsync(directory.Get()) != 0) {
    return MakeSystemError(errno, fmt::format("cannot write '{}'", path.native()));
  }
  return {};
}

}  // namespace walbd
