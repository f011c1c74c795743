#include "replica/snapshot_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/backoff.h"
#include "protocol/snapshot_client.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

// A lagging log may bring the marker of a deleted snapshot, and the store may lose an index.
constexpr Duration kSnapshotCheckInterval = 2s;
constexpr uint64_t kSnapshotScrubBatchBlocks = 32;

Task<> WaitForReadBudget(ReplicaCore& core, uint64_t size_bytes) {
  co_await core.context.GetBackground().Acquire(BackgroundWork::kRead, size_bytes, &core);
}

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
  const auto is_damaged = [&](const SnapshotInfo& snapshot) {
    return (!snapshot.is_complete || damaged_blocks_.HasSnapshot(snapshot.id) ||
            disputed_blocks_.HasSnapshot(snapshot.id) ||
            snapshot.id == importer_.GetLostIndexSnapshotId()) &&
           !settings.IsDeleted(snapshot.id, snapshot.marker.generation);
  };
  const uint64_t count = std::ranges::count_if(ListSnapshots().snapshots, is_damaged);
  return count == 0 && (needs_rescan_ || is_rescanning_) ? 1 : count;
}

std::vector<uint64_t> SnapshotKeeper::ListMissingSnapshots() const {
  const std::vector<SnapshotRecord>& records = core_.metadata.layout.settings.snapshots.records;
  if (records.empty()) return {};
  std::vector<SnapshotInfo> list = snapshots_.ListCommittedSnapshots().snapshots;
  // The end of the resync calls SnapshotSet::StartImport.
  const std::optional<ResyncRecord>& resync = core_.metadata.resync;
  if (resync && (snapshots_.IsPreparedForResync() || !resync->HasOnlyLoggedBlocks())) {
    std::erase_if(list, [&resync](const SnapshotInfo& snapshot) {
      return snapshot.marker.seq > resync->GetTrustedSnapshotSeq();
    });
    if (!snapshots_.IsPreparedForResync()) list.clear();
  }
  std::vector<uint64_t> readable_ids;
  for (const SnapshotInfo& snapshot : list | std::views::reverse) {
    if (!snapshot.is_complete && !snapshot.is_covered) break;
    if (snapshot.is_complete) readable_ids.push_back(snapshot.id);
  }
  std::ranges::sort(readable_ids);
  std::vector<uint64_t> missing_ids;
  for (const SnapshotRecord& record : records) {
    if (!std::ranges::binary_search(readable_ids, record.id)) missing_ids.push_back(record.id);
  }
  return missing_ids;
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
  needs_rescan_ |= std::exchange(is_rescanning_, false);  // A resync has interrupted it.
  while (true) {
    co_await Sleep(core_.loop, retry_delay.TakeDelay());
    if (!CheckCanServeSnapshots()) continue;
    co_await importer_.AddMissingSnapshots();
    CopyProgress progress;
    const Status imported = co_await importer_.ImportIncompleteSnapshots(nullptr, progress);
    if (!imported)
      spdlog::debug("volume {}: {}", core_.metadata.layout.name, imported.error().message);
    if (needs_rescan_ && damaged_blocks_.IsEmpty() && disputed_blocks_.IsEmpty())
      co_await RescanSnapshots();
    bool has_progress = false;
    if (!damaged_blocks_.IsEmpty())
      has_progress = co_await RepairBatch(damaged_blocks_.SelectBatch(core_.loop));
    if (!disputed_blocks_.IsEmpty()) {
      const bool is_decided = co_await DecideBatch(disputed_blocks_.SelectBatch(core_.loop));
      has_progress |= is_decided;
    }
    const bool has_blocks =
        needs_rescan_ || !damaged_blocks_.IsEmpty() || !disputed_blocks_.IsEmpty();
    SaveDamageFlag(has_blocks);
    const bool is_idle = !has_blocks && imported;
    if (has_progress || is_idle) retry_delay.Reset();
    if (is_idle) co_await has_work_.Wait(kSnapshotCheckInterval);
  }
}

Task<> SnapshotKeeper::RescanSnapshots() {
  needs_rescan_ = false;
  is_rescanning_ = true;
  const BatchPacer pace = [this](uint64_t size_bytes) {
    return WaitForReadBudget(core_, size_bytes);
  };
  co_await ScrubSnapshots(pace);
  is_rescanning_ = false;
}

void SnapshotKeeper::SaveDamageFlag(bool has_damaged_snapshots) {
  if (std::exchange(core_.metadata.has_damaged_snapshots, has_damaged_snapshots) !=
      has_damaged_snapshots)
    core_.SaveMetadata();
}

void SnapshotKeeper::AddBlock(SnapshotBlockMap& blocks, uint64_t snapshot_id, uint64_t block) {
  if (!blocks.AddBlock(snapshot_id, block)) needs_rescan_ = true;
  SaveDamageFlag(true);
  has_work_.NotifyAll();
}

