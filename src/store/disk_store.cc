#include "store/disk_store.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "store/replica_mover.h"

namespace walbd {
namespace {

constexpr Duration kCloseNoSpaceTimeout = 5s;

Task<> ForwardStatus(EventLoop& loop, Task<Status> task, Callback<Status> done) {
  Status status = co_await std::move(task);
  // The caller may destroy the store, so it must not resume inside one of the store's callbacks.
  co_await Sleep(loop, Duration::zero());
  done(std::move(status));
}

}  // namespace

Task<Status> DiskStore::RunUntilFailure(Task<Status> task) {
  Future<Status> result;
  SetFailureHandler(
      [done = result.MakeCallback()](Error error) { done(std::unexpected(std::move(error))); });
  TaskGroup tasks;
  tasks.Spawn(ForwardStatus(core_.loop, std::move(task), result.MakeCallback()));
  Status status = co_await result;
  co_await Sleep(core_.loop, Duration::zero());  // Lets the task finish before it is destroyed.
  SetFailureHandler(nullptr);
  co_return status;
}

JournalDamage DiskStore::GetJournalDamage() const {
  const ByteSpan value = GetProperty(StoreProperty::kJournalDamage);
  if (value.empty()) return JournalDamage::kNone;
  return std::min(JournalDamage{value.front()}, JournalDamage::kLast);
}

Task<> DiskStore::RecordJournalDamage(JournalDamage damage) {
  if (damage == GetJournalDamage()) co_return;
  Future<> durable;
  SetProperty(StoreProperty::kJournalDamage, Encode(damage), durable.MakeCallback());
  shared_.has_damaged_last_batch = damage != JournalDamage::kNone;
  co_await durable;
}

Task<> DiskStore::JournalStoreRecord(RecordKind kind, uint64_t value) {
  const ControlRecord record{.kind = kind, .value = value};
  for (const auto& replica : core_.replicas) replica->Apply(record);
  core_.journal.AddPendingCommits();
  core_.journal.AddControl(nullptr, record);
  Future<> durable;
  core_.journal.WhenDurable(durable.MakeCallback());
  co_await durable;
}

Task<> DiskStore::FailWhenOutOfSpace(Duration timeout, std::string message) {
  do {
    co_await Sleep(core_.loop, timeout);
  } while (!core_.device.IsWaitingForSpace());
  core_.device.Fail({ErrorCode::kNoSpace, std::move(message)});
}

Task<Status> DiskStore::RecordClose() {
  TaskGroup timeout_task;
  timeout_task.Spawn(FailWhenOutOfSpace(kCloseNoSpaceTimeout,
                                        "cannot record a clean stop: the file system is full"));
  co_await header_.WaitUntilDurableOrOutOfSpace();
  co_await JournalStoreRecord(RecordKind::kClose, 0);
  co_return Status();
}

Task<> DiskStore::ScrubMetadata() {
  if (core_.shard_index == 0) header_.StartScrub();
  co_await header_.WaitUntilDurableOrOutOfSpace();
  co_await core_.checkpoints.ScrubMirrors();
}

StoreProgress DiskStore::GetProgress() const {
  StoreProgress progress{.boot_count = boot_count_, .durable_position = GetShardProgress()};
  if (GetShardCount() == 1) return progress;
  std::vector<uint64_t>& positions = progress.shard_positions = shared_.ListProgress();
  positions[core_.shard_index] = GetShardProgress();
  progress.durable_position = std::accumulate(positions.begin(), positions.end(), uint64_t{0});
  return progress;
}

StoreStatistics DiskStore::GetStatistics() const {
  StoreStatistics statistics = core_.statistics;
  const uint64_t extent_count = core_.superblock.GetDataExtentCount();
  const Journal& journal = core_.journal;
  statistics.capacity_bytes = extent_count * kExtentSize;
  statistics.reserved_bytes = core_.PublishReservation() * kExtentSize;
  statistics.allocated_bytes = (extent_count - shared_.extents.GetFreeCount()) * kExtentSize;
  statistics.format_version = GetFormatVersion();
  statistics.replica_count = core_.replicas.size();
  statistics.max_replica_count = core_.superblock.GetMaxReplicaCount();
  statistics.extent_bytes = kExtentSize;
  statistics.replica_overhead_bytes = kSpillExtentCount * kExtentSize;
  statistics.journal_size_bytes = core_.superblock.journal_size;
  statistics.journal_unflushed_bytes = journal.GetHead() - journal.GetTail();
  uint64_t retained_position = journal.GetTail();
  for (const auto& replica : core_.replicas) {
    if (std::max(replica->freed_seq, replica->released_seq) < replica->flushed_seq) {
      retained_position = std::min(retained_position, replica->entries.front().batch_position);
    }
    if (replica->settings.is_suspect) {
      const uint64_t full_count = DivideRoundingUp(replica->GetReservedBlockCount(), kExtentBlocks);
      statistics.released_bytes += (full_count - replica->extents.GetCount()) * kExtentSize;
    }
    for (const LogEntry& entry : replica->base.spill.entries) {
      statistics.spilled_bytes += entry.checksums.size() * kBlockSize;
    }
  }
  statistics.journal_retained_bytes =
      journal.GetTail() - std::max(retained_position, journal.GetIntactPosition());
  statistics.journal_batch_count = journal.GetBatchCount();
  statistics.journal_written_bytes = journal.GetWrittenBytes();
  statistics.metadata_written_bytes = core_.checkpoints.GetWrittenBytes();
  statistics.throttle_delay_ns = core_.throttle.GetTotalDelay().count();
  statistics.flusher_busy_ns = flusher_.GetBusyTime().count();
  return statistics;
}

std::string DiskStore::DescribeSpaceShortage() const {
  if (core_.device.IsWaitingForSpace()) return "its file system is full";
  const bool is_full = shared_.extents.GetSpareCount() == 0 &&
                       core_.PublishReservation() > core_.superblock.GetDataExtentCount();
  return is_full ? "it is overcommitted and full" : "";
}

std::vector<ReplicaLog*> DiskStore::GetReplicas() {
  std::vector<ReplicaLog*> logs;
  logs.reserve(logs_.size());
  for (const auto& [id, log] : logs_) logs.push_back(log.get());
  return logs;
}

Result<ReplicaLog*> DiskStore::CreateReplica(uint64_t replica_id, uint64_t block_count,
                                             ByteSpan metadata) {
  if (logs_.contains(replica_id)) {
    return MakeError(ErrorCode::kAlreadyExists, "replica {:016x} exists", replica_id);
  }
  if (Status valid = ValidateBlockCount(block_count); !valid) {
    return std::unexpected(std::move(valid.error()));
  }
  Status allowed = core_.CheckReplicaLimit();
  if (allowed) allowed = core_.TryReserve(CountReservedExtents(block_count));
  if (allowed && !core_.region.TryHoldExtents(kSpillExtentCount)) {
    core_.PublishReservation();
    allowed = MakeError(ErrorCode::kNoSpace, "the block region is full");
  }
  if (!allowed) return std::unexpected(std::move(allowed.error()));
  StoredReplica& log = AddLog(core_.AddReplica(replica_id));
  log.Mutate({.kind = RecordKind::kCreate,
              .value = block_count,
              .metadata = {metadata.begin(), metadata.end()}});
  return &log;
}

void DiskStore::DeleteReplica(uint64_t replica_id, Callback<> done) {
  auto log = logs_.extract(replica_id);
  log ? log.mapped()->Delete(std::move(done)) : core_.journal.WhenDurable(std::move(done));
}

ReplicaRecord& DiskStore::FindRecord(uint64_t replica_id, bool is_departing) {
  const auto record = std::ranges::find_if(core_.replicas, [=](const auto& replica) {
    return replica->id == replica_id &&
           (is_departing ? replica->is_departing : !replica->is_deleted);
  });
  WALBD_CHECK(record != core_.replicas.end());
  return **record;
}

Task<std::shared_ptr<const ReplicaTransfer>> DiskStore::DetachReplica(uint64_t replica_id) {
  WALBD_CHECK(GetShardCount() > 1);
  ReplicaRecord& record = FindRecord(replica_id, /*is_departing=*/false);
  logs_.extract(replica_id).mapped()->StartDeparture();
  return ExportReplica(core_, flusher_, record);
}

Task<Result<ReplicaLog*>> DiskStore::AdoptReplica(std::shared_ptr<const ReplicaTransfer> transfer) {
  if (logs_.contains(transfer->replica_id))
    co_return MakeError(ErrorCode::kAlreadyExists, "replica {:016x} exists", transfer->replica_id);
  const Result<ReplicaRecord*> record = co_await ImportReplica(core_, flusher_, *transfer);
  if (!record) co_return std::unexpected(record.error());
  co_return &AddLog(**record);
}

void DiskStore::RemoveMovedReplica(ReplicaRecord& record, Callback<> done) {
  if (record.is_deleted) {
    record.on_deleted = std::move(done);
  } else {
    StoredReplica(core_, flusher_, record).Delete(std::move(done));
  }
}

Task<> DiskStore::FinishMove(uint64_t replica_id) {
  ReplicaRecord& record = FindRecord(replica_id, /*is_departing=*/true);
  DisownExtents(core_, record);
  core_.PublishReservation();
  record.is_departing = record.is_deleted = false;
  Future<> removed;
  RemoveMovedReplica(record, removed.MakeCallback());
  co_await removed;
  core_.loop.CountEvent("store.replica_moved");
}

ReplicaLog* DiskStore::CancelMove(uint64_t replica_id) {
  ReplicaRecord& record = FindRecord(replica_id, /*is_departing=*/true);
  CancelExport(core_, record);
  record.is_departing = record.is_deleted = false;
  return &AddLog(record);
}

}  // namespace walbd
