#include "gateway/process_state.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace walbd {

// NOLINTBEGIN: nlohmann's macros, and the function names that it looks up.
// An unknown string decodes as the first value of each list.
NLOHMANN_JSON_SERIALIZE_ENUM(PlugState, {{PlugState::kPlugged, "plugged"},
                                         {PlugState::kLeaving, "leaving"},
                                         {PlugState::kUnplugged, "unplugged"}})
NLOHMANN_JSON_SERIALIZE_ENUM(GuestOrigin, {{GuestOrigin::kLost, "lost"},
                                           {GuestOrigin::kLostNamedById, "lost_named_by_id"},
                                           {GuestOrigin::kIncoming, "incoming"},
                                           {GuestOrigin::kKnown, "known"},
                                           {GuestOrigin::kLoaded, "loaded"}})

static void to_json(nlohmann::json& json, const ExportName& name) { json = name.Format(); }
static void from_json(const nlohmann::json& json, ExportName& name) {
  name = ExportName::Parse(json.get<std::string>()).value();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VmIdentity, host_id, boot_id, process_id, process_token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeVersion, high, low)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GuestState, attachment_id, versions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskState, name, is_read_only, is_vhost_user, plug_state, origin,
                                   guest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeviceState, has_running_queues, has_dirty_log,
                                                has_lost_dirty_log, stop_count, stopped_token_hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessState, vm, is_incoming, has_lost_disks, has_used_relay,
                                   token_hash, disks, devices)
// NOLINTEND

using NamedDisks = std::map<size_t, DiskState>;
constexpr const char* kNamedDisksKey = "named_disks";

std::string GetDeviceKey(const ExportName& name) {
  const std::string key = ExportName{name.volume_name, name.access}.Format();
  return name.attachment_name.empty() ? key : fmt::format("{}:{}", key, name.attachment_name);
}

// Release 0.4 would copy a named disk's stale versions into its tokens. It ignores `named_disks`,
// which maps an index of ProcessState::disks to its disk.
std::string EncodeProcessState(const ProcessState& state) {
  ProcessState unnamed_state = state;
  std::erase_if(unnamed_state.disks, [](const DiskState& disk) { return disk.IsNamed(); });
  nlohmann::json json = unnamed_state;
  NamedDisks named_disks;
  for (size_t index = 0; index < state.disks.size(); ++index) {
    if (state.disks[index].IsNamed()) named_disks.emplace(index, state.disks[index]);
  }
  if (!named_disks.empty()) json[kNamedDisksKey] = named_disks;
  return json.dump();
}

Result<ProcessState> DecodeProcessState(std::string_view text) {
  ProcessState state;
  try {
    const nlohmann::json json = nlohmann::json::parse(text);
    json.get_to(state);
    for (const auto& [index, disk] : json.value(kNamedDisksKey, NamedDisks())) {
      const auto position = static_cast<ptrdiff_t>(std::min(index, state.disks.size()));
      state.disks.insert(state.disks.begin() + position, disk);
    }
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kCorruption, "{}", error.what());
  }
  for (const DiskState& disk : state.disks) {
    if (disk.name.volume_id != 0 && (disk.guest.attachment_id != 0 || disk.IsNamed())) continue;
    return MakeError(ErrorCode::kCorruption, "disk {} has no volume id or no attachment_id",
                     disk.name.Format());
  }
  return state;
}

}  // namespace walbd
