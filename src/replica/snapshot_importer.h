#pragma once

#include <cstdint>
#include <vector>

#include "protocol/snapshot_messages.h"
#include "replica/block_data.h"
#include "replica/copy_progress.h"
#include "replica/quorum_monitor.h"
#include "replica/replica_core.h"

namespace walbd {

class SnapshotKeeper;

// Makes a replica's incomplete snapshots complete. For each, from the newest to the oldest, it
// copies from a peer the blocks that changed before the next snapshot (journal/snapshots.md).
class SnapshotImporter {
 public:
  SnapshotImporter(ReplicaCore& core, SnapshotKeeper& keeper) : core_(core), keeper_(keeper) {}

  // The last phase of a resync, after its log has reached the newest copied block. A replica that
  // ends its resync therefore has every snapshot that a peer can supply.
  Task<> RunResyncPhase(CopyProgress& progress);
  // Returns kNotFound if the peers have no complete copy of a snapshot either, and another error if
  // a later attempt may succeed. The copy is urgent while `quorum`, which may be null, is lost.
  Task<Status> ImportIncompleteSnapshots(const QuorumMonitor* quorum, CopyProgress& progress);

 private:
  struct Import {
    SnapshotInfo snapshot;
    uint64_t end_seq = 0;  // See ListSnapshotChangesRequest.
    SnapshotSet::ImportToken token;
    const QuorumMonitor* quorum = nullptr;
    CopyProgress* progress = nullptr;
  };

  Task<Result<ListSnapshotsReply>> FetchList(Member peer, uint64_t min_commit_seq);
  // Returns the union of the lists of as many peers as it takes to cover the layout's snapshots.
  Task<Result<SnapshotList>> FetchSourceList();
  Task<Status> ImportFromAnyPeer(Import import);
  Task<Status> ImportFromPeer(Member source, Import import);
  Task<> ImportBatch(std::vector<Member>& peers, const Import& import,
                     const std::vector<BlockRange>& ranges, Status& status);

  ReplicaCore& core_;
  SnapshotKeeper& keeper_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
};

}  // namespace walbd
