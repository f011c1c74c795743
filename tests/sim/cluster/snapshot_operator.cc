#include "tests/sim/cluster/snapshot_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/snapshot_admin.h"
#include "protocol/snapshot_messages.h"
#include "replica/block_data.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/replica_image.h"

namespace walbd::sim {
namespace {

constexpr Duration kSnapshotRequestTimeout = 3s;
constexpr size_t kMaxConcurrentOperations = 3;

}  // namespace

bool SnapshotOperator::IsActive(const Snapshot& snapshot) const {
  return !snapshot.is_deleted && std::ranges::count(cluster_.GetVolumes(), snapshot.volume) > 0;
}

std::vector<const SnapshotOperator::Snapshot*> SnapshotOperator::ListRequiredSnapshots() const {
  const uint64_t recovery_count =
      cluster_.GetSimulation().GetEventCount("controller.forced_recovery");
  std::vector<const Snapshot*> snapshots;
  for (const Snapshot& snapshot : snapshots_) {
    if (IsActive(snapshot) && !snapshot.may_be_deleted && snapshot.recovery_count == recovery_count)
      snapshots.push_back(&snapshot);
  }
  return snapshots;
}

void SnapshotOperator::StartRandomOperation() {
  if (tasks_.GetTaskCount() < kMaxConcurrentOperations) tasks_.Spawn(RunRandomOperation());
}

Task<> SnapshotOperator::RunRandomOperation() {
  Random& random = cluster_.GetSimulation().GetRandom();
  co_await Sleep(cluster_.GetAdmin().GetProcess(), random.GenerateLogUniform(1, 100'000) * 1us);
  if (cluster_.GetVolumes().empty()) co_return;
  CheckedVolume& volume = *random.ChooseElement(cluster_.GetVolumes());
  std::vector<Snapshot*> snapshots;
  for (Snapshot& snapshot : snapshots_) {
    if (snapshot.volume == &volume && IsActive(snapshot)) snapshots.push_back(&snapshot);
  }
  const uint64_t choice = random.GenerateBelow(3 + 2 * snapshots.size());
  if (choice < 3) {
    std::ignore = co_await Create(volume);
    co_return;
  }
  Snapshot& snapshot = *random.ChooseElement(snapshots);
  if (choice % 3 == 0) {
    std::ignore = co_await Delete(snapshot);
    co_return;
  }
  // The catalog may have lost the volume.
  Catalog catalog(cluster_.GetAdminAccess().metadata);
  const Result<VolumeRecord> record = co_await catalog.GetVolume(volume.name);
  if (!record) co_return;
  const Member member = random.ChooseElement(record->layout.members);
  const Status read = co_await Read(snapshot, member);
  if (read) std::ignore = co_await CheckChanges(snapshot, *random.ChooseElement(snapshots), member);
}

Task<Result<SnapshotOperator::Snapshot*>> SnapshotOperator::Create(CheckedVolume& volume) {
  Simulation& simulation = cluster_.GetSimulation();
  const std::string name = fmt::format("snapshot{}", ++name_count_);
  spdlog::info("creating {} of {}", name, volume.name);
  const uint64_t recovery_count = simulation.GetEventCount("controller.forced_recovery");
  const LogicalTime begin_time = volume.history.AdvanceTime();
  const Result<SnapshotRecord> record =
      co_await CreateSnapshot(cluster_.GetAdminAccess(), volume.name, name);
  spdlog::info("{} of {}: {}", name, volume.name,
               record ? fmt::format("id {:016x}", record->id) : record.error().message);
  if (!record) co_return std::unexpected(record.error());
  simulation.CountEvent("client.snapshot_created");
  // It exceeds `volume.block_count` after a resize whose command has failed.
  const uint64_t block_count = record->size_bytes / kBlockSize;
  co_return &snapshots_.emplace_back(
      &volume, record->id, SnapshotHistory(block_count, begin_time, volume.history.AdvanceTime()),
      recovery_count);
}

Task<Status> SnapshotOperator::Delete(Snapshot& snapshot) {
  Catalog catalog(cluster_.GetAdminAccess().metadata);
  const Result<VolumeRecord> record = co_await catalog.GetVolume(snapshot.volume->name);
  if (!record) co_return std::unexpected(record.error());
  const SnapshotRecord* listed = record->layout.settings.snapshots.FindById(snapshot.id);
  if (listed == nullptr) co_return MakeError(ErrorCode::kNotFound, "it is not listed");
  spdlog::info("deleting snapshot {:016x} of {}", snapshot.id, snapshot.volume->name);
  snapshot.may_be_deleted = true;
  const Status deleted =
      co_await DeleteSnapshot(cluster_.GetAdminAccess(), snapshot.volume->name, listed->name);
  if (!deleted) co_return deleted;
  cluster_.GetSimulation().CountEvent("client.snapshot_deleted");
  snapshot.is_deleted = true;
  co_return Status();
}

Task<Status> SnapshotOperator::Read(Snapshot& snapshot, Member member) {
  const std::string subject = fmt::format("{} at {}", snapshot.volume->name, member.store.address);
  const std::span inherited_contents = cluster_.GetInheritedContents(*snapshot.volume);
  const BlockRange all_blocks{0, static_cast<uint32_t>(snapshot.history.GetBlockCount())};
  Status status;
  for (const std::vector<BlockRange>& batch : SplitRanges({&all_blocks, 1}, kMaxReadBlocks)) {
    const ReadSnapshotRequest request{{.replica_id = member.replica_id, .ranges = batch},
                                      snapshot.id};
    const Result<ReadBlocksReply> reply = co_await cluster_.GetAdminAccess().stores.Call(
        member.store, request, kSnapshotRequestTimeout);
    if (!reply) co_return MakeError(reply.error().code, "{}: {}", subject, reply.error().message);
    if (snapshot.may_be_deleted) continue;
    const std::vector<uint8_t> bytes =
        ExpandHoles(reply->data, batch.front().first, inherited_contents);
    for (uint32_t index = 0; index < batch.front().count; ++index) {
      const uint64_t block = batch.front().first + index;
      if (std::ranges::binary_search(reply->data.damaged_indexes, index)) {
        status = MakeError(ErrorCode::kCorruption, "{}: block {} is damaged", subject, block);
        continue;
      }
      const ByteSpan content = std::span(bytes).subspan(index * kBlockSize, kBlockSize);
      cluster_.GetChecker().Expect(
          snapshot.history.RecordBlock(snapshot.volume->history, block, content), subject);
    }
  }
  if (status) cluster_.GetSimulation().CountEvent("client.snapshot_read");
  co_return status;
}

Task<Status> SnapshotOperator::CheckChanges(const Snapshot& first, const Snapshot& second,
                                            Member member) {
  if (!first.history.IsFullyRead() || !second.history.IsFullyRead()) co_return Status();
  std::vector<BlockRange> changed;
  for (uint64_t block = 0; block < kMaxVolumeBlocks;) {
    const ListSnapshotBlocksRequest request{member.replica_id, second.id, first.id, block};
    const Result<ListBlocksReply> page = co_await cluster_.GetAdminAccess().stores.Call(
        member.store, request, kSnapshotRequestTimeout);
    if (!page) co_return std::unexpected(page.error());
    changed.insert(changed.end(), page->blocks.ranges.begin(), page->blocks.ranges.end());
    block = page->blocks.end_block;
  }
  if (first.may_be_deleted || second.may_be_deleted) co_return Status();
  cluster_.GetSimulation().CountEvent("client.snapshot_changes_listed");
  cluster_.GetChecker().Expect(first.history.CheckChanges(second.history, changed),
                               first.volume->name);
  co_return Status();
}

Task<Status> SnapshotOperator::CheckMembers(CheckedVolume& volume) {
  const VolumeLayout layout = cluster_.GetLayout(volume);
  const SnapshotSettings& settings = layout.settings.snapshots;
  if (settings.request_generation == 0 && snapshots_.empty()) co_return Status();
  const uint64_t recovery_count =
      cluster_.GetSimulation().GetEventCount("controller.forced_recovery");
  for (const Member& member : layout.members) {
    const ListSnapshotsRequest request{.replica_id = member.replica_id};
    const Result<ListSnapshotsReply> reply = co_await cluster_.GetAdminAccess().stores.Call(
        member.store, request, kSnapshotRequestTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    for (const SnapshotInfo& info : reply->list.snapshots) {
      if (settings.IsDeleted(info.id, info.marker.generation)) {
        co_return MakeError(ErrorCode::kConflict, "{} keeps deleted snapshot {:016x}",
                            member.store.address, info.id);
      }
    }
    const Snapshot* previous = nullptr;
    for (Snapshot& snapshot : snapshots_) {
      if (snapshot.volume != &volume) continue;
      // The survivor of a forced recovery may lack a marker or a deletion.
      const bool is_recovered = snapshot.recovery_count < recovery_count;
      if (snapshot.is_deleted && settings.HasId(snapshot.id) && !is_recovered)
        co_return MakeError(ErrorCode::kConflict, "snapshot {:016x} has returned", snapshot.id);
      if (snapshot.may_be_deleted || (is_recovered && !reply->list.IsReadable(snapshot.id)))
        continue;
      const Status read = co_await Read(snapshot, member);
      if (!read)
        co_return MakeError(read.error().code, "snapshot {:016x} of {}", snapshot.id,
                            read.error().message);
      if (!settings.HasId(snapshot.id) && !is_recovered)
        co_return MakeError(ErrorCode::kNotFound, "the layout lacks snapshot {:016x}", snapshot.id);
      // Concurrent creations may end in either order, and the request then fails.
      if (previous != nullptr) std::ignore = co_await CheckChanges(*previous, snapshot, member);
      previous = &snapshot;
    }
  }
  co_return Status();
}

void SnapshotOperator::CheckConvergence() {
  for (CheckedVolume* volume : cluster_.GetVolumes()) {
    Status status;
    const auto has_converged = [&] {
      return (status = cluster_.GetSimulation().RunTask(CheckMembers(*volume))).has_value();
    };
    if (!cluster_.PollUntil(has_converged, kConvergenceTimeout) && !status)
      cluster_.GetChecker().Fail(fmt::format("P9: {}", status.error().message));
  }
}

}  // namespace walbd::sim
