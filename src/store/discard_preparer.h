#pragma once

#include <cstdint>

#include "store/snapshot_access.h"

namespace walbd {

// Bounds the blocks that a flush round copies for the discards of one replica with snapshots.
//
// The journal cannot be freed past a discard until its blocks are preserved, and a discard takes
// next to no space there. The blocks of a large discard are therefore copied before its admission,
// a few in each round, while only this replica's appends wait. Its round then only adopts extents.
// If the discard is never appended, the delta has correct entries for blocks that did not change.
class DiscardPreparer {
 public:
  explicit DiscardPreparer(SnapshotAccess& access) : access_(access) {}

  // Returns whether `entry`, the next one of the log, may be admitted. If not, the blocked replicas
  // are woken when that may have changed. The replica has a SnapshotState.
  bool PrepareEntry(const LogEntry& entry);

 private:
  // Whether a write to `blocks` would make the flusher copy an extent of the prepared discard.
  bool PreventsAdoption(BlockRange blocks) const;
  Task<> PreserveBlocks();

  SnapshotAccess& access_;
  StoreCore& core_ = access_.GetCore();
  ReplicaRecord& replica_ = access_.GetReplica();
  // Of the last large discard. It is prepared when `tasks_` is empty.
  LogPosition position_;
  BlockRange blocks_;
  Timer wake_timer_{core_.loop, [this] { core_.WakeBlockedReplicas(); }};
  TaskGroup tasks_;
};

}  // namespace walbd
