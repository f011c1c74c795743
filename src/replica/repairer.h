#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/task.h"
#include "replica/replica_core.h"

namespace walbd {

// Rewrites a replica's damaged blocks with copies from its peers. It needs no writer. The set of
// damaged blocks is not persisted: the next read or scrub finds them again.
class Repairer {
 public:
  explicit Repairer(ReplicaCore& core) : core_(core) {}

  void AddBlock(uint64_t block);
  // Adds the damaged blocks of `data`, which was read from `ranges`.
  void AddDamagedBlocks(std::span<const BlockRange> ranges, const BlockData& data);

  // A resync needs the store's copier for itself, so repair is suspended until it ends.
  void Suspend() { tasks_.CancelAll(); }
  void Resume();

  uint64_t CountDamagedBlocks() const { return damaged_blocks_.size(); }
  uint64_t CountDeferredBlocks() const { return deferred_blocks_.size(); }
  uint64_t GetRepairedBlockCount() const { return repaired_block_count_; }

 private:
  Task<> RepairAll();
  Task<> CopyFromPeer(Member source, std::vector<BlockRange> ranges);
  // Forgets the blocks of `ranges` that are intact, and returns the others.
  Task<std::vector<BlockRange>> FindDamagedBlocks(std::vector<BlockRange> ranges);
  void UpdateDeferredState(uint64_t block);

  ReplicaCore& core_;
  absl::btree_set<uint64_t> damaged_blocks_;
  absl::btree_set<uint64_t> deferred_blocks_;  // A subset of `damaged_blocks_`.
  uint64_t repaired_block_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace walbd
