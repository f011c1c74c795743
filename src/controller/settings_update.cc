#include "controller/settings_update.h"

#include <algorithm>
#include <utility>

#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "writer/writer.h"

namespace walbd {
namespace {

constexpr int kMaxAttempts = 5;  // The controller changes the record during a replacement.
// Longer than an attach waits for a store that restarted uncleanly.
constexpr Duration kFenceTimeout = 30s;

// Returns the recorded layout, with the stores' current addresses in `resolved`.
Task<Result<VolumeLayout>> RecordSettings(ClusterAccess cluster, const std::string& name,
                                          const SettingsEditor& edit, VolumeLayout& resolved) {
  for (int attempt = 1;; ++attempt) {
    const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
    if (!inspection) co_return std::unexpected(inspection.error());
    VolumeRecord record = inspection->status.record;
    const Status edited = edit(inspection->status, record.layout.settings);
    if (!edited) co_return std::unexpected(edited.error());
    resolved = inspection->topology.ResolveAddresses(record.layout);
    if (record == inspection->status.record) co_return record.layout;
    ++record.layout.generation;
    const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster, record);
    if (updated) co_return updated->layout;
    if (updated.error().code != ErrorCode::kConflict || attempt == kMaxAttempts) {
      co_return std::unexpected(updated.error());
    }
  }
}

}  // namespace

Task<Result<VolumeLayout>> UpdateSettings(ClusterAccess cluster, std::string name,
                                          SettingsEditor edit) {
  VolumeLayout resolved;
  Result<VolumeLayout> layout = co_await RecordSettings(cluster, name, edit, resolved);
  if (!layout) co_return layout;
  const MemberResults results = co_await SendLayout(cluster.stores, resolved.members, *layout);
  if (layout->HasQuorum([&](size_t index) { return results[index].has_value(); })) co_return layout;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the change to volume {} is recorded, but takes effect only when two of its "
                      "replicas answer: {}",
                      name, GetFirstError(results).error().message);
}

Task<Result<VolumeLayout>> StartHandover(ClusterAccess cluster, std::string name,
                                         std::string destination_name,
                                         bool replaces_open_handover) {
  const Status valid = ValidateName("gateway", destination_name);
  if (!valid) co_return std::unexpected(valid.error());
  const SettingsEditor edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (settings.is_importing) {
      return MakeError(ErrorCode::kConflict, "volume {} is being imported", name);
    }
    if (volume.owner_name == destination_name) {
      return MakeError(ErrorCode::kConflict, "volume {} is already attached by {}", name,
                       destination_name);
    }
    if (settings.IsHandoverDestination(destination_name)) return {};
    if (settings.handover && !replaces_open_handover) {
      return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                       name, settings.handover->destination_name);
    }
    settings.handover = Handover{destination_name, volume.record.layout.generation + 1};
    return {};
  };
  co_return co_await UpdateSettings(cluster, name, edit);
}

Task<Result<VolumeLayout>> EndHandover(ClusterAccess cluster, std::string name) {
  return UpdateSettings(cluster, std::move(name), [](const auto&, VolumeSettings& settings) {
    settings.handover.reset();
    return Status();
  });
}

Task<Result<VolumeLayout>> TakeOverVolume(ClusterAccess cluster, std::string name,
                                          std::string destination_name) {
  Result<VolumeLayout> layout =
      co_await StartHandover(cluster, name, destination_name, /*replaces_open_handover=*/true);
  if (!layout) co_return layout;
  Future<Status> fenced;
  WriterOptions options{.layout = *layout, .mode = AttachMode::kForced};
  options.owner_name = destination_name;
  options.on_attached = [done = fenced.MakeCallback()] { done(); };
  options.on_stopped = [done = fenced.MakeCallback()](Error error) {
    done(std::unexpected(std::move(error)));
  };
  const std::unique_ptr<Writer> writer = Writer::Create(cluster.stores, std::move(options));
  Timer timeout_timer(cluster.stores.GetLoop(), [&, done = fenced.MakeCallback()] {
    done(MakeError(ErrorCode::kTimeout, "the owner of volume {} was not fenced within {} s: {}",
                   name, kFenceTimeout / 1s, writer->DescribeState()));
  });
  timeout_timer.Start(kFenceTimeout);
  const Status status = co_await fenced;
  if (!status) co_return std::unexpected(status.error());
  co_return layout;
}

}  // namespace walbd
