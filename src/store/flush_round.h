#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "store/checkpointer.h"
#include "store/flush_plan.h"
#include "store/store_core.h"

namespace walbd {

// Moves a prefix of the journal to the block region (journal/flush-order.md). A round selects the
// entries and allocates the extents. BuildFlushPlan then decides the writes, and ExecuteFlushPlan
// makes them.
//
// - Only stable entries are flushed. The others in the prefix are spilled.
// - A block is written once in a round. A round starts writing after the previous round's writes.
class FlushRound {
 public:
  // `get_window` returns the most writes in flight. `start_time` includes any wait for the
  // checkpointer.
  FlushRound(StoreCore& core, Checkpointer& checkpointer, std::function<uint64_t()> get_window,
             TimePoint start_time)
      : core_(core),
        checkpointer_(checkpointer),
        get_window_(std::move(get_window)),
        report_time_(start_time) {}

  // Batches are added in journal order.
  void AddBatch(const Batch& batch);
  // Serves the replica's copy and flush requests too.
  void AddReplica(ReplicaRecord& replica);
  // No checkpoint refers to `extents` any more.
  void AddFreedExtents(const Roaring& extents) { result_.freed_extents |= extents; }
  size_t GetReplicaCount() const { return replicas_.size(); }

  // Ends by handing the round to the checkpointer.
  Task<> Run();

 private:
  Task<> RemoveReplica(ReplicaRecord& replica);
  void SelectEntries(ReplicaFlush& flush) const;
  Task<> ReplaceSpill(const ReplicaFlush& flush, FlushPlan& plan);
  // Takes the copy requests that can be served, and maps their extents.
  void SelectCopies(ReplicaFlush& flush);
  Task<> FreeIdleEntries();
  // Tells the throttle that `fraction` of the round is complete.
  void ReportProgress(double fraction);

  StoreCore& core_;
  WorkPacer& pacer_ = core_.flush_pacer;
  Checkpointer& checkpointer_;
  std::function<uint64_t()> get_window_;
  std::vector<ReplicaFlush> replicas_;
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
