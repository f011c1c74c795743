#include "gateway/process_state.h"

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

std::string GetDeviceKey(const ExportName& name) {
  const std::string key = ExportName{name.volume_name, name.access}.Format();
  return name.attachment_name.empty() ? key : fmt::format("{}:{}", key, name.attachment_name);
}

std::string EncodeProcessState(const ProcessState& state) { return nlohmann::json(state).dump(); }

Result<ProcessState> DecodeProcessState(std::string_view text) {
  ProcessState state;
  try {
    nlohmann::json::parse(text).get_to(state);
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
