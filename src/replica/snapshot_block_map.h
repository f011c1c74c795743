#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "io/event_loop.h"
#include "protocol/log_entry.h"

namespace walbd {

// Blocks that await background work, by snapshot id. It holds a bounded number for each snapshot.
class SnapshotBlockMap {
 public:
  struct Batch {
    uint64_t snapshot_id = 0;
    std::vector<BlockRange> ranges;
  };

  bool IsEmpty() const { return blocks_.empty(); }
  bool HasSnapshot(uint64_t snapshot_id) const { return blocks_.contains(snapshot_id); }

  // Returns false if there is no room for `block`.
  bool AddBlock(uint64_t snapshot_id, uint64_t block);
  void RemoveBlock(uint64_t snapshot_id, uint64_t block);
  void RemoveSnapshot(uint64_t snapshot_id) { blocks_.erase(snapshot_id); }
  // Returns at most kMaxReadBlocks blocks. The map is not empty. The snapshots take turns and the
  // start is random, so that a block whose work keeps failing does not delay the others.
  Batch SelectBatch(EventLoop& loop);

 private:
  absl::btree_map<uint64_t, absl::btree_set<uint64_t>> blocks_;
  uint64_t last_snapshot_id_ = 0;
};

}  // namespace walbd
