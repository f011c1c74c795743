// Opens a store, and splits it into shards.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "io/concurrency.h"
#include "store/device_handle.h"
#include "store/disk_store.h"
#include "store/foreign_signatures.h"
#include "store/replica_loader.h"
#include "store/shard_layout.h"

namespace walbd {
namespace {

constexpr Duration kMovePollInterval = 1ms;

bool IsOutOfSpace(const Status& status) {
  return !status && status.error().code == ErrorCode::kNoSpace;
}

// Returns how many last extents no checkpoint uses and no replica has been promised.
uint64_t CountSpareLastExtents(const StoreCore& core) {
  CheckpointedExtents extents;
  for (const auto& replica : core.replicas) WALBD_CHECK(ListExtents(*replica, extents));
  const Roaring used_extents = extents.mapped | extents.spill | extents.preserved;
  const uint64_t extent_count = core.superblock.extent_count;
  const double reserved_count =
      static_cast<double>(core.PublishReservation()) / core.shared->options.overcommit_ratio;
  const uint64_t needed_count =
      std::max<uint64_t>(used_extents.isEmpty() ? 0 : used_extents.maximum() + 1,
                         static_cast<uint64_t>(std::ceil(reserved_count)));
  return std::min(extent_count - std::min(extent_count, needed_count),
                  core.shared->extents.GetSpareCount());
}

// Returns the split of the store on `device`, or nothing if it keeps its single shard for now.
Task<Result<std::optional<StoreSplit>>> BootForSplit(EventLoop& loop, Device& device,
                                                     std::shared_ptr<SharedStore> shared) {
  OperationCounter operations;
  const std::shared_ptr<Device> borrowed(&device, [](Device*) {});
  auto store = std::make_unique<DiskStore>(
      loop, std::make_unique<DeviceHandle>(borrowed, operations), std::move(shared), 0);
  std::optional<StoreSplit> split;
  Status status = co_await store->RunUntilFailure(store->PrepareSplit(split));
  store.reset();
  co_await operations.WaitUntilAtMost(0);
  // An unsynced write of that store must not become durable after the split.
  if (status) status = co_await SyncDevice(device);
  if (IsOutOfSpace(status)) co_return std::nullopt;
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return split;
}

Task<Status> SplitStore(EventLoop& loop, Device& device, std::shared_ptr<SharedStore> shared) {
  const Result<std::optional<StoreSplit>> prepared = co_await BootForSplit(loop, device, shared);
  if (!prepared) co_return std::unexpected(prepared.error());
  const std::optional<StoreSplit>& split = *prepared;
  if (!split) co_return Status();
  const Status written = co_await WriteSplit(device, *split);
  if (!written) co_return IsOutOfSpace(written) ? Status() : written;
  loop.CountEvent("store.split");
  spdlog::info("store {:016x} now has {} shards", split->superblock.store_id, split->shards.size());
  co_return Status();
}

Task<Result<Superblock>> ReadSuperblockAndYield(EventLoop& loop, Device& device) {
  Result<Superblock> superblock = co_await ReadSuperblock(device);
  co_await Sleep(loop, Duration::zero());  // The device is not destroyed inside its own callback.
  co_return superblock;
}

}  // namespace

Task<Result<RecoveryResult>> DiskStore::Recover() {
  // After a crash of the process alone, what it wrote last may be readable and not durable.
  co_await core_.device.Sync();
  if (Status loaded = co_await header_.Load(); !loaded)
    co_return std::unexpected(std::move(loaded.error()));
  if (core_.shard_index == 0)
    shared_.has_damaged_last_batch = GetJournalDamage() != JournalDamage::kNone;
  Result<RecoveryResult> recovered = co_await RecoverStore(core_);
  const bool has_read_error =
      recovered ? recovered->store.has_read_error
                : core_.device.HasReadErrors() || shared_.has_checkpoint_read_error;
  if (has_read_error && !shared_.options.accepts_read_errors) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "a block of the journal, of a spill or of the checkpoint log is unreadable");
  }
  if (recovered) co_await core_.checkpoints.EraseUnreadableCheckpoint();
  co_return recovered;
}

Task<Status> DiskStore::RepairHeader() {
  const Status erased = co_await EraseSignaturesInUnusedSpace(core_.device.GetRawDevice(),
                                                              shared_.superblock, shared_.extents);
  if (!erased) co_return erased;
  header_.StartRepair(shared_.options.min_format_version);
  co_await header_.WaitUntilDurableOrOutOfSpace();
  // A superblock that has missed the split must not lead to the earlier checkpoint log.
  if (GetShardCount() > 1)
    co_await core_.device.UpdateCopies(kRootOffsets, Buffer::AllocateZeroed(kBlockSize));
  co_return Status();
}

