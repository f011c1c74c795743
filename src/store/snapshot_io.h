#pragma once

// Device I/O for the indexes and the blocks of deltas.

#include <cstdint>
#include <span>
#include <vector>

#include "base/backoff.h"
#include "store/snapshot_state.h"
#include "store/store_core.h"

namespace walbd {

// The errors of the index functions are kCorruption if no entry of the index can be trusted, and
// otherwise kUnavailable. They mean nothing if `delta` has been removed meanwhile. The functions
// keep `delta->index_fault` current.

// Sets `delta->index` if it is null.
Task<Status> LoadSnapshotIndex(StoreCore& core, DeltaPointer delta);
// Returns the entries of [first_page, end_page) in the loaded index of `delta`.
Task<Result<std::vector<PreservedBlock>>> ReadIndexPages(StoreCore& core, DeltaPointer delta,
                                                         uint64_t first_page, uint64_t end_page);
// Writes the tail of the index, without a sync. It repeats the entries that the first page already
// has, so any mix of old and new sectors keeps those.
Task<> WriteIndexTail(StoreCore& core, SnapshotDelta& delta);

// Returns what the block region has for `block`, whose checksum is unknown if its page is not
// loaded. It ignores the dirty map.
PreservedBlock LocateRegionBlock(StoreCore& core, const ReplicaRecord& replica, uint32_t block);
// Tries to load the checksum pages that LocateRegionBlock needs. Returns false if one is
// unreadable.
Task<bool> LoadRegionChecksums(StoreCore& core, const ReplicaRecord& replica,
                               const Roaring& blocks);

// Decides whether the flusher repeats a failed read of content that it is about to overwrite, and
// asks the replica's observer for a peer's copy, which arrives in SnapshotState::supplied_blocks.
// The whole shard waits meanwhile, so a timeout applies unless the device fails every read.
class ReadRetrier {
 public:
  // The content is to be preserved in `delta`.
  ReadRetrier(StoreCore& core, ReplicaRecord& replica, const SnapshotDelta& delta);

  // Returns false if the `unreadable` blocks that no peer has supplied count as damaged.
  Task<bool> WaitForRetry(const Roaring& unreadable);

 private:
  StoreCore& core_;
  ReplicaRecord& replica_;
  const uint64_t snapshot_id_;
  TimePoint start_time_ = core_.loop.GetTime();  // Or when the device last failed every read.
  Backoff retry_delay_{5ms, 200ms};
};

// Reads each of `blocks` that has data to its index in `destination`, without verifying it. Returns
// the unreadable ones. All reads start at once, and a flush round waits for them before it
// overwrites any block.
Task<Roaring> ReadPreservedBlocks(StoreCore& core, std::span<const PreservedBlock> blocks,
                                  Buffer destination);

}  // namespace walbd
