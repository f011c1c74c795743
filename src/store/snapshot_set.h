#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "protocol/snapshot_info.h"

namespace walbd {

// The snapshots of one replica. Appending and committing a marker (MakeSnapshotMarker) creates one,
// which needs kFeatureFormatVersion. It is listed once the marker is flushed, so after
// ReplicaLog::Flush at the latest. A Copier must not write a version that is newer than the stable
// seq, except between ReplicaLog::ResetLog and StartImport.
//
// The caller may destroy a task at any time, and must do so before the replica is deleted. A change
// may then still take effect. A change is durable when its task returns. The errors are kNotFound
// for an unknown `snapshot_id`, and kUnavailable if this replica cannot read the snapshot now.
class SnapshotSet {
 public:
  // Identifies the state that an import completes. Any loss of preserved blocks outdates it.
  struct ImportToken {
    uint64_t loss_count = 0;
    uint64_t min_source_seq = 0;  // The source must have flushed its log up to this seq.
  };

  virtual ~SnapshotSet() = default;

  // False if the replica has never held a marker or imported a snapshot.
  virtual bool HasHadMarker() const = 0;
  virtual uint64_t GetFlushedSeq() const = 0;
  virtual bool HasUnflushedMarker() const = 0;     // A committed one.
  virtual uint64_t GetLastGeneration() const = 0;  // The highest of a committed marker.
  // The last read of a page of an index has failed.
  virtual bool HasUnreadableIndex() const = 0;
  virtual SnapshotList ListSnapshots() const = 0;
  // Also lists the snapshots whose markers are committed and not yet flushed.
  virtual SnapshotList ListCommittedSnapshots() const = 0;
  // Fails with kNoSpace if the store could not reserve what another snapshot may come to preserve.
  virtual Status CheckReservation() const = 0;

  // Returns the blocks of `ranges` with checksums verified. A read error is reported as damage.
  virtual Task<Result<BlockData>> ReadBlocks(uint64_t snapshot_id,
                                             std::vector<BlockRange> ranges) = 0;
  // Lists the blocks in [first_block, end_block) that were written, or discarded while they had
  // data, after the snapshot and before the first later one whose seq is at least `end_seq`.
  // Without such a snapshot, the list reaches at least to the flushed seq. The page may end early.
  virtual Task<Result<BlockList>> ListChangedBlocks(uint64_t snapshot_id, uint64_t end_seq,
                                                    uint64_t first_block, uint64_t end_block) = 0;
  // Lists the blocks in [first_block, end_block) that ReadBlocks returns with data or as damaged.
  // The page may end early.
  virtual Task<Result<BlockList>> ListAllocatedBlocks(uint64_t snapshot_id, uint64_t first_block,
                                                      uint64_t end_block) = 0;
  // Needs no free extent. The space returns in the background. An unknown id is no error.
  virtual Task<> DeleteSnapshot(uint64_t snapshot_id) = 0;
  // Replaces the preserved blocks that ReadBlocks returns for `ranges` with `data`, a peer's result
  // of the same read. A block that is not preserved is skipped. Fails with kNoSpace.
  virtual Task<Status> RepairBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                    BlockData data) = 0;
  // Answers ReplicaLog::Observer::OnSnapshotBlocksUnreadable with a peer's result of ReadBlocks.
  virtual void SupplyBlocks(uint64_t snapshot_id, std::span<const BlockRange> ranges,
                            const BlockData& data) = 0;
  // Reads the failed pages of the indexes again. Returns a snapshot with a page that is damaged or
  // has stayed unreadable for a timeout, or 0. Its other blocks remain readable.
  virtual Task<uint64_t> FindLostIndex() = 0;
  // Frees the blocks of such indexes, which makes the snapshot incomplete.
  virtual Task<> DropLostIndexes(uint64_t snapshot_id) = 0;
  // Frees every block that the snapshot has preserved, which makes it incomplete.
  virtual Task<> DropBlocks(uint64_t snapshot_id) = 0;

  // Requires that the block region has the log's content, and that a Flush has completed since.
  // Until StartImport, the snapshots so far also keep the blocks that a Copier overwrites, and
  // later ones are incomplete. It does nothing before kIdentityFormatVersion.
  virtual Task<> PrepareResync() = 0;
  virtual bool IsPreparedForResync() const = 0;

  // The remaining functions make incomplete snapshots complete, from the newest to the oldest. A
  // covered one may be passed over.

  // Adds a peer's snapshot as incomplete, if the flushed log has passed its marker without it.
  virtual Task<> AddMissingSnapshot(SnapshotInfo snapshot) = 0;
  // Requires that the block region has the log's content again, after a resync, and that a Flush
  // has completed since. Drops the blocks that were preserved for markers after `trusted_seq`, and
  // adds the snapshots of `source_list` that the log has passed. Those become incomplete. So does
  // the last snapshot up to `trusted_seq`, unless it has kept every block since PrepareResync.
  virtual Task<> StartImport(uint64_t trusted_seq, SnapshotList source_list) = 0;
  virtual ImportToken GetImportToken() const = 0;
  // Returns `blocks` without those that the incomplete snapshot already has.
  virtual Task<Result<std::vector<BlockRange>>> ListMissingBlocks(
      uint64_t snapshot_id, std::vector<BlockRange> blocks) = 0;
  // `data` is a peer's result of ReadBlocks. Fails with kNoSpace.
  virtual Task<Status> ImportBlocks(uint64_t snapshot_id, std::vector<BlockRange> ranges,
                                    BlockData data) = 0;
  // The snapshot has each block that changed before the next complete snapshot or
  // `token.min_source_seq`, whichever is earlier. Fails with kConflict if `token` is outdated.
  virtual Task<Status> CompleteImport(uint64_t snapshot_id, ImportToken token) = 0;
};

}  // namespace walbd
