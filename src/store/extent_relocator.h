#pragma once

#include <cstdint>
#include <vector>

#include "store/snapshot_editor.h"

namespace walbd {

// Preserves blocks that the flusher cannot read, and that may be intact: a delta adopts their
// extent, and the replica continues in a copy of it.
class ExtentRelocator {
 public:
  // Both outputs are for the checkpoint that follows. It has `checksum_updates`, and the checksums
  // of `unmapped_extents` are removed once it is durable.
  ExtentRelocator(StoreCore& core, std::vector<ChecksumUpdate>& checksum_updates,
                  Roaring& unmapped_extents)
      : core_(core), checksum_updates_(checksum_updates), unmapped_extents_(unmapped_extents) {}

  // Replaces the entries that `delta` has for `unreadable_blocks`. They are a subset of
  // `preserved_blocks`, which the flusher is about to overwrite or discard. An extent is skipped if
  // the replica still needs one of its unreadable blocks, or if the store has no spare extent.
  Task<> Relocate(SnapshotEditor& editor, ReplicaRecord& replica, DeltaPointer delta,
                  Roaring unreadable_blocks, Roaring preserved_blocks);

 private:
  Task<> RelocateExtent(SnapshotEditor& editor, ReplicaRecord& replica, DeltaPointer delta,
                        Roaring unreadable_blocks, Roaring replaced_blocks);
  void AddChecksumUpdate(const ChecksumUpdate& update);

  StoreCore& core_;
  std::vector<ChecksumUpdate>& checksum_updates_;
  Roaring& unmapped_extents_;
  uint64_t relocation_count_ = 0;
};

}  // namespace walbd
