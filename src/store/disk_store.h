#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <utility>

#include "store/flusher.h"
#include "store/lost_checksum_reporter.h"
#include "store/recovery.h"
#include "store/store.h"
#include "store/store_core.h"
#include "store/store_split.h"
#include "store/stored_replica.h"

namespace walbd {

// The implementation of Store. store_boot.cc has the methods that open it.
class DiskStore final : public Store {
 public:
  DiskStore(EventLoop& loop, std::unique_ptr<Device> device, std::shared_ptr<SharedStore> shared,
            uint32_t shard_index)
      : core_(loop, std::move(device), std::move(shared), shard_index, [this] { OnDurable(); }),
        flusher_(core_) {}

  Task<Status> Boot();
  // Replaces Boot, and sets `split` unless the store cannot be split now. Fails with kNoSpace on a
  // full file system. The store must be destroyed afterwards.
  Task<Status> PrepareSplit(std::optional<StoreSplit>& split);
  // Returns when `task` has finished or the store has failed.
  Task<Status> RunUntilFailure(Task<Status> task);

  uint32_t GetShardIndex() const override { return core_.shard_index; }
  uint32_t GetShardCount() const override { return core_.superblock.GetShardCount(); }
  bool CanSplit() const override { return PlanSplit().has_value(); }
  void SetFailureHandler(Callback<Error> on_failure) override {
    core_.device.SetFailureHandler(std::move(on_failure));
  }
  StoreIdentity GetIdentity() const override {
    return {.cluster_id = core_.superblock.cluster_id, .store_id = core_.superblock.store_id};
  }
  StoreProgress GetProgress() const override;
  StoreStatistics GetStatistics() const override;
  std::string DescribeDeviceFault() const override { return core_.device.DescribeFault(); }
  bool IsDeviceWriteOnly() const override { return core_.device.IsWriteOnly(); }
  Task<bool> IsDeviceReadable() override { return core_.device.IsSuperblockReadable(); }
  uint64_t GetReadErrorCount() const override { return core_.device.GetReadErrorCount(); }
  bool HasSpaceForDamageRecord() const override {
    return !core_.device.IsWaitingForSpace() || core_.throttle.HasSpaceForDamageRecord();
  }
  std::string DescribeSpaceShortage() const override;
  const DurationHistogram& GetJournalWriteLatency() const override {
    return core_.journal.GetWriteLatency();
  }
  uint32_t GetFormatVersion() const override { return header_.GetFormatVersion(); }
  void RaiseFormatVersion(uint32_t version) override {
    if (core_.shard_index == 0) header_.RaiseFormatVersion(version);
  }
  Task<> WaitForFormatVersion(uint32_t version) override {
    return header_.WaitForFormatVersion(version);
  }
  ByteSpan GetProperty(StoreProperty key) const override { return header_.GetProperty(key); }
  void SetProperty(StoreProperty key, ByteSpan value, Callback<> done) override {
    WALBD_CHECK(core_.shard_index == 0);
    header_.SetProperty(key, value, std::move(done));
  }
  Task<> ScrubMetadata() override;
  bool WasClosedCleanly() const override { return was_closed_cleanly_; }
  bool HasDamagedLastBatch() const override { return shared_.has_damaged_last_batch; }
  Task<> ClearDamagedLastBatch() override { return RecordJournalDamage(JournalDamage::kNone); }
  std::vector<ReplicaLog*> GetReplicas() override;
  Result<ReplicaLog*> CreateReplica(uint64_t replica_id, uint64_t block_count,
                                    ByteSpan metadata) override;
  void DeleteReplica(uint64_t replica_id, Callback<> done) override;
  Task<std::shared_ptr<const ReplicaTransfer>> DetachReplica(uint64_t replica_id) override;
  Task<Result<ReplicaLog*>> AdoptReplica(std::shared_ptr<const ReplicaTransfer> transfer) override;
  Task<> FinishMove(uint64_t replica_id) override;
  ReplicaLog* CancelMove(uint64_t replica_id) override;
  Task<Status> Close() override { return RunUntilFailure(RecordClose()); }

 private:
  uint64_t GetShardProgress() const {
    return core_.journal.GetDurablePosition() + progress_offset_;
  }
  void OnDurable() {
    shared_.SetProgress(core_.shard_index, GetShardProgress());
    flusher_.OnDurable();
    if (!core_.blocked_replicas.empty()) core_.WakeBlockedReplicas();
  }
  StoredReplica& AddLog(ReplicaRecord& record) {
    return *(logs_[record.id] = std::make_unique<StoredReplica>(core_, flusher_, record));
  }
  ReplicaRecord& FindRecord(uint64_t replica_id, bool is_departing);
  // Journals the deletion of a replica that has moved, unless the journal has it. `done` runs when
  // the checkpoint without the replica is durable.
  void RemoveMovedReplica(ReplicaRecord& record, Callback<> done);

  Task<Result<RecoveryResult>> Recover();
  Task<Status> RepairHeader();
  // Returns the durable position of `findings`, raised to what witnesses and etcd know.
  uint64_t ComputeRestartProgress(const StoreFindings& findings) const;
  Task<Status> WaitForAllShards() {
    return shared_.WaitForAllShards(core_.loop, core_.shard_index);
  }
  void StartFlushing() {
    core_.checkpoints.ResumeCompaction();
    core_.region.StartPreload();
    flusher_.Start();
  }
  std::optional<Superblock> PlanSplit() const;
  JournalDamage GetJournalDamage() const;
  Task<> RecordJournalDamage(JournalDamage damage);
  Task<> JournalStoreRecord(RecordKind kind, uint64_t value);
  Task<> FailWhenOutOfSpace(Duration timeout, std::string message);
  Task<Status> RecordClose();

  StoreCore core_;
  SharedStore& shared_ = *core_.shared;
  StoreHeader& header_ = core_.header;
  LostChecksumReporter lost_checksum_reporter_{core_};
  Flusher flusher_;
  absl::btree_map<uint64_t, std::unique_ptr<StoredReplica>> logs_;
  uint64_t boot_count_ = 0;
  uint64_t progress_offset_ = 0;
  uint64_t unfinished_move_count_ = 0;  // Of the moves from this shard that Boot has resumed.
  bool was_closed_cleanly_ = false;
};

}  // namespace walbd
