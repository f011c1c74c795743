#include "store/store.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/flusher.h"
#include "store/foreign_signatures.h"
#include "store/lost_checksum_reporter.h"
#include "store/recovery.h"
#include "store/store_core.h"
#include "store/store_header.h"
#include "store/stored_replica.h"

namespace walbd {
namespace {

// A full checkpoint with every replica's spill at its limit still fits in a quarter of the
// checkpoint log.
constexpr uint64_t kCheckpointLogBytesPerReplica = 512 * kKiB;

constexpr Duration kCloseNoSpaceTimeout = 5s;

class DiskStore final : public Store {
 public:
  DiskStore(EventLoop& loop, std::unique_ptr<Device> device, const Superblock& superblock,
            const StoreOptions& options)
      : core_(loop, std::move(device), superblock, [this] { OnDurable(); }),
        flusher_(core_, options.flusher_count) {
    core_.overcommit_ratio = options.overcommit_ratio;
  }

  Task<Status> Boot(StoreOptions options);
  // Returns when `task` has finished or the store has failed.
  Task<Status> RunUntilFailure(Task<Status> task);

  void SetFailureHandler(Callback<Error> on_failure) override {
    core_.device.SetFailureHandler(std::move(on_failure));
  }
  StoreIdentity GetIdentity() const override {
    return {.cluster_id = core_.superblock.cluster_id, .store_id = core_.superblock.store_id};
  }
  StoreProgress GetProgress() const override {
    return {.boot_count = boot_count_,
            .durable_position = core_.journal.GetDurablePosition() + progress_offset_};
  }
  StoreStatistics GetStatistics() const override;
  std::string DescribeDeviceFault() const override { return core_.device.DescribeFault(); }
  bool IsDeviceWriteOnly() const override { return core_.device.IsWriteOnly(); }
  Task<bool> IsDeviceReadable() override { return core_.device.IsSuperblockReadable(); }
  uint64_t GetReadErrorCount() const override { return core_.device.GetReadErrorCount(); }
  std::string DescribeSpaceShortage() const override;
  const DurationHistogram& GetJournalWriteLatency() const override {
    return core_.journal.GetWriteLatency();
  }
  uint32_t GetFormatVersion() const override { return header_.GetFormatVersion(); }
  void RaiseFormatVersion(uint32_t version) override { header_.RaiseFormatVersion(version); }
  Task<> WaitForFormatVersion(uint32_t version) override {
    return header_.WaitForFormatVersion(version);
  }
  ByteSpan GetProperty(StoreProperty key) const override { return header_.GetProperty(key); }
  void SetProperty(StoreProperty key, ByteSpan value, Callback<> done) override {
    header_.SetProperty(key, value, std::move(done));
  }
  Task<> ScrubMetadata() override {
    header_.StartScrub();
    co_await header_.WaitUntilDurableOrOutOfSpace();
    co_await core_.checkpoints.ScrubMirrors();
  }
  bool WasClosedCleanly() const override { return was_closed_cleanly_; }
  bool HasDamagedLastBatch() const override { return GetJournalDamage() != JournalDamage::kNone; }
  Task<> ClearDamagedLastBatch() override { return RecordJournalDamage(JournalDamage::kNone); }
  std::vector<ReplicaLog*> GetReplicas() override;
  Result<ReplicaLog*> CreateReplica(uint64_t replica_id, uint64_t block_count,
                                    ByteSpan metadata) override;
  void DeleteReplica(uint64_t replica_id, Callback<> done) override;
  Task<Status> Close() override { return RunUntilFailure(RecordClose()); }

 private:
  uint64_t GetMaxReplicaCount() const {
    return core_.superblock.checkpoint_log_size / kCheckpointLogBytesPerReplica;
  }
  void OnDurable() {
    flusher_.OnDurable();
    if (!core_.blocked_replicas.empty()) core_.WakeBlockedReplicas();
  }
  StoredReplica& AddLog(ReplicaRecord& record) {
    return *(logs_[record.id] = std::make_unique<StoredReplica>(core_, flusher_, record));
  }
  void StartFlushing() {
    core_.checkpoints.ResumeCompaction();
    flusher_.Start();
  }
  JournalDamage GetJournalDamage() const;
  Task<> RecordJournalDamage(JournalDamage damage);
  Task<Status> JournalStoreRecord(RecordKind kind, uint64_t value);
  Task<> FailWhenOutOfSpace() {
    do {
      co_await Sleep(core_.loop, kCloseNoSpaceTimeout);
    } while (!core_.device.IsWaitingForSpace());
    core_.device.Fail({ErrorCode::kNoSpace, "cannot record a clean stop: the file system is full"});
  }
  Task<Status> RecordClose() {
    TaskGroup timeout_task;
    timeout_task.Spawn(FailWhenOutOfSpace());
    co_await header_.WaitUntilDurableOrOutOfSpace();
    co_return co_await JournalStoreRecord(RecordKind::kClose, 0);
  }

