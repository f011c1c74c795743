#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "store/extent_reclaimer.h"
#include "store/store_core.h"

namespace walbd {

// What a flush round leaves to be made durable, and what may be reused afterwards.
struct RoundResult {
  Checkpoint checkpoint;
  std::vector<ReplicaRecord*> changed_replicas;
  bool needs_sync = false;
  Roaring freed_extents;
  Roaring freed_spill_extents;
  uint64_t removed_replica_count = 0;
  std::vector<Callback<>> callbacks;
};

// Appends every replica to a full checkpoint for a log of `log_size`. No round may run meanwhile.
Task<> AppendFullReplicas(StoreCore& core, uint64_t log_size, RecordBuilder& builder);

// Finishes flush rounds in order, while the next round writes: syncs the block region, writes the
// checkpoint, and only then frees journal space and extents.
class Checkpointer {
 public:
  Checkpointer(StoreCore& core, std::move_only_function<void()> on_finished);

  // Encodes the checkpoint from the replicas' base state. No other round may run meanwhile.
  Task<> Add(RoundResult round);
  void DiscardFreeExtents() {
    if (core_.shard_index == 0) reclaimer_.DiscardFreeExtents([this] { on_finished_(); });
  }
  size_t GetPendingCount() const { return pending_.size(); }
  // Of the last sync and checkpoint write.
  Duration GetLastDuration() const { return last_duration_; }
  Task<> WaitUntilIdle();

 private:
  struct Pending {
    BufferList record;
    RoundResult round;
  };

  Task<> WaitForMoveSource();
  Task<> FinishRounds();
  void RunCallbacks(RoundResult& round);

  StoreCore& core_;
  std::move_only_function<void()> on_finished_;
  std::deque<Pending> pending_;
  Duration last_duration_{};
  Condition finished_;
  ExtentReclaimer reclaimer_;
  TaskGroup tasks_;
};

}  // namespace walbd