uint64_t DiskStore::ComputeRestartProgress(const StoreFindings& findings) const {
  const uint64_t progress = findings.shard_progress[core_.shard_index];
  if (core_.shard_index != 0) return progress;
  const uint64_t total =
      std::accumulate(findings.shard_progress.begin(), findings.shard_progress.end(), uint64_t{0});
  const uint64_t published =
      shared_.options.published_progress.value_or(StoreProgress()).durable_position;
  return progress + std::max(total, published) - total;
}

// Every shard derives the same verdict from the merged findings. Shard 0 records it before any
// shard overwrites the evidence, and clears it when all have marked their replicas.
Task<Status> DiskStore::Boot() {
  const Result<RecoveryResult> recovered = co_await Recover();
  if (!recovered) co_return std::unexpected(recovered.error());
  const bool is_first_shard = core_.shard_index == 0;
  if (is_first_shard) {
    if (Status repaired = co_await RepairHeader(); !repaired) co_return repaired;
  }

  const StoreFindings& findings = recovered->store;
  const JournalState& state = recovered->shard.state;
  const StoreProgress expected = shared_.options.published_progress.value_or(StoreProgress());
  const bool is_old_copy = findings.progress.IsBehind(expected) || findings.is_behind_witness;
  const JournalDamage damage = std::max(findings.damage, GetJournalDamage());
  const bool has_lost_batch = damage == JournalDamage::kDurableBatch;
  const bool is_suspect = is_old_copy || has_lost_batch;
  // New stamps and the boot records overwrite the evidence.
  if (is_first_shard && GetFormatVersion() >= kFeatureFormatVersion) {
    co_await RecordJournalDamage(is_suspect && GetShardCount() > 1 ? JournalDamage::kDurableBatch
                                                                   : damage);
  }
  if (is_first_shard && is_suspect) {
    core_.loop.CountEvent(has_lost_batch ? "store.lost_header" : "store.old_copy");
    spdlog::error(
        "store {:016x} {}; every replica on it will be replaced", core_.superblock.store_id,
        has_lost_batch ? "has a damaged journal batch" : "is behind its published progress");
  }
  if (is_first_shard && !is_suspect && damage == JournalDamage::kLastBatch)
    core_.loop.CountEvent("store.damaged_last_batch");
  was_closed_cleanly_ = findings.is_closed;
  boot_count_ = std::max(findings.max_boot_count, expected.boot_count) + 1;
  progress_offset_ = ComputeRestartProgress(findings) - state.position;
  shared_.SetProgress(core_.shard_index, GetShardProgress());
  unfinished_move_count_ = std::ranges::count(core_.replicas, true, &ReplicaRecord::has_moved);
  if (unfinished_move_count_ > 0) ++shared_.move_source_count;
  if (Status ready = co_await WaitForAllShards(); !ready) co_return ready;

  std::vector<std::shared_ptr<ReplicaRecord>> moved_replicas;
  const auto on_removed = [this] {
    if (--unfinished_move_count_ == 0) --shared_.move_source_count;
  };
  for (const auto& record : core_.replicas) {
    if (record->has_moved && record->is_deleted) {
      RemoveMovedReplica(*record, on_removed);
    } else if (record->has_moved) {
      moved_replicas.push_back(record);
    } else if (!record->is_deleted) {
      AddLog(*record);
    }
  }
  const Status started =
      co_await core_.journal.StartWriting(state, boot_count_, damage != JournalDamage::kNone);
  if (!started) co_return started;
  // The boot record may need the flusher to free space, unless it replaces a lost header. Before
  // format version 4, an earlier checkpoint could hide that loss from the next recovery.
  const bool delays_flusher = recovered->shard.damage == JournalDamage::kDurableBatch;
  if (!delays_flusher) StartFlushing();
  co_await JournalStoreRecord(is_suspect ? RecordKind::kSuspectBoot : RecordKind::kBoot,
                              progress_offset_);
  if (delays_flusher) StartFlushing();
  for (const auto& record : moved_replicas) RemoveMovedReplica(*record, on_removed);
  // A deletion can free a full file system only once the store is open. The other shards then
  // suspend their checkpoints, so two sources would wait for each other.
  while (unfinished_move_count_ > 0 &&
         !(core_.device.IsWaitingForSpace() && shared_.move_source_count == 1)) {
    co_await Sleep(core_.loop, kMovePollInterval);
  }
  core_.PublishReservation();
  if (Status booted = co_await WaitForAllShards(); !booted) co_return booted;
  if (is_first_shard && is_suspect) co_await RecordJournalDamage(JournalDamage::kNone);
  core_.waits_for_move_source = unfinished_move_count_ == 0 && shared_.move_source_count > 0;
  co_return co_await WaitForAllShards();
}

