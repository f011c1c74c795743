#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "store/block_lister.h"
#include "store/flusher.h"
#include "store/page_verifier.h"
#include "store/replica_log.h"
#include "store/replica_reader.h"
#include "store/store_core.h"
#include "store/stored_snapshot_set.h"

namespace walbd {

// The ReplicaLog of a replica in a store: turns each mutation into a journal record.
class StoredReplica final : public ReplicaLog {
 public:
  StoredReplica(StoreCore& core, Flusher& flusher, ReplicaRecord& record)
      : core_(core),
        flusher_(flusher),
        record_(record),
        reader_(core, record),
        lister_(core, record) {}

  // Applies `record` to the replica and journals it.
  void Mutate(ControlRecord record);
  // The object is destroyed after either call.
  void Delete(Callback<> done);
  void StartDeparture();

  void SetObserver(Observer* observer) override;
  uint64_t GetReplicaId() const override { return record_.id; }
  uint64_t GetBlockCount() const override { return record_.settings.block_count; }
  LogPosition GetLastPosition() const override { return record_.GetLastPosition(); }
  uint64_t GetDurableSeq() const override { return record_.durable_seq; }
  uint64_t GetCommitSeq() const override { return record_.commit_seq; }
  uint64_t GetStableSeq() const override { return record_.stable_seq; }
  const EpochHistory& GetEpochs() const override { return record_.epochs; }
  ByteSpan GetMetadata() const override { return record_.settings.metadata; }
  bool IsSuspect() const override { return record_.settings.is_suspect; }

  bool TryAdmit(const LogEntry& entry) override {
    return TryAdmitEntry(entry, /*is_inherited=*/false);
  }
  bool TryAdmitInherited(const LogEntry& entry) override {
    return TryAdmitEntry(entry, /*is_inherited=*/true);
  }
  bool HasSpaceForAttach() const override {
    return !core_.device.IsWaitingForSpace() || core_.throttle.HasSpaceForAttach();
  }
  bool IsLowOnSpace() const override;
  bool TryPinExtent(uint32_t logical_index, uint64_t after_seq) override;
  void UnpinExtents() override;
  void Append(const LogEntry& entry) override;
  uint32_t GetWindowBlocks() const override { return core_.throttle.GetWindowBlocks(); }
  uint8_t SampleFlusherLoadPercent() override { return core_.throttle.SampleFlusherLoadPercent(); }
  void RecordSmallRequest() override { core_.shared->RecordSmallRequest(core_.loop.GetTime()); }
  bool HasSmallRequests() const override {
    return core_.shared->HasSmallRequests(core_.loop.GetTime());
  }
  void Commit(uint64_t seq) override;
  void Release(uint64_t seq) override { record_.Release(seq); }
  void Truncate(uint64_t last_seq) override {
    Mutate({.kind = RecordKind::kTruncate, .value = last_seq});
  }
  void SetMetadata(ByteSpan metadata) override {
    Mutate({.kind = RecordKind::kMetadata, .metadata = {metadata.begin(), metadata.end()}});
  }
  void SetSuspect(bool is_suspect) override {
    Mutate({.kind = RecordKind::kSuspect, .value = is_suspect ? 1U : 0U});
  }
  Status CheckFullReservation() const override;
  uint64_t GetAllocatedBytes() const override { return record_.extents.GetCount() * kExtentSize; }
  SnapshotSpace GetSnapshotSpace() const override;
  Status Grow(uint64_t block_count) override;
  Status ReserveBlocks(uint64_t block_count) override;
  uint64_t GetReservedBlockCount() const override { return record_.GetReservedBlockCount(); }
  void WhenDurable(Callback<> done) override;
  void Flush(Callback<> done) override;
  void ResetLog(uint64_t base_seq, EpochHistory epochs, ByteSpan metadata) override;
  std::unique_ptr<Copier> CreateCopier() override;

  void Read(std::span<const BlockRange> ranges, Callback<BlockData> done) override {
    reader_.Read(ranges, std::move(done));
  }
  StoredHashMatch CompareStoredHash(uint64_t block, ByteSpan content) override {
    return reader_.CompareStoredHash(block, content);
  }
  void ReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                   Callback<Result<std::vector<LogEntry>>> done) override {
    reader_.ReadEntries(after_seq, through_seq, max_blocks, std::move(done));
  }
  void ListAllocatedBlocks(uint64_t first_block, uint64_t end_block,
                           Callback<BlockList> done) override {
    lister_.ListAllocatedBlocks(first_block, end_block, std::move(done));
  }
  void ListChangedBlocks(uint64_t after_seq, uint64_t through_seq, uint64_t first_block,
                         uint64_t end_block, Callback<std::optional<BlockList>> done) override {
    lister_.ListChangedBlocks(after_seq, through_seq, first_block, end_block, std::move(done));
  }
  void VerifyChecksumPages(uint64_t first_block, uint64_t end_block, Callback<> done) override {
    verifier_.VerifyPages(first_block, end_block, std::move(done));
  }
  SnapshotSet& GetSnapshots() override { return snapshots_; }

 private:
  // Drops the observer and the requests, and every callback that has not run.
  void Invalidate();
  bool TryAdmitEntry(const LogEntry& entry, bool is_inherited);
  // A discard needs no snapshot space for its holes, once their checksum pages are in memory.
  void LoadDiscardedPages(BlockRange blocks);
  void UnpinCoveredExtents(const LogEntry& entry);

  StoreCore& core_;
  Flusher& flusher_;
  ReplicaRecord& record_;
  bool is_loading_pages_ = false;
  // The `after_seq` of each pin, by logical index. A pin counts as a pending write of its extent.
  std::map<uint32_t, uint64_t> pins_;
  ReplicaReader reader_;
  BlockLister lister_;
  PageVerifier verifier_{core_, record_};
  StoredSnapshotSet snapshots_{core_, flusher_, record_};
};

}  // namespace walbd
