#pragma once

#include <cstdint>
#include <map>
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
  // Adds the snapshots of the layout that a peer has, and whose markers this replica has ignored.
  Task<> AddMissingSnapshots();
  // The snapshot with a lost index that no peer has been able to replace, or 0.
  uint64_t GetLostIndexSnapshotId() const { return lost_index_snapshot_id_; }

 private:
  struct Import {
    SnapshotInfo snapshot;
    uint64_t end_seq = 0;  // See ListSnapshotChangesRequest.
    SnapshotSet::ImportToken token;
    const QuorumMonitor* quorum = nullptr;
    CopyProgress* progress = nullptr;
    bool is_dry_run = false;  // It only proves that the source has every block intact.
  };

  Task<Result<ListSnapshotsReply>> FetchList(Member peer, uint64_t min_commit_seq);
  // Returns the union of the lists of as many peers as it takes to cover the layout's snapshots.
  // Fails if they do not, and a peer that this replica must wait for is silent.
  Task<Result<SnapshotList>> FetchSourceList();
  // Whether this replica must wait for `peer`, whose request has failed with `code`.
  Task<bool> MustWaitFor(Member peer, ErrorCode code);
  // Drops a lost index, once a peer has shown that it can replace all of its blocks.
  Task<> ReplaceLostIndex(const QuorumMonitor* quorum, CopyProgress& progress);
  // Drops the blocks of each snapshot that takes more space than on a peer, once that peer has
  // shown that it can replace them. Returns whether it has dropped any.
  Task<bool> DropOversizedSnapshots(const QuorumMonitor* quorum, CopyProgress& progress);
  // Replaces the damaged blocks of `data` by those of any voter. Fails while a voter that this
  // replica must wait for may still have one of them intact.
  Task<Result<BlockData>> ConfirmDamage(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                        BlockData data);
  Task<Status> ImportFromAnyPeer(Import import);
  Task<Status> ImportFromPeer(Member source, Import import);
  Task<> ImportBatch(std::vector<Member>& peers, const Import& import,
                     const std::vector<BlockRange>& ranges, Status& status);

  ReplicaCore& core_;
  SnapshotKeeper& keeper_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
  uint64_t lost_index_snapshot_id_ = 0;
  // For each snapshot that this resync has dropped as oversized, the replica with the smaller copy.
  std::map<uint64_t, uint64_t> source_ids_;
};

}  // namespace walbd
