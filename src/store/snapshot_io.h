#pragma once

// Device I/O for the indexes and the blocks of deltas.

#include <cstdint>
#include <span>
#include <vector>

#include "store/snapshot_state.h"
#include "store/store_core.h"

namespace walbd {

// The errors of the index functions are kCorruption if the index is lost for good, and otherwise
// kUnavailable. They mean nothing if `delta` has been removed meanwhile.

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

// Decides whether the flusher repeats a failed read of content that it is about to overwrite. It
// waits for as long as the device fails every read, and otherwise for less than a second.
class ReadRetrier {
 public:
  explicit ReadRetrier(StoreCore& core) : core_(core) {}

  // Returns false if the content counts as damaged.
  Task<bool> WaitForRetry();

 private:
  StoreCore& core_;
  uint32_t failure_count_ = 0;  // Since the device last failed every read.
};

// Reads each of `blocks` that has data to its index in `destination`, without verifying it. One
// that is unreadable gets the unknown checksum, and the result is then false. All reads start at
// once, and a flush round waits for them before it overwrites any block.
Task<bool> ReadPreservedBlocks(StoreCore& core, std::span<PreservedBlock> blocks,
                               Buffer destination);

}  // namespace walbd