  StoreCore core_;
  StoreHeader& header_ = core_.header;
  LostChecksumReporter lost_checksum_reporter_{core_};
  Flusher flusher_;
  absl::btree_map<uint64_t, std::unique_ptr<StoredReplica>> logs_;
  uint64_t boot_count_ = 0;
  uint64_t progress_offset_ = 0;
  bool was_closed_cleanly_ = false;
};

Task<> ForwardStatus(EventLoop& loop, Task<Status> task, Callback<Status> done) {
  Status status = co_await std::move(task);
  // The caller may destroy the store, so it must not resume inside one of the store's callbacks.
  co_await Sleep(loop, Duration::zero());
  done(std::move(status));
}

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
  co_await durable;
}

Task<Status> DiskStore::JournalStoreRecord(RecordKind kind, uint64_t value) {
  const ControlRecord record{.kind = kind, .value = value};
  for (const auto& replica : core_.replicas) replica->Apply(record);
  core_.journal.AddPendingCommits();
  core_.journal.AddControl(nullptr, record);
  Future<> durable;
  core_.journal.WhenDurable(durable.MakeCallback());
  co_await durable;
  co_return Status();
}

Task<Status> DiskStore::Boot(StoreOptions options) {
  // After a crash of the process alone, what it wrote last may be readable and not durable.
  co_await core_.device.Sync();
  if (Status loaded = co_await header_.Load(); !loaded) co_return loaded;
  const Result<RecoveryResult> recovered = co_await RecoverStore(core_);
  const bool has_read_error = recovered ? recovered->has_read_error : core_.device.HasReadErrors();
  if (has_read_error && !options.accepts_read_errors) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        "a block of the journal, of a spill or of the checkpoint log is unreadable");
  }
  if (!recovered) co_return std::unexpected(recovered.error());
  co_await core_.checkpoints.EraseUnreadableCheckpoint();
  const Status erased = co_await EraseSignaturesInUnusedSpace(
      core_.device.GetRawDevice(), core_.superblock, core_.region.GetAllocator());
  if (!erased) co_return erased;
  header_.StartRepair(options.min_format_version);
  co_await header_.WaitUntilDurableOrOutOfSpace();

  const JournalState& state = recovered->state;
  const StoreProgress expected = options.published_progress.value_or(StoreProgress());
  const uint64_t position = state.position + state.progress_offset;
  const bool is_old_copy =
      state.boot_count < expected.boot_count || position < expected.durable_position;
  const JournalDamage damage = std::max(recovered->damage, GetJournalDamage());
  const bool has_lost_batch = damage == JournalDamage::kDurableBatch;
  const bool is_suspect = is_old_copy || has_lost_batch;
  // New stamps and the boot record overwrite the evidence of the damage.
  if (GetFormatVersion() >= kFeatureFormatVersion) co_await RecordJournalDamage(damage);
  if (is_suspect) {
    core_.loop.CountEvent(has_lost_batch ? "store.lost_header" : "store.old_copy");
    spdlog::error(
        "store {:016x} {}; every replica on it will be replaced", core_.superblock.store_id,
        has_lost_batch ? "has a damaged journal batch" : "is behind its published progress");
  }
  if (!is_suspect && damage == JournalDamage::kLastBatch)
    core_.loop.CountEvent("store.damaged_last_batch");
  was_closed_cleanly_ = state.is_closed;
  boot_count_ = std::max(state.boot_count, expected.boot_count) + 1;
  progress_offset_ = std::max(position, expected.durable_position) - state.position;
  for (const auto& record : core_.replicas) {
    if (!record->is_deleted) AddLog(*record);
  }
  co_await core_.journal.StartWriting(state, boot_count_, damage != JournalDamage::kNone);
  // The boot record may need the flusher to free space, unless it replaces a lost header. Before
  // format version 4, an earlier checkpoint could hide that loss from the next recovery.
  const bool delays_flusher = recovered->damage == JournalDamage::kDurableBatch;
  if (!delays_flusher) StartFlushing();
  Status status = co_await JournalStoreRecord(
      is_suspect ? RecordKind::kSuspectBoot : RecordKind::kBoot, progress_offset_);
  if (delays_flusher) StartFlushing();
  if (is_suspect) co_await RecordJournalDamage(JournalDamage::kNone);
  co_return status;
}

StoreStatistics DiskStore::GetStatistics() const {
  StoreStatistics statistics = core_.statistics;
  const uint64_t extent_count = core_.superblock.extent_count;
  const Journal& journal = core_.journal;
  statistics.capacity_bytes = extent_count * kExtentSize;
  statistics.reserved_bytes = core_.GetReservedExtentCount() * kExtentSize;
  statistics.allocated_bytes = (extent_count - core_.region.GetFreeCount()) * kExtentSize;
  statistics.format_version = GetFormatVersion();
  statistics.replica_count = core_.replicas.size();
  statistics.max_replica_count = GetMaxReplicaCount();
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
  const bool is_full = core_.region.GetSpareCount() == 0 &&
                       core_.GetReservedExtentCount() > core_.superblock.extent_count;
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
  const uint64_t max_count = GetMaxReplicaCount();
  if (core_.replicas.size() >= max_count) {
    return MakeError(ErrorCode::kNoSpace, "the store already holds its maximum of {} replicas",
                     max_count);
  }
  if (Status reserved = core_.CheckReservation(CountReservedExtents(block_count)); !reserved) {
    return std::unexpected(std::move(reserved.error()));
  }
  if (core_.region.GetSpareCount() < kSpillExtentCount) {
    return MakeError(ErrorCode::kNoSpace, "the block region is full");
  }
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

}  // namespace

Task<Result<std::unique_ptr<Store>>> Store::Open(EventLoop& loop, std::unique_ptr<Device> device,
                                                 StoreOptions options) {
  const Result<Superblock> superblock = co_await ReadSuperblock(*device);
  co_await Sleep(loop, Duration::zero());  // The device is not destroyed inside its own callback.
  if (!superblock) co_return std::unexpected(superblock.error());
  auto store = std::make_unique<DiskStore>(loop, std::move(device), *superblock, options);
  Status status = co_await store->RunUntilFailure(store->Boot(options));
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return std::unique_ptr<Store>(std::move(store));
}

}  // namespace walbd
