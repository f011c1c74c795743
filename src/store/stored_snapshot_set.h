#pragma once

#include <cstdint>
#include <vector>

#include "store/discard_preparer.h"
#include "store/snapshot_access.h"
#include "store/snapshot_merger.h"
#include "store/snapshot_set.h"

namespace walbd {

// The SnapshotSet of a replica in a store.
class StoredSnapshotSet final : public SnapshotSet {
 public:
  StoredSnapshotSet(StoreCore& core, Flusher& flusher, ReplicaRecord& replica);

  // The replica may have got its SnapshotState.
  void OnStateCreated() {
    if (replica_.snapshots && !core_.is_open_for_split) merger_.Start();
  }

  DiscardPreparer& GetDiscardPreparer() { return discard_preparer_; }

  bool HasHadMarker() const override { return replica_.snapshots != nullptr; }
  uint64_t GetFlushedSeq() const override { return replica_.base.flushed_seq; }
  bool HasUnflushedMarker() const override;
  uint64_t GetLastGeneration() const override;
  SnapshotList ListCommittedSnapshots() const override;
  bool HasUnreadableIndex() const override;
  SnapshotList ListSnapshots() const override;
  Status CheckReservation() const override;
  Task<Result<BlockData>> ReadBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges) override;
  Task<Result<BlockList>> ListChangedBlocks(uint64_t snapshot_id, uint64_t end_seq,
                                            uint64_t first_block, uint64_t end_block) override;
  Task<Result<BlockList>> ListAllocatedBlocks(uint64_t snapshot_id, uint64_t first_block,
                                              uint64_t end_block) override;
  Task<> DeleteSnapshot(uint64_t snapshot_id) override;
  Task<Status> RepairBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                            BlockData data) override;
  void SupplyBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                    const BlockData& data) override;
  Task<uint64_t> FindLostIndex() override;
  Task<> DropLostIndexes(uint64_t snapshot_id) override;
  Task<> DropBlocks(uint64_t snapshot_id) override;
  Task<> PrepareResync() override;
  bool IsPreparedForResync() const override {
    return replica_.snapshots && replica_.snapshots->resync_base_key != 0;
  }
  Task<> AddMissingSnapshot(SnapshotInfo snapshot) override;
  Task<> StartImport(uint64_t trusted_seq, SnapshotList source_list) override;
  ImportToken GetImportToken() const override;
  Task<Result<std::vector<BlockRange>>> ListMissingBlocks(uint64_t snapshot_id,
                                                          std::vector<BlockRange> blocks) override;
  Task<Status> ImportBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                            BlockData data) override;
  Task<Status> CompleteImport(uint64_t snapshot_id, ImportToken token) override;

 private:
  // Returns the committed markers that have no delta yet, in order.
  std::vector<LogEntry> ListUnpreservedMarkers() const;
  // Submits an edit that needs no I/O and cannot fail.
  Task<> SubmitChange(std::function<void(SnapshotEditor&)> change);
  // Returns the delta of the snapshot, with its index loaded.
  Task<Result<DeltaPointer>> LoadDelta(uint64_t snapshot_id);

  StoreCore& core_;
  ReplicaRecord& replica_;
  SnapshotAccess access_;
  SnapshotMerger merger_{access_};
  DiscardPreparer discard_preparer_{access_};
};

}  // namespace walbd
