#pragma once

#include <cstdint>
#include <roaring/roaring.hh>
#include <vector>

#include "base/task.h"
#include "replica/copy_session.h"

namespace walbd {

// Finds the blocks that one BlockCopy must transfer, from the cursor of its ResyncRecord on.
class CopyPlan {
 public:
  CopyPlan(ReplicaCore& core, CopySession& session, const ResyncRecord& record,
           CopyProgress& progress)
      : core_(core), session_(session), record_(record), progress_(progress) {}

  Task<Status> ListBlocks();
  // Discards the source's holes in the runs of at least `min_run_blocks` blocks to copy, and
  // removes them from that set.
  Task<Status> DiscardHoles(uint64_t min_run_blocks);

  const Roaring& GetBlocksToCopy() const { return blocks_to_copy_; }
  // Whether a block of `ranges` is compared by hash before it is copied.
  bool HoldsAnyBlock(const std::vector<BlockRange>& ranges) const;

 private:
  // Lists the blocks from `first_block` to the end of `range`. Returns whether the source knew
  // which of them have changed.
  Task<Result<bool>> ListBlocksOfRange(uint64_t first_block, CopiedRange range);
  Task<Result<Roaring>> FindSourceHoles(Roaring candidates);
  Task<> DiscardBlocks(Roaring blocks);

  ReplicaCore& core_;
  CopySession& session_;
  const ResyncRecord& record_;
  CopyProgress& progress_;
  Roaring blocks_to_copy_;
  Roaring own_blocks_;  // Empty if the source listed exactly what changed.
};

}  // namespace walbd
