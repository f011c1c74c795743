#include "replica/snapshot_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "protocol/snapshot_client.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

// A lagging log may bring the marker of a deleted snapshot, and the store may lose an index.
constexpr Duration kSnapshotCheckInterval = 2s;
constexpr size_t kMaxDamagedSnapshotBlocks = 4096;
constexpr uint64_t kSnapshotScrubBatchBlocks = 32;

}  // namespace

SnapshotKeeper::SnapshotKeeper(ReplicaCore& core, Repairer& repairer)
    : core_(core), repairer_(repairer) {
  Start();
}

void SnapshotKeeper::Start() {
  if (!snapshots_.HasHadMarker() &&
      core_.metadata.layout.settings.snapshots.request_generation == 0)
    return;
  has_work_.NotifyAll();
  if (deletion_task_.GetTaskCount() == 0) deletion_task_.Spawn(RunDeletions());
  if (repair_task_.GetTaskCount() == 0) repair_task_.Spawn(RunRepairs());
}

Status SnapshotKeeper::CheckCanServeSnapshots() const {
  if (core_.metadata.has_audited_holes) return core_.CheckCanServeData();
  return MakeError(ErrorCode::kUnavailable, "replica {:016x} has not finished its audit of holes",
                   core_.GetReplicaId());
}

SnapshotList SnapshotKeeper::ListSnapshots() const {
  SnapshotList list = snapshots_.ListCommittedSnapshots();
  for (SnapshotInfo& snapshot : list.snapshots)
    snapshot.is_complete &= core_.metadata.has_audited_holes;
  return list;
}

uint64_t SnapshotKeeper::CountDamagedSnapshots() const {
  if (!snapshots_.HasHadMarker()) return 0;
  const SnapshotSettings& settings = core_.metadata.layout.settings.snapshots;
  return std::ranges::count_if(ListSnapshots().snapshots, [&](const SnapshotInfo& snapshot) {
    return (!snapshot.is_complete || damaged_blocks_.contains(snapshot.id)) &&
           !settings.IsDeleted(snapshot.id, snapshot.marker.generation);
  });
}

Task<> SnapshotKeeper::RunDeletions() {
  co_await Sleep(core_.loop, Duration::zero());
  while (true) {
    const uint64_t generation = core_.metadata.layout.generation;
    const SnapshotSettings settings = core_.metadata.layout.settings.snapshots;
    for (const SnapshotInfo& snapshot : snapshots_.ListSnapshots().snapshots) {
      if (!settings.IsDeleted(snapshot.id, snapshot.marker.generation)) continue;
      co_await snapshots_.DeleteSnapshot(snapshot.id);
      core_.loop.CountEvent("replica.snapshot_deleted");
    }
    if (generation == core_.metadata.layout.generation)
      co_await has_work_.Wait(kSnapshotCheckInterval);
  }
}

Task<> SnapshotKeeper::RunRepairs() {
  Backoff retry_delay(50ms, kSnapshotCheckInterval);
  for (uint64_t snapshot_id = 0;;) {
    co_await Sleep(core_.loop, retry_delay.TakeDelay());
    if (!CheckCanServeSnapshots()) continue;
    CopyProgress progress;
    const Status imported = co_await importer_.ImportIncompleteSnapshots(nullptr, progress);
    if (!imported)
      spdlog::debug("volume {}: {}", core_.metadata.layout.name, imported.error().message);
    if (!damaged_blocks_.empty()) {
      // The snapshots take turns, so that a block that no peer has does not block the others.
      const auto next = damaged_blocks_.upper_bound(snapshot_id);
      snapshot_id = (next == damaged_blocks_.end() ? damaged_blocks_.begin() : next)->first;
      const bool is_repaired = co_await RepairBatch(snapshot_id);
      if (is_repaired) retry_delay.Reset();
    } else if (imported) {
      retry_delay.Reset();
      co_await has_work_.Wait(kSnapshotCheckInterval);
    }
  }
}

