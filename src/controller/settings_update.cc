#include "controller/settings_update.h"

#include <algorithm>
#include <utility>

#include "controller/clone_admin.h"
#include "controller/current_record.h"
#include "controller/grant_settlement.h"
#include "protocol/format_version.h"

namespace walbd {
namespace {

constexpr int kMaxSettingsAttempts = 5;  // The controller changes the record during a replacement.
constexpr size_t kMaxGrantCount = 32;

// Records in `settings` the end of a rollback or a flatten that `volume` still has. An incremental
// import ends two rollbacks, to its base and then to its new snapshot, and both stay recorded.
Task<Status> RecordEndedOperation(ClusterAccess cluster, const VolumeStatus& volume,
                                  VolumeSettings& settings) {
  const VolumeSettings& previous = volume.record.layout.settings;
  EndedOperation ended{.generation = volume.record.layout.generation + 1};
  // Only an import's confirmation gives a confirmed rollback another id.
  if (previous.rollback && previous.rollback->IsConfirmed() &&
      (!settings.rollback || settings.rollback->id != previous.rollback->id)) {
    ended.rollback = *previous.rollback;
  } else if (previous.clone.HasParent() && !settings.clone.HasParent()) {
    ended.ancestors = previous.clone.ancestors;
    for (Ancestor& ancestor : ended.ancestors) ancestor.members.clear();
  } else {
    co_return Status();
  }
  Catalog catalog(cluster.metadata);
  const Result<bool> has_format = co_await catalog.HasFormatVersion(kIdentityFormatVersion);
  if (!has_format) co_return std::unexpected(has_format.error());
  if (!*has_format) co_return Status();
  for (const MemberStatus& member : volume.members) {
    if (member.replica)
      ended.last_seq = std::max(ended.last_seq, member.replica->last_position.seq);
  }
  std::erase_if(settings.ended_operations, [&ended](const EndedOperation& operation) {
    const bool is_same_import =
        !ended.IsFlatten() && operation.generation == ended.rollback.generation;
    return operation.IsFlatten() == ended.IsFlatten() && !is_same_import;
  });
  settings.ended_operations.push_back(std::move(ended));
  co_return Status();
}

// Returns the recorded layout, and its members with their current addresses in `resolved_members`.
Task<Result<VolumeLayout>> RecordSettings(ClusterAccess cluster, const std::string& name,
                                          const RecordEditor& edit, bool writes_if_unchanged,
                                          std::vector<Member>& resolved_members) {
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    VolumeRecord record = inspection->status.record;
    SettleGrants(inspection->status, record.layout.settings);
    const size_t grant_count = record.layout.settings.granted_gateways.size();
    Status edited = edit(inspection->status, record);
    if (edited) edited = co_await CheckSnapshotRemoval(cluster, inspection->status.record, record);
    if (edited)
      edited = co_await RecordEndedOperation(cluster, inspection->status, record.layout.settings);
    if (!edited) co_return std::unexpected(edited.error());
    edited = CheckGrantCount(name, record.layout.settings, grant_count);
    if (!edited) co_return std::unexpected(edited.error());
    resolved_members = inspection->topology.ResolveAddresses(record.layout).members;
    if (record == inspection->status.record && !writes_if_unchanged) co_return record.layout;
    record.layout.AdvanceSettings();
    const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster, record);
    if (updated) co_return updated->layout;
    if (updated.error().code != ErrorCode::kConflict || attempt == kMaxSettingsAttempts) {
      co_return std::unexpected(updated.error());
    }
  }
}

bool HasSettingsOf(const VolumeLayout& current, const VolumeLayout& changed) {
  return current.settings == changed.settings;
}

Task<Result<VolumeLayout>> RecordAndSendSettings(ClusterAccess cluster, std::string name,
                                                 RecordEditor edit, bool writes_if_unchanged) {
  for (int attempt = 0; attempt < kMaxSettingsAttempts; ++attempt) {
    std::vector<Member> members;
    Result<VolumeLayout> layout =
        co_await RecordSettings(cluster, name, edit, writes_if_unchanged && attempt == 0, members);
    if (!layout) co_return layout;
    const Result<bool> is_in_effect =
        co_await ConfirmLayout(cluster, members, *layout, HasSettingsOf);
    if (!is_in_effect) co_return std::unexpected(is_in_effect.error());
    if (*is_in_effect) co_return layout;
  }
  co_return MakeError(ErrorCode::kConflict, "volume {} was changed by a concurrent operation",
                      name);
}

RecordEditor MakeRecordEditor(SettingsEditor edit) {
  return [edit = std::move(edit)](const VolumeStatus& volume, VolumeRecord& record) {
    return edit(volume, record.layout.settings);
  };
}

}  // namespace

Task<Result<VolumeLayout>> UpdateRecord(ClusterAccess cluster, std::string name,
                                        RecordEditor edit) {
  return RecordAndSendSettings(cluster, std::move(name), std::move(edit),
                               /*writes_if_unchanged=*/true);
}

Task<Result<VolumeLayout>> UpdateSettings(ClusterAccess cluster, std::string name,
                                          SettingsEditor edit) {
  return RecordAndSendSettings(cluster, std::move(name), MakeRecordEditor(std::move(edit)),
                               /*writes_if_unchanged=*/true);
}

Task<Result<VolumeLayout>> UpdateSettingsIfChanged(ClusterAccess cluster, std::string name,
                                                   SettingsEditor edit) {
  return RecordAndSendSettings(cluster, std::move(name), MakeRecordEditor(std::move(edit)),
                               /*writes_if_unchanged=*/false);
}

Status CheckGrantCount(const std::string& name, const VolumeSettings& settings,
                       size_t previous_count) {
  if (settings.granted_gateways.size() <= std::max(previous_count, kMaxGrantCount)) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "volume {0} is granted to {1} gateways, which is the maximum; run `walbd "
                   "volume detach {0} --from GATEWAY`",
                   name, previous_count);
}

bool AddGrant(VolumeSettings& settings, const std::string& gateway_name) {
  if (settings.unsettled_detach && settings.unsettled_detach->Covers(gateway_name)) {
    settings.unsettled_detach.reset();
  }
  std::vector<std::string>& names = settings.granted_gateways;
  if (std::ranges::binary_search(names, gateway_name)) return false;
  names.insert(std::ranges::upper_bound(names, gateway_name), gateway_name);
  return true;
}

}  // namespace walbd