void SnapshotKeeper::AddDisputedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges) {
  if (!ranges.empty() && !disputed_blocks_.HasSnapshot(snapshot_id)) {
    spdlog::warn("volume {}: replica {:016x} and a peer differ in block {} of snapshot {:016x}",
                 core_.metadata.layout.name, core_.GetReplicaId(), ranges.front().first,
                 snapshot_id);
  }
  for (const uint64_t block : ExpandRanges(ranges)) AddBlock(disputed_blocks_, snapshot_id, block);
}

Task<bool> SnapshotKeeper::DecideBatch(SnapshotBlockMap::Batch batch) {
  const Result<BlockData> data = co_await ReadBlocks(batch.snapshot_id, batch.ranges);
  if (!data) {
    const bool is_deleted = data.error().code == ErrorCode::kNotFound;
    if (is_deleted) disputed_blocks_.RemoveSnapshot(batch.snapshot_id);
    co_return is_deleted;
  }
  const std::vector<uint64_t> blocks =
      co_await comparer_.DecideBlocks(batch.snapshot_id, batch.ranges, *data);
  for (const uint64_t block : blocks) disputed_blocks_.RemoveBlock(batch.snapshot_id, block);
  co_return blocks.size() == CountBlocks(batch.ranges);
}

void SnapshotKeeper::FetchUnreadableBlocks(uint64_t snapshot_id,
                                           std::span<const BlockRange> ranges) {
  if (fetch_task_.GetTaskCount() == 0)
    fetch_task_.Spawn(RunFetch(snapshot_id, {ranges.begin(), ranges.end()}));
}

Task<> SnapshotKeeper::RunFetch(uint64_t snapshot_id, std::vector<BlockRange> ranges) {
  // The flusher may give the blocks up. A repair reads them again, and forgets the intact ones.
  for (const uint64_t block : ExpandRanges(ranges)) AddBlock(damaged_blocks_, snapshot_id, block);
  std::vector<Member> peers = core_.GetPeers();
  for (const std::vector<BlockRange>& batch : SplitRanges(ranges, kMaxReadBlocks)) {
    const Result<BlockData> data = co_await ReadSnapshotFromMembers(
        core_.context.GetPeers(), peers, snapshot_id, batch, ReadPriority::kForeground);
    if (data) snapshots_.SupplyBlocks(snapshot_id, batch, *data);
  }
}

Task<bool> SnapshotKeeper::RepairBatch(SnapshotBlockMap::Batch batch) {
  const auto& [snapshot_id, ranges] = batch;
  std::vector<Member> peers = core_.GetPeers();
  const Result<BlockData> copy = co_await ReadSnapshotFromMembers(
      core_.context.GetPeers(), peers, snapshot_id, ranges, ReadPriority::kForeground);
  if (copy) std::ignore = co_await snapshots_.RepairBlocks(snapshot_id, ranges, *copy);
  const Result<BlockData> data = co_await ReadBlocks(snapshot_id, ranges);
  if (!data) {
    const bool is_deleted = data.error().code == ErrorCode::kNotFound;
    if (is_deleted) damaged_blocks_.RemoveSnapshot(snapshot_id);
    co_return is_deleted;
  }
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    if (std::ranges::binary_search(data->damaged_indexes, index)) continue;
    core_.loop.CountEvent("replica.snapshot_block_repaired");
    damaged_blocks_.RemoveBlock(snapshot_id, blocks[index]);
  }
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
  if (!damaged_blocks_.HasSnapshot(snapshot_id)) {
    spdlog::warn("volume {}: block {} of snapshot {:016x} is damaged in replica {:016x}",
                 core_.metadata.layout.name, blocks[data.damaged_indexes.front()], snapshot_id,
                 core_.GetReplicaId());
  }
  for (const uint32_t index : data.damaged_indexes)
    AddBlock(damaged_blocks_, snapshot_id, blocks[index]);
}

Task<> SnapshotKeeper::ScrubSnapshots(const BatchPacer& wait_for_batch) {
  for (const SnapshotInfo& snapshot : snapshots_.ListSnapshots().snapshots) {
    // A peer that has failed would delay each batch by a timeout.
    bool is_compared = core_.metadata.has_audited_holes;
    for (uint64_t block = 0; block < core_.log.GetBlockCount() && core_.CanServeData();) {
      const Result<BlockList> page = co_await snapshots_.ListChangedBlocks(
          snapshot.id, snapshot.marker.seq + 1, block, core_.log.GetBlockCount());
      if (!page) break;
      block = page->end_block;
      for (const std::vector<BlockRange>& batch :
           SplitRanges(page->ranges, kSnapshotScrubBatchBlocks)) {
        co_await wait_for_batch(CountBlocks(batch) * kBlockSize);
        const Result<BlockData> data = co_await ReadBlocks(snapshot.id, batch);
        // A lost page of an index fails only the batches that need it.
        if (!data && !snapshots_.HasUnreadableIndex()) break;
        if (!data || !is_compared) continue;
        const Result<std::vector<BlockRange>> differing =
            co_await comparer_.FindDifferences(snapshot.id, batch, *data);
        is_compared = differing.has_value();
        if (differing) AddDisputedBlocks(snapshot.id, *differing);
      }
    }
  }
}

}  // namespace walbd
