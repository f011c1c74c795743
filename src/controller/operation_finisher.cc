#include "controller/operation_finisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/command_scope.h"
#include "controller/snapshot_admin.h"
#include "controller/volume_flatten.h"
#include "controller/volume_rollback.h"

namespace walbd {
namespace {

// Of each kind, so that long flattens delay no rollback.
constexpr ptrdiff_t kMaxRunningOperationCount = 16;
// The attach fails while the command runs, so this need not exceed the time of a rollback.
constexpr Duration kRollbackTakeoverDelay = 10s;
// Beside a running command, the controller only repeats the reads that prove the copies.
constexpr Duration kFlattenTakeoverDelay = 30s;
// Longer than a command waits for the marker of one snapshot id.
constexpr Duration kSnapshotTakeoverDelay = 60s;
constexpr Duration kTakeoverRetryDelay = 10s;

}  // namespace

void OperationFinisher::FinishInterruptedOperations() {
  const TimePoint now = cluster_.stores.GetLoop().GetTime();
  std::map<Operation, TimePoint> due_times;
  for (const auto& [name, record] : cache_.GetVolumes()) {
    if (record.state != VolumeState::kActive) continue;
    const VolumeLayout& layout = record.layout;
    const auto finish_if_due = [&](Kind kind, uint64_t id, Duration delay) {
      const Operation operation{kind, layout.volume_id, id};
      const TimePoint due_time = due_times_.try_emplace(operation, now + delay).first->second;
      due_times[operation] = due_time;
      if (now >= due_time &&
          std::ranges::count(running_operations_, kind, &Operation::kind) <
              kMaxRunningOperationCount &&
          running_operations_.insert(operation).second) {
        tasks_.Spawn(Finish(operation, layout));
      }
    };
    const VolumeSettings& settings = layout.settings;
    if (settings.rollback) {
      finish_if_due(Kind::kRollback, settings.rollback->generation, kRollbackTakeoverDelay);
      continue;  // Its end removes the snapshot of an import.
    }
    if (settings.clone.is_flattening) finish_if_due(Kind::kFlatten, 0, kFlattenTakeoverDelay);
    for (const SnapshotRecord& snapshot : settings.snapshots.records) {
      if (snapshot.IsCreating())
        finish_if_due(Kind::kSnapshot, snapshot.id, kSnapshotTakeoverDelay);
    }
  }
  due_times_ = std::move(due_times);
}

Task<> OperationFinisher::Finish(Operation operation, VolumeLayout layout) {
  EventLoop& loop = cluster_.stores.GetLoop();
  CommandScope scope{.volume_ids = {{layout.name, layout.volume_id}}};
  ClusterAccess cluster = cluster_;
  cluster.scope = &scope;
  Status status;
  std::string_view subject;
  if (operation.kind == Kind::kRollback) {
    const bool is_confirmed = layout.settings.rollback.value_or(Rollback()).IsConfirmed();
    subject = is_confirmed ? "rollback" : "rollback without a change";
    status = co_await ResumeRollback(cluster, layout);
    if (status) loop.CountEvent("controller.rollback_resumed");
  } else if (operation.kind == Kind::kFlatten) {
    subject = "flatten";
    status = co_await ResumeFlatten(cluster, layout);
    if (status) loop.CountEvent("controller.flatten_resumed");
  } else {
    subject = "snapshot creation";
    status = co_await FinishSnapshot(cluster, layout, operation.id);
    if (status) loop.CountEvent("controller.snapshot_creation_ended");
  }
  if (status) {
    spdlog::info("volume {}: ended its interrupted {}", layout.name, subject);
  } else if (status.error().code != ErrorCode::kConflict) {
    spdlog::warn("volume {}: cannot finish its {}: {}", layout.name, subject,
                 status.error().message);
  }
  co_await Sleep(loop, kTakeoverRetryDelay);
  running_operations_.erase(operation);
}

// Confirms the snapshot if another one of its group is confirmed, and removes it otherwise.
Task<Status> OperationFinisher::FinishSnapshot(ClusterAccess cluster, VolumeLayout layout,
                                               uint64_t snapshot_id) {
  SnapshotSpec group{{layout.name}, layout.settings.snapshots.FindById(snapshot_id)->name};
  const uint64_t attempt_id = CombineWithVolumeId(snapshot_id, layout);
  for (const auto& [name, record] : cache_.GetVolumes()) {
    const SnapshotRecord* sibling =
        record.layout.settings.snapshots.FindById(CombineWithVolumeId(attempt_id, record.layout));
    if (sibling != nullptr && !sibling->IsCreating() && name != layout.name)
      group.volume_names.push_back(name);
  }
  if (group.volume_names.size() > 1) {
    const Result<std::vector<SnapshotRecord>> completed =
        co_await CompleteSnapshots(cluster, group);
    if (completed) co_return Status();
    if (completed.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(completed.error());
  }
  const std::vector<uint64_t> snapshot_ids(1, snapshot_id);
  co_return co_await RemoveUnconfirmedSnapshots(cluster, layout.name, snapshot_ids);
}

}  // namespace walbd
