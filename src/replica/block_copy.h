#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <roaring/roaring.hh>
#include <set>
#include <string>
#include <vector>

#include "base/task.h"
#include "replica/copy_sources.h"
#include "replica/quorum_monitor.h"
#include "replica/repairer.h"
#include "replica/replica_core.h"

namespace walbd {

struct CopyProgress {
  uint64_t total_blocks = 0;
  uint64_t remaining_blocks = 0;
  // A block that is damaged on the source, for which the copy waits for another voter, or for the
  // end of a read error.
  std::optional<uint64_t> unavailable_block;
  std::set<std::string> logged_wait_reasons;
  // Of the current attempt.
  TimePoint start_time;
  uint64_t initial_blocks = 0;

  uint64_t GetBlocksPerSecond(TimePoint now) const {
    return (initial_blocks - remaining_blocks) * 1000 / ((now - start_time) / 1ms + 1);
  }
};

// One attempt to copy the blocks that a resyncing replica lacks, starting at the cursor of its
// ResyncRecord. One source lists them, and the other voters help to supply them. The replica
// follows the log meanwhile, and skips the blocks that the log overwrites.
class BlockCopy {
 public:
  BlockCopy(ReplicaCore& core, Repairer& repairer, Member source, ResyncRecord& record,
            CopyProgress& progress, const QuorumMonitor& quorum);

  // Returns a committed position that no copied block is newer than. The copies are durable. A
  // block that is damaged on the source is read from another voter. It is copied as damaged only if
  // every voter has just reported that block as damaged or has no copy, and the own copy matches
  // none of their stored hashes. An own copy that they cannot compare is kept as doubtful. The
  // attempt fails if that would give up an unreadable copy. If a voter does not answer, the block
  // is deferred if the own copy is provably outdated, and otherwise the attempt fails. It fails
  // with kNoSpace instead of waiting for a free extent. `has_lacked_space` says that an earlier
  // attempt did, and makes this one discard every hole before it copies.
  Task<Result<LogPosition>> Run(bool has_lacked_space);

 private:
  // What is known about the own copies of one batch's blocks that no peer supplies.
  struct CopyComparison {
    // Holes are compared only if one of these two is set.
    bool is_voter = false;
    bool can_defer = false;
    // A block is already deferred, or a peer has a read error for it or can read it again.
    bool may_have_intact_peer_copy = false;
    std::set<uint64_t> outdated_blocks;
    std::set<uint64_t> unreadable_blocks;  // They may be intact once they are readable.
    std::set<uint64_t> intact_blocks;
    std::set<uint64_t> doubtful_blocks;  // An earlier resync or attempt has kept them.
  };

  BackgroundWork GetWorkKind() const;
  ReadPriority GetReadPriority() const;
  Task<Status> ListBlocks();
  // Lists the blocks from `first_block` to the end of `range`. Returns whether the source knew
  // which of them have changed.
  Task<Result<bool>> ListBlocksOfRange(uint64_t first_block, CopiedRange range);
  Task<Result<ListBlocksReply>> ListSourceBlocks(ListBlocksRequest request);
  // Discards the source's holes in the runs of at least `min_run_blocks` blocks to copy, and
  // removes them from that set.
  Task<Status> DiscardHoles(uint64_t min_run_blocks);
  Task<Result<Roaring>> FindSourceHoles(Roaring candidates);
  Task<> DiscardBlocks(Roaring blocks);
  Task<Status> CopyUntilOutOfSpace();
  Task<> RunCopy(std::optional<Status>& result, Condition& finished);
  Task<Status> CopyBlocks();
  Task<> WaitForCommittedEntries();
  Task<> CopyBatch(std::vector<BlockRange> ranges, BackgroundScheduler::Permit permit,
                   Callback<Status> done);
  Task<Status> CopyDamagedBlocks(std::vector<BlockRange> ranges);
  // Keeps the own copies of `ranges` that `peer`, whose copies are damaged, proves to be current,
  // and returns the other blocks, which it classifies in `comparison`.
  Task<Result<std::vector<BlockRange>>> KeepMatchingBlocks(Member peer,
                                                           std::vector<BlockRange> ranges,
                                                           CopyComparison& comparison);
  Task<bool> CanDeferBlocks();
  // Marks the intact own copies in `ranges` that no peer has proven outdated as doubtful. Returns
  // the blocks that have no such copy.
  Task<Result<std::vector<BlockRange>>> KeepDoubtfulBlocks(std::vector<BlockRange> ranges,
                                                           const CopyComparison& comparison);
  // A deferred block is a damaged one that is known to be unchanged since the deferral position.
  Task<> WriteDamagedBlocks(std::vector<BlockRange> ranges, bool is_deferred);
  // Returns the blocks of `ranges` that the source may have changed since the base.
  Task<Result<std::vector<BlockRange>>> FindChangedBlocks(std::vector<BlockRange> ranges);
  // Copies the blocks of `ranges` that are intact on `peer`, and returns the others.
  Task<Result<std::vector<BlockRange>>> CopyIntactBlocks(Member peer,
                                                         std::vector<BlockRange> ranges);
  Task<> WriteBlocks(std::vector<BlockRange> ranges, BlockData data);
  Task<bool> HasNoCopy(Member peer, ErrorCode code);
  // Returns the blocks of `ranges` whose hashes differ between this replica and the source.
  Task<Result<std::vector<BlockRange>>> FindDifferingBlocks(std::vector<BlockRange> ranges);
  Task<bool> IsEmptyOrSuspect(Member peer);
  bool HoldsAnyBlock(const std::vector<BlockRange>& ranges) const;
  void SaveCursor(uint64_t cursor_block);

  ReplicaCore& core_;
  Repairer& repairer_;
  const Member source_;
  ResyncRecord& record_;
  CopyProgress& progress_;
  const QuorumMonitor& quorum_;
  const std::unique_ptr<ReplicaLog::Copier> copier_;
  const uint64_t min_commit_seq_;
  const uint64_t min_commit_epoch_;
  CopySources sources_;
  LogPosition newest_position_;  // The highest commit position of a peer that supplied blocks.
  Roaring blocks_to_copy_;
  Roaring own_blocks_;  // Compared by hash first. Empty if the source listed exactly what changed.
  TimePoint cursor_save_time_;
};

}  // namespace walbd
