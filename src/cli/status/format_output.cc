#include "cli/status/format_output.h"

#include <absl/strings/str_join.h>

#include <map>
#include <vector>

namespace walbd {
namespace {

constexpr size_t kMaxListedProcessCount = 20;

std::vector<std::string> ListWaitingFeatures(const FormatStatus& status) {
  std::vector<std::string> features;
  if (status.cluster.format_version < kFeatureFormatVersion) {
    features = {"VM migration with attachment records", "detection of a damaged last journal batch",
                "detection of a restored catalog"};
  }
  if (status.cluster.format_version < kIdentityFormatVersion) {
    features.emplace_back("snapshots that outlast a resync");
    features.emplace_back("ids in export names");
  }
  return features;
}

std::vector<std::string> ListPendingBlockers(const FormatStatus& status) {
  if (!status.IsUpgradePending() || status.HasLostSwitch()) return {};
  return status.ListBlockers();
}

// Lists the running processes that do not support the cluster's format version. Such a process
// checked the version before the switch and registered after it.
std::vector<std::string> ListOutdatedProcesses(const FormatStatus& status) {
  std::vector<std::string> descriptions;
  for (const auto& [role, record, is_live] : status.processes) {
    if (!is_live || record.max_format_version >= status.cluster.format_version) continue;
    descriptions.push_back(fmt::format("{} {}", GetRoleName(role), record.name));
  }
  return descriptions;
}

std::string JoinFirst(std::vector<std::string> items, const std::string& separator) {
  if (items.size() > kMaxListedProcessCount) {
    items[kMaxListedProcessCount] = fmt::format("and {} more: see `walbd status --json`",
                                                items.size() - kMaxListedProcessCount);
    items.resize(kMaxListedProcessCount + 1);
  }
  return absl::StrJoin(items, separator);
}

}  // namespace

std::string FormatVersions(const FormatStatus& status) {
  std::map<std::string, std::vector<std::string>> names_by_release;
  for (const auto& [role, record, is_live] : status.processes) {
    names_by_release[record.release].push_back(record.name + (is_live ? "" : " (down)"));
  }
  std::string text = fmt::format("Format:      version {}\n", status.cluster.format_version);
  for (const auto& [release, names] : names_by_release) {
    text += fmt::format("Release:     {}: {}\n", release, JoinFirst(names, ", "));
  }
  if (const auto outdated = ListOutdatedProcesses(status); !outdated.empty()) {
    text += fmt::format("Warning:     too old for this format; restart with this release: {}\n",
                        JoinFirst(outdated, ", "));
  }
  if (!status.IsUpgradePending()) return text;
  const std::vector<std::string> blockers = ListPendingBlockers(status);
  const std::string separator = "\n             ";
  text +=
      fmt::format("Upgrade:     version {} {}\n", status.GetNextVersion(),
                  blockers.empty() ? "starts by itself in a few seconds"
                                   : "waits because" + separator + JoinFirst(blockers, separator));
  return text + fmt::format("Waiting:     {}\n", absl::StrJoin(ListWaitingFeatures(status), ", "));
}

Json ToJson(const FormatStatus& status) {
  Json processes = Json::array();
  for (const auto& [role, record, is_live] : status.processes) {
    processes.push_back({{"role", GetRoleName(role)},
                         {"name", record.name},
                         {"state", is_live ? "up" : "down"},
                         {"release", record.release},
                         {"max_format_version", record.max_format_version}});
  }
  return {{"version", status.cluster.format_version},
          {"blockers", ListPendingBlockers(status)},
          {"waiting_features", ListWaitingFeatures(status)},
          {"processes", std::move(processes)}};
}

}  // namespace walbd
