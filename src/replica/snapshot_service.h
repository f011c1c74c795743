#pragma once

#include <cstdint>

#include "protocol/snapshot_messages.h"
#include "replica/replica_core.h"
#include "replica/snapshot_keeper.h"

namespace walbd {

// Answers the requests of protocol/snapshot_messages.h. It keeps no state.
class SnapshotService {
 public:
  SnapshotService(ReplicaCore& core, SnapshotKeeper& keeper) : core_(core), keeper_(keeper) {}

  Task<Result<ListSnapshotsReply>> Answer(ListSnapshotsRequest request);
  Task<Result<ListBlocksReply>> Answer(ListSnapshotChangesRequest request);
  Task<Result<ReadBlocksReply>> Answer(ReadSnapshotRequest request);

 private:
  // Resumes when the entries up to `seq`, and every committed marker, are flushed.
  Task<Status> FlushThrough(uint64_t seq);

  ReplicaCore& core_;
  SnapshotKeeper& keeper_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
};

}  // namespace walbd
