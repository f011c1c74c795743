#pragma once

// The block lists of ReplicaLog. The contracts are in replica_log.h.

#include <cstdint>
#include <optional>

#include "store/store_core.h"

namespace walbd {

// Builds each page in steps. Changed blocks move from the journal to the change record meanwhile,
// so the journal is listed first.
class BlockLister {
 public:
  BlockLister(StoreCore& core, ReplicaRecord& replica)
      : core_(core), replica_(replica), pacer_(core.loop, core.statistics) {}

  void ListAllocatedBlocks(uint64_t first_block, uint64_t end_block, Callback<BlockList> done) {
    tasks_.Spawn(RunListAllocatedBlocks(first_block, end_block, std::move(done)));
  }
  void ListChangedBlocks(uint64_t after_seq, uint64_t through_seq, uint64_t first_block,
                         uint64_t end_block, Callback<std::optional<BlockList>> done) {
    tasks_.Spawn(
        RunListChangedBlocks(after_seq, through_seq, first_block, end_block, std::move(done)));
  }

 private:
  Task<> RunListAllocatedBlocks(uint64_t first_block, uint64_t end_block, Callback<BlockList> done);
  Task<> RunListChangedBlocks(uint64_t after_seq, uint64_t through_seq, uint64_t first_block,
                              uint64_t end_block, Callback<std::optional<BlockList>> done);
  // Returns at least the blocks in [first_block, end_block) of the entries up to `through_seq` that
  // are still unflushed when it returns.
  Task<Roaring> CollectUnflushedBlocks(uint64_t through_seq, uint64_t first_block,
                                       uint64_t end_block);
  // Adds the blocks of an extent that are not holes in the block region or have a committed write
  // in the dirty map. It reads both in one step: the flusher skips a write that has a newer
  // version.
  Task<> AddWrittenBlocks(uint32_t logical_index, Roaring& blocks);
  Task<BlockList> ListPage(const Roaring& blocks, uint64_t first_block, uint64_t end_block);

  StoreCore& core_;
  ReplicaRecord& replica_;
  WorkPacer pacer_;
  TaskGroup tasks_;
};

}  // namespace walbd
