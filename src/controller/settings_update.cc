#include "controller/settings_update.h"

#include <algorithm>
#include <utility>

#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "protocol/format_version.h"

namespace walbd {
namespace {

constexpr int kMaxAttempts = 5;  // The controller changes the record during a replacement.

// Returns the recorded layout, with the stores' current addresses in `resolved`.
Task<Result<VolumeLayout>> RecordSettings(ClusterAccess cluster, const std::string& name,
                                          const SettingsEditor& edit, bool writes_if_unchanged,
                                          VolumeLayout& resolved) {
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    VolumeRecord record = inspection->status.record;
    const Status edited = edit(inspection->status, record.layout.settings);
    if (!edited) co_return std::unexpected(edited.error());
    resolved = inspection->topology.ResolveAddresses(record.layout);
    if (record == inspection->status.record && !writes_if_unchanged) co_return record.layout;
    Catalog catalog(cluster.metadata);
    const Result<uint32_t> version = co_await catalog.GetFormatVersion();
    if (!version) co_return std::unexpected(version.error());
    *version >= kExtensibleFormatVersion ? record.layout.AdvanceSettings()
                                         : record.layout.AdvanceMembership();
    const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster, record);
    if (updated) co_return updated->layout;
    if (updated.error().code != ErrorCode::kConflict || attempt == kMaxAttempts) {
      co_return std::unexpected(updated.error());
    }
  }
}

Task<Result<VolumeLayout>> RecordAndSendSettings(ClusterAccess cluster, const std::string& name,
                                                 const SettingsEditor& edit,
                                                 bool writes_if_unchanged) {
  VolumeLayout resolved;
  Result<VolumeLayout> layout =
      co_await RecordSettings(cluster, name, edit, writes_if_unchanged, resolved);
  if (!layout) co_return layout;
  const MemberResults results = co_await SendLayout(cluster.stores, resolved.members, *layout);
  if (layout->HasQuorum([&](size_t index) { return results[index].has_value(); })) co_return layout;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the change to volume {} is recorded, but takes effect only when two of its "
                      "replicas answer: {}",
                      name, GetFirstError(results).error().message);
}

}  // namespace

// A replica also confirms a layout that another one has superseded. If etcd was restored meanwhile,
// that one may lack the change, which only the record shows.
Task<Result<VolumeLayout>> UpdateSettings(ClusterAccess cluster, std::string name,
                                          SettingsEditor edit, bool writes_if_unchanged) {
  Catalog catalog(cluster.metadata);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    Result<VolumeLayout> layout =
        co_await RecordAndSendSettings(cluster, name, edit, writes_if_unchanged && attempt == 0);
    if (!layout) co_return layout;
    const Result<VolumeRecord> record = co_await catalog.GetVolume(name);
    if (!record) co_return std::unexpected(record.error());
    if (record->layout.generation >= layout->generation &&
        record->layout.settings == layout->settings) {
      co_return layout;
    }
  }
  co_return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                      name);
}

bool AddGrant(VolumeSettings& settings, const std::string& gateway_name) {
  std::vector<std::string>& names = settings.granted_gateways;
  if (std::ranges::binary_search(names, gateway_name)) return false;
  names.insert(std::ranges::upper_bound(names, gateway_name), gateway_name);
  return true;
}

}  // namespace walbd
