#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/block_writer.h"
#include "store/checkpointer.h"
#include "store/store_core.h"

namespace walbd {

// Moves a prefix of the journal to the block region (journal/flush-order.md).
//
// - Only stable entries are flushed. The others in the prefix are spilled.
// - A block is written once in a round. A round starts writing after the previous round's writes
//   and all earlier block-region reads have completed.
// - An entry leaves the dirty map only after its blocks and checksums are in place.
class FlushRound {
 public:
  // `start_time` includes any wait for the checkpointer.
  FlushRound(StoreCore& core, Checkpointer& checkpointer, uint32_t flusher_count,
             TimePoint start_time)
      : core_(core),
        checkpointer_(checkpointer),
        writer_(core.device, pacer_, flusher_count),
        report_time_(start_time) {}

  // Batches are added in journal order.
  void AddBatch(const Batch& batch);
  // Serves the replica's copy and flush requests too.
  void AddReplica(ReplicaRecord& replica);
  size_t GetReplicaCount() const { return work_.size(); }

  // Ends by handing the round to the checkpointer.
  Task<> Run();

 private:
  struct ReplicaWork {
    ReplicaRecord* replica = nullptr;
    uint64_t flush_through_seq = 0;
    std::vector<LogEntry> unstable_entries;
    std::vector<uint32_t> unstable_hashes;  // Of their payload blocks.
    std::vector<BlockCopyRequest> copies;
  };

  // Prefetches the table slots of the round's entries, ahead of a pass over them.
  class Prefetcher;

  Task<> RemoveReplica(ReplicaRecord& replica);
  void SelectEntries(ReplicaWork& work) const;
  Task<> PlanEntries();
  Task<> PlanZeroEntry(ReplicaRecord& replica, BlockRange blocks);
  Task<> PlanSpill(ReplicaWork& work);
  void PlanCopies(ReplicaWork& work);
  void PlanEntryBlock(ReplicaRecord& replica, const StoredEntry& stored, size_t index);
  void PlanCopiedBlock(ReplicaRecord& replica, uint64_t block, uint32_t checksum,
                       const Buffer& source, size_t source_offset);
  // If `source` is null, only the block's checksum changes.
  void PlanWrite(ReplicaRecord& replica, uint64_t block, uint32_t checksum, const Buffer* source,
                 size_t source_offset);
  void PlanDiscard(ReplicaRecord& replica, BlockRange blocks);
  void AddBlockWrite(uint32_t extent, uint64_t index, const Buffer& source, size_t source_offset);
  Task<> WriteBlocks();
  Task<> ApplyChecksums();
  Task<> RetireEntries();
  Task<> FreeEmptyExtents(ReplicaRecord& replica);
  Task<> FreeIdleEntries();
  // The flushed entries before this journal position are freed.
  uint64_t GetRetainedPosition() const;
  void AddCallback(Callback<> done) { result_.callbacks.push_back(std::move(done)); }
  void CollectCallbacks(ReplicaWork& work);
  // Tells the throttle that `fraction` of the round is complete.
  void ReportProgress(double fraction);

  StoreCore& core_;
  WorkPacer& pacer_ = core_.flush_pacer;
  Checkpointer& checkpointer_;
  BlockWriter writer_;
  std::vector<ReplicaWork> work_;
  Roaring discarded_extents_;  // Discarded whole, and not written since.
  std::vector<std::shared_ptr<ReplicaRecord>> deleted_replicas_;
  const uint64_t start_position_ = core_.flushed_state.position;
  // Whether the checksum table gets block hashes in place of CRC32Cs.
  const bool stores_hashes_ = core_.header.GetFormatVersion() >= kIntegrityFormatVersion;
  uint64_t entry_count_ = 0;
  uint64_t cost_ = 0;  // Of the entries that are flushed or skipped.
  double reported_fraction_ = 0;
  TimePoint report_time_;
  RoundResult result_;
};

}  // namespace walbd