std::optional<Superblock> DiskStore::PlanSplit() const {
  if (GetShardCount() > 1) return std::nullopt;
  Superblock superblock = shared_.superblock;
  superblock.format_version = GetFormatVersion();
  return PlanShards(superblock, core_.replicas.size(), CountSpareLastExtents(core_),
                    shared_.options);
}

Task<Status> DiskStore::PrepareSplit(std::optional<StoreSplit>& split) {
  core_.is_open_for_split = true;
  if (Status booted = co_await Boot(); !booted) co_return booted;
  TaskGroup timeout_task;
  timeout_task.Spawn(FailWhenOutOfSpace(kNoSpacePollInterval, "the file system is full"));
  co_await flusher_.Drain();
  std::optional<Superblock> superblock = PlanSplit();
  if (!superblock) co_return Status();
  co_await flusher_.StopAtFullCheckpoint();
  // This boot has served nothing, so the next one takes its number.
  JournalState state = core_.flushed_state;
  state.boot_count = boot_count_ - 1;
  state.is_closed = was_closed_cleanly_;
  split = co_await EncodeSplit(core_, std::move(*superblock), state);
  co_return Status();
}

Task<Result<std::shared_ptr<SharedStore>>> PrepareStore(EventLoop& loop, Device& device,
                                                        StoreOptions options) {
  Result<Superblock> superblock = co_await ReadSuperblockAndYield(loop, device);
  if (!superblock) co_return std::unexpected(superblock.error());
  Superblock raised = *superblock;
  raised.format_version = std::max(raised.format_version, options.min_format_version);
  if (raised.GetShardCount() == 1 && PlanShards(raised, 0, raised.extent_count, options)) {
    const auto shared = std::make_shared<SharedStore>(*superblock, options);
    const Status status = co_await SplitStore(loop, device, shared);
    superblock = co_await ReadSuperblockAndYield(loop, device);
    if (!status) co_return std::unexpected(status.error());
    if (!superblock) co_return std::unexpected(superblock.error());
    options.max_shard_count = 1;  // CanSplit must not ask for a postponed split again and again.
  }
  co_return std::make_shared<SharedStore>(std::move(*superblock), options);
}

Task<Result<std::unique_ptr<Store>>> Store::OpenShard(EventLoop& loop,
                                                      std::unique_ptr<Device> device,
                                                      std::shared_ptr<SharedStore> shared,
                                                      uint32_t shard_index) {
  auto store = std::make_unique<DiskStore>(loop, std::move(device), shared, shard_index);
  const Status status = co_await store->RunUntilFailure(store->Boot());
  if (status) co_return std::unique_ptr<Store>(std::move(store));
  shared->flushes.Fail(status.error());
  co_return std::unexpected(shared->flushes.GetStatus().error());
}

Task<Result<std::unique_ptr<Store>>> Store::Open(EventLoop& loop, std::unique_ptr<Device> device,
                                                 StoreOptions options) {
  Result<Superblock> superblock = co_await ReadSuperblockAndYield(loop, *device);
  if (!superblock) co_return std::unexpected(superblock.error());
  if (superblock->GetShardCount() > 1)
    co_return MakeError(ErrorCode::kUnsupported, "the store has {} shards",
                        superblock->GetShardCount());
  const auto shared = std::make_shared<SharedStore>(std::move(*superblock), options);
  Task<Result<std::unique_ptr<Store>>> opening = OpenShard(loop, std::move(device), shared, 0);
  co_return co_await std::move(opening);
}

Task<Result<std::vector<std::unique_ptr<Store>>>> Store::OpenAllShards(
    EventLoop& loop, std::unique_ptr<Device> device, StoreOptions options) {
  const std::shared_ptr<Device> shared_device = std::move(device);
  const Result<std::shared_ptr<SharedStore>> shared =
      co_await PrepareStore(loop, *shared_device, options);
  if (!shared) co_return std::unexpected(shared.error());
  std::vector<Result<std::unique_ptr<Store>>> results(walbd::GetShardCount(**shared));
  const IndexedTask open_shard = [&](size_t index) {
    return AssignResult(OpenShard(loop, std::make_unique<DeviceHandle>(shared_device), *shared,
                                  static_cast<uint32_t>(index)),
                        results[index]);
  };
  co_await RunConcurrently(loop, results.size(), results.size(), open_shard);
  std::vector<std::unique_ptr<Store>> shards;
  for (Result<std::unique_ptr<Store>>& result : results) {
    if (!result) co_return std::unexpected(std::move(result.error()));
    shards.push_back(std::move(*result));
  }
  co_return shards;
}

}  // namespace walbd
