#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "store/checkpointer.h"
#include "store/extent_relocator.h"
#include "store/store_core.h"

namespace walbd {

// For a SnapshotEdit. Preserves the first of `blocks` that a discard of them would copy, as many as
// one round may: 4 MiB, and up to 64 MiB before `deadline`. Returns the remaining blocks. It skips
// an extent that it cannot read or has no space for.
Task<BlockRange> PreserveBeforeDiscard(SnapshotEditor& editor, ReplicaRecord& replica,
                                       BlockRange blocks, TimePoint deadline);

// The step before a flush round for replicas with snapshots (journal/snapshots.md). It copies the
// blocks that the round's entries overwrite or discard, applies the replicas' SnapshotEdits, and
// writes a checkpoint. That is an ordinary one, because the round has not yet taken its batches.
class SnapshotPreserver {
 public:
  SnapshotPreserver(StoreCore& core, Checkpointer& checkpointer)
      : core_(core), checkpointer_(checkpointer) {}

  // The round's batches have the log of `replica` up to `last_seq`, which is 0 if they have none of
  // it. The last call with a batch counts. `replica.snapshots` is set.
  void AddReplica(ReplicaRecord& replica, uint64_t last_seq);
  bool IsEmpty() const { return replicas_.empty(); }

  // Resumes when the checkpoint is durable. Returns extents for the round to free, because only the
  // round waits for the reads of them.
  Task<Roaring> Run();

 private:
  struct ReplicaStep {
    ReplicaRecord* replica = nullptr;
    uint64_t last_seq = 0;
  };

  Task<> RunStep(ReplicaStep step);

  StoreCore& core_;
  Checkpointer& checkpointer_;
  std::vector<ReplicaStep> replicas_;
  absl::flat_hash_map<const ReplicaRecord*, size_t> replica_indexes_;
  bool has_changes_ = false;
  bool has_new_reservation_ = false;
  RoundResult result_;
  Roaring unmapped_extents_;  // Deltas have adopted them, and have their checksums.
  Roaring freed_extents_;
  ExtentRelocator relocator_{core_, result_.checkpoint.checksum_updates, unmapped_extents_};
};

}  // namespace walbd
