#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "protocol/snapshot_messages.h"
#include "replica/replica_core.h"
#include "replica/snapshot_keeper.h"

namespace walbd {

// Answers the requests of protocol/snapshot_messages.h.
class SnapshotService {
 public:
  SnapshotService(ReplicaCore& core, SnapshotKeeper& keeper) : core_(core), keeper_(keeper) {}

  Task<Result<ListSnapshotsReply>> Answer(ListSnapshotsRequest request);
  Task<Result<ListBlocksReply>> Answer(ListSnapshotChangesRequest request);
  Task<Result<ListBlocksReply>> Answer(ListSnapshotBlocksRequest request);
  Task<Result<ReadBlocksReply>> Answer(ReadSnapshotRequest request);
  void AddDisputedBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges) {
    keeper_.AddDisputedBlocks(snapshot_id, ranges);
  }

 private:
  // Resumes when the earlier reads leave room for `cost`, which the caller later releases.
  Task<> AcquireReadTurn(uint64_t cost);
  void ReleaseReadTurn(uint64_t cost);
  // Resumes when the entries up to `seq` are flushed.
  Task<Status> FlushThrough(uint64_t seq);
  // Resumes when the marker of `snapshot_id` is flushed too, if it is committed.
  Task<Status> PrepareRead(uint64_t snapshot_id, uint64_t seq = 0);
  // Returns the seq of the marker at which a list of changes ends.
  Result<uint64_t> FindEndSeq(const ListSnapshotBlocksRequest& request) const;
  // Without `end_seq`, it lists the blocks that have data.
  Task<Result<ListBlocksReply>> ListBlocks(uint64_t snapshot_id, std::optional<uint64_t> end_seq,
                                           uint64_t first_block);

  ReplicaCore& core_;
  SnapshotKeeper& keeper_;
  SnapshotSet& snapshots_ = core_.log.GetSnapshots();
  uint64_t active_read_cost_ = 0;
  std::deque<std::pair<uint64_t, Callback<>>> waiting_reads_;  // With their costs.
};

}  // namespace walbd
