#include "cli/volume/settings_format.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <vector>

#include "config/size.h"

namespace walbd {

std::string FormatSettings(const VolumeSettings& settings, std::string default_text) {
  std::vector<std::string> parts;
  if (settings.is_importing) parts.emplace_back("import incomplete");
  if (settings.clone.HasParent()) {
    parts.push_back((settings.clone.is_flattening ? "being flattened, clone of " : "clone of ") +
                    settings.clone.ancestors.front().volume_name);
  }
  if (settings.rollback) {
    parts.emplace_back(settings.rollback->IsConfirmed() ? "rollback incomplete"
                                                        : "rollback not started");
  }
  if (settings.handover) parts.push_back("handover to " + settings.handover->destination_name);
  if (settings.unsettled_handover) {
    parts.push_back("unsettled handover to " + settings.unsettled_handover->destination_name);
  }
  if (settings.unsettled_detach) {
    const std::string& name = settings.unsettled_detach->gateway_name;
    parts.push_back("unsettled detach from " + (name.empty() ? "all gateways" : name));
  }
  if (!settings.granted_gateways.empty()) {
    parts.push_back("granted to " + absl::StrJoin(settings.granted_gateways, " and "));
  }
  if (!settings.device_class.empty()) parts.push_back("class " + settings.device_class);
  if (settings.is_read_only) parts.emplace_back("read-only");
  if (const RateLimit& limit = settings.request_limit; limit.per_second != 0) {
    parts.push_back(fmt::format("{} IOPS", limit.per_second));
    if (limit.burst != 0) parts.back() += fmt::format(" (burst {})", limit.burst);
  }
  if (const RateLimit& limit = settings.byte_limit; limit.per_second != 0) {
    parts.push_back(FormatSize(limit.per_second) + "/s");
    if (limit.burst != 0) parts.back() += fmt::format(" (burst {})", FormatSize(limit.burst));
  }
  if (!settings.labels.empty()) parts.push_back("labels " + FormatLabels(settings.labels));
  if (parts.empty()) return default_text;
  return absl::StrJoin(parts, ", ");
}

nlohmann::ordered_json ToJson(const VolumeSettings& settings) {
  using Json = nlohmann::ordered_json;
  Json parent;
  if (settings.clone.HasParent()) {
    const Ancestor& ancestor = settings.clone.ancestors.front();
    parent = {{"volume", ancestor.volume_name},
              {"snapshot_id", fmt::format("{:016x}", ancestor.snapshot_id)},
              {"flattening", settings.clone.is_flattening}};
  }
  return {{"iops", settings.request_limit.per_second},
          {"iops_burst", settings.request_limit.burst},
          {"bandwidth_bytes", settings.byte_limit.per_second},
          {"bandwidth_burst_bytes", settings.byte_limit.burst},
          {"read_only", settings.is_read_only},
          {"class", settings.device_class},
          {"importing", settings.is_importing},
          {"parent", std::move(parent)},
          {"rolling_back", settings.rollback.has_value()},
          {"handover_to", settings.handover ? Json(settings.handover->destination_name) : Json()},
          {"granted_gateways", settings.granted_gateways}};
}

}  // namespace walbd
