#pragma once

#include <cstdint>
#include <vector>

#include "writer/ancestor_reader.h"
#include "writer/snapshot_source.h"

namespace walbd {

// A snapshot as a client sees it: a SnapshotSource, whose functions these are, with the blocks that
// a clone inherits. `on_failure` also gets the failures of the ancestors, as kUnavailable.
class SnapshotContent {
 public:
  SnapshotContent(StoreClient& client, VolumeLayout layout, uint64_t snapshot_id,
                  AncestorAccess access, const SnapshotSource::FailureHandler& on_failure);

  void SetMembers(std::vector<Member> members);
  Task<Result<BlockData>> ReadBlocks(std::vector<BlockRange> ranges, ReadPriority priority);
  Task<Result<BlockList>> ListBlocks(uint64_t base_snapshot_id, uint64_t first_block);

 private:
  VolumeLayout layout_;  // A volume keeps its ancestors while it has a snapshot.
  SnapshotSource source_;
  AncestorReader ancestors_;
};

}  // namespace walbd