Task<bool> SnapshotKeeper::RepairBatch(uint64_t snapshot_id) {
  std::vector<BlockRange> ranges;
  const absl::btree_set<uint64_t>& known_blocks = damaged_blocks_.at(snapshot_id);
  // A random start passes the blocks that no peer has.
  auto position = std::next(
      known_blocks.begin(),
      known_blocks.size() > kMaxReadBlocks ? core_.loop.GenerateRandom() % known_blocks.size() : 0);
  for (size_t count = 0; count < kMaxReadBlocks && position != known_blocks.end(); ++count)
    AppendBlock(ranges, *position++);
  std::vector<Member> peers = core_.GetPeers();
  const Result<BlockData> copy = co_await ReadSnapshotFromMembers(
      core_.context.GetPeers(), peers, snapshot_id, ranges, ReadPriority::kForeground);
  if (copy) std::ignore = co_await snapshots_.RepairBlocks(snapshot_id, ranges, *copy);
  const Result<BlockData> data = co_await ReadBlocks(snapshot_id, ranges);
  if (!data) {
    const bool is_deleted = data.error().code == ErrorCode::kNotFound;
    if (is_deleted) damaged_blocks_.erase(snapshot_id);
    co_return is_deleted;
  }
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    if (std::ranges::binary_search(data->damaged_indexes, index)) continue;
    core_.loop.CountEvent("replica.snapshot_block_repaired");
    damaged_blocks_[snapshot_id].erase(blocks[index]);
  }
  if (damaged_blocks_[snapshot_id].empty()) damaged_blocks_.erase(snapshot_id);
  co_return data->damaged_indexes.empty();
}

Task<Result<BlockData>> SnapshotKeeper::ReadBlocks(uint64_t snapshot_id,
                                                   std::vector<BlockRange> ranges) {
  Result<BlockData> data = co_await snapshots_.ReadBlocks(snapshot_id, ranges);
  if (data && !data->damaged_indexes.empty()) {
    // A block that has not changed since the snapshot is the volume's.
    const BlockData live_data = co_await core_.ReadBlocks(ranges);
    if (core_.CanServeData()) repairer_.AddDamagedBlocks(ranges, live_data);
  }
  // A resync may have started to overwrite the blocks.
  if (Status status = core_.CheckCanServeData(); !status) co_return std::unexpected(status.error());
  if (data) AddDamagedBlocks(snapshot_id, ranges, *data);
  co_return data;
}

void SnapshotKeeper::AddDamagedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                                      const BlockData& data) {
  if (data.damaged_indexes.empty()) return;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  const auto [position, is_first] = damaged_blocks_.try_emplace(snapshot_id);
  if (is_first) {
    spdlog::warn("volume {}: block {} of snapshot {:016x} is damaged in replica {:016x}",
                 core_.metadata.layout.name, blocks[data.damaged_indexes.front()], snapshot_id,
                 core_.GetReplicaId());
  }
  for (const uint32_t index : data.damaged_indexes) {
    if (position->second.size() < kMaxDamagedSnapshotBlocks) position->second.insert(blocks[index]);
  }
  has_work_.NotifyAll();
}

Task<> SnapshotKeeper::ScrubSnapshots(const BatchPacer& wait_for_batch) {
  for (const SnapshotInfo& snapshot : snapshots_.ListSnapshots().snapshots) {
    for (uint64_t block = 0; block < core_.log.GetBlockCount() && core_.CanServeData();) {
      const Result<BlockList> page = co_await snapshots_.ListChangedBlocks(
          snapshot.id, snapshot.marker.seq + 1, block, core_.log.GetBlockCount());
      if (!page) break;
      block = page->end_block;
      for (const std::vector<BlockRange>& batch :
           SplitRanges(page->ranges, kSnapshotScrubBatchBlocks)) {
        co_await wait_for_batch(CountBlocks(batch) * kBlockSize);
        const Result<BlockData> data = co_await ReadBlocks(snapshot.id, batch);
        if (!data) break;
      }
    }
  }
}

}  // namespace walbd
