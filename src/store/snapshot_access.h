#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "store/snapshot_state.h"
#include "store/store_core.h"

namespace walbd {

class Flusher;

// How tasks outside the flusher reach the deltas of a replica: they load indexes, and submit edits.
class SnapshotAccess {
 public:
  SnapshotAccess(StoreCore& core, Flusher& flusher, ReplicaRecord& replica)
      : core_(core), flusher_(flusher), replica_(replica) {}
  SnapshotAccess(const SnapshotAccess&) = delete;
  SnapshotAccess& operator=(const SnapshotAccess&) = delete;
  // Drops the edits that have not started.
  ~SnapshotAccess() {
    if (replica_.snapshots) replica_.snapshots->edits.clear();
  }

  StoreCore& GetCore() const { return core_; }
  ReplicaRecord& GetReplica() const { return replica_; }

  // Resumes when the flusher has run `apply`, and the changes are durable. `apply` may run after
  // the task is destroyed, so it owns its arguments.
  Task<Status> SubmitEdit(SnapshotEditFunction apply);

  // The loads continue if the task is destroyed, so that a caller with a timeout makes progress.
  // These two fail with kUnavailable. The flusher drops an index that a load finds damaged.
  Task<Status> LoadIndexes(DeltaList deltas);
  Task<Result<std::vector<PreservedBlock>>> ReadPages(DeltaPointer delta, uint64_t first_page,
                                                      uint64_t end_page);

 private:
  Task<> RunLoad(DeltaPointer delta);
  void QueueEdit(SnapshotEdit edit);

  StoreCore& core_;
  Flusher& flusher_;
  ReplicaRecord& replica_;
  DeltaList loading_deltas_;
  Condition loaded_{core_.loop};
  TaskGroup tasks_;
};

}  // namespace walbd
