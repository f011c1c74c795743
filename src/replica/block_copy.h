#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "replica/copy_plan.h"
#include "replica/copy_session.h"
#include "replica/damaged_block_copy.h"

namespace walbd {

// One attempt to copy the blocks that a resyncing replica lacks, starting at the cursor of its
// ResyncRecord. One source lists them, and the other voters help to supply them. The replica
// follows the log meanwhile, and skips the blocks that the log overwrites.
class BlockCopy {
 public:
  BlockCopy(ReplicaCore& core, Repairer& repairer, Member source, ResyncRecord& record,
            CopyProgress& progress, const QuorumMonitor& quorum);

  // Returns a committed position that no copied block is newer than. The copies are durable. It
  // fails where DamagedBlockCopy does, and with kNoSpace instead of waiting for a free extent.
  // `has_lacked_space` says that an earlier attempt did, and makes this one discard every hole
  // before it copies.
  Task<Result<LogPosition>> Run(bool has_lacked_space);

 private:
  Task<Status> CopyUntilOutOfSpace();
  Task<> RunCopy(std::optional<Status>& result, Condition& finished);
  Task<Status> CopyBlocks();
  Task<> WaitForCommittedEntries();
  Task<> CopyBatch(std::vector<BlockRange> ranges, BackgroundScheduler::Permit permit,
                   Callback<Status> done);
  // Returns the blocks of `ranges` whose hashes differ between this replica and the source.
  Task<Result<std::vector<BlockRange>>> FindDifferingBlocks(std::vector<BlockRange> ranges);
  void SaveCursor(uint64_t cursor_block);

  ReplicaCore& core_;
  ResyncRecord& record_;
  CopyProgress& progress_;
  CopySession session_;
  CopyPlan plan_;
  DamagedBlockCopy damaged_copy_;
  TimePoint cursor_save_time_;
};

}  // namespace walbd
